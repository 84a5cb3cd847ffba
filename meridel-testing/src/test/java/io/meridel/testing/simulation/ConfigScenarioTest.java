package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.admin.Administration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replicated configuration and the local settings. */
class ConfigScenarioTest {
  private final Scenario scenario =
      new Scenario(Settings.createUniform(1, 4).limitBudget(4 << 20), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");

  @Test
  void fullServerGetsTheEntriesThatAreInItsBacklog() {
    var _ = new DurableApp(simulation, first, "board", "#");
    scenario.runFor(2 * SECOND);
    List<String> holders =
        DurableApp.getSubscriptions(first).listCopies().stream()
            .map(listing -> listing.server())
            .toList();
    SimulatedServer other =
        simulation.getServers().stream()
            .filter(server -> !holders.contains(server.getName()))
            .findFirst()
            .orElseThrow();
    Runnable stop = simulation.addClient(other).startTraffic(60, 1, 20_000);
    scenario.runFor(4 * SECOND);
    stop.run();
    scenario.runFor(2 * SECOND);
    assertThat(first.getStatus().acceptingSends()).isFalse();

    // These take several pages.
    List<String> keys = List.of("a", "b", "c", "d");
    for (String key : keys) {
      other
          .getProcess()
          .execute(() -> getAdministration(other).announcer.announceEntry(key, key.repeat(20_000)));
    }

    simulation.waitUntil(
        "the full server has the entries",
        20 * SECOND,
        () ->
            keys.stream().allMatch(key -> getAdministration(first).config.findEntry(key) != null));
    assertThat(first.getStatus().acceptingSends()).isFalse();
  }

  @Test
  void localSettingOutlastsCheckpointsAndStaysLocal() {
    first.getProcess().execute(() -> getAdministration(first).localSettings.setValue("a", "1"));
    Runnable stop = simulation.addClient(first).startTraffic(60, 1, 20_000);
    scenario.runFor(6 * SECOND);
    stop.run();
    first.getProcess().execute(() -> getAdministration(first).localSettings.setValue("b", "2"));
    scenario.runFor(SECOND);
    first.kill();
    first.start();
    scenario.runFor(SECOND);

    assertThat(getAdministration(first).localSettings.getValues()).containsOnlyKeys("a", "b");
    assertThat(getAdministration(scenario.getServer("site1-2")).localSettings.getValues())
        .isEmpty();
  }

  private static Administration getAdministration(SimulatedServer server) {
    return server.getNode().getAdministration();
  }
}
