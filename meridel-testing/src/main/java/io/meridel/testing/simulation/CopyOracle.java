package io.meridel.testing.simulation;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;

/**
 * Checks that every copy of a message depends on what its first server had delivered when the app
 * published it. It must exist before the first batch is sealed.
 */
final class CopyOracle {
  private final Simulation simulation;
  private final VectorClocks clocks = new VectorClocks();

  private CopyOracle(Simulation simulation) {
    this.simulation = simulation;
  }

  static void install(Simulation simulation) {
    simulation.getCatalog().addListener(new CopyOracle(simulation)::checkBatch);
  }

  private void checkBatch(Batch batch) {
    Frontier past = clocks.addBatch(batch.header());
    for (ProducerRun run : batch.header().runs()) {
      for (SimulatedClient client : simulation.getClients()) {
        client.listUnrefused(run).forEach(message -> checkCopy(message, past));
      }
    }
  }

  private void checkCopy(SentMessage message, Frontier past) {
    Frontier missing = message.requiredPast.subtract(past);
    if (!missing.isEmpty()) {
      Environment.FAIL.accept(
          new Violation(
              Promise.P3,
              "a copy of %s does not depend on %s, which its first server had delivered"
                  .formatted(message, missing)));
    }
    if (!message.requiredPast.isEmpty() && ++message.checkedCopyCount > 1) {
      simulation.getCounters().increment("resent copies checked");
    }
  }
}
