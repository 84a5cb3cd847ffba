package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state of a server grows suddenly. {@link RetentionOracle} checks the budget throughout. */
class CheckpointGrowthScenarioTest {
  private final Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(2 << 20));
  private final SimulatedServer server = scenario.getServer("site1-1");
  private final List<String> attachedNames = new ArrayList<>();
  private final List<ErrorCode> refusalCodes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"65, 40", "72, 30"})
  void burstOfSubscriptionsStaysWithinBudget(int pinnedPercent, int subscriptionCount) {
    runBurst(pinnedPercent, subscriptionCount, server);

    assertThat(attachedNames).hasSize(subscriptionCount);
  }

  @Test
  void stateThatExceedsTheUnpinnedSpaceStaysWithinBudget() {
    runBurst(65, 400, server);

    assertThat(refusalCodes).containsOnly(ErrorCode.LIMIT_EXCEEDED);
    assertThat(attachedNames).hasSize(400 - refusalCodes.size());
    assertThat(attachedNames)
        .as("the subscriptions that fit in burstOfSubscriptionsStaysWithinBudget")
        .containsAll(IntStream.range(0, 40).mapToObj(index -> "app" + index).toList());
  }

  @Test
  @ExpectedFailure(bug = "K19", message = "site1-[13] has \\d+ bytes, more than its budget")
  void stateFromAServerWithMoreSpaceStaysWithinBudget() {
    SimulatedServer large = scenario.getServer("site1-2");
    large.raiseBudget(16 << 20);
    runBurst(65, 800, large);
  }

  private void runBurst(int pinnedPercent, int subscriptionCount, SimulatedServer creator) {
    Simulation simulation = scenario.simulation;
    SimulatedServer absent = scenario.getServer("site1-3");
    scenario.startTraffic(server, 100, 1, 8000);
    scenario.runFor(4 * SECOND);
    absent.kill();
    simulation.waitUntil(
        pinnedPercent + "% of the log are pinned",
        10 * SECOND,
        () ->
            100 * server.getStatus().log().pinnedBytes()
                >= pinnedPercent * server.getStatus().log().budgetBytes());
    scenario.stopTraffic();

    for (int index = 0; index < subscriptionCount; index++) {
      createSubscription(creator, "app" + index);
    }
    scenario.runFor(3 * SECOND);
    absent.start();
    scenario.finish();
  }

  private void createSubscription(SimulatedServer creator, String name) {
    DurableSubscriptions.Attachment attachment =
        new DurableSubscriptions.Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {
            attachedNames.add(name);
          }

          @Override
          public void onEnded(AdminException cause) {
            throw cause;
          }
        };
    DurableSubscriptions.Request request =
        new DurableSubscriptions.Request(
            new Subscription.Start.Latest(), List.of(name + "/" + "x".repeat(1000)), true);
    creator
        .getProcess()
        .execute(
            () -> {
              try {
                DurableApp.getSubscriptions(creator)
                    .attach(name, SimulatedDurable.CALLER, request, attachment);
              } catch (AdminException e) {
                refusalCodes.add(e.getCode());
              }
            });
  }
}
