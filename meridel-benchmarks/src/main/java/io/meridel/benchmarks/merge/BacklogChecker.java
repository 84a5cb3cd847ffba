package io.meridel.benchmarks.merge;

import io.meridel.checker.Stamp;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.wire.message.MessageId;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks each message of a {@link Backlog} at one subscriber: its id, its checksum, its content,
 * its order in the stream, and that its dependencies came first. Any thread may read the results.
 */
final class BacklogChecker {
  private final Backlog backlog;
  private final PayloadReader reader;
  private final Stamp stamp = new Stamp();
  private final long[] receivedCounts;
  private final long[] batchEndIndexes;
  private final int[] nextRounds;
  private final AtomicLong remainingCount;
  private volatile @Nullable String firstViolation;

  BacklogChecker(Backlog backlog, PayloadReader reader) {
    this.backlog = backlog;
    this.reader = reader;
    receivedCounts = new long[backlog.getStreamCount()];
    batchEndIndexes = new long[backlog.getStreamCount()];
    nextRounds = new int[backlog.getStreamCount()];
    remainingCount = new AtomicLong(backlog.countMessages());
  }

  /** Returns false if the message is not of this backlog. */
  boolean checkMessage(MessageId id, ByteBuffer payload) {
    int streamIndex = backlog.findStreamIndex(id.producer());
    if (streamIndex < 0) {
      return false;
    }
    long index = receivedCounts[streamIndex]++;
    if (!id.equals(backlog.computeMessageId(streamIndex, index))) {
      reportViolation(id + " instead of " + backlog.computeMessageId(streamIndex, index));
    } else if (reader.readPayload(payload, stamp) != PayloadReader.Result.VALID
        || stamp.getCounter() != backlog.computeStampCounter(streamIndex, index)) {
      reportViolation(id + " with a wrong payload");
    } else if (index == batchEndIndexes[streamIndex]) {
      checkBatchStart(streamIndex, id);
    }
    remainingCount.setRelease(remainingCount.getPlain() - 1);
    return true;
  }

  long getRemainingCount() {
    return remainingCount.get();
  }

  @Nullable String getFirstViolation() {
    return firstViolation;
  }

  private void checkBatchStart(int streamIndex, MessageId id) {
    int round = nextRounds[streamIndex]++;
    batchEndIndexes[streamIndex] = backlog.countMessagesBefore(streamIndex, round + 1);
    int requiredRoundCount = Math.max(0, round - Backlog.DEPENDENCY_LAG + 1);
    for (int index = 0; index < receivedCounts.length; index++) {
      if (receivedCounts[index] < backlog.countMessagesBefore(index, requiredRoundCount)) {
        reportViolation(id + " before its dependency in stream " + index);
      }
    }
  }

  private void reportViolation(String description) {
    if (firstViolation == null) {
      firstViolation = description;
    }
  }
}
