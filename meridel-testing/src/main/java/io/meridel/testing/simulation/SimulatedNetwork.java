package io.meridel.testing.simulation;

import io.meridel.wire.Batch;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RangeFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** The links between sites and the cuts between servers. */
public final class SimulatedNetwork {
  private static final long LOCAL_ROUND_TRIP_MICROS = 200;

  private final Settings settings;
  private final Trace trace;
  private final Link[][] links;

  /** By the index of the server. It is empty if {@link Settings#hostBytesPerSecond} is no limit. */
  private final List<Link> hostLinks = new ArrayList<>();

  /** For each ordered pair of servers, the number of cuts that drop its packets. */
  private final short[][] cutCounts;

  private final TrafficStatistics statistics = new TrafficStatistics();
  private ToLongBiFunction<SimulatedServer, SimulatedServer> pathDelay = (source, target) -> 0;
  private double frameLossProbability;
  private BiPredicate<SimulatedServer, PeerFrame> dropRule = (server, frame) -> false;
  private BiConsumer<SimulatedServer, PeerFrame> arrivalObserver = (server, frame) -> {};

  SimulatedNetwork(Environment environment, Settings settings) {
    this.settings = settings;
    this.trace = environment.trace();
    int siteCount = settings.siteSizes.size();
    int serverCount = settings.siteSizes.stream().mapToInt(Integer::intValue).sum();
    cutCounts = new short[serverCount][serverCount];
    while (settings.hostBytesPerSecond != Link.UNLIMITED && hostLinks.size() < serverCount) {
      hostLinks.add(new Link(environment));
      hostLinks.getLast().setCapacity(settings.hostBytesPerSecond);
    }
    links = new Link[siteCount][siteCount];
    for (int from = 0; from < siteCount; from++) {
      for (int to = 0; to < siteCount; to++) {
        links[from][to] = new Link(environment);
      }
      links[from][from].configure(
          LOCAL_ROUND_TRIP_MICROS, LOCAL_ROUND_TRIP_MICROS / 2, Link.UNLIMITED);
      for (int to = 0; to < from; to++) {
        long roundTripMicros =
            environment.drawBetween(settings.minRoundTripMicros, settings.maxRoundTripMicros);
        links[from][to].configure(roundTripMicros, settings.jitterMicros, settings.bytesPerSecond);
        links[to][from].configure(roundTripMicros, settings.jitterMicros, settings.bytesPerSecond);
      }
    }
  }

  /** Silently drops packets in both directions. Cuts add up. Running the result heals this one. */
  public Runnable cut(List<SimulatedServer> first, List<SimulatedServer> second) {
    return beginCut(first, second, true);
  }

  public Runnable cutOneWay(List<SimulatedServer> sources, List<SimulatedServer> targets) {
    return beginCut(sources, targets, false);
  }

  /** Drops single frames, as a transport does when a queue is over its bound. */
  public void setFrameLossProbability(double probability) {
    trace.record(Trace.Level.FAULTS, "network", () -> "* frame loss probability " + probability);
    frameLossProbability = probability;
  }

  /** Sets who sees each frame after its receiver has handled it, to aim faults at that moment. */
  public void setArrivalObserver(BiConsumer<SimulatedServer, PeerFrame> observer) {
    arrivalObserver = observer;
  }

  /** Drops the frames that {@code rule} selects by their receiver, until the result is run. */
  public Runnable dropFrames(BiPredicate<SimulatedServer, PeerFrame> rule) {
    dropRule = rule;
    return () -> dropRule = (server, frame) -> false;
  }

  /** Adds a delay in microseconds that depends on the source and the target. */
  public void setPathDelay(ToLongBiFunction<SimulatedServer, SimulatedServer> delay) {
    pathDelay = delay;
  }

  long getPathDelayMicros(SimulatedServer source, SimulatedServer target) {
    return pathDelay.applyAsLong(source, target);
  }

  boolean isDropped(SimulatedServer receiver, PeerFrame frame) {
    return expandFrame(frame).stream().anyMatch(part -> dropRule.test(receiver, part));
  }

  void observeArrival(SimulatedServer receiver, PeerFrame frame) {
    expandFrame(frame).forEach(part -> arrivalObserver.accept(receiver, part));
  }

  /** Rules and observers see each batch of a frame as a transfer too, so one covers all paths. */
  private static List<PeerFrame> expandFrame(PeerFrame frame) {
    if (frame instanceof ReplicationFrame.TransferWithProgress progress) {
      return List.of(frame, progress.transfer());
    }
    if (!(frame instanceof RangeFrame.Answer answer)) {
      return List.of(frame);
    }
    List<PeerFrame> frames = new ArrayList<>(List.of(frame));
    for (Batch batch : answer.batches().toList()) {
      frames.add(new ReplicationFrame.Transfer(answer.requestId(), batch));
    }
    return frames;
  }

  /** Changes the capacity of both directions between the sites of two servers. */
  public void setCapacity(SimulatedServer first, SimulatedServer second, long bytesPerSecond) {
    getLink(first, second).setCapacity(bytesPerSecond);
    getLink(second, first).setCapacity(bytesPerSecond);
  }

  public TrafficStatistics getStatistics() {
    return statistics;
  }

  /** Returns the bytes that have left the site of {@code source} for that of {@code target}. */
  public long getTransmittedBytes(SimulatedServer source, SimulatedServer target) {
    return getLink(source, target).getTransmittedBytes();
  }

  double getFrameLossProbability() {
    return frameLossProbability;
  }

  long getStallTimeoutMicros() {
    return settings.stallTimeoutMicros;
  }

  Link getLink(SimulatedServer source, SimulatedServer target) {
    return links[source.getSiteIndex()][target.getSiteIndex()];
  }

  @Nullable Link findHostLink(SimulatedServer source) {
    return hostLinks.isEmpty() ? null : hostLinks.get(source.getIndex());
  }

  boolean canReach(SimulatedServer from, SimulatedServer to) {
    return cutCounts[from.getIndex()][to.getIndex()] == 0 && from.hasPower() && to.hasPower();
  }

  boolean canCarryData(SimulatedServer source, SimulatedServer target) {
    return canReach(source, target) && (!settings.dataNeedsReturnPath || canReach(target, source));
  }

  private Runnable beginCut(
      List<SimulatedServer> sources, List<SimulatedServer> targets, boolean bothWays) {
    changeCut(sources, targets, bothWays, 1);
    return () -> changeCut(sources, targets, bothWays, -1);
  }

  private void changeCut(
      List<SimulatedServer> sources, List<SimulatedServer> targets, boolean bothWays, int change) {
    trace.record(
        Trace.Level.FAULTS,
        "network",
        () ->
            (change > 0 ? "* cut " : "* heal ")
                + sources
                + (bothWays ? " <-> " : " -> ")
                + targets);
    for (SimulatedServer source : sources) {
      for (SimulatedServer target : targets) {
        cutCounts[source.getIndex()][target.getIndex()] += (short) change;
        cutCounts[target.getIndex()][source.getIndex()] += (short) (bothWays ? change : 0);
      }
    }
  }
}
