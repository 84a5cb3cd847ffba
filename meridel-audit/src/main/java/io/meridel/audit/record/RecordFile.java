package io.meridel.audit.record;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file of events as zstd-compressed JSON Lines. Writing is thread-safe. */
public final class RecordFile implements Closeable {
  public static final String SUFFIX = ".jsonl.zst";
  private static final int COMPRESSION_LEVEL = 16;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().registerSubtypes(Event.class.getPermittedSubclasses()).build();

  private final ExecutorService writerThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final OutputStream output;
  private volatile @Nullable IOException writeError;

  public RecordFile(Path path) throws IOException {
    output =
        new ZstdOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE_NEW), COMPRESSION_LEVEL)
            .setChecksum(true);
  }

  /** Passes each event to {@code consumer}. A truncated file throws after its readable events. */
  public static void readEvents(Path path, Consumer<Event> consumer) throws IOException {
    try (InputStream input = new ZstdInputStream(Files.newInputStream(path));
        MappingIterator<Event> events = MAPPER.readerFor(Event.class).readValues(input)) {
      while (events.hasNextValue()) {
        consumer.accept(events.nextValue());
      }
    }
  }

  /** Queues {@code event}, so that compression delays no client. It is ignored after closing. */
  public synchronized void writeEvent(Event event) {
    if (writerThread.isShutdown()) {
      return;
    }
    writerThread.execute(
        () -> {
          try {
            output.write(MAPPER.writeValueAsBytes(event));
            output.write('\n');
          } catch (IOException error) {
            writeError = error;
          }
        });
  }

  @Override
  public synchronized void close() throws IOException {
    writerThread.close();
    output.close();
    if (writeError != null) {
      throw writeError;
    }
  }
}
