package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumer groups and exclusive attachments. {@link ConsumerChecker} checks every run. */
class ConsumerGroupScenarioTest {
  private static final int PARTITION_COUNT = 24;

  private Scenario scenario = new Scenario(2, 2);
  private ConsumerWorkload group;

  @Test
  void membersThatJoinAndFailMoveOnlyTheirOwnPartitions() {
    List<SimulatedConsumer> members = startGroup("#", false, "site1-1", "site1-2", "site2-1");
    Map<Integer, Long> before = members.getFirst().getEpochs();

    SimulatedConsumer added = group.addMember(scenario.getServer("site2-2"));
    group.waitForBalance(Stream.concat(members.stream(), Stream.of(added)).toList(), SECOND);
    assertThat(before).containsAllEntriesOf(members.getFirst().getEpochs());
    assertThat(group.checker.countRepeated()).isZero();

    before = members.getFirst().getEpochs();
    added.kill();
    group.waitForBalance(members, SECOND);
    assertThat(members.getFirst().getEpochs()).containsAllEntriesOf(before);

    before = members.getFirst().getEpochs();
    Runnable resume = members.getLast().hang();
    group.waitForBalance(members.subList(0, 2), 4 * SECOND);
    assertThat(members.getFirst().getEpochs()).containsAllEntriesOf(before);
    assertThat(members.getLast().getLastError()).hasMessageContaining("has lost its partitions");

    resume.run();
    group.waitForBalance(members, 2 * SECOND);
    assertThat(members).allMatch(member -> member.getContestedCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachSideOfASplitHasEveryPartitionUntilTheHeal(boolean usesDatabase) {
    List<SimulatedConsumer> members = startGroup("track/#", usesDatabase, "site1-1", "site2-1");

    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    members.forEach(member -> group.waitForBalance(List.of(member), 3 * SECOND));
    scenario.runFor(3 * SECOND);
    long highestEpoch =
        Collections.max(
            members.stream().flatMap(each -> each.getEpochs().values().stream()).toList());
    heal.run();
    group.waitForBalance(members, 5 * SECOND);

    for (SimulatedConsumer member : members) {
      assertThat(member.getEpochs().values()).allMatch(epoch -> epoch > highestEpoch);
      assertThat(member.getContestedCount()).isGreaterThanOrEqualTo(PARTITION_COUNT / 2);
    }
    assertThat(scenario.simulation.getCounters().get("commits refused") > 0)
        .isEqualTo(usesDatabase);
    finishGroup();
  }

  @Test
  void ownerLearnsOfAnotherThatLeftBeforeTheHeal() {
    List<SimulatedConsumer> members = startGroup("#", false, "site1-1", "site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(4 * SECOND);
    members.getLast().kill();
    scenario.runFor(SECOND);

    heal.run();
    scenario.runFor(5 * SECOND);

    assertThat(members.getFirst().getContestedCount()).isEqualTo(PARTITION_COUNT);
    assertThat(members.getFirst().getEpochs()).hasSize(PARTITION_COUNT);
  }

  @Test
  void successorOfAMemberThatMissedTheContestLearnsOfIt() {
    List<SimulatedConsumer> members = startGroup("#", false, "site1-1", "site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(4 * SECOND);
    members.getLast().hangAtNextAssignment();
    heal.run();

    scenario.runFor(10 * SECOND);

    assertThat(members.getLast().getContestedCount()).isPositive();
    assertThat(members.getFirst().getEpochs()).hasSize(PARTITION_COUNT);
    assertThat(members.getFirst().getContestedCount()).isEqualTo(PARTITION_COUNT);
    SimulatedConsumer added = group.addMember(scenario.getServer("site1-2"));
    group.waitForBalance(List.of(members.getFirst(), added), 2 * SECOND);
    assertThat(added.getContestedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "track/#"})
  void groupThatIsCreatedTwiceGoesBackToTheEarlierStart(String filter) {
    group = new ConsumerWorkload(scenario.simulation, PARTITION_COUNT, filter, false);
    SimulatedServer lateServer = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    SimulatedConsumer early = group.addMember(scenario.getServer("site1-1"));
    List<SentMessage> skipped = scenario.simulation.addClient(lateServer).publish(50, 0);
    scenario.runFor(SECOND);
    group.setStart(new Subscription.Start.Latest());
    SimulatedConsumer late = group.addMember(lateServer);
    scenario.runFor(SECOND);
    List<SentMessage> later = scenario.simulation.addClient(lateServer).publish(50, 0);
    scenario.runFor(SECOND);
    assertThat(skipped).noneMatch(group.checker::isProcessed);
    assertThat(later).allMatch(group.checker::isProcessed);
    Runnable restart = early.kill();

    heal.run();

    scenario.simulation.waitUntil("all is processed", 10 * SECOND, group.checker::hasProcessedAll);
    restart.run();
    group.waitForBalance(List.of(early, late), 2 * SECOND);
  }

  @Test
  void cursorsOfPartitionsOutliveAllServers() {
    List<SimulatedConsumer> members = startGroup("#", false, "site1-1", "site1-2");
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    // Its partitions stay behind, and with them the cursor of the subscription itself.
    members.getLast().hang();
    scenario.startTraffic(scenario.simulation.getServers(), 50);
    scenario.runFor(SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);

    scenario.simulation.getServers().forEach(SimulatedServer::losePower);
    scenario.simulation.getServers().forEach(SimulatedServer::start);
    scenario.simulation.waitUntil("all is processed", 10 * SECOND, group.checker::hasProcessedAll);

    assertThat(group.checker.countRepeated()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "track/#"})
  void membersFreeTheLogsThatTheirGroupHasFilled(String filter) {
    scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(2 << 20));
    scenario.simulation.getSettings().messageDecorator =
        message -> message.randomizePadding(scenario.simulation.getRandom());
    group = new ConsumerWorkload(scenario.simulation, PARTITION_COUNT, filter, false);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    List<SimulatedConsumer> members = servers.stream().map(group::addMember).toList();
    group.waitForBalance(members, 2 * SECOND);
    List<Runnable> restarts = members.stream().map(SimulatedConsumer::kill).toList();
    RetentionScenarioTest.publishUntilFull(scenario, servers.getFirst());

    restarts.forEach(Runnable::run);

    scenario.simulation.waitUntil(
        "all is processed, and sends are accepted",
        10 * SECOND,
        () ->
            group.checker.hasProcessedAll()
                && servers.stream().allMatch(server -> server.getStatus().acceptingSends()));
  }

  @Test
  void subscriberWithoutThePartitionsIsRefused() {
    startGroup("#", false, "site1-1");
    DurableApp app =
        new DurableApp(
            scenario.simulation, scenario.getServer("site2-2"), ConsumerWorkload.NAME, "#");

    assertThat(app.error.getCode()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(app.error).hasMessageContaining("has 24 partitions by key level 2");
  }

  @Test
  void clusterBelowTheFeatureLevelRefusesAGroup() {
    Settings settings = Settings.createUniform(1, 2);
    settings.release = RandomUpgrade.OLD;
    scenario = new Scenario(settings);
    group = new ConsumerWorkload(scenario.simulation, PARTITION_COUNT, "#", false);
    SimulatedServer server = scenario.getServer("site1-1");

    SimulatedConsumer member = group.addMember(server);
    scenario.runFor(SECOND);

    assertThat(member.getLastError()).hasMessageContaining("meridel upgrade finalize");
    assertThat(DurableApp.getSubscriptions(server).listCopies()).isEmpty();
  }

  @Test
  void newerClientEndsTheOlderAtAnotherServerWhateverTheClocks() {
    SimulatedServer first = scenario.getServer("site1-1");
    first.jumpWallClock(3_600_000);
    scenario.runFor(SECOND);
    DurableApp older = new DurableApp(scenario.simulation, first, "board", "#");

    DurableApp newer =
        new DurableApp(scenario.simulation, scenario.getServer("site2-1"), "board", "#");

    assertThat(newer.error).isNull();
    assertThat(older.error).hasMessageContaining("attached by another subscriber");
    assertThat(older.moveTo(scenario.getServer("site1-2")).resume(Frontier.EMPTY)).isNull();
    assertThat(newer.error).isNull();
  }

  @Test
  void oneOfTwoClientsRemainsAfterASplit() {
    DurableApp older =
        new DurableApp(scenario.simulation, scenario.getServer("site1-1"), "board", "#");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    DurableApp newer =
        new DurableApp(scenario.simulation, scenario.getServer("site2-1"), "board", "#");
    assertThat(Stream.of(older, newer)).allMatch(app -> app.error == null);

    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(Stream.of(older, newer).filter(app -> app.error == null)).hasSize(1);
  }

  @Test
  void onlyOneOfTheClientsThatCreateANameTogetherReads() {
    List<SimulatedServer> readingServers = new ArrayList<>();
    for (SimulatedServer server : scenario.simulation.getServers()) {
      DurableApp.getSubscriptions(server)
          .attach(
              "board",
              SimulatedDurable.CALLER,
              new DurableSubscriptions.Request(
                  new Subscription.Start.Earliest(), List.of("#"), true),
              new DurableSubscriptions.Attachment() {
                @Override
                public void onAttached(Frontier cursor, boolean afterGap) {
                  assertThat(readingServers).isEmpty();
                  readingServers.add(server);
                }

                @Override
                public void onEnded(AdminException cause) {
                  readingServers.remove(server);
                }
              });
    }

    scenario.runFor(2 * SECOND);

    assertThat(readingServers).hasSize(1);
  }

  private List<SimulatedConsumer> startGroup(
      String filter, boolean usesDatabase, String... serverNames) {
    group = new ConsumerWorkload(scenario.simulation, PARTITION_COUNT, filter, usesDatabase);
    List<SimulatedConsumer> members =
        Stream.of(serverNames).map(scenario::getServer).map(group::addMember).toList();
    scenario.startTraffic(scenario.simulation.getServers(), 50);
    group.waitForBalance(members, 2 * SECOND);
    scenario.runFor(SECOND);
    return members;
  }

  private void finishGroup() {
    scenario.finish();
    group.finish();
  }
}
