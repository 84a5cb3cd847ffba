package io.meridel.loadgen.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Counts one subscriber's messages by measured interval and by the publisher's server, so that a
 * verdict can separate the latency of a server's publishers from that of all others.
 */
public final class TimelyCounts {
  /** The target for p99 at the railway's peak. */
  public static final int TARGET_MILLIS = 400;

  /** The promised p99. */
  public static final int LIMIT_MILLIS = 1000;

  public static final int INTERVAL_SECONDS = 10;

  private static final int HELD = 0;
  private static final int UNDER_TARGET = 1;
  private static final int UNDER_LIMIT = 2;
  private static final int FIELD_COUNT = 3;

  private final LoadPlan plan;
  private final List<long[]> intervals = new ArrayList<>();

  /** Continues from {@code earlier}, a result of {@link #toList}. */
  public TimelyCounts(LoadPlan plan, List<List<Long>> earlier) {
    this.plan = plan;
    earlier.forEach(counts -> intervals.add(counts.stream().mapToLong(count -> count).toArray()));
  }

  void addMessage(int clientIndex, int scheduledSecond, long latencyMicros, boolean isHeld) {
    if (scheduledSecond < plan.warmupSeconds()) {
      return;
    }
    int intervalIndex = (scheduledSecond - plan.warmupSeconds()) / INTERVAL_SECONDS;
    while (intervals.size() <= intervalIndex) {
      intervals.add(new long[FIELD_COUNT * plan.servers().size()]);
    }
    long[] counts = intervals.get(intervalIndex);
    int offset = FIELD_COUNT * plan.computeServerIndex(clientIndex);
    if (isHeld) {
      counts[offset + HELD]++;
    } else {
      counts[offset + UNDER_TARGET] += latencyMicros < TARGET_MILLIS * 1000L ? 1 : 0;
      counts[offset + UNDER_LIMIT] += latencyMicros < LIMIT_MILLIS * 1000L ? 1 : 0;
    }
  }

  /** Returns the counts of the messages that were published at {@code sourceIndex}. */
  public Counts getCounts(int intervalIndex, int sourceIndex) {
    if (intervalIndex >= intervals.size()) {
      return new Counts(0, 0, 0);
    }
    long[] counts = intervals.get(intervalIndex);
    int offset = FIELD_COUNT * sourceIndex;
    return new Counts(
        counts[offset + HELD], counts[offset + UNDER_TARGET], counts[offset + UNDER_LIMIT]);
  }

  List<List<Long>> toList() {
    return intervals.stream().map(counts -> Arrays.stream(counts).boxed().toList()).toList();
  }

  /** {@code underLimitCount} includes {@code underTargetCount}; neither includes held messages. */
  public record Counts(long heldCount, long underTargetCount, long underLimitCount) {}
}
