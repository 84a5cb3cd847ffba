package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Live traffic from site 1 over a link that is long or narrow. */
class SlowLinkScenarioTest {
  private static final int LARGE_PAYLOAD_BYTES = 1_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewFormsAfterTheRoundTripRisesToThreeSeconds(boolean duringCut) {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 5);
    Runnable heal = duringCut ? scenario.isolate(simulation.getSite(1)) : () -> {};
    scenario.runFor(3 * SECOND);

    setRoundTrip(scenario, 3 * SECOND);
    heal.run();

    scenario.runFor(5 * SECOND);
    simulation.waitForOneView(simulation.getServers(), 60 * SECOND);
    String viewId = scenario.getServer("site2-1").getStatus().view().id();
    Scenario.Interval interval = scenario.runFor(10 * SECOND);
    scenario.runFor(3 * SECOND);
    scenario.checkLatency(clients, scenario.getSubscribers(simulation.getSite(2)), interval, 2000);
    assertThat(scenario.getServer("site2-1").getStatus().view().id()).isEqualTo(viewId);
  }

  @Test
  void failureTimeoutShrinksWithTheRoundTrip() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    setRoundTrip(scenario, 600 * MILLISECOND);
    scenario.runFor(5 * SECOND);
    setRoundTrip(scenario, 40 * MILLISECOND);
    scenario.runFor(SECOND);
    simulation.waitForOneView(simulation.getServers(), SECOND);

    scenario.isolate(simulation.getSite(1));

    simulation.waitForOneView(simulation.getSite(2), 3 * SECOND / 2);
  }

  /** Each message takes 2 or 8 s of the link, and they use 40% of it. */
  @ParameterizedTest
  @CsvSource({"500000, 2", "500000, 5", "125000, 3"})
  void largeMessageCrossesNarrowLinkOnce(long bytesPerSecond, int serversPerSite) {
    Scenario scenario = new Scenario(2, serversPerSite);
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer receiver = scenario.getServer("site2-1");
    scenario.network.setCapacity(origin, receiver, bytesPerSecond);
    scenario.startTraffic(List.of(origin), 10);
    scenario.runFor(3 * SECOND);
    long transferMicros = LARGE_PAYLOAD_BYTES * SECOND / bytesPerSecond;
    long startBytes = scenario.network.getTransmittedBytes(origin, receiver);
    SimulatedClient client = scenario.simulation.addClient(origin);
    int messageCount = 3;

    for (int index = 0; index < messageCount; index++) {
      SentMessage message = client.publish(1, LARGE_PAYLOAD_BYTES).getFirst();
      scenario.runFor(transferMicros * 5 / 4);
      scenario.waitForDelivery(message, scenario.simulation.getSite(2), SECOND / 2);
      scenario.runFor(transferMicros * 5 / 4);
    }

    assertThat(scenario.network.getTransmittedBytes(origin, receiver) - startBytes)
        .isLessThan(13L * messageCount * LARGE_PAYLOAD_BYTES / 10);
    scenario.finish();
  }

  /** The sites are 40 ms apart by default. */
  private static void setRoundTrip(Scenario scenario, long roundTripMicros) {
    long extraDelayMicros = (roundTripMicros - 40 * MILLISECOND) / 2;
    scenario.network.setPathDelay(
        (source, target) -> source.getSiteIndex() == target.getSiteIndex() ? 0 : extraDelayMicros);
  }
}
