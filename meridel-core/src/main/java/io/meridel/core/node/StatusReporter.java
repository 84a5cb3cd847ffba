package io.meridel.core.node;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.NodeStatus;
import io.meridel.core.delivery.Deliverer;
import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.log.Log;
import io.meridel.core.retention.FillForecast;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes a node's state, and estimates catch-up times from how its backlogs change. */
public final class StatusReporter {

  private final NodeAssembly parts;
  private final Map<String, Trend> backlogTrends = new HashMap<>();
  private final FillForecast forecast;
  private Map<StreamState, Stall> stallsByStream = Map.of();
  private long sampledAt;

  /** Since when a stream has known messages after {@code received} and has received none. */
  private record Stall(long received, long since) {}

  /** The smoothed rate of change of a quantity. */
  private static final class Trend {
    long value = -1;
    double perSecond;

    void sample(long newValue, double seconds) {
      perSecond = value < 0 ? 0 : (perSecond + (newValue - value) / seconds) / 2;
      value = newValue;
    }
  }

  public StatusReporter(NodeAssembly parts) {
    this.parts = parts;
    this.forecast = new FillForecast(parts.context, parts.links, parts.budget);
  }

  public void tick() {
    forecast.tick();
    long elapsed = parts.context.getAge(sampledAt);
    if (elapsed >= Timing.REFRESH_INTERVAL_MICROS) {
      sampledAt = parts.context.getNow();
      double seconds = (double) elapsed / SECOND;
      parts
          .roster
          .getSites()
          .forEach(
              site ->
                  backlogTrends
                      .computeIfAbsent(site, key -> new Trend())
                      .sample(countBacklog(site), seconds));

      sampleStalls();
    }
  }

  public NodeStatus createStatus() {
    Roster roster = parts.roster;
    RefusalReason refusal = parts.admission.findSendBlockReason();
    List<NodeStatus.HeldStatus> held =
        Stream.concat(
                parts.deliverer.listHeld().stream()
                    .filter(entry -> entry.blockReason() != null)
                    .map(this::describeHeld),
                listMissing())
            .toList();
    List<String> blockers = roster.getSortedNames(parts.control.stability.getBlockers());
    return new NodeStatus(
        parts.context.getSelf().name(),
        parts.context.getSelf().site(),
        new NodeStatus.ViewStatus(
            Ids.format(parts.view.getId()), roster.getSortedNames(parts.view.getMembers())),
        parts.counts.getDeliveredCount(),
        parts.deliverer.countHeldMessages(),
        parts.counts.getStableCount(),
        parts.subscriptions.countLagging(),
        parts.readiness.isReady(),
        refusal == null,
        refusal == null ? null : refusal.getCode(),
        parts.publishing.createAdmissionStatus(),
        listRoles(),
        describeLog(blockers),
        roster.getSites().stream().map(this::describeSite).toList(),
        held,
        blockers,
        roster.getMembers().stream()
            .map(server -> Objects.requireNonNull(roster.find(server)))
            .sorted(Comparator.comparing(ServerInfo::name))
            .toList());
  }

  private void sampleStalls() {
    Map<StreamState, Stall> stalls = new LinkedHashMap<>();
    for (StreamState stream : parts.streams.getUndelivered()) {
      if (stream.getKnown() > stream.getReceived() && stream.getLogged() == stream.getReceived()) {
        Stall previous = stallsByStream.get(stream);
        stalls.put(
            stream,
            previous != null && previous.received() == stream.getReceived()
                ? previous
                : new Stall(stream.getReceived(), parts.context.getNow()));
      }
    }
    stallsByStream = stalls;
  }

  /**
   * Lists the gaps that stop their own streams, whose later batches are not fetched and so not
   * held.
   */
  private Stream<NodeStatus.HeldStatus> listMissing() {
    return stallsByStream.entrySet().stream()
        .filter(
            entry ->
                parts.context.getAge(entry.getValue().since()) > Timing.SEARCH_TIMEOUT_MICROS
                    && entry.getKey().getReceived() == entry.getValue().received())
        .map(Map.Entry::getKey)
        .filter(stream -> parts.replicator.isOffered(stream) || parts.replicator.isReleased(stream))
        .map(
            stream ->
                createHeldStatus(
                    stream,
                    "missing",
                    Ids.format(stream.getId()) + ":" + (stream.getReceived() + 1),
                    List.of()));
  }

  private List<String> listRoles() {
    Map<String, Boolean> roles =
        new TreeMap<>(
            Map.of(
                "leader",
                parts.control.election.isLeader(),
                "sequencer",
                parts.sequencer.isActive(),
                "standby",
                parts.publishing.isStandby(),
                "gateway",
                parts.replicator.isGateway(),
                "relay",
                parts.replicator.isRelay(),
                "custodian",
                parts.replicator.isCustodian()));
    roles.values().removeIf(active -> !active);
    return List.copyOf(roles.keySet());
  }

  private NodeStatus.LogStatus describeLog(List<String> blockers) {
    Log log = parts.context.getLog();
    long pinnedBytes = parts.budget.getPinnedBytes();

    List<String> pinnedBy = new ArrayList<>(parts.retention.pins.listLimiting());
    blockers.forEach(name -> pinnedBy.add("server " + name));
    Map<String, Long> historyStart = new TreeMap<>();
    parts
        .retention
        .floor
        .getFrontier()
        .forEach((stream, sequence) -> historyStart.put(Ids.format(stream), sequence));
    return new NodeStatus.LogStatus(
        log.getUsedBytes(),
        parts.retention.budgetAdjuster.getTargetBytes(),
        pinnedBytes,
        pinnedBy,
        forecast.predictSeconds(),
        historyStart,
        parts.retention.repair.listDamage(),
        parts.retention.repair.getRepairedCount(),
        parts.retention.custodyAudit.countUnderReplicatedBytes(),
        parts.retention.custodyAudit.isAudited());
  }

  private NodeStatus.SiteStatus describeSite(String site) {
    long backlog = countBacklog(site);
    Trend trend = backlogTrends.get(site);
    Double seconds = null;
    if (backlog == 0) {
      seconds = 0.0;
    } else if (trend != null && trend.perSecond < -1) {
      seconds = backlog / -trend.perSecond;
    }
    return new NodeStatus.SiteStatus(
        site, parts.control.exchange.isReachable(site), backlog, seconds);
  }

  private long countBacklog(String site) {
    return parts.streams.getUndelivered().stream()
        .filter(stream -> stream.getSite().equals(site))
        .mapToLong(stream -> stream.getKnown() - stream.getDelivered())
        .sum();
  }

  private NodeStatus.HeldStatus describeHeld(Deliverer.HeldStream held) {
    StreamState stream = held.stream();
    String next = Ids.format(stream.getId()) + ":" + (stream.getLogged() + 1);
    return switch (Objects.requireNonNull(held.blockReason())) {
      case DeliveryRule.MissingDependency missing -> {
        StreamState dependency = parts.streams.get(missing.stream());
        List<String> holders =
            dependency.getSequencer() == Ids.NONE
                ? List.of()
                : List.of(parts.roster.getName(dependency.getSequencer()), dependency.getSite());
        yield createHeldStatus(
            stream,
            classify(dependency, missing.sequence()),
            Ids.format(missing.stream()) + ":" + missing.sequence(),
            holders);
      }
      case DeliveryRule.ProducerGap gap ->
          createHeldStatus(
              stream, "producer_gap", gap.producer() + ":" + gap.sequence(), List.of());
      case DeliveryRule.NoSecondCopy _ -> createHeldStatus(stream, "second_copy", next, List.of());
      case DeliveryRule.Paced _ -> createHeldStatus(stream, "pacing", next, List.of());
    };
  }

  /** With the whole roster in the view, what nobody offers is not behind a partition. */
  private String classify(StreamState dependency, long sequence) {
    if (dependency.getReceived() >= sequence || parts.replicator.isOffered(dependency)) {
      return "backlog";
    }
    return parts.view.getDigest() == parts.roster.getDigest() ? "lost" : "partition";
  }

  private static NodeStatus.HeldStatus createHeldStatus(
      StreamState stream, String reason, String waitingFor, List<String> holders) {
    return new NodeStatus.HeldStatus(
        Ids.format(stream.getId()),
        stream.getSite(),
        stream.getReceived() - stream.getLogged(),
        reason,
        waitingFor,
        holders);
  }
}
