package io.meridel.loadgen.load;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import io.meridel.loadgen.workload.PayloadWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One publishing connection with its history. One thread publishes; any may read the counts. */
final class LoadClient implements Driver.Resource {
  /** Stands for the two servers of a system that does not name them. */
  private static final List<String> UNNAMED_SERVERS = List.of("first", "second");

  private final SenderHistory history;
  private final Driver.Publisher publisher;
  private final String filteredSubject;
  private volatile long refusedCount;
  private long lastCounter;

  LoadClient(Driver driver, int serverIndex, int clientIndex, Violations violations) {
    SenderHistory senderHistory =
        new SenderHistory(clientIndex, PayloadWriter.MAX_OBSERVATIONS, violations);
    history = senderHistory;
    filteredSubject = formatFilteredSubject(clientIndex);
    publisher =
        driver.openPublisher(
            serverIndex,
            clientIndex,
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

  int getClientIndex() {
    return history.getClient();
  }

  Driver.Publisher getPublisher() {
    return publisher;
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
  void handleRefusal() throws InterruptedException {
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
