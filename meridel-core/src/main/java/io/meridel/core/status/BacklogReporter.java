package io.meridel.core.status;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.NodeStatus;
import io.meridel.core.delivery.Deliverer;
import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.membership.ProgressExchange;
import io.meridel.core.replication.Replicator;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.Ids;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Describes what this server has not delivered, and estimates catch-up times from its trend. */
public final class BacklogReporter {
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

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final CurrentView view;
  private final Deliverer deliverer;
  private final Replicator replicator;
  private final ProgressExchange exchange;
  private final Map<String, Trend> backlogTrends = new HashMap<>();
  private Map<StreamState, Stall> stallsByStream = Map.of();
  private long sampledAt;

  public BacklogReporter(
      Context context,
      Roster roster,
      StreamTable streams,
      CurrentView view,
      Deliverer deliverer,
      Replicator replicator,
      ProgressExchange exchange) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.view = view;
    this.deliverer = deliverer;
    this.replicator = replicator;
    this.exchange = exchange;
  }

  void tick() {
    long elapsed = context.getAge(sampledAt);
    if (elapsed >= Timing.REFRESH_INTERVAL_MICROS) {
      sampledAt = context.getNow();
      double seconds = (double) elapsed / SECOND;
      roster
          .getSites()
          .forEach(
              site ->
                  backlogTrends
                      .computeIfAbsent(site, key -> new Trend())
                      .sample(countBacklog(site), seconds));

      sampleStalls();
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

  List<NodeStatus.SiteStatus> listSites() {
    return roster.getSites().stream().map(this::describeSite).toList();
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
        .map(
            stream ->
                createHeldStatus(
                    stream,
                    "missing",
                    Ids.format(stream.getId()) + ":" + (stream.getReceived() + 1),
                    List.of()));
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
    return new NodeStatus.SiteStatus(site, exchange.isReachable(site), backlog, seconds);
  }

  private long countBacklog(String site) {
    return streams.getUndelivered().stream()
        .filter(stream -> stream.getSite().equals(site))
        .mapToLong(stream -> stream.getKnown() - stream.getDelivered())
        .sum();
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
