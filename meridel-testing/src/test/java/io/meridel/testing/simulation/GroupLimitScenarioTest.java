package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.group.Groups;
import io.meridel.services.group.JoinRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Groups at a full log, and the limits on memberships. */
class GroupLimitScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;

  private final List<String> refusals = new ArrayList<>();

  @Test
  void groupStaysTrueAtFullLog() {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedServer peer = scenario.getServer("site1-2");
    SimulatedMember member = scenario.simulation.addMember("crew", server);
    scenario.simulation.addMember("crew", peer);
    scenario.isolate(scenario.simulation.getSite(1));
    RetentionScenarioTest.publishUntilFull(scenario, server);
    useSpaceForJoins(scenario, server);
    assertThat(member.getVisibleMembers()).hasSize(2);

    peer.kill();
    scenario.runFor(3 * SECOND);

    assertThat(member.getVisibleMembers()).containsExactly(member.getIdentity());
  }

  /** The client library joins again after a reconnection, and a refusal of that is final. */
  @Test
  void joinAtFullLogIsPublishedOnceThereIsSpace() {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedMember observer = scenario.simulation.addMember("crew", scenario.getServer("site1-2"));
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    RetentionScenarioTest.publishUntilFull(scenario, server);
    useSpaceForJoins(scenario, server);

    SimulatedMember member = scenario.simulation.addMember("crew", server);
    scenario.runFor(SECOND);
    assertThat(member.getVisibleMembers()).hasSize(2);
    assertThat(observer.getVisibleMembers()).hasSize(1);
    heal.run();
    scenario.runFor(30 * SECOND);

    assertThat(observer.getVisibleMembers()).hasSize(2);
  }

  @Test
  void membersAtOtherServersDoNotCloseSmallGroups() {
    Scenario scenario = new Scenario(1, 4);
    for (SimulatedServer server : scenario.simulation.getServers()) {
      Objects.requireNonNull(server.getProcess())
          .execute(
              () -> {
                for (int index = 0; index < 300; index++) {
                  server.getNode().joinGroup("consoles", "x".repeat(200), "app", _ -> {});
                }
              });
    }
    scenario.runFor(3 * SECOND);

    joinAndLeave(scenario, scenario.getServer("site1-1"), "app", 1);

    assertThat(refusals).isEmpty();
  }

  @Test
  void joinsOfOneUserDuringAbsenceLeaveSpaceForOthers() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.getServer("site1-3").kill();
    for (int round = 0; round < 100; round++) {
      joinAndLeave(scenario, server, "reader", 100);
    }
    assertThat(refusals).isNotEmpty();
    refusals.clear();

    scenario.publishAndWait(scenario.simulation.addClient(server));
    joinAndLeave(scenario, server, "dispatcher", 10);
    scenario.getServer("site1-3").start();
    scenario.finish();
    scenario.runFor(3 * SECOND);
    joinAndLeave(scenario, server, "reader", 100);

    assertThat(refusals).isEmpty();
  }

  @Test
  void reportsOfOneGroupAreBoundedAndOtherGroupsStayOpen() {
    Scenario scenario = new Scenario(1, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    long[] reportedMemberCount = {0};
    Objects.requireNonNull(server.getProcess())
        .execute(
            () -> {
              for (int index = 0; index < 4000; index++) {
                tryJoin(server, "crew", "app", members -> reportedMemberCount[0] += members.size());
              }
            });
    scenario.runFor(SECOND);
    assertThat(reportedMemberCount[0]).isBetween(500L * 500, 1024L * 1024);
    refusals.clear();

    joinAndLeave(scenario, server, "app", 10);

    assertThat(refusals).isEmpty();
  }

  private void useSpaceForJoins(Scenario scenario, SimulatedServer server) {
    for (int round = 0; round < 150; round++) {
      joinAndLeave(scenario, server, "user" + round, 2);
    }
  }

  private void joinAndLeave(Scenario scenario, SimulatedServer server, String user, int count) {
    List<Runnable> leaves = new ArrayList<>();
    ServerProcess process = Objects.requireNonNull(server.getProcess());
    process.execute(
        () -> {
          for (int index = 0; index < count; index++) {
            leaves.add(tryJoin(server, ("g" + index).repeat(80), user, _ -> {}));
          }
        });
    scenario.runFor(SECOND / 20);
    process.execute(() -> leaves.forEach(Runnable::run));
    scenario.runFor(SECOND / 20);
  }

  private Runnable tryJoin(
      SimulatedServer server, String group, String user, Consumer<List<Groups.Member>> listener) {
    try {
      return server.getNode().joinGroup(group, "app", user, listener);
    } catch (JoinRefusedException e) {
      refusals.add(e.getMessage());
      return () -> {};
    }
  }
}
