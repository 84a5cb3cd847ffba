package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.Log;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** When a server drops the digests that an earlier release has left in its marks. */
class NamedMessageEndScenarioTest {
  private static final ProducerId DIGEST_KEY = new ProducerId(7, NamedIds.END_KEY.low() + 99);

  private final Scenario scenario = new Scenario(2, 2);
  private final SimulatedServer server = scenario.getServer("site1-1");

  @Test
  void digestsStayWhileAServerIsAbsent() {
    SimulatedServer absent = scenario.getServer("site2-2");
    absent.kill();
    storeDigest();
    scenario.runFor(30 * SECOND);
    assertThat(getLog().getProducerMark(NamedIds.END_KEY)).isZero();

    absent.start();

    waitUntilDropped();
  }

  @Test
  void digestsStayWhileAMessageIsHeld() {
    SimulatedClient source = scenario.simulation.addClient(scenario.getServer("site2-1"));
    SentMessage first = scenario.publishAndWait(source);
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site2-2"));
    client.includeToken(first.getToken().advance(first.stream, first.streamSequence + 1));
    assertThat(scenario.publishAndWait(client).isHeld()).isTrue();
    storeDigest();
    scenario.runFor(30 * SECOND);
    assertThat(getLog().getProducerMark(NamedIds.END_KEY)).isZero();

    scenario.publishAndWait(source);

    waitUntilDropped();
  }

  private void storeDigest() {
    getLog().setProducerMark(DIGEST_KEY, 1);
    getLog().requestCheckpoint();
    scenario.simulation.waitUntil("a file has the digest", 5 * SECOND, getLog()::hasDigestMarks);
  }

  private void waitUntilDropped() {
    scenario.simulation.waitUntil(
        "the digest is dropped", 30 * SECOND, () -> !getLog().hasDigestMarks());
  }

  private Log getLog() {
    return Objects.requireNonNull(server.getProcess()).getLog();
  }
}
