package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A split and its merge under a load that never changes, half of which the first site sends. Every
 * server has a subscriber to everything, which has the capacity of the median host of
 * journal/where-the-time-goes-0.3.0-full-size.md. A sixteenth of the hosts have half of the
 * processor time, and some subscribers stall before the heal.
 */
final class LoadedMerge {
  /** The median host carried 252,000 messages a second, at a load of 150,000. */
  private static final double CAPACITY_TO_LOAD = 1.68;

  private static final int HOSTS_PER_SLOW_HOST = 16;
  private static final int HOSTS_PER_STALLED_SUBSCRIBER = 64;
  private static final double MEDIAN_PAUSED_SHARE = 0.12;
  private static final long MEDIAN_PAUSE_MICROS = 30 * MILLISECOND;
  private static final int SMALL_SITE_SIZE = 2;
  private static final long DOWNTIME_MICROS = 6 * SECOND;

  /** The simulator's time grows with the batches, so one message stands for a thousand. */
  private static final int MESSAGES_PER_SECOND = 130;

  private static final int HOT_STREAM_COUNT = 5;

  /** The parts of a protocol thread that delivery and the load's frames take at the full load. */
  private static final double DELIVERY_UTILIZATION = 0.17;

  private static final double TRANSFER_UTILIZATION = 0.01;

  private static final long POLL_INTERVAL_MICROS = 250 * MILLISECOND;

  /** A server has converged once it has delivered as many messages as were sent this long ago. */
  private static final long CONVERGED_LAG_MICROS = SECOND;

  private static final long LATENCY_BUCKET_MICROS = 10 * MILLISECOND;
  private static final int LATENCY_BUCKET_COUNT = 6000;

  enum HostKind {
    NORMAL,
    SLOW,
    STALLED_SUBSCRIBER,

    /** Is killed during the merge, and starts again. */
    KILLED
  }

  /** A scenario assigns the fields that matter to it. */
  static final class Options {
    final List<Integer> siteSizes;
    final long splitMicros;

    /** The sites on the side of the first one. */
    int firstSideSiteCount;

    /** With 630,000, the load has the 82 MB/s of the real one. */
    int payloadBytes = 2400;

    /** The time in which the load writes one log budget. */
    int budgetSeconds = 50;

    /** Whether the hosts pause as those of journal/pacing-under-noise.md did. */
    boolean noisy;

    Set<String> killedServers = Set.of();

    Options(int siteCount, int serverCount, long splitMicros) {
      this.siteSizes = new ArrayList<>(Settings.createWideArea(siteCount, serverCount).siteSizes);
      this.splitMicros = splitMicros;
      this.firstSideSiteCount = siteCount / 2;
    }
  }

  /** One server and its subscriber. */
  final class Host {
    final SimulatedServer server;
    final HostKind kind;

    /** The time from the heal until it converged, or the maximum. */
    long convergenceMicros = Long.MAX_VALUE;

    private final SimulatedSubscriber subscriber;
    private final int[] latencyCounts = new int[LATENCY_BUCKET_COUNT];

    private Host(SimulatedServer server, HostKind kind) {
      this.server = server;
      this.kind = kind;
      subscriber = scenario.getSubscriber(server);
      int slowdownFactor = kind == HostKind.SLOW ? 2 : 1;
      restoreActions.add(server.slowCpu(slowdownFactor));
      double pausedShare = options.noisy ? startPauses() : 0;
      subscriber.setMessagesPerSecond(
          (long) (CAPACITY_TO_LOAD * MESSAGES_PER_SECOND / slowdownFactor / (1 - pausedShare)));
      subscriber.setReadAheadMicros(10 * MILLISECOND);
      subscriber.setListener(this::recordDelivery);
    }

    /** Returns the p99 of the messages that its own side sent during the merge. */
    long computeLiveP99Millis() {
      long remainingCount = Arrays.stream(latencyCounts).sum() / 100;
      int bucket = LATENCY_BUCKET_COUNT - 1;
      while (bucket > 0 && (remainingCount -= latencyCounts[bucket]) >= 0) {
        bucket--;
      }
      return (bucket + 1) * LATENCY_BUCKET_MICROS / MILLISECOND;
    }

    /** Pauses the server and its app at random. Returns the share of the time that this takes. */
    private double startPauses() {
      SplittableRandom random = simulation.getRandom().split();
      double pausedShare =
          Math.min(0.4, MEDIAN_PAUSED_SHARE * Math.exp(0.8 * random.nextGaussian()));
      double meanPauseMicros = MEDIAN_PAUSE_MICROS * Math.exp(0.5);
      restoreActions.add(
          simulation.repeat(
              () -> (long) (random.nextExponential() * meanPauseMicros / pausedShare),
              () -> {
                long pauseMicros = (long) (MEDIAN_PAUSE_MICROS * Math.exp(random.nextGaussian()));
                if (server.isRunning()) {
                  simulation.schedule(pauseMicros, server.pause());
                }
              }));
      return pausedShare;
    }

    private void recordDelivery(SimulatedSubscriber.Delivery delivery) {
      server.getCpu().chargeWork((long) (DELIVERY_UTILIZATION * 1e9 / MESSAGES_PER_SECOND));
      SentMessage message = delivery.message();
      if (message.sendMicros >= healMicros
          && message.sendMicros < mergeEndMicros
          && isOnFirstSide(clients.get(message.client).getServer()) == isOnFirstSide(server)) {
        long bucket = (delivery.arrivalMicros() - message.sendMicros) / LATENCY_BUCKET_MICROS;
        latencyCounts[(int) Math.min(bucket, LATENCY_BUCKET_COUNT - 1)]++;
      }
      // The final checks read the deliveries of the first subscriber, and all would fill the heap.
      if (!subscriber.equals(simulation.getSubscribers().getFirst())) {
        subscriber.getDeliveries().clear();
      }
    }

    private long getDeliveredCount() {
      return server.isRunning() ? getParts().counts.getDeliveredCount() : 0;
    }

    private NodeAssembly getParts() {
      return ((ProtocolNode) server.getNode()).getParts();
    }
  }

  final Scenario scenario;
  final List<Host> hosts = new ArrayList<>();
  private final Simulation simulation;
  private final Options options;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<Runnable> restoreActions = new ArrayList<>();
  private long healMicros = Long.MAX_VALUE;
  private long mergeEndMicros = Long.MAX_VALUE;

  LoadedMerge(Options options) {
    this.options = options;
    scenario = new Scenario(createSettings(options));
    simulation = scenario.simulation;
    List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
    Collections.shuffle(servers, new Random(simulation.getRandom().nextLong()));
    int slowCount = Math.ceilDiv(servers.size(), HOSTS_PER_SLOW_HOST);
    int faultyCount = slowCount + Math.ceilDiv(servers.size(), HOSTS_PER_STALLED_SUBSCRIBER);
    int assignedCount = 0;
    for (SimulatedServer server : servers) {
      HostKind kind = HostKind.NORMAL;
      if (options.killedServers.contains(server.getName())) {
        kind = HostKind.KILLED;
      } else if (assignedCount < faultyCount
          && options.siteSizes.get(server.getSiteIndex()) > SMALL_SITE_SIZE) {
        kind = assignedCount++ < slowCount ? HostKind.SLOW : HostKind.STALLED_SUBSCRIBER;
      }
      hosts.add(new Host(server, kind));
    }
    startPublishers(0, HOT_STREAM_COUNT, MESSAGES_PER_SECOND / 2);
    int otherSiteCount = options.siteSizes.size() - 1;
    for (int siteIndex = 1; siteIndex <= otherSiteCount; siteIndex++) {
      startPublishers(siteIndex, 1, MESSAGES_PER_SECOND / 2 / otherSiteCount);
    }
  }

  /** Returns the backlog of {@code host} divided by the capacity that the load leaves on it. */
  long computeLimitMicros(Host host) {
    double firstSideShare =
        0.5 + 0.5 * (options.firstSideSiteCount - 1) / (options.siteSizes.size() - 1);
    double missedShare = isOnFirstSide(host.server) ? 1 - firstSideShare : firstSideShare;
    return (long) (options.splitMicros * missedShare / (CAPACITY_TO_LOAD - 1));
  }

  /** Returns the limit of the side with the larger backlog. */
  long computeLimitMicros() {
    return hosts.stream().mapToLong(this::computeLimitMicros).max().orElseThrow();
  }

  /**
   * Splits and heals, and runs until the normal and the killed hosts have converged or for five
   * limits.
   */
  void runMerge() {
    scenario.runFor(2 * SECOND);
    streamHosts(HostKind.STALLED_SUBSCRIBER)
        .forEach(host -> restoreActions.add(host.subscriber.pause()));
    Runnable heal =
        scenario.isolate(simulation.getServers().stream().filter(this::isOnFirstSide).toList());
    scenario.runFor(options.splitMicros);
    heal.run();
    healMicros = simulation.getNowMicros();
    streamHosts(HostKind.KILLED).forEach(this::scheduleRestart);
    ArrayDeque<Long> sentCounts = new ArrayDeque<>();
    long elapsedMicros = 0;
    while (elapsedMicros < 5 * computeLimitMicros()
        && Stream.concat(streamHosts(HostKind.NORMAL), streamHosts(HostKind.KILLED))
            .anyMatch(host -> host.convergenceMicros == Long.MAX_VALUE)) {
      sentCounts.add(clients.stream().mapToLong(SimulatedClient::getUnrefusedCount).sum());
      if (sentCounts.size() > CONVERGED_LAG_MICROS / POLL_INTERVAL_MICROS) {
        sentCounts.remove();
      }
      List<Long> busyMicros =
          hosts.stream().map(host -> host.server.getCpu().getBusyMicros()).toList();
      scenario.runFor(POLL_INTERVAL_MICROS);
      elapsedMicros += POLL_INTERVAL_MICROS;
      for (Host host : hosts) {
        if (host.getDeliveredCount() >= sentCounts.element()) {
          host.convergenceMicros = Math.min(host.convergenceMicros, elapsedMicros);
        }
      }
      if (elapsedMicros % SECOND == 0) {
        printProgress(elapsedMicros, sentCounts.getLast(), busyMicros);
      }
    }
    mergeEndMicros = simulation.getNowMicros();
  }

  /** Ends the load and the faults, checks every promise, and prints the results. */
  void finish() {
    scenario.runFor(SECOND);
    scenario.stopTraffic();
    restoreActions.forEach(Runnable::run);
    hosts.forEach(host -> host.subscriber.setMessagesPerSecond(1_000_000));
    scenario.finish();
    System.out.printf(Locale.ROOT, "limit: %d ms%n", computeLimitMicros() / MILLISECOND);
    for (HostKind kind : hosts.stream().map(host -> host.kind).distinct().sorted().toList()) {
      System.out.printf(
          Locale.ROOT,
          "%d %s: converged after %s ms, live p99 %s ms (25%%, median, 75%%, 90%%, last)%n",
          streamHosts(kind).count(),
          kind,
          listQuantiles(kind, host -> Math.min(host.convergenceMicros / MILLISECOND, 999_999)),
          listQuantiles(kind, Host::computeLiveP99Millis));
    }
  }

  Stream<Host> streamHosts(HostKind kind) {
    return hosts.stream().filter(host -> host.kind == kind);
  }

  private static Settings createSettings(Options options) {
    long bytesPerSecond = (long) MESSAGES_PER_SECOND * options.payloadBytes;
    Settings settings =
        new Settings(options.siteSizes).limitBudget(options.budgetSeconds * bytesPerSecond);
    settings.minRoundTripMicros = 20 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    long kibibyteNanos = (long) (TRANSFER_UTILIZATION * 1e9 * 1024 / bytesPerSecond);
    settings.cpuModel = new CpuModel(110_000, 8_000, 10_000, kibibyteNanos, 5, 75_000, 3000);
    settings.cacheBytes = 4 * bytesPerSecond;
    settings.streamPerServer = true;
    settings.spaceCheckIntervalMicros = SECOND;
    return settings;
  }

  /** Each server that has a publisher writes a stream. */
  private void startPublishers(int siteIndex, int maxCount, int messagesPerSecond) {
    List<Host> siteHosts =
        streamHosts(HostKind.NORMAL)
            .filter(host -> host.server.getSiteIndex() == siteIndex)
            .limit(maxCount)
            .toList();
    for (Host host : siteHosts) {
      clients.add(
          scenario.startTraffic(
              host.server, messagesPerSecond / siteHosts.size(), 1, options.payloadBytes));
    }
  }

  private void scheduleRestart(Host host) {
    long delayMicros =
        simulation.getRandom().nextLong(SECOND, computeLimitMicros(host) / 2 + 2 * SECOND);
    simulation.schedule(delayMicros, host.server::kill);
    simulation.schedule(delayMicros + DOWNTIME_MICROS, host.server::start);
  }

  private boolean isOnFirstSide(SimulatedServer server) {
    return server.getSiteIndex() < options.firstSideSiteCount;
  }

  /** Returns the mean of the normal hosts' times for each reason that took any. */
  private Map<String, Long> computeMeanWaitMillis() {
    Map<String, Long> millisByReason = new TreeMap<>();
    streamHosts(HostKind.NORMAL)
        .map(host -> host.getParts().deliverer.getBacklogWaitMillis())
        .forEach(
            waits ->
                waits.forEach((reason, millis) -> millisByReason.merge(reason, millis, Long::sum)));
    long hostCount = streamHosts(HostKind.NORMAL).count();
    millisByReason.replaceAll((_, millis) -> millis / hostCount);
    millisByReason.values().removeIf(millis -> millis == 0);
    return millisByReason;
  }

  private List<Long> listQuantiles(HostKind kind, ToLongFunction<Host> value) {
    long[] sorted = streamHosts(kind).mapToLong(value).sorted().toArray();
    return IntStream.of(25, 50, 75, 90, 100)
        .mapToObj(percent -> sorted[Math.ceilDiv(sorted.length * percent, 100) - 1])
        .toList();
  }

  private void printProgress(long elapsedMicros, long sentCount, List<Long> previousBusyMicros) {
    System.out.printf(
        Locale.ROOT,
        "%3d s: backlog %s, busy %s%%, view %s, waited %s ms, %s%n",
        elapsedMicros / SECOND,
        listQuantiles(HostKind.NORMAL, host -> sentCount - host.getDeliveredCount()),
        listQuantiles(
            HostKind.NORMAL,
            host ->
                (host.server.getCpu().getBusyMicros() - previousBusyMicros.get(hosts.indexOf(host)))
                    * 100
                    / POLL_INTERVAL_MICROS),
        listQuantiles(HostKind.NORMAL, host -> host.server.getNode().getViewMembers().size()),
        computeMeanWaitMillis(),
        streamHosts(HostKind.NORMAL)
            .min(Comparator.comparingLong(Host::getDeliveredCount))
            .orElseThrow()
            .getParts()
            .deliverer
            .createMergeStatus());
  }
}
