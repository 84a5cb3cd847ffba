package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Load above the capacity of the servers' CPUs. */
class AdmissionScenarioTest {
  private static final int PAYLOAD_BYTES = 8192;

  private final Scenario scenario = createScenario();
  private final Simulation simulation = scenario.simulation;
  private final List<SimulatedServer> servers = simulation.getServers();

  @Test
  @Tag("long")
  void overloadIsRefusedEvenlyWithNoFailoverAndEndsWithTheLoad() {
    List<SimulatedClient> clients = new ArrayList<>();
    List<Runnable> stopActions = new ArrayList<>();
    for (SimulatedServer server : servers) {
      for (int index = 0; index <= server.getSiteIndex(); index++) {
        clients.add(addClient(server));
        stopActions.add(clients.getLast().startTraffic(200, 1, PAYLOAD_BYTES));
      }
    }

    String viewId = servers.getFirst().getStatus().view().id();
    scenario.runFor(8 * SECOND);
    List<Long> earlierCounts = clients.stream().map(AdmissionScenarioTest::countStored).toList();
    for (int second = 0; second < 6; second++) {
      scenario.runFor(SECOND);
      assertThat(servers)
          .extracting(server -> server.getStatus().admission())
          .allMatch(
              status -> status.deliveryLagMillis() < 800 && status.sequencingDelayMillis() < 800);
    }
    LongSummaryStatistics counts =
        IntStream.range(0, clients.size())
            .mapToLong(index -> countStored(clients.get(index)) - earlierCounts.get(index))
            .summaryStatistics();
    assertThat(counts.getMax()).isLessThan(3 * counts.getMin());
    assertThat(clients)
        .allMatch(client -> client.getMessages().stream().anyMatch(SentMessage::isRefused));

    stopActions.forEach(Runnable::run);
    stopActions = clients.stream().map(client -> client.startTraffic(5, 1, 0)).toList();
    scenario.runFor(5 * SECOND);
    Scenario.Interval normal = scenario.runFor(2 * SECOND);
    stopActions.forEach(Runnable::run);
    assertThat(servers).allMatch(server -> server.getStatus().view().id().equals(viewId));
    assertThat(simulation.getCounters().get("client timeouts")).isZero();
    scenario.finish();
    scenario.checkLatency(clients, scenario.getSubscribers(servers), normal, 1000);
  }

  @Test
  @Tag("long")
  void bulkPublisherCausesNoRefusalOrDelayOfLightOnes() {
    List<SimulatedClient> apps = scenario.startTraffic(servers, 15);
    SimulatedClient bulk = addClient(servers.getFirst());
    Runnable stopBulk = bulk.startTraffic(400, 8, PAYLOAD_BYTES);

    Scenario.Interval interval = scenario.runFor(12 * SECOND);
    stopBulk.run();
    assertThat(bulk.getMessages()).anyMatch(SentMessage::isRefused);
    assertThat(countStored(bulk)).isGreaterThan(1000);
    scenario.finish();
    assertThat(apps).allMatch(app -> app.getMessages().stream().allMatch(SentMessage::isStored));
    scenario.checkLatency(apps, scenario.getSubscribers(servers), interval, 1000);
  }

  @Test
  @Tag("long")
  void excessLoadIsLimitedToWhatMostSubscribersTake() {
    for (SimulatedSubscriber subscriber : scenario.getSubscribers(servers)) {
      subscriber.setMessagesPerSecond(1000);
      subscriber.setReadAheadMicros(SECOND / 10);
    }
    List<SimulatedClient> apps = scenario.startTraffic(servers, 15);
    Runnable stopBulk = addClient(servers.getFirst()).startTraffic(400, 8, PAYLOAD_BYTES);

    Scenario.Interval interval = scenario.runFor(8 * SECOND);

    stopBulk.run();
    scenario.finish();
    scenario.checkLatency(apps, scenario.getSubscribers(servers), interval, 1000);
  }

  @Test
  @Tag("long")
  void slowSubscribersCauseNoRefusalOfTheLoadThatWasFlowing() {
    SimulatedClient publisher = addClient(servers.getFirst());
    Runnable stopTraffic = publisher.startTraffic(100, 6, PAYLOAD_BYTES);
    scenario.runFor(5 * SECOND);

    scenario.getSubscribers(servers).forEach(subscriber -> subscriber.setMessagesPerSecond(450));
    scenario.runFor(8 * SECOND);

    stopTraffic.run();
    scenario.runFor(SECOND / 2);
    assertThat(publisher.getMessages()).allMatch(SentMessage::isStored);
    scenario.finish();
  }

  private SimulatedClient addClient(SimulatedServer server) {
    SimulatedClient client = simulation.addClient(simulation.getSite(server.getSiteIndex() + 1));
    client.moveTo(server);
    client.setOverloadTimeout(2 * SECOND);
    return client;
  }

  private static long countStored(SimulatedClient client) {
    return client.getMessages().stream().filter(SentMessage::isStored).count();
  }

  private static Scenario createScenario() {
    Settings settings = Settings.createUniform(3, 3);
    // Bytes are costly, so that little data saturates the servers.
    settings.cpuModel = new CpuModel(50_000, 10_000, 10_000, 30_000, 10, 100_000, 1000);
    // The simulated subscriber reads one batch in each cycle once it misses the cache.
    settings.cacheBytes = 32 << 20;
    return new Scenario(settings);
  }
}
