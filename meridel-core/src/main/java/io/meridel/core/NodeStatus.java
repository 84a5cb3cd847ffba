package io.meridel.core;

import io.meridel.wire.ServerInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server's state for operators. The component names are the field names of the JSON status, and
 * counts are of application messages.
 *
 * @param laggingSubscriptionCount the subscriptions that are too far behind to pace a merge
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
    boolean ready,
    boolean acceptingSends,
    @Nullable String refusalReason,
    AdmissionStatus admission,
    List<String> roles,
    LogStatus log,
    List<SiteStatus> sites,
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

  /** The installed regular view. */
  public record ViewStatus(String id, List<String> members) {}

  /**
   * The use of the log budget.
   *
   * @param pinnedBy what prevents the oldest data from being freed
   * @param secondsUntilFull null if the pinned bytes are not growing
   * @param historyStartsAfter the frontier, by stream, after which subscriptions can read; empty if
   *     nothing is trimmed
   * @param damaged the first ranges that wait for repair, as {@code stream:first..last}
   * @param repairedCount the messages repaired since the server started
   * @param underReplicatedBytes the batches of which this server is the only known custodian
   * @param custodyAudited false while {@code underReplicatedBytes} may be too low after a start
   */
  public record LogStatus(
      long usedBytes,
      long budgetBytes,
      long pinnedBytes,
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
   * @param backlogCount messages from the site that are known to exist and not delivered here
   * @param catchUpSeconds null if the backlog is not shrinking
   */
  public record SiteStatus(
      String site, boolean reachable, long backlogCount, @Nullable Double catchUpSeconds) {}

  /**
   * The received, undelivered messages of one stream.
   *
   * @param reason {@code partition}, {@code backlog}, {@code pacing}, {@code lost}, {@code
   *     second_copy} , {@code producer_gap}, or {@code missing} with a count of 0
   * @param waitingFor the missing predecessor, as {@code stream:sequence} or {@code
   *     producer:sequence}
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
