package io.meridel.server.encode;

import com.github.luben.zstd.util.Native;
import io.meridel.core.BatchEncoder;
import io.meridel.server.config.Settings;
import io.meridel.server.net.NettyBuffer;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Builds batches in pooled direct memory, on worker threads unless the hand-over would cost more.
 */
public final class PooledBatchEncoder implements BatchEncoder, AutoCloseable {
  /** About 30 microseconds of zstd, which is the cost of waking a worker and then the node. */
  private static final int MAX_INLINE_BYTES = 8 << 10;

  /** The same time when payloads do not compress, and are only copied and checksummed. */
  private static final int MAX_INLINE_INCOMPRESSIBLE_BYTES = 128 << 10;

  private final Executor nodeLoop;
  private final ByteBufAllocator allocator;
  private final ExecutorService workers;
  private final List<BatchAssembler> assemblers = new CopyOnWriteArrayList<>();
  private final ThreadLocal<BatchAssembler> assembler;
  private int maxInlineBytes = MAX_INLINE_BYTES;

  public PooledBatchEncoder(Settings settings, Executor nodeLoop, ByteBufAllocator allocator) {
    // zstd-jni otherwise unpacks itself into java.io.tmpdir at first use, when that may be full.
    // Every server needs it, because other servers may compress with zstd.
    Native.load();
    this.nodeLoop = nodeLoop;
    this.allocator = allocator;
    Compression compression = Compression.valueOf(settings.compression().toUpperCase(Locale.ROOT));
    assembler =
        ThreadLocal.withInitial(
            () -> {
              BatchAssembler created = new BatchAssembler(compression);
              assemblers.add(created);
              return created;
            });
    workers =
        Executors.newFixedThreadPool(
            Math.max(1, settings.cores() * 3 / 4), new DefaultThreadFactory("encoder", true));
  }

  @Override
  public void encode(BatchHeader header, List<SharedBuffer> blocks, Consumer<Batch> consumer) {
    long inputBytes = blocks.stream().mapToLong(SharedBuffer::size).sum();
    Consumer<Batch> callback =
        batch -> {
          if (inputBytes > MAX_INLINE_BYTES) {
            maxInlineBytes =
                batch.bytes().size() < inputBytes
                    ? MAX_INLINE_BYTES
                    : MAX_INLINE_INCOMPRESSIBLE_BYTES;
          }
          consumer.accept(batch);
        };
    if (inputBytes <= maxInlineBytes) {
      assemble(header, blocks, callback);
      return;
    }
    List<SharedBuffer> retained = List.copyOf(blocks);
    retained.forEach(SharedBuffer::retain);
    workers.execute(
        () -> {
          try {
            assemble(header, retained, callback);
          } catch (RuntimeException | Error error) {
            // The stream cannot continue past a missing batch, so the node's loop must fail.
            nodeLoop.execute(
                () -> {
                  throw new IllegalStateException(
                      "cannot encode a batch of stream " + Ids.format(header.stream()), error);
                });
          } finally {
            retained.forEach(SharedBuffer::release);
          }
        });
  }

  /** Called after the node's loop has ended. */
  @Override
  public void close() {
    workers.close();
    assemblers.forEach(BatchAssembler::close);
  }

  private void assemble(BatchHeader header, List<SharedBuffer> blocks, Consumer<Batch> callback) {
    SharedBuffer[] bytes = new SharedBuffer[1];
    assembler
        .get()
        .assemble(
            header,
            blocks,
            length -> {
              bytes[0] =
                  NettyBuffer.wrap(allocator.directBuffer(length, length).writerIndex(length));
              return bytes[0].getView();
            });
    nodeLoop.execute(
        () -> {
          callback.accept(new Batch(header, bytes[0]));
          bytes[0].release();
        });
  }
}
