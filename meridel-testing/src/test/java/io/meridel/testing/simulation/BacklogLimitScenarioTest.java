package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.admin.Administration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site 1 sends its backlog to site 2 over links that are limited or narrow. */
class BacklogLimitScenarioTest {
  private static final long CAPACITY = 8_000_000;
  private static final long LIMIT = 1_000_000;
  private static final int PAYLOAD_BYTES = 4000;
  private static final int BACKLOG_BYTES = 24_000_000;

  @Test
  void limitFromTheSendingSideOfASplitAppliesFromTheHeal() {
    Scenario scenario = new Scenario(createSettings(3, 5));
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    SentMessage lastMessage = publishBacklog(scenario);
    setLimit(scenario.getServer("site1-2"), "site2", "site1", LIMIT);
    scenario.runFor(SECOND);

    heal.run();

    assertThat(measureRate(scenario, 1, 2, 2)).isLessThan(1.2 * LIMIT);
    assertThat(measureRate(scenario, 1, 2, 5)).isBetween(0.9 * LIMIT, 1.1 * LIMIT);
    setLimit(scenario.getServer("site1-3"), "site1", "site2", 0);
    scenario.waitForDelivery(lastMessage, scenario.simulation.getServers(), 4 * SECOND);
    scenario.finish();
  }

  @Test
  void limitGivesASplitItsMergeTime() {
    Scenario scenario = new Scenario(createSettings(3, 2));
    SimulatedServer sender = scenario.getServer("site1-1");
    scenario.isolate(scenario.simulation.getSite(2));
    publishBacklog(scenario);

    setLimit(sender, "site1", "site2", LIMIT);
    scenario.runFor(30 * SECOND);

    assertThat(sender.getStatus().sites())
        .filteredOn(site -> site.site().equals("site2"))
        .singleElement()
        .satisfies(site -> assertThat(site.mergeSeconds()).isBetween(24.0, 30.0));
  }

  @Test
  void limitAppliesToARunningMergeAndOutlastsRestartsOfTheReceivers() {
    Scenario scenario = new Scenario(createSettings(3, 2));
    List<SimulatedServer> receivers = scenario.simulation.getSite(2);
    Runnable heal = scenario.isolate(receivers);
    publishBacklog(scenario);
    heal.run();
    scenario.runFor(3 * SECOND / 2);

    setLimit(scenario.getServer("site1-1"), "site1", "site2", LIMIT);

    scenario.runFor(SECOND);
    assertThat(measureRate(scenario, 1, 2, 4)).isBetween(0.8 * LIMIT, 1.1 * LIMIT);
    receivers.forEach(SimulatedServer::kill);
    receivers.forEach(SimulatedServer::start);
    assertThat(measureRate(scenario, 1, 2, 5)).isBetween(0.5 * LIMIT, 1.2 * LIMIT);
  }

  @Test
  void limitAppliesToBacklogThatIsForwardedToAThirdSite() {
    Scenario scenario = new Scenario(createSettings(8, 2, 2).limitBudget(12 << 20));
    Simulation simulation = scenario.simulation;
    scenario.network.cut(simulation.getSite(1), simulation.getSite(2));
    Runnable heal = scenario.isolate(simulation.getSite(2));
    SentMessage lastMessage = publishBacklog(scenario);
    setLimit(scenario.getServer("site1-1"), "site1", "site3", LIMIT);
    scenario.runFor(SECOND);

    heal.run();

    assertThat(measureRate(scenario, 1, 3, 12)).isBetween(0.7 * LIMIT, 1.2 * LIMIT);
    scenario.waitForDelivery(lastMessage, simulation.getServers(), 30 * SECOND);
  }

  /** Site 3 has released the backlog and can only forward it. The direct link alone takes 24 s. */
  @ParameterizedTest
  @CsvSource({"1000000, 17", "125000, 27"})
  @Tag("long")
  void mergeUsesAnIdlePathThroughAThirdSiteUnlessItIsNarrow(long secondCapacity, int maxSeconds) {
    Scenario scenario = new Scenario(createSettings(8, 3, 2).limitBudget(12 << 20));
    SimulatedServer receiver = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    SentMessage lastMessage = publishBacklog(scenario);
    scenario.network.setCapacity(scenario.getServer("site1-1"), receiver, 1_000_000);
    scenario.network.setCapacity(scenario.getServer("site3-1"), receiver, secondCapacity);

    heal.run();

    scenario.waitForDelivery(lastMessage, scenario.simulation.getSite(2), maxSeconds * SECOND);
  }

  private static Settings createSettings(Integer... siteSizes) {
    Settings settings = new Settings(List.of(siteSizes));
    settings.cacheBytes = 4 << 20;
    settings.maxSegmentBytes = 1 << 20;
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.bytesPerSecond = CAPACITY;
    settings.spaceCheckIntervalMicros = SECOND;
    settings.streamPerServer = true;
    return settings;
  }

  /** Publishes the backlog in three streams of site 1, and returns a message that follows it. */
  private static SentMessage publishBacklog(Scenario scenario) {
    List<SimulatedServer> senders = scenario.simulation.getSite(1).subList(0, 3);
    int runLength = BACKLOG_BYTES / PAYLOAD_BYTES / senders.size() / 5 / 50;
    senders.forEach(server -> scenario.startTraffic(server, 50, runLength, PAYLOAD_BYTES));
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    return scenario.publishAndWait(scenario.simulation.addClient(senders.getFirst()));
  }

  private static void setLimit(
      SimulatedServer server, String firstSite, String secondSite, long bytesPerSecond) {
    Administration administration = server.getProcess().getNode().getAdministration();
    server
        .getProcess()
        .execute(
            () ->
                administration.startConfigChange(
                    administration.backlogLimits.createRequest(
                        firstSite, secondSite, bytesPerSecond, "")));
  }

  /** Runs the scenario, and returns the bytes a second from one site to another. */
  private static double measureRate(
      Scenario scenario, int sourceSite, int targetSite, int seconds) {
    SimulatedServer source = scenario.simulation.getSite(sourceSite).getFirst();
    SimulatedServer target = scenario.simulation.getSite(targetSite).getFirst();
    long startBytes = scenario.network.getTransmittedBytes(source, target);
    scenario.runFor(seconds * SECOND);
    return (double) (scenario.network.getTransmittedBytes(source, target) - startBytes) / seconds;
  }
}
