package io.meridel.protocol.delivery;

import io.meridel.protocol.runtime.DelayController;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.WorkCounter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Estimates the size and the growth of a backlog in work, which is bytes plus a cost for each
 * message and each batch. A message count misjudges the cost by orders of magnitude when sizes or
 * batching change.
 */
final class BacklogDemand {
  private static final double WORK_PER_MESSAGE = 100;
  private static final double WORK_PER_BATCH = 8 << 10;

  private static final class StreamDemand {
    double recentBytes;
    double recentWork;
    double recentMessageCount;
    boolean recorded;
    long sampledKnown;
    double sampledGrowth;
    double messagesPerSecond;
  }

  private final Map<StreamState, StreamDemand> demandsByStream = new LinkedHashMap<>();
  private double remainingWork;
  private double growthPerSecond;
  private double bytesPerWork = 1;

  static double computeWork(long byteCount, long messageCount, int batchCount) {
    return byteCount + WORK_PER_MESSAGE * messageCount + WORK_PER_BATCH * batchCount;
  }

  /** Adds {@code stream} to the backlog, and takes the sizes of some of its batches. */
  void recordBatches(StreamState stream, long byteCount, long messageCount, int batchCount) {
    StreamDemand demand = demandsByStream.get(stream);
    if (demand == null) {
      demand = new StreamDemand();
      demand.sampledKnown = stream.getKnown();
      demandsByStream.put(stream, demand);
    }
    demand.recorded = true;
    demand.recentBytes += (double) byteCount;
    demand.recentWork += computeWork(byteCount, messageCount, batchCount);
    demand.recentMessageCount += (double) messageCount;
  }

  /**
   * Takes a sample after {@code seconds}. A side stream counts only while its batches are recorded,
   * so held ones cost nothing.
   */
  void sampleStreams(double seconds, Predicate<StreamState> foreignFilter) {
    WorkCounter.addVisits(demandsByStream.size());
    demandsByStream
        .entrySet()
        .removeIf(
            entry ->
                !foreignFilter.test(entry.getKey()) || isIdle(entry.getKey(), entry.getValue()));
    remainingWork = 0;
    growthPerSecond = 0;
    double byteCount = 0;
    double work = 0;
    for (Map.Entry<StreamState, StreamDemand> entry : demandsByStream.entrySet()) {
      StreamState stream = entry.getKey();
      StreamDemand demand = entry.getValue();
      double workPerMessage = demand.recentWork / demand.recentMessageCount;
      double growth = Math.max(0, stream.getKnown() - demand.sampledKnown) / seconds;
      // News of a backlog looks like the growth of one sample, so the previous one bounds it.
      double boundedGrowth = Math.min(growth, 2 * demand.sampledGrowth);
      demand.messagesPerSecond =
          demand.messagesPerSecond == 0
              ? boundedGrowth
              : (demand.messagesPerSecond + boundedGrowth) / 2;
      growthPerSecond += workPerMessage * demand.messagesPerSecond;
      remainingWork += workPerMessage * Math.max(0, stream.getKnown() - stream.getDelivered());
      demand.sampledGrowth = growth;
      demand.sampledKnown = stream.getKnown();
      if (demand.recorded) {
        byteCount += demand.recentBytes;
        work += demand.recentWork;
        demand.recentBytes /= 2;
        demand.recentWork /= 2;
        demand.recentMessageCount /= 2;
        demand.recorded = false;
      }
    }
    bytesPerWork = work > 0 ? byteCount / work : 1;
  }

  /**
   * Returns the work a second that delivers the backlog in {@code seconds}, while {@code
   * growthShare} of its growth counts.
   */
  double computeRequiredRate(double seconds, double growthShare) {
    double growth = growthShare * growthPerSecond;
    return Math.max(DelayController.MIN_RATE_TO_GROWTH * growth, growth + remainingWork / seconds);
  }

  double getGrowthPerSecond() {
    return growthPerSecond;
  }

  double getBytesPerWork() {
    return bytesPerWork;
  }

  private static boolean isIdle(StreamState stream, StreamDemand demand) {
    return !demand.recorded
        && (stream.isSideStream()
            || (demand.sampledGrowth == 0 && stream.getReceived() <= stream.getDelivered()));
  }
}
