package io.meridel.server.encode;

import com.github.luben.zstd.util.Native;
import io.meridel.protocol.BatchEncoder;
import io.meridel.server.config.Settings;
import io.meridel.server.net.NettyBuffer;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.CompressionEffort;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Builds batches in pooled direct memory, on worker threads unless the hand-over would cost more.
 */
public final class PooledBatchEncoder implements BatchEncoder, AutoCloseable {
  /** About 30 microseconds of zstd, which is the cost of waking a worker and then the node. */
  private static final int MAX_INLINE_BYTES = 8 << 10;

  /** The same time when payloads do not compress, and are only copied and checksummed. */
  private static final int MAX_INLINE_INCOMPRESSIBLE_BYTES = 128 << 10;

  /** From this size on, thorough compression saves the receivers more CPU time than it takes. */
  private static final int MIN_THOROUGH_SERVER_COUNT = 32;

  /** Thorough compression takes up to one core. */
  private static final int MIN_THOROUGH_CORE_COUNT = 4;

  private final Executor nodeLoop;
  private final ByteBufAllocator allocator;
  private final ExecutorService workers;
  private final List<BatchAssembler> assemblers = new CopyOnWriteArrayList<>();
  private final ThreadLocal<BatchAssembler> assembler;
  private final BatchAssembler thoroughAssembler;

  /** Guards {@link #thoroughAssembler}. No batch waits for it, so it does not limit the rate. */
  private final Semaphore thoroughPermit;

  private int maxInlineBytes = MAX_INLINE_BYTES;

  public PooledBatchEncoder(
      Settings settings, int serverCount, Executor nodeLoop, ByteBufAllocator allocator) {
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
    thoroughAssembler = new BatchAssembler(compression, CompressionEffort.THOROUGH);
    assemblers.add(thoroughAssembler);
    boolean isThoroughEnabled =
        serverCount >= MIN_THOROUGH_SERVER_COUNT && settings.cores() >= MIN_THOROUGH_CORE_COUNT;
    thoroughPermit = new Semaphore(isThoroughEnabled ? 1 : 0);
    workers =
        Executors.newFixedThreadPool(
            Math.max(1, settings.cores() * 3 / 4), new DefaultThreadFactory("encoder", true));
  }

  @Override
  public void encode(
      BatchHeader header, List<SharedBuffer> blocks, List<String> users, Consumer<Batch> consumer) {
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
      assemble(assembler.get(), header, blocks, users, callback);
      return;
    }
    List<SharedBuffer> retained = List.copyOf(blocks);
    retained.forEach(SharedBuffer::retain);
    workers.execute(
        () -> {
          boolean isThorough = thoroughPermit.tryAcquire();
          try {
            assemble(
                isThorough ? thoroughAssembler : assembler.get(),
                header,
                retained,
                users,
                callback);
          } catch (RuntimeException | Error error) {
            // The stream cannot continue past a missing batch, so the node's loop must fail.
            nodeLoop.execute(
                () -> {
                  throw new IllegalStateException(
                      "cannot encode a batch of stream " + Ids.format(header.stream()), error);
                });
          } finally {
            if (isThorough) {
              thoroughPermit.release();
            }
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

  private void assemble(
      BatchAssembler batchAssembler,
      BatchHeader header,
      List<SharedBuffer> blocks,
      List<String> users,
      Consumer<Batch> callback) {
    SharedBuffer[] bytes = new SharedBuffer[1];
    batchAssembler.assemble(
        header,
        blocks,
        users,
        length -> {
          bytes[0] = NettyBuffer.wrap(allocator.directBuffer(length, length).writerIndex(length));
          return bytes[0].getView();
        });
    nodeLoop.execute(
        () -> {
          callback.accept(new Batch(header, bytes[0]));
          bytes[0].release();
        });
  }
}
