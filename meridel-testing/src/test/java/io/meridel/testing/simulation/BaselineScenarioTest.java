package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A baseline survives successive wipes of the servers that have it. */
class BaselineScenarioTest {
  /** An unstable message that depends on nothing is in every checkpoint of a wiped server. */
  @Test
  void adopterPassesBaselineOnAfterRestartAndDeletesItWhenCovered() {
    Scenario scenario = new Scenario(new Settings(List.of(3, 2)).limitBudget(2 << 20));
    List<SimulatedServer> holders = scenario.simulation.getSite(1).subList(0, 2);
    SimulatedServer absent = scenario.getServer("site1-3");
    Runnable endLoss =
        scenario.network.dropFrames(
            (receiver, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().site().equals("site2")
                    && receiver.getInfo().site().equals("site1"));
    scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site2-1")));
    RetentionScenarioTest.publishBudgets(scenario, holders.subList(0, 1), 1, 3 * SECOND);
    absent.kill();
    endLoss.run();

    for (SimulatedServer holder : holders) {
      holder.wipeDisk();
      holder.start();
      scenario.simulation.waitUntil(
          holder + " is ready", 20 * SECOND, () -> holder.getStatus().ready());
      holder.losePower();
      holder.start();
    }

    absent.start();
    scenario.finish();
    RetentionScenarioTest.publishBudgets(scenario, holders, 1, 2 * SECOND);
    for (SimulatedServer holder : holders) {
      assertThat(holder.getObservedDisk().listFiles().keySet())
          .noneMatch(name -> name.endsWith(".baseline"));
    }
  }
}
