package io.meridel.benchmarks.merge;

import io.meridel.checker.Stamp;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.wire.message.MessageId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks each message of a {@link Backlog} at one subscriber: that it is the next match in its
 * stream, its checksum and content, and that the matches among its dependencies came first. Any
 * thread may read the results.
 */
final class BacklogChecker {
  private final Backlog backlog;
  private final PayloadReader reader;
  private final Selection selection;
  private final Stamp stamp = new Stamp();
  private final long[] nextIndexes;
  private final long[] batchEndIndexes;
  private final int[] nextRounds;
  private final long matchCount;
  private final AtomicLong remainingCount;
  private volatile @Nullable String firstViolation;

  /** The messages that a subscriber's filter matches. */
  private interface Selection {
    /**
     * Returns the index of the first match from {@code firstIndex} on, or {@link Long#MAX_VALUE}.
     */
    long findMatchIndex(int streamIndex, long firstIndex);
  }

  private BacklogChecker(
      Backlog backlog, PayloadReader reader, Selection selection, long matchCount) {
    this.backlog = backlog;
    this.reader = reader;
    this.selection = selection;
    this.matchCount = matchCount;
    nextIndexes = new long[backlog.getStreamCount()];
    Arrays.setAll(nextIndexes, streamIndex -> selection.findMatchIndex(streamIndex, 0));
    batchEndIndexes = new long[backlog.getStreamCount()];
    nextRounds = new int[backlog.getStreamCount()];
    remainingCount = new AtomicLong(matchCount);
  }

  /** Creates the checker of a subscriber to everything. */
  static BacklogChecker createForAll(Backlog backlog, PayloadReader reader) {
    Selection selection =
        (streamIndex, index) -> index <= backlog.getEndIndex(streamIndex) ? index : Long.MAX_VALUE;
    return new BacklogChecker(backlog, reader, selection, backlog.countMessages());
  }

  /** Creates the checker of a subscriber to {@link BatchBodies#LIVE_FILTER}. */
  static BacklogChecker createForEnds(Backlog backlog, PayloadReader reader) {
    Selection selection =
        (streamIndex, index) ->
            index <= backlog.getEndIndex(streamIndex)
                ? backlog.getEndIndex(streamIndex)
                : Long.MAX_VALUE;
    return new BacklogChecker(backlog, reader, selection, backlog.getStreamCount());
  }

  /** Creates the checker of a subscriber to {@link BatchBodies#formatFilter} of {@code key}. */
  static BacklogChecker createForKey(Backlog backlog, PayloadReader reader, int key) {
    Selection selection = (streamIndex, index) -> backlog.findKeyIndex(streamIndex, index, key);
    long matchCount = 0;
    for (int streamIndex = 0; streamIndex < backlog.getStreamCount(); streamIndex++) {
      for (long index = selection.findMatchIndex(streamIndex, 0);
          index < Long.MAX_VALUE;
          index = selection.findMatchIndex(streamIndex, index + 1)) {
        matchCount++;
      }
    }
    return new BacklogChecker(backlog, reader, selection, matchCount);
  }

  /** Returns false if the message is not of this backlog. */
  boolean checkMessage(MessageId id, ByteBuffer payload) {
    int streamIndex = backlog.findStreamIndex(id.producer());
    if (streamIndex < 0) {
      return false;
    }
    long index = nextIndexes[streamIndex];
    if (index == Long.MAX_VALUE) {
      reportViolation(id + " after the last match of its stream");
      return true;
    }
    if (!id.equals(backlog.computeMessageId(streamIndex, index))) {
      reportViolation(id + " instead of " + backlog.computeMessageId(streamIndex, index));
    } else if (reader.readPayload(payload, stamp) != PayloadReader.Result.VALID
        || stamp.getCounter() != backlog.computeStampCounter(streamIndex, index)) {
      reportViolation(id + " with a wrong payload");
    } else if (index >= batchEndIndexes[streamIndex]) {
      checkDependencies(streamIndex, id);
    }
    nextIndexes[streamIndex] = selection.findMatchIndex(streamIndex, index + 1);
    remainingCount.setRelease(remainingCount.getPlain() - 1);
    return true;
  }

  /** Returns the fraction of its matches that the subscriber lacks. */
  double getRemainingFraction() {
    return (double) remainingCount.get() / Math.max(1, matchCount);
  }

  @Nullable String getFirstViolation() {
    return firstViolation;
  }

  private void checkDependencies(int streamIndex, MessageId id) {
    while (batchEndIndexes[streamIndex] <= nextIndexes[streamIndex]) {
      batchEndIndexes[streamIndex] =
          backlog.countMessagesBefore(streamIndex, ++nextRounds[streamIndex]);
    }
    int requiredRoundCount = Math.max(0, nextRounds[streamIndex] - Backlog.DEPENDENCY_LAG);
    for (int index = 0; index < nextIndexes.length; index++) {
      if (nextIndexes[index] < backlog.countMessagesBefore(index, requiredRoundCount)) {
        reportViolation(id + " before its dependency in stream " + index);
      }
    }
  }

  void reportViolation(String description) {
    if (firstViolation == null) {
      firstViolation = description;
    }
  }
}
