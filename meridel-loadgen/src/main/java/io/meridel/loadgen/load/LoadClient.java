package io.meridel.loadgen.load;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violation;
import io.meridel.loadgen.workload.PayloadWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One publishing connection with its history. One thread publishes; any may read the counts. */
public final class LoadClient<P extends Driver.Publisher> implements Driver.Resource {
  /** Stands for the two servers of a system that does not name them. */
  private static final List<String> UNNAMED_SERVERS = List.of("first", "second");

  private final SenderHistory history;
  private final P publisher;
  private final String filteredSubject;
  private volatile long refusedCount;
  private long lastCounter;

  /** {@code maxObservations} is at most {@link PayloadWriter#MAX_OBSERVATIONS}. */
  public LoadClient(
      int clientIndex,
      int maxObservations,
      Consumer<Violation> violations,
      Function<Driver.OutcomeListener, P> publisherFactory) {
    SenderHistory senderHistory = new SenderHistory(clientIndex, maxObservations, violations);
    history = senderHistory;
    filteredSubject = formatFilteredSubject(clientIndex);
    publisher =
        publisherFactory.apply(
            (counter, storedOn, isHeld) ->
                senderHistory.recordStored(
                    counter, Objects.requireNonNullElse(storedOn, UNNAMED_SERVERS), isHeld));
  }

  /** Returns the subject on which {@code clientIndex} publishes in a filtered run. */
  static String formatFilteredSubject(int clientIndex) {
    return "bench/client/" + clientIndex;
  }

  String getFilteredSubject() {
    return filteredSubject;
  }

  public SenderHistory getHistory() {
    return history;
  }

  public P getPublisher() {
    return publisher;
  }

  /** Publishes one message, and returns its counter. */
  public long publishMessage(String subject, long sendMicros, Stamp stamp, PayloadWriter writer)
      throws InterruptedException {
    publishMessage(subject, sendMicros, null, stamp, writer);
    return lastCounter;
  }

  /**
   * Publishes one message, which follows {@code hold} causally, and returns the payload's length.
   */
  int publishMessage(
      String subject,
      long sendMicros,
      DeliveryRecorder.@Nullable RemoteHold hold,
      Stamp stamp,
      PayloadWriter writer)
      throws InterruptedException {
    handleRefusal();
    if (hold != null) {
      history.recordObservation(hold.clientIndex(), hold.counter());
    }
    lastCounter = history.recordSend(sendMicros, stamp);
    int length = writer.writePayload(stamp);
    publisher.publish(
        subject, writer.getPayload(), length, lastCounter, hold == null ? null : hold.token());
    return length;
  }

  /** Records a refusal, which covers every message since the refused one, and resumes. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  public void handleRefusal() throws InterruptedException {
    long refusedCounter = publisher.getRefusedCounter();
    if (refusedCounter != 0) {
      history.recordRefused(refusedCounter);
      refusedCount += lastCounter - refusedCounter + 1;
      publisher.resume();
    }
  }

  long getRefusedCount() {
    return refusedCount;
  }

  /** Returns whether every message so far is known to be stored or refused. */
  boolean hasAllOutcomes() {
    HistoryRecord.Sender sender = toRecord();
    return sender.storedCounter() >= sender.unrefusedCounter();
  }

  HistoryRecord.Sender toRecord() {
    return history.toRecord().senders().getFirst();
  }

  @Override
  public void close() {
    publisher.close();
  }
}
