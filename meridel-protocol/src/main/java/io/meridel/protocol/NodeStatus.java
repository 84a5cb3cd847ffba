package io.meridel.protocol;

import io.meridel.wire.ServerInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server's state for operators. The component names are the field names of the JSON status, and
 * counts are of application messages.
 *
 * @param laggingSubscriptionCount the subscriptions that are too far behind to pace a merge
 * @param backlogWaitMillis for how long known backlog has waited since the start, by the reason
 * @param ready whether the server has caught up since its start
 * @param refusalReason the code with which sends are refused, or null
 * @param roles the roles of this server, such as {@code leader} and {@code sequencer}
 */
public record NodeStatus(
    String id,
    String site,
    ViewStatus view,
    long deliveredCount,
    long heldCount,
    long stableCount,
    long laggingSubscriptionCount,
    Map<String, Long> backlogWaitMillis,
    boolean ready,
    boolean acceptingSends,
    @Nullable String refusalReason,
    Latencies latency,
    AdmissionStatus admission,
    MergeStatus merge,
    List<String> roles,
    LogStatus log,
    List<SiteStatus> sites,
    List<NeighborStatus> neighbors,
    List<HeldStatus> held,
    List<String> stabilityBlockers,
    List<ServerInfo> roster) {
  /**
   * The control of the load that this server's clients add. Bytes include a fixed cost for each
   * message and run.
   *
   * @param deliveryLagMillis the median delivery lag over the sites of the view
   * @param sequencingDelayMillis the age of the oldest admitted run without an acknowledgement
   * @param refusalCount how often a producer's queue was refused as overloaded since the start
   * @param busyLagMillis the part of the view's lag that busy servers explain
   * @param meanWaitMillis the recent mean wait for this server's protocol thread or disk
   * @param ejected whether this server is too slow for roles and does not pace merges
   */
  public record AdmissionStatus(
      long admittedBytesPerSecond,
      long limitBytesPerSecond,
      long deliveryLagMillis,
      long sequencingDelayMillis,
      int waitingProducerCount,
      long refusalCount,
      long busyLagMillis,
      long meanWaitMillis,
      boolean ejected) {}

  /**
   * The control of a merge's rate. The rates are 0 outside a merge.
   *
   * @param limitBytesPerSecond the rate at which backlog may be delivered
   * @param minimumBytesPerSecond the rate that ends the merge in time
   * @param lagMillis the lag that the merge adds at the subscribers that the view follows
   * @param congestionPercent the view's delay of live traffic, where admission throttles at 100
   */
  public record MergeStatus(
      long limitBytesPerSecond,
      long minimumBytesPerSecond,
      long targetLagMillis,
      int lagMillis,
      int congestionPercent,
      int ownLagMillis,
      int ownCongestionPercent) {}

  /**
   * The two parts of a message's latency.
   *
   * @param store from the arrival at this server to the acknowledgement, without held messages
   * @param delivery from the sealing of a batch to its delivery here, by the clocks of both
   *     servers, without backlog and held messages
   */
  public record Latencies(LatencyStatus store, LatencyStatus delivery) {}

  /**
   * A distribution of latencies.
   *
   * @param p99Millis over the last 10 s, or null if those had no message
   * @param bucketCounts the messages since the start up to each bound, and then above the last
   */
  public record LatencyStatus(@Nullable Long p99Millis, List<Long> bucketCounts, long sumMillis) {
    /** The promised 99th percentile. */
    public static final long LIMIT_MILLIS = 1000;

    public static final List<Long> BUCKET_BOUNDS_MILLIS =
        List.of(5L, 10L, 25L, 50L, 100L, 250L, 500L, LIMIT_MILLIS, 2500L, 5000L, 10_000L);
  }

  /**
   * A server with a live link to this one, as it last reported.
   *
   * @param deliveryP99Millis an upper bound, or null if it delivers no live traffic
   * @param backlogCount the messages that it knows and lacks, apart from live traffic
   * @param catchUpSeconds null if that backlog is not shrinking
   * @param hasSpace false if its log is full or it is being drained
   */
  public record NeighborStatus(
      String id,
      String site,
      @Nullable Long deliveryP99Millis,
      long backlogCount,
      @Nullable Double catchUpSeconds,
      boolean hasSpace) {}

  /** The installed regular view. */
  public record ViewStatus(String id, List<String> members) {}

  /**
   * The use of the log budget.
   *
   * @param pinnedBytesComplete false while {@code pinnedBytes} lacks segments that a restarted
   *     server has yet to count
   * @param pinnedBy what prevents the oldest data from being freed
   * @param secondsUntilFull null if the pinned bytes are not growing
   * @param historyStartsAfter the frontier, by stream, after which subscriptions can read; empty if
   *     nothing is trimmed
   * @param damaged the first ranges that wait for repair, as {@code stream:first..last}
   * @param repairedCount the messages repaired since the server started
   * @param underReplicatedBytes the batches of which this server is the only known custodian
   * @param custodyAudited false while this disk may have the only copy of anything else
   */
  public record LogStatus(
      long usedBytes,
      long budgetBytes,
      long pinnedBytes,
      boolean pinnedBytesComplete,
      List<String> pinnedBy,
      @Nullable Double secondsUntilFull,
      Map<String, Long> historyStartsAfter,
      List<String> damaged,
      long repairedCount,
      long underReplicatedBytes,
      boolean custodyAudited) {}

  /**
   * Another site, or this one.
   *
   * @param direct whether the site is this one, or this server has a link to it
   * @param relays without a direct link, the linked sites that have one
   * @param unreachableSeconds since the last path, or since this server's start; null if reachable
   * @param unreachableSinceStart whether this server has had no path, so the cut may be older
   * @param backlogCount messages from the site that are known to exist and not delivered here
   * @param catchUpSeconds 0 if only live traffic is in flight, and null if the site is unreachable
   *     or the backlog is not shrinking
   * @param stalled whether the site offers messages, and none has arrived for 10 s of requests
   * @param owedBytes the stored size of the messages that are delivered here and not at the site; 0
   *     if the site is in the view, and null if it is unknown
   * @param mergeSeconds the time until the site has those, from now or from a heal; null if no rate
   *     is known, or if they grow faster
   * @param backlogLimitBytesPerSecond the operator's limit for the link, or null
   */
  public record SiteStatus(
      String site,
      boolean reachable,
      boolean direct,
      List<String> relays,
      @Nullable Double unreachableSeconds,
      boolean unreachableSinceStart,
      long backlogCount,
      @Nullable Double catchUpSeconds,
      boolean stalled,
      @Nullable Long owedBytes,
      @Nullable Double mergeSeconds,
      @Nullable Long backlogLimitBytesPerSecond) {}

  /**
   * The received, undelivered messages of one stream.
   *
   * @param reason {@code partition}, {@code backlog}, {@code pacing}, {@code lost}, {@code
   *     second_copy}, {@code producer_gap}, {@code previous_site}, or {@code missing} with a count
   *     of 0
   * @param waitingFor the missing predecessor, as {@code stream:sequence} or {@code
   *     producer:sequence}, or the site for {@code previous_site}
   * @param holders servers or sites that are known to have the predecessor
   */
  public record HeldStatus(
      String stream,
      String site,
      long count,
      String reason,
      String waitingFor,
      List<String> holders) {}
}
