package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server with space lets no send enter a stream for which its neighbours have none. */
class PeerOfferScenarioTest {
  private static final int RUN_BYTES = 16 << 10;
  private static final int WINDOW_BYTES = 128 << 10;

  @ParameterizedTest
  @CsvSource({"1024, 500", "1024, 2000", "4096, 500", "4096, 2000", "16384, 500"})
  void everySendHasAnOutcomeWhenBothNeighboursFill(int payloadBytes, long intervalMicros) {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(4 << 20), _ -> false);
    Simulation simulation = scenario.simulation;
    SimulatedServer holder = scenario.getServer("site1-3");
    new DurableApp(simulation, holder, "board", "#");
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> holders =
        getSubscriptions(holder).listCopies().stream()
            .map(listing -> scenario.getServer(listing.server()))
            .toList();
    SimulatedClient client = simulation.addClient(simulation.getServersExcept(holders).getFirst());

    Runnable stop =
        simulation.repeat(
            () -> intervalMicros,
            () -> {
              if (client.getPendingCount() * payloadBytes < WINDOW_BYTES) {
                client.publish(RUN_BYTES / payloadBytes, payloadBytes);
              }
            });
    simulation.waitUntil(
        "a send is refused",
        10 * SECOND,
        () -> client.getMessages().stream().anyMatch(SentMessage::isRefused));
    stop.run();
    scenario.runFor(500 * MILLISECOND);

    assertThat(client.getPendingCount()).as("sends without an outcome").isZero();
    assertThat(holders).noneMatch(server -> server.getStatus().acceptingSends());
  }
}
