package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.Publisher;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The faults of a random run. Each seed enables its own subset of the kinds: with all of them
 * enabled, the crashes would usually erase the state that the subtler faults build up.
 */
final class RandomFaults {
  private static final long MIN_DURATION_MICROS = 30 * MILLISECOND;
  private static final long MAX_DURATION_MICROS = 5 * SECOND;

  private enum Kind {
    SPLIT_SITES,
    CUT_SITE_PAIR,
    CUT_SITE_PAIR_ONE_WAY,
    FLAP_SITE,
    SPLIT_SERVERS,
    CUT_SERVER_PAIR,
    CUT_SERVER_ONE_WAY,
    RESET_CONNECTIONS,
    LOSE_FRAMES,
    JITTER,
    PAUSE,
    KILL,
    POWER_LOSS,
    SITE_POWER_LOSS,
    TOTAL_POWER_LOSS,
    SLOW_DISK,
    STALL_DISK,
    JUMP_WALL_CLOCK
  }

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
  private final Set<Runnable> pendingEnds = new LinkedHashSet<>();
  private Runnable stopDrawing = () -> {};
  private double flushFaultProbability;
  private double acknowledgementFaultProbability;
  private boolean running;

  RandomFaults(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
    this.network = simulation.getNetwork();
  }

  void start() {
    running = true;
    Collections.shuffle(kinds, random);
    kinds.subList(Settings.choose(random, 1, 2, 4, 8, kinds.size()), kinds.size()).clear();
    if (random.nextBoolean()) {
      kinds.add(Kind.SPLIT_SITES);
    }
    long meanIntervalMicros = Settings.choose(random, 300, 700, 1500) * MILLISECOND;
    flushFaultProbability = Settings.choose(random, 0.0, 0.03, 0.15);
    acknowledgementFaultProbability = Settings.choose(random, 0.0, 0.0, 0.02);
    network.setArrivalObserver(this::onFrameArrival);
    stopDrawing =
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * random.nextExponential()),
            () -> inject(environment.drawElement(kinds), drawServer()));
  }

  /** Ends every fault, which leaves all servers running and connected. */
  void stop() {
    running = false;
    stopDrawing.run();
    List.copyOf(pendingEnds).forEach(this::endFault);
  }

  /** Cuts the power of the servers that have just claimed to have a message on disk. */
  void onAcknowledgement(Publisher.Stored stored) {
    if (environment.drawChance(acknowledgementFaultProbability)) {
      environment.counters().increment("faults after an acknowledgement");
      stored.storedOn().forEach(name -> injectSoon(Kind.POWER_LOSS, simulation.getServer(name)));
    }
  }

  private void onFrameArrival(SimulatedServer receiver, PeerFrame frame) {
    boolean inFlush =
        frame instanceof MembershipFrame.FlushRequest
            || frame instanceof MembershipFrame.FlushReply
            || frame instanceof MembershipFrame.FlushDecision;
    if (running && inFlush && environment.drawChance(flushFaultProbability)) {
      environment.counters().increment("faults in mid-flush");
      injectSoon(
          Settings.choose(
              random,
              Kind.KILL,
              Kind.POWER_LOSS,
              Kind.PAUSE,
              Kind.STALL_DISK,
              Kind.CUT_SERVER_ONE_WAY),
          receiver);
    }
  }

  private void injectSoon(Kind kind, SimulatedServer server) {
    long delayMicros =
        environment.drawBetween(0, 3 * simulation.getSettings().maxDiskLatencyMicros);
    simulation.schedule(delayMicros, () -> inject(kind, server));
  }

  private void inject(Kind kind, SimulatedServer server) {
    inject(kind, () -> begin(kind, server));
  }

  /** Begins {@code fault}, unless faults have stopped, and ends it after a random time. */
  void inject(Enum<?> kind, Supplier<Runnable> fault) {
    if (!running) {
      return;
    }
    environment.counters().increment("fault " + kind.name().toLowerCase(Locale.ROOT));
    Runnable end = fault.get();
    pendingEnds.add(end);
    // Half of the durations are log-uniform, and half are long enough to change views.
    long durationMicros =
        random.nextBoolean()
            ? (long)
                (MIN_DURATION_MICROS
                    * Math.pow(
                        (double) MAX_DURATION_MICROS / MIN_DURATION_MICROS, random.nextDouble()))
            : environment.drawBetween(SECOND / 2, 3 * SECOND);
    simulation.schedule(durationMicros, () -> endFault(end));
  }

  private void endFault(Runnable end) {
    if (pendingEnds.remove(end)) {
      end.run();
    }
  }

  private Runnable begin(Kind kind, SimulatedServer server) {
    List<SimulatedServer> site = simulation.getSite(server.getSiteIndex() + 1);
    List<SimulatedServer> others = simulation.getServersExcept(List.of(server));
    SimulatedServer peer = environment.drawElement(others);
    // With the peer in the same site, the faults between sites apply to the two servers.
    boolean sameSite = peer.getSiteIndex() == server.getSiteIndex();
    List<SimulatedServer> near = sameSite ? List.of(server) : site;
    List<SimulatedServer> far =
        sameSite ? List.of(peer) : simulation.getSite(peer.getSiteIndex() + 1);
    return switch (kind) {
      case SPLIT_SITES -> isolate(drawSites(server));
      case CUT_SITE_PAIR -> network.cut(near, far);
      case CUT_SITE_PAIR_ONE_WAY -> network.cutOneWay(near, far);
      case FLAP_SITE -> {
        List<SimulatedServer> side = drawSites(server);
        yield simulation.flap(50 * MILLISECOND, 900 * MILLISECOND, () -> isolate(side));
      }
      case SPLIT_SERVERS ->
          isolate(
              simulation.getServers().stream()
                  .filter(other -> other.equals(server) || random.nextInt(3) == 0)
                  .toList());
      case CUT_SERVER_PAIR -> network.cut(List.of(server), List.of(peer));
      case CUT_SERVER_ONE_WAY ->
          random.nextBoolean()
              ? network.cutOneWay(List.of(server), others)
              : network.cutOneWay(others, List.of(server));
      case RESET_CONNECTIONS ->
          simulation.repeat(() -> 200 * MILLISECOND, () -> server.resetConnections(0.5));
      case LOSE_FRAMES -> loseFrames(Settings.choose(random, 0.01, 0.1));
      case JITTER -> server.addJitter(Settings.choose(random, 50, 400, 2000) * MILLISECOND);
      case PAUSE -> server.pause();
      case KILL -> {
        server.kill();
        yield server::start;
      }
      case POWER_LOSS -> losePower(List.of(server));
      case SITE_POWER_LOSS -> losePower(site);
      case TOTAL_POWER_LOSS -> losePower(simulation.getServers());
      case SLOW_DISK -> server.slowDisk(Settings.choose(random, 50, 400) * MILLISECOND);
      case STALL_DISK -> server.stallDisk();
      case JUMP_WALL_CLOCK -> {
        long millis = environment.drawBetween(-36_000_000, 36_000_000);
        server.jumpWallClock(millis);
        yield () -> server.jumpWallClock(random.nextBoolean() ? -millis : 0);
      }
    };
  }

  /** Draws the site of {@code server} and perhaps one more, or part of the only site. */
  private List<SimulatedServer> drawSites(SimulatedServer server) {
    int siteCount = simulation.getSettings().siteSizes.size();
    if (siteCount == 1) {
      return simulation.getServers().subList(0, random.nextInt(1, simulation.getServers().size()));
    }
    int secondSite = siteCount > 2 && random.nextBoolean() ? random.nextInt(siteCount) : -1;
    return simulation.getServers().stream()
        .filter(
            other ->
                other.getSiteIndex() == server.getSiteIndex() || other.getSiteIndex() == secondSite)
        .toList();
  }

  private Runnable isolate(List<SimulatedServer> side) {
    List<SimulatedServer> rest = simulation.getServersExcept(side);
    return network.cut(side, rest);
  }

  private Runnable loseFrames(double probability) {
    network.setFrameLossProbability(probability);
    return () -> network.setFrameLossProbability(0);
  }

  private Runnable losePower(List<SimulatedServer> servers) {
    servers.forEach(SimulatedServer::losePower);
    return () -> servers.forEach(SimulatedServer::start);
  }

  private SimulatedServer drawServer() {
    return environment.drawElement(simulation.getServers());
  }
}
