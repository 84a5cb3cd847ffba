package io.meridel.loadgen.load;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.Violations;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What the load at one server sent and received. It is plain data, and its size depends on the
 * duration and the number of publishers, not on the number of messages. Times are from the start of
 * the run.
 *
 * @param startIndex how many earlier processes have loaded this server in this run
 * @param violations those that the publishers found
 */
public record AgentRecord(
    long seed,
    int serverIndex,
    int startIndex,
    Sent sent,
    Received received,
    ServerCounters counters,
    Findings violations) {
  /**
   * The publishers' part.
   *
   * @param scheduledCounts the messages scheduled in each second, whether they were sent or not
   * @param backlogCount the unscheduled messages, which were sent before the start
   * @param messageCount the messages that were passed to the client, unscheduled ones included
   * @param slipHistogram the delay from the scheduled time to the start of the send
   */
  public record Sent(
      List<HistoryRecord.Sender> senders,
      List<Long> scheduledCounts,
      long backlogCount,
      long messageCount,
      long payloadBytes,
      long refusedCount,
      String slipHistogram) {
    static final Sent EMPTY = new Sent(List.of(), List.of(), 0, 0, 0, 0, "");

    public static Sent merge(List<Sent> parts) {
      SecondCounts scheduledCounts = new SecondCounts();
      Histogram slip = Histograms.createHistogram();
      for (Sent part : parts) {
        scheduledCounts.addAll(part.scheduledCounts);
        slip.add(Histograms.decodeHistogram(part.slipHistogram));
      }
      return new Sent(
          parts.stream().flatMap(part -> part.senders.stream()).toList(),
          scheduledCounts.toList(),
          parts.stream().mapToLong(Sent::backlogCount).sum(),
          parts.stream().mapToLong(Sent::messageCount).sum(),
          parts.stream().mapToLong(Sent::payloadBytes).sum(),
          parts.stream().mapToLong(Sent::refusedCount).sum(),
          Histograms.encodeHistogram(slip));
    }

    /** Returns this part of a process that died: it may have sent more after the checkpoint. */
    Sent removeUpperBounds() {
      List<HistoryRecord.Sender> unbounded =
          senders.stream()
              .map(
                  sender ->
                      new HistoryRecord.Sender(
                          sender.client(),
                          Long.MAX_VALUE,
                          Long.MAX_VALUE,
                          sender.storedCounter(),
                          sender.heldCounter()))
              .toList();
      return new Sent(
          unbounded,
          scheduledCounts,
          backlogCount,
          messageCount,
          payloadBytes,
          refusedCount,
          slipHistogram);
    }
  }

  /**
   * The subscriber's part.
   *
   * @param cursor in a checkpoint, the cursor of the last message that this part counts
   * @param liveHistograms the latency of messages that were not held, by scheduled second
   * @param acceptedHistograms their latency from acceptance, by second of arrival
   * @param timelyCounts the state of {@link TimelyCounts}
   * @param heldCounts the held messages, by scheduled second
   * @param arrivalCounts all messages, by second of arrival. Second 0 includes earlier ones.
   * @param lastBacklogMicros the arrival of the last unscheduled message
   * @param lastHeldMicros the arrival of the last held message that was late
   */
  public record Received(
      @Nullable String cursor,
      HistoryRecord history,
      List<String> liveHistograms,
      List<String> acceptedHistograms,
      List<List<Long>> timelyCounts,
      List<Long> heldCounts,
      String heldHistogram,
      List<Long> arrivalCounts,
      long lastArrivalMicros,
      long lastBacklogMicros,
      long lastHeldMicros,
      Findings violations) {
    static final Received EMPTY =
        new Received(
            null,
            HistoryRecord.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            "",
            List.of(),
            0,
            0,
            0,
            Findings.NONE);
  }

  /** A count of violations, and the first few. */
  public record Findings(long count, List<String> examples) {
    public static final Findings NONE = new Findings(0, List.of());

    private static final int MAX_EXAMPLES = 20;

    public static Findings copyOf(Violations violations) {
      return new Findings(
          violations.getCount(), violations.getExamples().stream().map(Object::toString).toList());
    }

    public Findings merge(Findings other) {
      return new Findings(
          count + other.count,
          Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList());
    }
  }

  /** Returns the record from which the first process for {@code serverIndex} continues. */
  public static AgentRecord createInitial(long seed, int serverIndex) {
    return new AgentRecord(
        seed, serverIndex, -1, Sent.EMPTY, Received.EMPTY, ServerCounters.ZERO, Findings.NONE);
  }
}
