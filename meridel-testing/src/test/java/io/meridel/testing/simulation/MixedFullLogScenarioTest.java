package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionKey;
import io.meridel.testing.simulation.ClientSessionScenarioTest.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retained and held messages, sessions and groups fill the logs of both sides of a split. */
class MixedFullLogScenarioTest {
  private static final int SUBJECT_COUNT = 20;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void fullSitesNameTheCauseAfterRestartsAndRecoverUnaided(int serversPerSite) {
    Scenario scenario =
        new Scenario(Settings.createUniform(2, serversPerSite).limitBudget(2 << 20));
    Simulation simulation = scenario.simulation;
    RetainedOracle oracle = new RetainedOracle(simulation);
    List<SimulatedServer> senders =
        List.of(scenario.getServer("site1-1"), scenario.getServer("site2-1"));
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    SimulatedClient held = simulation.addClient(senders.getFirst());
    SentMessage hold = scenario.publishAndWait(simulation.addClient(senders.getLast()));
    held.observe(hold, hold.token);
    for (int count = 0; count < 20; count++) {
      held.publish(1, 4000);
    }
    AtomicInteger messageCount = new AtomicInteger();
    simulation.getSettings().messageDecorator =
        message -> {
          if (message.payload.length < 1000) {
            message.retainedSubject = "track/" + messageCount.getAndIncrement() % SUBJECT_COUNT;
          }
        };
    for (SimulatedServer sender : senders) {
      simulation.addMember("crew", sender);
      assertThat(connect(scenario, sender).write("exchanges")).isPositive();
      for (int payloadBytes : List.of(200, 4000)) {
        SimulatedClient client = simulation.addClient(sender);

        simulation.schedule(15 * SECOND, client.startTraffic(20, 4, payloadBytes));
      }
    }
    scenario.runFor(17 * SECOND);

    simulation.getServers().forEach(SimulatedServer::kill);
    simulation.getServers().forEach(SimulatedServer::start);
    scenario.runFor(8 * SECOND);

    assertThat(senders.getFirst().getStatus().heldCount()).isEqualTo(20);
    for (SimulatedServer sender : senders) {
      // Sends resume 4 segments below the limit, and a restart can leave the log anywhere between.
      assertThat(sender.getStatus().log().pinnedBytes()).isGreaterThan(46L * (2 << 20) / 64);
      RetentionScenarioTest.publishUntilFull(scenario, sender);
      assertThat(sender.getStatus().refusalReason()).as(sender.getName()).isEqualTo("budget_full");
      assertThat(sender.getStatus().log().pinnedBy()).anyMatch(name -> name.startsWith("server "));
    }
    heal.run();
    scenario.finish();
    assertThat(oracle.checkFinalStates()).hasSize(SUBJECT_COUNT);
    senders.forEach(sender -> assertThat(connect(scenario, sender).outcome).isEqualTo("exchanges"));
  }

  private static Connection connect(Scenario scenario, SimulatedServer server) {
    return new Connection(scenario, server.getName(), new SessionKey("crew", server.getName()));
  }
}
