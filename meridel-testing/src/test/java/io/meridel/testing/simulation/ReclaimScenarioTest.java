package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Freeing log space on a slow disk. */
class ReclaimScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;

  /** The log turns over in 0.5 s, and the read takes longer than a subscriber may pause. */
  @Test
  void slowReadDoesNotTrimSubscriber() {
    Scenario scenario = createUncachedScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-3");
    scenario.simulation.schedule(100 * MILLISECOND, () -> server.delayNextRead(2 * SECOND));

    RetentionScenarioTest.publishBudgets(
        scenario, List.of(scenario.getServer("site1-1")), 6, 3 * SECOND);
    scenario.finish();

    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
    assertThat(scenario.getSubscriber(server).getTrimCount())
        .as("trims of the subscriber")
        .isZero();
  }

  /** The read takes longer than a subscriber may pause, and than the merge would without it. */
  @Test
  void slowReadDoesNotTrimSubscriberOfFullLog() {
    Scenario scenario = createUncachedScenario(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    RetentionScenarioTest.publishUntilFull(scenario, scenario.getServer("site1-1"));
    RetentionScenarioTest.publishUntilFull(scenario, scenario.getServer("site2-1"));
    List<SimulatedSubscriber> subscribers =
        scenario.getSubscribers(scenario.simulation.getServers());
    for (SimulatedSubscriber subscriber : subscribers) {
      int faultIndex = subscriber.getDeliveries().size() + 30;
      subscriber.setListener(
          _ -> {
            if (subscriber.getDeliveries().size() == faultIndex) {
              subscriber.getServer().delayNextRead(2 * SECOND);
            }
          });
    }

    heal.run();
    scenario.finish();

    assertThat(subscribers).allMatch(subscriber -> subscriber.getTrimCount() == 0);
  }

  @Test
  void slowReadDuringSeveralTurnoversTrimsNoSubscriber() {
    Scenario scenario = createUncachedScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-3");
    scenario.simulation.schedule(100 * MILLISECOND, () -> server.delayNextRead(5 * SECOND));
    scenario.startTraffic(scenario.getServer("site1-1"), 400, 1, 4000);
    scenario.runFor(SECOND / 5);
    scenario.startTraffic(List.of(server), 50);

    scenario.runFor(4 * SECOND);
    scenario.finish();

    assertThat(scenario.getSubscriber(server).getTrimCount()).isZero();
  }

  /** With five servers, about one seed in four has no late message. */
  @ParameterizedTest
  @CsvSource({"3, site1-3", "3, site1-2", "5, site1-2"})
  @ExpectedFailure(bug = "K7", message = "P6: ")
  void slowReadDelaysNoMessageToOtherServers(int serverCount, String senderName) {
    for (long seed = 1; seed <= 4; seed++) {
      ScopedValue.where(Scenario.SEED, seed)
          .run(() -> checkLatencyDuringSlowRead(serverCount, senderName));
    }
  }

  private static void checkLatencyDuringSlowRead(int serverCount, String senderName) {
    Scenario scenario = createUncachedScenario(1, serverCount);
    SimulatedServer server = scenario.getServer("site1-3");
    scenario.simulation.schedule(100 * MILLISECOND, () -> server.delayNextRead(5 * SECOND));
    scenario.startTraffic(scenario.getServer("site1-1"), 400, 1, 4000);
    scenario.runFor(SECOND / 5);
    List<SimulatedClient> clients =
        scenario.startTraffic(List.of(scenario.getServer(senderName)), 50);

    Scenario.Interval interval = scenario.runFor(4 * SECOND);
    scenario.finish();

    scenario.checkLatency(
        clients,
        scenario.getSubscribers(scenario.simulation.getServersExcept(List.of(server))),
        interval,
        1000);
  }

  @Test
  void steadyCleaningReadsNoIndexOnProtocolThread() {
    Settings settings = Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES);
    settings.cacheBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    long readCount = server.getCpu().getSynchronousReadCount();

    RetentionScenarioTest.publishBudgets(scenario, List.of(server), 3, 3 * SECOND);

    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
    assertThat(server.getCpu().getSynchronousReadCount() - readCount).isZero();
    scenario.finish();
  }

  /** The batches leave a tenth of each segment unused, which only a copy of the segment frees. */
  @ParameterizedTest
  @ValueSource(longs = {5, 10, 20})
  void logThatHasRefusedStaysFullDuringSplit(long diskLatencyMillis) {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES));
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    Runnable heal = scenario.isolate(site);
    List<Runnable> endActions =
        site.stream().map(server -> server.slowDisk(diskLatencyMillis * MILLISECOND)).toList();
    SimulatedClient client = scenario.startTraffic(site.getFirst(), 100, 1, 14_000);
    scenario.simulation.waitUntil(
        "a send is refused",
        30 * SECOND,
        () -> client.getMessages().stream().anyMatch(SentMessage::isRefused));
    scenario.stopTraffic();

    scenario.runFor(3 * SECOND);

    assertThat(site.getFirst().getStatus().refusalReason()).isEqualTo("budget_full");
    endActions.forEach(Runnable::run);
    heal.run();
    scenario.finish();
  }

  /** Custody pins most of the log, and another site's batches take all the space that is freed. */
  @Test
  void sendToContendedLogHasOutcomeWithinOneSecond() {
    Scenario scenario = new Scenario(new Settings(List.of(2, 6, 1)).limitBudget(BUDGET_BYTES));
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    SimulatedServer absent = scenario.getServer("site3-1");
    absent.kill();
    scenario.startTraffic(site.getFirst(), 100, 1, 4000);
    scenario.runFor(3800 * MILLISECOND);
    scenario.stopTraffic();
    List<Runnable> endActions =
        site.stream().map(server -> server.slowDisk(20 * MILLISECOND)).toList();
    scenario.startTraffic(scenario.getServer("site2-1"), 250, 1, 4000);
    SimulatedClient client = scenario.startTraffic(site.getFirst(), 20, 1, 0);

    for (int count = 0; count < 200; count++) {
      scenario.runFor(50 * MILLISECOND);
      long dueMicros = scenario.simulation.getNowMicros() - SECOND;
      assertThat(client.getMessages())
          .filteredOn(message -> message.getSendMicros() <= dueMicros)
          .allMatch(message -> message.isStored() || message.isRefused());
    }

    endActions.forEach(Runnable::run);
    absent.start();
    scenario.finish();
  }

  private static Scenario createUncachedScenario(int siteCount, int serversPerSite) {
    Settings settings = Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES);
    settings.cacheBytes = 0;
    settings.streamPerServer = true;
    return new Scenario(settings);
  }
}
