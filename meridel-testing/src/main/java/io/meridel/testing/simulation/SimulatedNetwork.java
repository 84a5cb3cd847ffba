package io.meridel.testing.simulation;

import io.meridel.wire.peer.PeerFrame;
import java.util.List;
import java.util.function.BiConsumer;

/** The links between sites and the cuts between servers. */
public final class SimulatedNetwork {
  private static final long LOCAL_ROUND_TRIP_MICROS = 200;

  private final Settings settings;
  private final Link[][] links;

  /** For each ordered pair of servers, the number of cuts that drop its packets. */
  private final short[][] cutCounts;

  private final TrafficStatistics statistics = new TrafficStatistics();
  private double frameLossProbability;
  private BiConsumer<SimulatedServer, PeerFrame> arrivalObserver = (server, frame) -> {};

  SimulatedNetwork(Environment environment, Settings settings) {
    this.settings = settings;
    int siteCount = settings.siteSizes.size();
    int serverCount = settings.siteSizes.stream().mapToInt(Integer::intValue).sum();
    cutCounts = new short[serverCount][serverCount];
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
    Runnable healForward = cutOneWay(first, second);
    Runnable healBackward = cutOneWay(second, first);
    return () -> {
      healForward.run();
      healBackward.run();
    };
  }

  public Runnable cutOneWay(List<SimulatedServer> sources, List<SimulatedServer> targets) {
    addCut(sources, targets, 1);
    return () -> addCut(sources, targets, -1);
  }

  /** Drops single frames, as a transport does when a queue is over its bound. */
  public void setFrameLossProbability(double probability) {
    frameLossProbability = probability;
  }

  /** Sets who sees each frame after its receiver has handled it, to aim faults at that moment. */
  public void setArrivalObserver(BiConsumer<SimulatedServer, PeerFrame> observer) {
    arrivalObserver = observer;
  }

  void observeArrival(SimulatedServer receiver, PeerFrame frame) {
    arrivalObserver.accept(receiver, frame);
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

  boolean canReach(SimulatedServer source, SimulatedServer target) {
    return cutCounts[source.getIndex()][target.getIndex()] == 0
        && source.hasPower()
        && target.hasPower();
  }

  boolean canCarryData(SimulatedServer source, SimulatedServer target) {
    return canReach(source, target) && (!settings.dataNeedsReturnPath || canReach(target, source));
  }

  private void addCut(List<SimulatedServer> sources, List<SimulatedServer> targets, int change) {
    for (SimulatedServer source : sources) {
      for (SimulatedServer target : targets) {
        cutCounts[source.getIndex()][target.getIndex()] += (short) change;
      }
    }
  }
}
