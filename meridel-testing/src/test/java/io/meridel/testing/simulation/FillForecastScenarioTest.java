package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares {@code log.secondsUntilFull} with the time of the first refusal. */
class FillForecastScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;

  enum Cause {
    ABSENT_SERVER,
    SMALLER_PEER,
    ABANDONED_SUBSCRIPTION
  }

  private final Scenario scenario =
      new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
  private final SimulatedServer server = scenario.getServer("site1-1");

  @Test
  void healthyClusterWithAcknowledgingSubscriberPredictsNothing() {
    SimulatedDurable durable = new SimulatedDurable(scenario.simulation, "billing");
    scenario.simulation.repeat(() -> 300 * MILLISECOND, () -> durable.visit(server));
    scenario.startTraffic(server, 100, 1, 4000);
    scenario.runFor(2 * SECOND);

    for (int count = 0; count < 100; count++) {
      scenario.runFor(70 * MILLISECOND);
      assertThat(scenario.simulation.getServers())
          .allMatch(each -> each.getStatus().log().secondsUntilFull() == null);
    }
  }

  @Test
  void startOfALoadPredictsNothingBeforeTheFirstAcknowledgement() {
    Scenario large = new Scenario(Settings.createUniform(1, 3).limitBudget(32 * BUDGET_BYTES));
    SimulatedServer first = large.getServer("site1-1");
    SimulatedDurable durable = new SimulatedDurable(large.simulation, "billing");
    durable.visit(first);
    large.simulation.repeat(() -> 3 * SECOND, () -> durable.visit(first));
    large.startTraffic(first, 100, 1, 4000);

    for (int count = 0; count < 100; count++) {
      large.runFor(100 * MILLISECOND);
      assertThat(first.getStatus().log().secondsUntilFull()).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void forecastMatchesFirstRefusal(Cause cause) {
    if (cause == Cause.ABANDONED_SUBSCRIPTION) {
      new SimulatedDurable(scenario.simulation, "billing").visit(server);
    } else {
      scenario.getServer("site1-3").kill();
    }
    if (cause == Cause.SMALLER_PEER) {
      server.getNode().getAdministration().budget.changeBudget(2 * BUDGET_BYTES, () -> {});
    }
    scenario.runFor(5 * SECOND);
    SimulatedClient client = scenario.startTraffic(server, 50, 1, 4000);
    scenario.runFor(SECOND);

    TreeMap<Long, Double> forecastsByTime = new TreeMap<>();
    while (client.getMessages().stream().noneMatch(SentMessage::isRefused)) {
      forecastsByTime.put(
          scenario.simulation.getNowMicros(), server.getStatus().log().secondsUntilFull());
      scenario.runFor(100 * MILLISECOND);
    }

    long refusalMicros = scenario.simulation.getNowMicros();
    assertThat(forecastsByTime).hasSizeGreaterThan(40);
    forecastsByTime.forEach(
        (timeMicros, forecastSeconds) -> {
          double actualSeconds = (double) (refusalMicros - timeMicros) / SECOND;
          assertThat(forecastSeconds).isCloseTo(actualSeconds, within(0.25 * actualSeconds + 0.3));
        });
    assertThat(server.getStatus().log().secondsUntilFull()).isZero();
  }

  @Test
  void forecastEndsSoonAfterTheTraffic() {
    scenario.getServer("site1-3").kill();
    scenario.runFor(5 * SECOND);
    scenario.startTraffic(server, 5, 1, 4000);
    scenario.runFor(30 * SECOND);
    assertThat(server.getStatus().log().secondsUntilFull()).isPositive();

    scenario.stopTraffic();
    scenario.runFor(10 * SECOND);

    assertThat(server.getStatus().log().secondsUntilFull()).isNull();
  }

  @Test
  void neighborShowsThatALogIsFull() {
    SimulatedServer neighbor = scenario.getServer("site1-2");
    scenario.getServer("site1-3").kill();

    RetentionScenarioTest.publishUntilFull(scenario, server);
    scenario.runFor(SECOND);

    assertThat(neighbor.getStatus().neighbors())
        .anyMatch(other -> other.id().equals("site1-1") && !other.hasSpace());
  }
}
