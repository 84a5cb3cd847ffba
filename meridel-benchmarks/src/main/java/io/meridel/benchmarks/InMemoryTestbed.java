package io.meridel.benchmarks;

import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.loadgen.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes batches from publishers to subscribers in this process, to show the generator's limit. */
final class InMemoryTestbed implements Testbed, Driver {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int QUEUED_BATCH_COUNT = 256;

  private final List<BlockingQueue<ByteBuffer>> queues = new CopyOnWriteArrayList<>();

  @Override
  public List<AgentRecord> runPlan(LoadPlan plan) throws InterruptedException, ExecutionException {
    queues.clear();
    return LoadRun.runPlan(plan, this);
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    return new Publisher() {
      private final ByteBuffer batch =
          ByteBuffer.allocate(BATCH_BYTES + Workload.MAX_PAYLOAD_BYTES + Integer.BYTES);
      private long lastCounter;

      @Override
      public void publish(
          String subject, byte[] payload, int length, long counter, @Nullable Object token)
          throws InterruptedException {
        batch.putInt(length).put(payload, 0, length);
        lastCounter = counter;
        if (batch.position() >= BATCH_BYTES) {
          flush();
        }
      }

      @Override
      public void flush() throws InterruptedException {
        byte[] bytes = Arrays.copyOf(batch.array(), batch.position());
        batch.clear();
        for (BlockingQueue<ByteBuffer> queue : queues) {
          queue.put(ByteBuffer.wrap(bytes));
        }
        listener.onStored(lastCounter, null, false);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    BlockingQueue<ByteBuffer> queue = new ArrayBlockingQueue<>(QUEUED_BATCH_COUNT);
    queues.add(queue);
    return Thread.ofPlatform().daemon().start(() -> deliverBatches(queue, receivers.get()))
        ::interrupt;
  }

  @Override
  public ServerCounters readCounters(int serverIndex) {
    return ServerCounters.ZERO;
  }

  @Override
  public void close() {}

  private static void deliverBatches(BlockingQueue<ByteBuffer> queue, Receiver receiver) {
    try {
      while (true) {
        ByteBuffer batch = queue.take();
        while (batch.hasRemaining()) {
          int end = batch.getInt() + batch.position();
          receiver.onMessage(batch.limit(end), Delivery.UNORDERED);
          batch.limit(batch.capacity()).position(end);
        }
      }
    } catch (InterruptedException subscriptionClosed) {
      Thread.currentThread().interrupt();
    }
  }
}
