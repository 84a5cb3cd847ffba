package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients leave a server that lags or is full, as the Java client does on its advice. */
class ClientMoveScenarioTest {
  private static final long ADVICE_INTERVAL_MICROS = 500 * MILLISECOND;

  /** With three servers at 200 messages a second, the backlog fills the other logs (K7). */
  @ParameterizedTest
  @CsvSource({"5, 50, 16", "5, 200, 6", "3, 50, 16"})
  void slowSubscriberDelaysNoOtherClientOfItsServer(
      int serverCount, int messagesPerSecond, int durationSeconds) {
    Scenario scenario = new Scenario(Settings.createUniform(1, serverCount).limitBudget(2 << 20));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber slow = scenario.simulation.addSubscriber(server, false);
    slow.setMessagesPerSecond(5);
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    SimulatedClient client = scenario.startTraffic(server, messagesPerSecond, 1, 4000);
    followAdvice(scenario, subscriber::getServer, subscriber::moveTo);
    followAdvice(scenario, client::getServer, client::moveTo);

    Scenario.Interval interval = scenario.runFor(durationSeconds * SECOND);

    assertThat(server.getStatus().refusalReason()).isEqualTo("budget_full");
    slow.setMessagesPerSecond(100_000);
    scenario.finish();
    scenario.checkLatency(List.of(client), List.of(subscriber), interval, 1000);
    assertThat(List.of(slow, subscriber)).allMatch(app -> app.getTrimCount() == 0);
  }

  @Test
  void subscriberLeavesAServerThatCannotCarryTheLoad() {
    Settings settings = Settings.createUniform(2, 3);
    settings.cpuModel = new CpuModel(60_000, 6_000, 6_000, 36_000, 4, 75_000, 3000);
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-2");
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site2-1"), 50, 1, 16 << 10);
    followAdvice(scenario, subscriber::getServer, subscriber::moveTo);
    scenario.runFor(SECOND);

    Runnable restoreCpu = server.slowCpu(80);
    scenario.runFor(5 * SECOND);
    Scenario.Interval interval = scenario.runFor(3 * SECOND);

    assertThat(server.getStatus().deliveredCount()).isLessThan(client.getMessages().size() - 100);
    restoreCpu.run();
    scenario.finish();
    scenario.checkLatency(List.of(client), List.of(subscriber), interval, 1000);
  }

  @Test
  void nobodyMovesWhenAllServersOfTheSiteAreFull() {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(2 << 20));
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    scenario.isolate(site);

    RetentionScenarioTest.publishUntilFull(scenario, site.getFirst());

    assertThat(site).allMatch(server -> server.getNode().findMoveReason() == null);
  }

  private static void followAdvice(
      Scenario scenario, Supplier<SimulatedServer> currentServer, Consumer<SimulatedServer> move) {
    scenario.simulation.repeat(
        () -> ADVICE_INTERVAL_MICROS,
        () -> {
          SimulatedServer source = currentServer.get();
          if (source.getNode().findMoveReason() != null) {
            scenario.simulation.getSite(source.getSiteIndex() + 1).stream()
                .filter(target -> target.getNode().acceptMove(source.getName(), List.of(), false))
                .findFirst()
                .ifPresent(move);
          }
        });
  }
}
