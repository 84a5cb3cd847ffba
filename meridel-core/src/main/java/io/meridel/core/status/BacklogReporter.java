package io.meridel.core.status;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.ProgressExchange;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.DeliveryReport;
import io.meridel.wire.peer.StatusReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes what this server has not delivered, and estimates catch-up times from its trend. */
public final class BacklogReporter {
  /** Since when a stream has known messages after {@code received} and has received none. */
  private record Stall(long received, long since) {}

  /** The smoothed rate of change of a quantity. */
  private static final class Trend {
    long value;
    double perSecond;
    boolean hasRate;

    /** A heal reveals a backlog at once, and that step is no rate. */
    void sample(long newValue, double seconds) {
      double samplePerSecond = (newValue - value) / seconds;
      boolean isStep = newValue > 2 * value;
      perSecond = isStep ? 0 : hasRate ? (perSecond + samplePerSecond) / 2 : samplePerSecond;
      hasRate = !isStep;
      value = newValue;
    }

    /** Returns when {@code count} is gone, or null if the quantity is not shrinking. */
    @Nullable Double predictSeconds(long count) {
      if (count == 0) {
        return 0.0;
      }
      return perSecond < -1 ? count / -perSecond : null;
    }
  }

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final CurrentView view;
  private final Deliverer deliverer;
  private final Replicator replicator;
  private final ProgressExchange exchange;
  private final NeighborReports neighbors;
  private final MergeForecast forecast;
  private final StalledLinks stalledLinks;
  private final long startedAt;
  private final Map<String, Long> lastReachableTimes = new HashMap<>();
  private final Map<String, Trend> backlogTrends = new HashMap<>();
  private final Trend totalTrend = new Trend();

  /** What was known at the last sample. If it is delivered by the next, it was live traffic. */
  private Frontier sampledKnown = Frontier.EMPTY;

  private Set<String> behindSites = Set.of();
  private Map<StreamState, Stall> stallsByStream = Map.of();
  private long sampledAt;

  public BacklogReporter(
      Context context,
      Roster roster,
      StreamTable streams,
      CurrentView view,
      Deliverer deliverer,
      Replicator replicator,
      ProgressExchange exchange,
      NeighborReports neighbors,
      MergeForecast forecast) {
    this.forecast = forecast;
    this.stalledLinks = new StalledLinks(streams, replicator);
    this.neighbors = neighbors;
    this.startedAt = context.getNow();
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.view = view;
    this.deliverer = deliverer;
    this.replicator = replicator;
    this.exchange = exchange;
  }

  void tick() {
    forecast.tick();
    long elapsed = context.getAge(sampledAt);
    if (elapsed >= Timing.REFRESH_INTERVAL_MICROS) {
      sampledAt = context.getNow();
      double seconds = (double) elapsed / SECOND;
      Map<String, Long> backlogBySite = countBacklogBySite();
      for (String site : roster.getSites()) {
        backlogTrends
            .computeIfAbsent(site, _ -> new Trend())
            .sample(backlogBySite.getOrDefault(site, 0L), seconds);
        if (exchange.isReachable(site)) {
          lastReachableTimes.put(site, context.getNow());
        }
      }
      behindSites = findBehindSites();
      sampledKnown = streams.collectUndelivered(StreamState::getKnown);
      long backlogCount =
          roster.getSites().stream()
              .filter(behindSites::contains)
              .mapToLong(backlogBySite::get)
              .sum();
      totalTrend.sample(backlogCount, seconds);
      neighbors.sendReports(backlogCount, totalTrend.predictSeconds(backlogCount));
      sampleStalls();
      stalledLinks.sampleStreams();
    }
  }

  long countHeldMessages() {
    return deliverer.countHeldMessages();
  }

  List<NodeStatus.HeldStatus> listHeld() {
    return Stream.concat(
            deliverer.listHeld().stream()
                .filter(entry -> entry.blockReason() != null)
                .map(this::describeHeld),
            listMissing())
        .toList();
  }

  void onReport(Peer peer, StatusReport report) {
    neighbors.onReport(peer, report);
  }

  void onReport(Peer peer, DeliveryReport report) {
    forecast.onReport(peer, report);
  }

  List<NodeStatus.NeighborStatus> listNeighbors() {
    return neighbors.listNeighbors();
  }

  List<NodeStatus.SiteStatus> listSites() {
    Map<String, Long> backlogBySite = countBacklogBySite();
    return roster.getSites().stream()
        .map(site -> describeSite(site, backlogBySite.getOrDefault(site, 0L)))
        .toList();
  }

  /** Returns the sites with a stream that is not delivered up to {@link #sampledKnown}. */
  private Set<String> findBehindSites() {
    Set<String> sites = new HashSet<>();
    for (StreamState stream : streams.getUndelivered()) {
      if (!sites.contains(stream.getSite())
          && stream.getDelivered() < sampledKnown.get(stream.getId())) {
        sites.add(stream.getSite());
      }
    }
    return sites;
  }

  private void sampleStalls() {
    Map<StreamState, Stall> stalls = new LinkedHashMap<>();
    for (StreamState stream : streams.getUndelivered()) {
      if (stream.getKnown() > stream.getReceived()
          && stream.getDeliveryAppended() == stream.getReceived()) {
        Stall previous = stallsByStream.get(stream);
        stalls.put(
            stream,
            previous != null && previous.received() == stream.getReceived()
                ? previous
                : new Stall(stream.getReceived(), context.getNow()));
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
                context.getAge(entry.getValue().since()) > Timing.SEARCH_TIMEOUT_MICROS
                    && entry.getKey().getReceived() == entry.getValue().received())
        .map(Map.Entry::getKey)
        .filter(stream -> replicator.isOffered(stream) || replicator.isReleased(stream))
        .filter(stream -> !isLinkStalled(stream.getSite()))
        .map(
            stream ->
                createHeldStatus(
                    stream,
                    "missing",
                    Ids.format(stream.getId()) + ":" + (stream.getReceived() + 1),
                    List.of()));
  }

  private boolean isLinkStalled(String site) {
    return !site.equals(context.getSelf().site()) && stalledLinks.isStalled(site);
  }

  private NodeStatus.SiteStatus describeSite(String site, long backlog) {
    boolean reachable = exchange.isReachable(site);
    boolean direct = neighbors.isLinked(site);
    long reachableAt = lastReachableTimes.getOrDefault(site, startedAt);
    MergeForecast.Estimate estimate = forecast.getEstimate(site);
    long limit = replicator.getBacklog().getLimits().getBytesPerSecond(site);
    return new NodeStatus.SiteStatus(
        site,
        reachable,
        direct,
        reachable && !direct ? neighbors.listRelays(site) : List.of(),
        reachable ? null : (double) context.getAge(reachableAt) / SECOND,
        !reachable && !lastReachableTimes.containsKey(site),
        backlog,
        reachable
            ? backlogTrends
                .getOrDefault(site, new Trend())
                .predictSeconds(behindSites.contains(site) ? backlog : 0)
            : null,
        isLinkStalled(site),
        estimate.owedBytes(),
        estimate.mergeSeconds(),
        limit == 0 ? null : limit);
  }

  private Map<String, Long> countBacklogBySite() {
    Map<String, Long> backlogBySite = new HashMap<>();
    for (StreamState stream : streams.getUndelivered()) {
      backlogBySite.merge(stream.getSite(), stream.getKnown() - stream.getDelivered(), Long::sum);
    }
    return backlogBySite;
  }

  private NodeStatus.HeldStatus describeHeld(Deliverer.HeldStream held) {
    StreamState stream = held.stream();
    String next = Ids.format(stream.getId()) + ":" + (stream.getDeliveryAppended() + 1);
    return switch (Objects.requireNonNull(held.blockReason())) {
      case DeliveryRule.MissingDependency missing -> {
        StreamState dependency = streams.get(missing.stream());
        List<String> holders =
            dependency.getSequencer() == Ids.NONE
                ? List.of()
                : List.of(roster.getName(dependency.getSequencer()), dependency.getSite());
        yield createHeldStatus(
            stream,
            classify(dependency, missing.sequence()),
            Ids.format(missing.stream()) + ":" + missing.sequence(),
            holders);
      }
      case DeliveryRule.ProducerGap gap ->
          createHeldStatus(
              stream, "producer_gap", gap.producer() + ":" + gap.sequence(), List.of());
      case DeliveryRule.UnansweredBarrier barrier ->
          createHeldStatus(stream, "previous_site", barrier.site(), List.of());
      case DeliveryRule.NoSecondCopy _ -> createHeldStatus(stream, "second_copy", next, List.of());
      case DeliveryRule.Paced _ -> createHeldStatus(stream, "pacing", next, List.of());
    };
  }

  /** With the whole roster in the view, what nobody offers is not behind a partition. */
  private String classify(StreamState dependency, long sequence) {
    if (dependency.getReceived() >= sequence || replicator.isOffered(dependency)) {
      return "backlog";
    }
    return view.getDigest() == roster.getDigest() ? "lost" : "partition";
  }

  private static NodeStatus.HeldStatus createHeldStatus(
      StreamState stream, String reason, String waitingFor, List<String> holders) {
    return new NodeStatus.HeldStatus(
        Ids.format(stream.getId()),
        stream.getSite(),
        stream.getReceived() - stream.getDeliveryAppended(),
        reason,
        waitingFor,
        holders);
  }
}
