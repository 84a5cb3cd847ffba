package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.core.node.Node;
import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.journal.JournalRecord.RetainedDelivery;
import io.meridel.protocol.journal.JournalRecord.RetainedUnsaved;
import io.meridel.storage.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The retained state through splits, resends, trimming and lost disks. */
class RetainedScenarioTest {
  private static final int BUDGET_BYTES = 2 << 20;

  private Scenario scenario;
  private RetainedOracle oracle;

  @ParameterizedTest
  @CsvSource({"BASIC, 1, 20", "BASIC, 82, 82", "DISK_FAULTS, 1, 2", "WIPES, 3, 3"})
  @Tag("long")
  void randomRunsAgreeWithTheModel(RandomRun.Mix mix, long firstSeed, long lastSeed) {
    for (long seed = firstSeed; seed <= lastSeed; seed++) {
      RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF, mix).enableRetained();
      assertThat(run.execute()).as(run.getReplayCommand()).isNull();
      assertThat(run.getSimulation().getCounters().get("retained snapshots")).isPositive();
    }
  }

  @Test
  void concurrentValuesStayAndADeletionRemovesOnlyItsPredecessors() {
    start(2, 2);
    publishValue(addClient("site1-1"), "track/7");
    publishValue(addClient("site1-1"), "track/8");
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SentMessage north = publishValue(addClient("site1-2"), "track/7");
    SentMessage south = publishValue(addClient("site2-1"), "track/7");
    SentMessage concurrent = publishValue(addClient("site1-1"), "track/8");
    publishDeletion(addClient("site2-2"), "track/8");
    SentMessage hold = publishValue(addClient("site1-1"), "track/9");
    SimulatedClient releaser = addClient("site2-1");
    releaser.observe(hold, hold.getToken());
    assertThat(publishDeletion(releaser, "track/9").isHeld()).isTrue();
    assertThat(oracle.readState(scenario.getServer("site2-2")))
        .isEqualTo(Map.of("track/7", List.of(south)));
    heal.run();
    assertThat(finish())
        .isEqualTo(Map.of("track/7", List.of(north, south), "track/8", List.of(concurrent)));
  }

  @Test
  void resendNeitherRestoresItsValueNorReplacesItsSuccessor() {
    start(2, 2);
    SimulatedClient client = addClient("site1-1");
    client.setAcknowledgementFilter(_ -> false);
    SentMessage first = sendMessage(client, "track/7", false, 0);
    scenario.waitForDelivery(first, scenario.simulation.getServers(), 5 * SECOND);
    SentMessage successor = publishValue(addClient("site2-1"), "track/7");
    scenario.runFor(SECOND);
    client.setAcknowledgementFilter(_ -> true);
    client.moveTo(scenario.getServer("site2-2"));
    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(successor)));
  }

  @Test
  void resendsThatCrossASplitInOppositeDirectionsKeepBothValues() {
    start(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient northClient = addClient("site1-1");
    SimulatedClient southClient = addClient("site2-1");
    SentMessage north = publishWithoutAcknowledgement(northClient, 1);
    SentMessage south = publishWithoutAcknowledgement(southClient, 2);
    resendAt(northClient, "site2-1", north);
    resendAt(southClient, "site1-1", south);
    heal.run();
    assertThat(finish().get("track/7")).containsExactlyInAnyOrder(north, south);
  }

  @Test
  void resendWhoseTokenCoversItsSuccessorKeepsTheSuccessor() {
    start(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = addClient("site1-1");
    SentMessage first = publishWithoutAcknowledgement(client, 1);
    SentMessage successor = publishValue(addClient("site1-2"), "track/7");
    client.observe(successor, successor.getToken());
    resendAt(client, "site2-1", first);
    heal.run();
    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(successor)));
  }

  @Test
  void outboxesThatCrossASplitInOppositeDirectionsKeepBothValues() {
    start(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient northClient = addClient("site1-1");
    SimulatedClient southClient = addClient("site2-1");
    SentMessage north = publishValue(northClient, "track/7");
    SentMessage south = publishValue(southClient, "track/7");
    northClient.moveTo(scenario.getServer("site2-1"));
    southClient.moveTo(scenario.getServer("site1-1"));
    northClient.restartWithFirstTokens(1);
    southClient.restartWithFirstTokens(1);
    waitForEmptyOutbox(northClient);
    waitForEmptyOutbox(southClient);
    heal.run();
    assertThat(finish().get("track/7")).containsExactlyInAnyOrder(north, south);
  }

  /** After a lost acknowledgement, the restarted process transmits the message a second time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void outboxKeepsASuccessorThatTheRestartedProducerHasRead(int lostAcknowledgementCount) {
    start(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = addClient("site1-1");
    publishValue(client, "track/7");
    SentMessage successor = publishValue(addClient("site1-1"), "track/7");
    AtomicInteger acknowledgementCount = new AtomicInteger();
    client.setAcknowledgementFilter(
        _ -> acknowledgementCount.incrementAndGet() > lostAcknowledgementCount);
    client.moveTo(scenario.getServer("site2-1"));
    client.restartWithToken(1, successor.getToken());
    waitForEmptyOutbox(client);
    heal.run();
    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(successor)));
  }

  @Test
  void resendWithoutAFirstCopyReplacesOnlyWhatItsClientHadObserved() {
    start(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SentMessage observed = publishValue(addClient("site1-1"), "track/7");
    SentMessage unobserved = publishValue(addClient("site2-1"), "track/7");
    SimulatedClient client = addClient("site1-1");
    client.observe(observed, observed.getToken());
    SentMessage deletion = sendMessage(client, "track/7", true, 0);
    client.delayRuns();
    scenario.runFor(SECOND / 100);
    heal.run();
    scenario.waitForDelivery(unobserved, scenario.simulation.getServers(), 4 * SECOND);
    scenario.getServer("site1-1").losePower();
    resendAt(client, "site2-1", deletion);
    scenario.getServer("site1-1").start();
    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(unobserved)));
  }

  @Test
  void restartReadsUnsavedDuplicatesFromJournal() {
    start(2, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = addClient("site1-1");
    SentMessage first = publishWithoutAcknowledgement(client, 1);
    SentMessage successor = publishValue(addClient("site1-2"), "track/7");
    resendAt(client, "site2-1", first);
    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 10 * SECOND);
    NodeAssembly parts = ((ProtocolNode) server.getNode()).getParts();
    parts.retention.baselines.requestCheckpoint(true);
    scenario.runFor(SECOND);
    Log log = parts.context.getLog();
    assertThat(
            NodeSnapshot.decode(log.readCheckpoint(log.listCheckpoints().getLast())).localEvents())
        .anyMatch(
            event ->
                event instanceof RetainedUnsaved unsaved
                    && unsaved.deliveries().stream().anyMatch(RetainedDelivery::hasDuplicates));

    server.losePower();
    restartServer(server);

    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(successor)));
    assertThat(scenario.simulation.getCounters().get("retained downloads")).isZero();
  }

  @Test
  void barrierOfStateReadsPassesDuringALongMerge() {
    Settings settings = Settings.createUniform(2, 2);
    settings.bytesPerSecond = 100_000;
    scenario = new Scenario(settings);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.startTraffic(scenario.getServer("site2-1"), 100, 1, 4000);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    heal.run();
    scenario.runFor(2 * SECOND);
    Map<String, Boolean> results = new HashMap<>();
    Node node = scenario.getServer("site1-1").getNode();
    node.awaitComponent(passed -> results.put("component", passed));
    node.awaitViewSites(List.of(), passed -> results.put("view", passed));
    scenario.runFor(4 * SECOND);
    assertThat(results).isEqualTo(Map.of("component", false, "view", true));
  }

  /** The state has the size of its quota, and the space oracle checks the budget all along. */
  @Test
  void stateOutlivesTrimmingPowerLossDamageAndTheWipeOfEveryServer() {
    start(2, 2);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    SimulatedClient client = addClient("site1-1");
    List<SentMessage> values = new ArrayList<>();
    for (int version = 0; version < 4; version++) {
      values.clear();
      for (int index = 0; index < 100; index++) {
        values.add(sendMessage(client, "track/" + index, false, 1000));
      }
      RetentionScenarioTest.publishBudgets(scenario, servers.subList(0, 2), 1, SECOND);
    }
    publishDeletion(client, "track/0");
    servers.forEach(SimulatedServer::losePower);
    servers.forEach(SimulatedServer::start);
    scenario.simulation.waitForOneView(servers, 10 * SECOND);
    assertThat(oracle.readState(servers.getLast())).hasSize(99);

    servers.getFirst().damageRetainedFile();
    restartServer(servers.getFirst());
    for (SimulatedServer server : servers) {
      server.wipeDisk();
      restartServer(server);
      server.losePower();
      restartServer(server);
    }
    assertThat(scenario.simulation.getCounters().get("retained downloads"))
        .isEqualTo(1 + servers.size());
    assertThat(finish().values().stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(values.subList(1, values.size()));
  }

  @Test
  void serverThatCannotRepairItsStateRefusesReadsButAcceptsSends() {
    start(2, 2);
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    SentMessage kept = publishValue(addClient("site1-1"), "track/7");
    RetentionScenarioTest.publishBudgets(scenario, site, 2, 2 * SECOND);
    Runnable heal = scenario.isolate(site);
    site.forEach(SimulatedServer::damageRetainedFile);
    site.forEach(SimulatedServer::start);
    scenario.simulation.waitUntil(
        "the site accepts sends",
        20 * SECOND,
        () -> site.stream().allMatch(server -> server.getStatus().acceptingSends()));
    SentMessage added = publishValue(addClient("site1-1"), "track/8");
    assertThat(site).noneMatch(server -> server.getNode().getRetained().isComplete());
    heal.run();
    assertThat(finish()).isEqualTo(Map.of("track/7", List.of(kept), "track/8", List.of(added)));
  }

  private void start(int siteCount, int serversPerSite) {
    scenario =
        new Scenario(Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES));
    oracle = new RetainedOracle(scenario.simulation);
  }

  private Map<String, List<SentMessage>> finish() {
    scenario.finish();
    return oracle.checkFinalStates();
  }

  private void restartServer(SimulatedServer server) {
    server.start();
    scenario.simulation.waitUntil(
        server + " is ready", 20 * SECOND, () -> server.getStatus().ready());
    assertThat(server.getNode().getRetained().isComplete()).isTrue();
  }

  private SimulatedClient addClient(String server) {
    return scenario.simulation.addClient(scenario.getServer(server));
  }

  private void waitForEmptyOutbox(SimulatedClient client) {
    scenario.simulation.waitUntil(
        "the outbox is acknowledged", 10 * SECOND, () -> !client.hasPendingMessages());
  }

  private SentMessage publishValue(SimulatedClient client, String subject) {
    return waitUntilStored(sendMessage(client, subject, false, 0));
  }

  private SentMessage publishWithoutAcknowledgement(SimulatedClient client, int site) {
    client.setAcknowledgementFilter(_ -> false);
    SentMessage message = sendMessage(client, "track/7", false, 0);
    scenario.waitForDelivery(message, scenario.simulation.getSite(site), 5 * SECOND);
    return message;
  }

  private void resendAt(SimulatedClient client, String server, SentMessage message) {
    client.setAcknowledgementFilter(_ -> true);
    client.moveTo(scenario.getServer(server));
    waitUntilStored(message);
  }

  private SentMessage publishDeletion(SimulatedClient client, String subject) {
    return waitUntilStored(sendMessage(client, subject, true, 0));
  }

  private SentMessage waitUntilStored(SentMessage message) {
    scenario.simulation.waitUntil(message + " is stored", 5 * SECOND, message::isStored);
    return message;
  }

  private SentMessage sendMessage(
      SimulatedClient client, String subject, boolean deletion, int payloadBytes) {
    Settings settings = scenario.simulation.getSettings();
    settings.messageDecorator =
        message -> {
          message.retainedSubject = subject;
          message.deletion = deletion;
        };
    SentMessage message = client.publish(1, payloadBytes).getFirst();
    settings.messageDecorator = _ -> {};
    return message;
  }
}
