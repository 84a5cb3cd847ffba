package io.meridel.loadgen;

import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.loadgen.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Two servers that share one log and deliver in the publishing thread. Faults act on the second.
 */
public final class FakeCluster implements Driver {
  public static final List<LoadPlan.Server> SERVERS =
      List.of(new LoadPlan.Server("a-1", "a", ""), new LoadPlan.Server("b-1", "b", ""));

  private final List<Entry> log = new ArrayList<>();
  private final List<Consumer<Entry>> subscribers = new ArrayList<>();
  private final Function<Entry, List<Entry>> fault;
  private final LongPredicate isRefused;

  /** {@code fault} maps each message to what the second server delivers at that point. */
  public FakeCluster(Function<Entry, List<Entry>> fault, LongPredicate isRefused) {
    this.fault = fault;
    this.isRefused = isRefused;
  }

  public static LoadPlan createPlan(
      int durationSeconds, boolean isFiltered, List<LoadPlan.Split> splits) {
    Workload workload = new Workload(Workload.PayloadKind.RANDOM, 100, 0, true, 10);
    return new LoadPlan(
        5,
        workload,
        400,
        0,
        durationSeconds,
        1,
        SERVERS,
        isFiltered ? 4 : 1,
        isFiltered,
        isFiltered ? 1 : 2,
        splits);
  }

  public synchronized int getLogSize() {
    return log.size();
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    return new Publisher() {
      private long refusedCounter;

      @Override
      public void publish(String subject, byte[] payload, int length, long counter, Object token) {
        if (isRefused.test(counter)) {
          refusedCounter = counter;
          return;
        }
        appendEntry(serverIndex, subject, Arrays.copyOf(payload, length));
        listener.onStored(counter, List.of("a-1", "b-1"), false);
      }

      @Override
      public long getRefusedCounter() {
        return refusedCounter;
      }

      @Override
      public void resume() {
        refusedCounter = 0;
      }

      @Override
      public void subscribe(String subject, Receiver receiver) {
        FakeCluster.this.subscribe(
            serverIndex,
            null,
            () ->
                (payload, delivery) -> {
                  if (delivery.getSubject().equals(subject)) {
                    receiver.onMessage(payload, delivery);
                  }
                });
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized Resource subscribe(
      int serverIndex, String cursor, Supplier<Receiver> receivers) {
    Receiver receiver = receivers.get();
    Consumer<Entry> subscriber =
        entry ->
            (serverIndex == 0 ? List.of(entry) : fault.apply(entry))
                .forEach(
                    delivered -> receiver.onMessage(ByteBuffer.wrap(delivered.payload), delivered));
    log.stream().skip(cursor == null ? 0 : Integer.parseInt(cursor) + 1).forEach(subscriber);
    subscribers.add(subscriber);
    return () -> removeSubscriber(subscriber);
  }

  @Override
  public ServerCounters readCounters(int serverIndex) {
    return null;
  }

  private synchronized void removeSubscriber(Consumer<Entry> subscriber) {
    subscribers.remove(subscriber);
  }

  private synchronized void appendEntry(int serverIndex, String subject, byte[] payload) {
    log.add(new Entry(log.size(), serverIndex, subject, payload));
    subscribers.forEach(subscriber -> subscriber.accept(log.getLast()));
  }

  /** One message of the log. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(int index, int serverIndex, String subject, byte[] payload)
      implements Delivery {
    @Override
    public String getSubject() {
      return subject;
    }

    @Override
    public String getCursor() {
      return String.valueOf(index);
    }
  }
}
