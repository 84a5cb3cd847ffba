package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A merge under a load that takes a third of each processor, and more than a slow host has. */
class SlowHostScenarioTest {
  private static final int MESSAGES_PER_SECOND = 25;
  private static final int PAYLOAD_BYTES = 16 << 10;

  private record Result(long mergeMillis, long liveP99Millis) {}

  @Test
  @Tag("long")
  void slowHostsDelayNeitherTheMergeNorTheLiveTrafficOfTheOthers() {
    Result expected = measureMerge(1);
    Result actual = measureMerge(5);

    System.out.println("merge on equal hosts: " + expected + "; with slow hosts: " + actual);
    assertThat(actual.mergeMillis).isLessThan(expected.mergeMillis * 5 / 4);
    assertThat(List.of(expected, actual)).allMatch(result -> result.liveP99Millis < 1000);
  }

  @Test
  @Tag("long")
  void subscriberThatIsLateDespitePacingStopsSlowingTheOthers() {
    Settings settings = Settings.createUniform(2, 3);
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.startTraffic(scenario.getServer("site2-1"), 100, 10, 2000);
    scenario.runFor(8 * SECOND);
    scenario.getSubscriber(scenario.getServer("site1-2")).setMessagesPerSecond(900);

    heal.run();

    // At the minimum rate, which gains 500 messages a second, this would take 16 s.
    assertThat(scenario.simulation.waitForOneView(scenario.simulation.getServers(), 30 * SECOND))
        .isLessThan(10 * SECOND);
  }

  private static Result measureMerge(int slowdownFactor) {
    Settings settings = Settings.createUniform(2, 5);
    settings.cpuModel = new CpuModel(60_000, 6_000, 6_000, 36_000, 4, 75_000, 3000);
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    settings.streamPerServer = true;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> slowServers =
        List.of(scenario.getServer("site1-3"), scenario.getServer("site2-2"));
    slowServers.forEach(server -> server.slowCpu(slowdownFactor));
    List<SimulatedServer> servers = simulation.getServersExcept(slowServers);
    List<SimulatedClient> clients =
        servers.stream().map(server -> startReactingClient(scenario, server)).toList();
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(8 * SECOND);

    heal.run();
    long healMicros = simulation.getNowMicros();
    long mergeMicros =
        simulation.waitUntil(
            "the other hosts share a view",
            60 * SECOND,
            () ->
                servers.stream()
                    .allMatch(
                        server -> server.getStatus().view().members().size() >= servers.size()));
    Scenario.Interval interval = new Scenario.Interval(healMicros, simulation.getNowMicros());
    scenario.runFor(2 * SECOND);

    int half = servers.size() / 2;
    List<SimulatedSubscriber> subscribers = scenario.getSubscribers(servers);
    return new Result(
        mergeMicros / MILLISECOND,
        Math.max(
            scenario.computeLatencyMillis(
                clients.subList(0, half), subscribers.subList(0, half), interval, 0.99),
            scenario.computeLatencyMillis(
                clients.subList(half, 2 * half),
                subscribers.subList(half, 2 * half),
                interval,
                0.99)));
  }

  /** Each message of the client depends on all that its server's subscriber has received. */
  private static SimulatedClient startReactingClient(Scenario scenario, SimulatedServer server) {
    SimulatedClient client = scenario.startTraffic(server, MESSAGES_PER_SECOND, 1, PAYLOAD_BYTES);
    scenario.getSubscriber(server).setListener(client::observe);
    return client;
  }
}
