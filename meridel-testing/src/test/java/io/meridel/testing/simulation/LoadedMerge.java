package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.core.node.ProtocolNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An even split and its merge under a load that never changes. Every server has a subscriber to
 * everything, which has the capacity of the median host of
 * journal/where-the-time-goes-0.3.0-full-size.md. A sixteenth of the hosts have half of the
 * processor time, and some subscribers stall before the heal.
 */
final class LoadedMerge {
  /** The median host carried 252,000 messages a second, at a load of 150,000. */
  private static final double CAPACITY_TO_LOAD = 1.68;

  private static final int HOSTS_PER_SLOW_HOST = 16;
  private static final int HOSTS_PER_STALLED_SUBSCRIBER = 64;
  private static final int MESSAGES_PER_SECOND = 560;
  private static final int PAYLOAD_BYTES = 600;

  /**
   * A message stands for 270 real ones. Most of their cost is charged at its delivery, since a
   * range of backlog would otherwise block the protocol thread for as long as 270 of them.
   */
  private static final long DELIVERY_NANOS = 300_000;

  private static final CpuModel CPU_MODEL =
      new CpuModel(110_000, 8_000, 10_000, 25_000, 5, 75_000, 2000);

  private static final long POLL_INTERVAL_MICROS = 250 * MILLISECOND;

  /** A server has converged once it has delivered as many messages as were sent this long ago. */
  private static final long CONVERGED_LAG_MICROS = SECOND;

  private static final long LATENCY_BUCKET_MICROS = 10 * MILLISECOND;
  private static final int LATENCY_BUCKET_COUNT = 6000;

  enum HostKind {
    NORMAL,
    SLOW,
    STALLED_SUBSCRIBER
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
      subscriber.setMessagesPerSecond(
          (long) (CAPACITY_TO_LOAD * MESSAGES_PER_SECOND / slowdownFactor));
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

    private void recordDelivery(SimulatedSubscriber.Delivery delivery) {
      server.getCpu().chargeWork(DELIVERY_NANOS);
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
      return ((ProtocolNode) server.getNode()).getParts().counts.getDeliveredCount();
    }
  }

  final Scenario scenario;
  final List<Host> hosts = new ArrayList<>();
  private final Simulation simulation;
  private final int siteCount;
  private final long splitMicros;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<Runnable> restoreActions = new ArrayList<>();
  private long healMicros = Long.MAX_VALUE;
  private long mergeEndMicros = Long.MAX_VALUE;

  LoadedMerge(int siteCount, int serverCount, long splitMicros) {
    this.siteCount = siteCount;
    this.splitMicros = splitMicros;
    Settings settings = Settings.createWideArea(siteCount, serverCount).limitBudget(16 << 20);
    settings.cpuModel = CPU_MODEL;
    settings.cacheBytes = 8 << 20;
    settings.spaceCheckIntervalMicros = SECOND;
    scenario = new Scenario(settings);
    simulation = scenario.simulation;
    List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
    Collections.shuffle(servers, new Random(simulation.getRandom().nextLong()));
    int slowCount = Math.ceilDiv(serverCount, HOSTS_PER_SLOW_HOST);
    int faultyCount = slowCount + Math.ceilDiv(serverCount, HOSTS_PER_STALLED_SUBSCRIBER);
    for (SimulatedServer server : servers) {
      HostKind kind = hosts.size() < faultyCount ? HostKind.STALLED_SUBSCRIBER : HostKind.NORMAL;
      hosts.add(new Host(server, hosts.size() < slowCount ? HostKind.SLOW : kind));
    }
    for (int site = 0; site < siteCount; site++) {
      int siteIndex = site;
      streamHosts(HostKind.NORMAL)
          .filter(host -> host.server.getSiteIndex() == siteIndex)
          .limit(2)
          .forEach(
              host ->
                  clients.add(
                      scenario.startTraffic(
                          host.server, MESSAGES_PER_SECOND / siteCount / 2, 1, PAYLOAD_BYTES)));
    }
  }

  /** Returns the backlog divided by the capacity that the load leaves on a normal host. */
  long computeLimitMicros() {
    return (long) (splitMicros / 2.0 / (CAPACITY_TO_LOAD - 1));
  }

  /** Splits and heals, and runs until the normal hosts have converged or for five limits. */
  void runMerge() {
    scenario.runFor(2 * SECOND);
    streamHosts(HostKind.STALLED_SUBSCRIBER)
        .forEach(host -> restoreActions.add(host.subscriber.pause()));
    Runnable heal =
        scenario.isolate(simulation.getServers().stream().filter(this::isOnFirstSide).toList());
    scenario.runFor(splitMicros);
    heal.run();
    healMicros = simulation.getNowMicros();
    ArrayDeque<Long> sentCounts = new ArrayDeque<>();
    long elapsedMicros = 0;
    while (elapsedMicros < 5 * computeLimitMicros()
        && streamHosts(HostKind.NORMAL)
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
    for (HostKind kind : HostKind.values()) {
      System.out.printf(
          Locale.ROOT,
          "%d %s: converged after %s ms, live p99 %s ms (median, 75%%, 90%%, last)%n",
          streamHosts(kind).count(),
          kind,
          listQuantiles(kind, host -> Math.min(host.convergenceMicros / MILLISECOND, 999_999)),
          listQuantiles(kind, Host::computeLiveP99Millis));
    }
  }

  Stream<Host> streamHosts(HostKind kind) {
    return hosts.stream().filter(host -> host.kind == kind);
  }

  private boolean isOnFirstSide(SimulatedServer server) {
    return server.getSiteIndex() < siteCount / 2;
  }

  private List<Long> listQuantiles(HostKind kind, ToLongFunction<Host> value) {
    long[] sorted = streamHosts(kind).mapToLong(value).sorted().toArray();
    return IntStream.of(50, 75, 90, 100)
        .mapToObj(percent -> sorted[Math.ceilDiv(sorted.length * percent, 100) - 1])
        .toList();
  }

  private void printProgress(long elapsedMicros, long sentCount, List<Long> previousBusyMicros) {
    System.out.printf(
        Locale.ROOT,
        "%3d s: backlog %s, busy %s%%, view %s%n",
        elapsedMicros / SECOND,
        listQuantiles(HostKind.NORMAL, host -> sentCount - host.getDeliveredCount()),
        listQuantiles(
            HostKind.NORMAL,
            host ->
                (host.server.getCpu().getBusyMicros() - previousBusyMicros.get(hosts.indexOf(host)))
                    * 100
                    / POLL_INTERVAL_MICROS),
        listQuantiles(HostKind.NORMAL, host -> host.server.getNode().getViewMembers().size()));
  }
}
