package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishUntilFull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Durable subscriptions in full logs. */
class DurableFullMergeScenarioTest {
  @Test
  void idleFilteredSubscriptionsDoNotStopTheMergeOfThreeFullSides() {
    Scenario scenario = new Scenario(Settings.createUniform(3, 2).limitBudget(2 << 20));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> senders =
        List.of(
            simulation.getSite(1).getFirst(),
            simulation.getSite(2).getFirst(),
            simulation.getSite(3).getFirst());
    senders.forEach(server -> new DurableApp(simulation, server, server.getName(), "crew/#"));
    scenario.runFor(2 * SECOND);
    List<Runnable> heals =
        List.of(scenario.isolate(simulation.getSite(1)), scenario.isolate(simulation.getSite(2)));
    scenario.runFor(SECOND);
    senders.forEach(server -> publishUntilFull(scenario, server));

    heals.forEach(Runnable::run);

    simulation.waitUntil(
        "every server accepts sends",
        30 * SECOND,
        () ->
            simulation.getServers().stream()
                .allMatch(server -> server.getStatus().acceptingSends()));
    scenario.finish();
  }

  @Test
  void damagedBatchIsRepairedAlthoughItsSubscriptionPinsTheReserve() {
    Settings settings = new Settings(List.of(5, 2)).limitBudget(2 << 20);
    settings.cacheBytes = 0;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer server = scenario.getServer("site2-1");
    new DurableApp(simulation, server, "absent");
    SentMessage message = simulation.addClient(origin).publish(1, 20_000).getFirst();
    scenario.runFor(2 * SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    publishUntilFull(scenario, origin);
    heal.run();
    scenario.runFor(5 * SECOND);
    assertThat(server.getStatus().deliveredCount()).isLessThan(origin.getStatus().deliveredCount());

    server.flipBatchBit(
        server.getProcess().getLog().findBatch(message.stream, message.streamSequence));
    SimulatedSubscriber reader = simulation.addSubscriber(server, false);

    simulation.waitUntil(
        "the batch is read", 3 * SECOND, () -> scenario.hasReceived(reader, message));
    assertThat(server.getStatus().log().repairedCount()).isEqualTo(1);
  }

  @Test
  void statusNamesTheSubscriptionWhoseSpillFilesFillTheLog() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 2).limitBudget(2 << 20));
    SimulatedServer server = scenario.getServer("site1-1");
    new DurableApp(scenario.simulation, server, "idle", "crew/#");
    new DurableApp(scenario.simulation, server, "absent", "track/#");
    scenario.simulation.getSettings().messageDecorator =
        message -> message.randomizePadding(scenario.simulation.getRandom());

    do {
      publishUntilFull(scenario, server);
    } while (server.getStatus().acceptingSends());

    assertThat(server.getStatus().log().pinnedBy()).containsExactly("durable subscription absent");
  }
}
