package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishBudgets;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.storage.Log;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that are trimmed leave memory and checkpoints, and their tokens stay valid. */
class StreamArchiveScenarioTest {
  private static final int RESTART_COUNT = Integer.getInteger("meridel.restarts", 40);

  private final Scenario scenario = new Scenario(Settings.createUniform(3, 1).limitBudget(2 << 20));
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final SimulatedServer second = scenario.getServer("site2-1");
  private final SimulatedServer third = scenario.getServer("site3-1");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldTokensStayValidThroughRestartsAndAnAdoption(boolean emptyDisk) {
    SimulatedClient client = scenario.simulation.addClient(first);
    Frontier oldest = scenario.publishAndWait(client).getToken();
    scenario.runFor(SECOND);
    Runnable replaceDisk = emptyDisk ? third::wipeDisk : third.createBackup();
    for (int restart = 0; restart < RESTART_COUNT; restart++) {
      first.losePower();
      first.start();
      scenario.simulation.waitUntil(
          "sends are accepted", 10 * SECOND, () -> first.getStatus().acceptingSends());
      scenario.publishAndWait(client);
    }
    scenario.runFor(2 * SECOND);
    Frontier newest = trimHistory();
    replaceDisk.run();
    third.start();
    scenario.finish();
    assertThat(scenario.simulation.getCounters().get("baselines adopted")).isPositive();
    trimHistory();

    for (SimulatedServer server : scenario.simulation.getServers()) {
      server.losePower();
      server.start();
      assertThat(readNewestCheckpoint(server).streams()).hasSizeLessThan(4);
      assertThat(server.getNode().isStable(oldest)).isTrue();
      assertThat(server.getNode().compareTokens(oldest, newest)).isEqualTo(CausalOrder.BEFORE);
      assertThat(server.getNode().compactToken(oldest.join(newest)))
          .isEqualTo(server.getNode().compactToken(newest));
    }
    scenario.finish();
  }

  @Test
  void archivedStreamResumes() {
    SimulatedClient client = scenario.simulation.addClient(first);
    SentMessage earlier = scenario.publishAndWait(client);
    // A stream stays in memory while the opening frontier of a live one names it.
    scenario.runFor(SECOND);
    scenario.publishAndWait(scenario.simulation.addClient(third));
    scenario.runFor(SECOND);
    trimHistory();
    assertThat(List.of(second, third))
        .flatMap(server -> readNewestCheckpoint(server).streams())
        .noneMatch(stream -> stream.id() == earlier.stream);

    assertThat(scenario.publishAndWait(client).stream).isEqualTo(earlier.stream);
    trimHistory();
    scenario.finish();
  }

  @Test
  void resendOfTrimmedMessageStaysDuplicateThroughRestarts() {
    SimulatedClient client = scenario.simulation.addClient(first);
    SentMessage original = scenario.publishAndWait(client);

    // This duplicate is trimmed too, and the final counts must still exclude it.
    client.restartWithoutToken(1);
    scenario.runFor(SECOND);
    trimHistory();
    for (SimulatedServer server : scenario.simulation.getServers()) {
      server.losePower();
      server.start();
      Log log = Objects.requireNonNull(server.getProcess()).getLog();
      assertThat(log.findBatch(original.stream, original.streamSequence)).isNull();
    }

    client.restartWithoutToken(1);
    scenario.finish();
  }

  /** Publishes three budgets, and returns the last token. */
  private Frontier trimHistory() {
    SimulatedClient client = publishBudgets(scenario, List.of(second), 3, 12 * SECOND).getFirst();
    return client.getMessages().getLast().getToken();
  }

  private static NodeSnapshot readNewestCheckpoint(SimulatedServer server) {
    Log log = Objects.requireNonNull(server.getProcess()).getLog();
    return NodeSnapshot.decode(log.readCheckpoint(log.listCheckpoints().getLast()));
  }
}
