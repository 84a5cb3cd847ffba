package io.meridel.client;

import io.meridel.client.OutboxFile.Location;
import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxRecord;
import io.meridel.client.protocol.OutboxState;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The store of a {@link FileOutbox}: a log in which the last state and the last context count. Once
 * most of it is obsolete, the rest is copied to a new file, which replaces it.
 */
final class FileOutboxStore implements OutboxStore, Closeable {
  /** An entry counts as at least this much, which bounds the memory of {@link #locations}. */
  private static final int MIN_CHARGED_BYTES = 512;

  private static final long MIN_COMPACTED_BYTES = 4 << 20;

  private static final long MAX_SLACK_BYTES = 512 << 20;

  /** Closing any descriptor of a file ends the process's POSIX lock, so none opens it twice. */
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final long maxBytes;
  private final RandomAccessFile lockFile;
  private OutboxFile file;

  /** The entries above the state's progress, by last position. */
  private NavigableMap<Long, Location> locations = new TreeMap<>();

  private long chargedBytes;
  private long lastPosition;
  private OutboxRecord.State state = new OutboxRecord.State(0, OutboxState.EMPTY);
  private OutboxContext context = OutboxContext.EMPTY;
  private long minCompactedLength = MIN_COMPACTED_BYTES;
  private boolean closed;

  /** Set once the file's content is unknown. Only a recovery can tell it. */
  private @Nullable IOException failure;

  private FileOutboxStore(Path path, long maxBytes, RandomAccessFile lockFile, OutboxFile file) {
    this.path = path;
    this.maxBytes = maxBytes;
    this.lockFile = lockFile;
    this.file = file;
  }

  static FileOutboxStore open(Path file, long maxBytes) throws IOException {
    Path path = resolvePath(file);
    if (!OPEN_PATHS.add(path)) {
      throw new IOException("outbox " + path + " is already open in this process");
    }
    List<Closeable> opened = new ArrayList<>();
    try {
      // The lock has its own file, because compaction replaces the other.
      RandomAccessFile lockFile = new RandomAccessFile(path + ".lock", "rw");
      opened.add(lockFile);
      if (lockFile.getChannel().tryLock() == null) {
        throw new IOException("it is locked by another process");
      }
      if (Files.notExists(path)) {
        createFile(path);
      }
      OutboxFile records = new OutboxFile(path);
      opened.add(records);
      FileOutboxStore store = new FileOutboxStore(path, maxBytes, lockFile, records);
      records.recoverRecords(store::applyRecord);
      Files.deleteIfExists(getTemporaryPath(path));
      store.syncDirectory();
      return store;
    } catch (IOException | MalformedDataException e) {
      try {
        for (Closeable resource : opened) {
          resource.close();
        }
      } finally {
        OPEN_PATHS.remove(path);
      }
      throw new IOException("cannot open outbox " + path + ": " + e.getMessage(), e);
    }
  }

  /** The file gets its name only with a durable header, so an empty one is damage. */
  private static void createFile(Path path) throws IOException {
    Files.deleteIfExists(getTemporaryPath(path));
    try (OutboxFile created = new OutboxFile(getTemporaryPath(path))) {
      created.syncNewFile();
    }
    Files.move(getTemporaryPath(path), path, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path resolvePath(Path file) throws IOException {
    try {
      if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
        return file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
      }
      if (!Files.isRegularFile(file)) {
        throw new IOException("it is not a regular file");
      }
      return file.toRealPath();
    } catch (IOException e) {
      throw new IOException("cannot open outbox " + file + ": " + e, e);
    }
  }

  @Override
  public synchronized Snapshot readSnapshot() throws IOException {
    checkUsable();
    return new Snapshot(state.version(), state.state(), lastPosition, context);
  }

  @Override
  public synchronized long appendEntries(List<OutboxEntry> entries) throws IOException {
    long firstPosition = lastPosition + 1;
    commitRecords(createRecords(Row.createRows(lastPosition, entries)));
    return firstPosition;
  }

  @Override
  public synchronized boolean writeState(
      long expectedVersion, long version, OutboxState newState, List<Row> newRows)
      throws IOException {
    if (state.version() != expectedVersion
        || !OutboxStore.canApply(lastPosition, newState, newRows)) {
      return false;
    }
    List<OutboxRecord> records = createRecords(newRows);
    records.add(new OutboxRecord.State(version, newState));
    commitRecords(records);
    compactIfDue();
    return true;
  }

  private List<OutboxRecord> createRecords(List<Row> rows) throws RejectedException {
    List<OutboxRecord> records = new ArrayList<>();
    long addedBytes = 0;
    for (Row row : rows) {
      records.add(new OutboxRecord.Entry(row.position(), row.entry()));
      addedBytes += computeChargedBytes(row.entry().block().size());
    }
    if (addedBytes > 0 && chargedBytes + addedBytes > maxBytes) {
      throw new RejectedException(
          "%s is full: %d bytes wait for outcomes, and %d more would exceed maxBytes %d"
              .formatted(this, chargedBytes, addedBytes, maxBytes),
          true);
    }
    return records;
  }

  @Override
  public synchronized List<Row> readRows(long firstPosition, long lastRead, int maxReadBytes)
      throws IOException {
    checkUsable();
    List<Row> rows = new ArrayList<>();
    long readBytes = 0;
    for (Location location : locations.subMap(firstPosition, true, lastRead, true).values()) {
      try {
        OutboxRecord.Entry record = (OutboxRecord.Entry) file.readRecord(location);
        rows.add(new Row(record.position(), record.entry()));
      } catch (MalformedDataException e) {
        if (rows.isEmpty()) {
          throw new IOException(
              this + " is damaged at byte " + location.offset() + ": " + e.getMessage(), e);
        }
        break;
      }
      readBytes += computeChargedBytes(location.length());
      if (readBytes >= maxReadBytes) {
        break;
      }
    }
    return rows;
  }

  @Override
  public synchronized OutboxContext updateContext(UnaryOperator<OutboxContext> update)
      throws IOException {
    commitRecords(List.of(new OutboxRecord.Context(update.apply(context))));
    compactIfDue();
    return context;
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      try (lockFile) {
        file.close();
      } finally {
        OPEN_PATHS.remove(path);
      }
    }
  }

  @Override
  public String toString() {
    return "outbox " + path;
  }

  private void checkUsable() throws IOException {
    if (closed) {
      throw new RejectedException(this + " is closed", false);
    }
    if (failure != null) {
      throw new RejectedException(this + " has failed, and must be reopened: " + failure, false);
    }
  }

  private void commitRecords(List<OutboxRecord> records) throws IOException {
    checkUsable();
    long oldLength = file.getLength();
    List<Location> written;
    try {
      written = file.appendRecords(records);
      file.sync();
    } catch (IOException e) {
      String message = "cannot write " + this + ": " + e.getMessage();
      try {
        file.truncate(oldLength);
      } catch (IOException truncationError) {
        failure = e;
        throw new IOException(message, truncationError);
      }
      throw new RejectedException(message, false);
    }
    for (int index = 0; index < records.size(); index++) {
      applyRecord(records.get(index), written.get(index));
    }
  }

  private void applyRecord(OutboxRecord record, Location location) {
    if (record instanceof OutboxRecord.Entry stored) {
      lastPosition = stored.position() + stored.entry().count() - 1;
      locations.put(lastPosition, location);
      chargedBytes += computeChargedBytes(location.length());
    } else if (record instanceof OutboxRecord.State stored) {
      state = stored;
      long position = stored.state().progress().position();
      lastPosition = Math.max(lastPosition, position);
      Map<Long, Location> completed = locations.headMap(position, true);
      completed.values().forEach(each -> chargedBytes -= computeChargedBytes(each.length()));
      completed.clear();
    } else if (record instanceof OutboxRecord.Context stored) {
      context = stored.context();
    }
  }

  private static long computeChargedBytes(int length) {
    return Math.max(MIN_CHARGED_BYTES, length);
  }

  /** The triggering write is already durable, so a failure here only delays the compaction. */
  private void compactIfDue() {
    // The relay waits for the copy, which the slack keeps near 5% of the appended bytes.
    long slackBytes = Math.min(20 * chargedBytes, MAX_SLACK_BYTES);
    if (file.getLength() < Math.max(minCompactedLength, 2 * chargedBytes + slackBytes)) {
      return;
    }
    try {
      replaceFile();
      minCompactedLength = MIN_COMPACTED_BYTES;
    } catch (IOException e) {
      minCompactedLength = file.getLength() + MIN_COMPACTED_BYTES;
      System.getLogger(FileOutbox.class.getName())
          .log(System.Logger.Level.WARNING, "cannot compact " + this, e);
    }
  }

  private void replaceFile() throws IOException {
    Path temporary = getTemporaryPath(path);
    NavigableMap<Long, Location> newLocations = new TreeMap<>();
    OutboxFile target = new OutboxFile(temporary);
    try {
      PosixFileAttributeView attributes =
          Files.getFileAttributeView(path, PosixFileAttributeView.class);
      if (attributes != null) {
        Files.setPosixFilePermissions(temporary, attributes.readAttributes().permissions());
      }
      target.appendRecords(List.of(state, new OutboxRecord.Context(context)));
      for (Map.Entry<Long, Location> entry : locations.entrySet()) {
        newLocations.put(entry.getKey(), target.copyRecord(file, entry.getValue()));
      }
      target.syncNewFile();
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      target.close();
      Files.delete(temporary);
      throw e;
    }
    OutboxFile replaced = file;
    file = target;
    locations = newLocations;
    // The last close of a large file frees its blocks, which would stall the relay.
    ForkJoinPool.commonPool().execute(replaced::closeQuietly);
    try {
      syncDirectory();
    } catch (IOException e) {
      // After a power loss the name could lead to the old file, which gets no further record.
      failure = e;
      throw e;
    }
  }

  private static Path getTemporaryPath(Path path) {
    return Path.of(path + ".tmp");
  }

  /** An interrupt does not close this kind of channel. */
  private void syncDirectory() throws IOException {
    try (AsynchronousFileChannel directory = AsynchronousFileChannel.open(path.getParent())) {
      directory.force(true);
    }
  }
}
