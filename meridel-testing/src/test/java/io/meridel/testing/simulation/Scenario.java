package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.LatencyHistory;
import io.meridel.wire.peer.PeerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * A running cluster with a subscriber at every server, for scripted tests. The system property
 * {@code meridel.trace} prints the events of a {@link Trace.Level}.
 */
final class Scenario {
  /** If bound, it replaces the system property {@code meridel.seed}. */
  static final ScopedValue<Long> SEED = ScopedValue.newInstance();

  private static final long MISSING = Long.MAX_VALUE;

  final Simulation simulation;
  final SimulatedNetwork network;
  private final Map<SimulatedServer, SimulatedSubscriber> subscribers = new HashMap<>();
  private final List<Runnable> stopActions = new ArrayList<>();

  Scenario(int siteCount, int serversPerSite) {
    this(Settings.createUniform(siteCount, serversPerSite));
  }

  Scenario(Settings settings) {
    this(settings, _ -> true);
  }

  Scenario(Settings settings, Predicate<SimulatedServer> hasSubscriber) {
    settings.traceLevel =
        Trace.Level.valueOf(System.getProperty("meridel.trace", "off").toUpperCase(Locale.ROOT));
    simulation = new Simulation(SEED.orElse(Long.getLong("meridel.seed", 1)), settings);
    network = simulation.getNetwork();
    simulation.startCluster();
    simulation.getServers().stream()
        .filter(hasSubscriber)
        .forEach(server -> subscribers.put(server, simulation.addSubscriber(server, false)));
  }

  SimulatedServer getServer(String name) {
    return simulation.getServer(name);
  }

  SimulatedSubscriber getSubscriber(SimulatedServer server) {
    return subscribers.get(server);
  }

  List<SimulatedSubscriber> getSubscribers(List<SimulatedServer> servers) {
    return servers.stream().map(subscribers::get).toList();
  }

  Runnable isolate(List<SimulatedServer> side) {
    return network.cut(side, simulation.getServersExcept(side));
  }

  /** Passes {@code frame} to the node of {@code receiver} as if {@code sender} had sent it. */
  static void injectFrame(SimulatedServer sender, SimulatedServer receiver, PeerFrame frame) {
    Objects.requireNonNull(receiver.getProcess())
        .execute(
            () ->
                receiver
                    .getNode()
                    .onFrame(sender.getInfo(), sender.getNode().getIncarnation(), frame));
  }

  /** Starts one client of small messages at each of {@code servers}. */
  List<SimulatedClient> startTraffic(List<SimulatedServer> servers, int messagesPerSecond) {
    return servers.stream().map(server -> startTraffic(server, messagesPerSecond, 1, 0)).toList();
  }

  SimulatedClient startTraffic(
      SimulatedServer server, int runsPerSecond, int messagesPerRun, int payloadBytes) {
    SimulatedClient client = simulation.addClient(server);
    stopActions.add(client.startTraffic(runsPerSecond, messagesPerRun, payloadBytes));
    return client;
  }

  void stopTraffic() {
    stopActions.forEach(Runnable::run);
  }

  /** Runs the quiet phase and the final checks of every promise. */
  void finish() {
    stopTraffic();
    simulation.converge();
  }

  SentMessage publishAndWait(SimulatedClient client) {
    SentMessage message = client.publish();
    simulation.waitUntil(message + " is stored", 5 * SECOND, message::isStored);
    return message;
  }

  boolean hasReceived(SimulatedSubscriber subscriber, SentMessage message) {
    return subscriber.getHistory().getDeliveredCounter(message.client) >= message.counter;
  }

  void waitForDelivery(SentMessage message, List<SimulatedServer> servers, long timeoutMicros) {
    simulation.waitUntil(
        servers + " deliver " + message,
        timeoutMicros,
        () ->
            getSubscribers(servers).stream()
                .allMatch(subscriber -> hasReceived(subscriber, message)));
  }

  /** Runs for {@code durationMicros} and returns that interval. */
  Interval runFor(long durationMicros) {
    long startMicros = simulation.getNowMicros();
    simulation.runFor(durationMicros);
    return new Interval(startMicros, simulation.getNowMicros());
  }

  /** A range of send times, without its end. */
  record Interval(long startMicros, long endMicros) {}

  /** Checks P6, with {@code limitMillis} as the limit, at each of {@code receivers}. */
  void checkLatency(
      List<SimulatedClient> senders,
      List<SimulatedSubscriber> receivers,
      Interval interval,
      long limitMillis) {
    for (SimulatedSubscriber receiver : receivers) {
      LatencyHistory history =
          new LatencyHistory(receiver.getServer().getName(), Duration.ofMillis(limitMillis));
      computeLatencies(senders, receiver, interval)
          .forEach(
              (message, latency) ->
                  history.recordLatency(message.sendMicros - interval.startMicros, latency));
      history.checkLatency(Environment.FAIL);
    }
  }

  /** Returns a quantile of the latency in milliseconds at the worst of {@code receivers}. */
  long computeLatencyMillis(
      List<SimulatedClient> senders,
      List<SimulatedSubscriber> receivers,
      Interval interval,
      double quantile) {
    long worstMicros = 0;
    for (SimulatedSubscriber receiver : receivers) {
      List<Long> sorted =
          computeLatencies(senders, receiver, interval).values().stream().sorted().toList();
      worstMicros =
          Math.max(worstMicros, sorted.get((int) Math.ceil(quantile * sorted.size()) - 1));
    }
    return worstMicros / MILLISECOND;
  }

  static long countRegularViews(SimulatedSubscriber subscriber) {
    return subscriber.getViews().stream().filter(view -> !view.transitional()).count();
  }

  /** A refused or missing message counts as infinitely late. */
  private static Map<SentMessage, Long> computeLatencies(
      List<SimulatedClient> senders, SimulatedSubscriber receiver, Interval interval) {
    Map<SentMessage, Long> latencies = new HashMap<>();
    senders.stream()
        .flatMap(sender -> sender.getMessages().stream())
        .filter(
            message ->
                message.sendMicros >= interval.startMicros
                    && message.sendMicros < interval.endMicros)
        .forEach(message -> latencies.put(message, MISSING));
    assertThat(latencies).as("messages sent in %s", interval).isNotEmpty();
    for (SimulatedSubscriber.Delivery delivery : receiver.getDeliveries()) {
      latencies.replace(
          delivery.message(), delivery.arrivalMicros() - delivery.message().sendMicros);
    }
    return latencies;
  }
}
