package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A lowered budget leaves space to rewrite the retained state. */
class RetainedBudgetTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void budgetThatHoldsTheStateOnlyOnceIsRefused() throws IOException {
    Operator operator = new Operator(harness.start(1, 2));
    operator.run("site1-1", "log set-budget --all 1GiB");
    operator.waitForStatus(
        "site1",
        "the budget is raised",
        status -> status.at("/log/budgetBytes").asLong() == 1 << 30);
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 80; index++) {
      byte[] payload = new byte[512 << 10];
      random.nextBytes(payload);
      assertThat(client.publish(OutgoingMessage.of("track/" + index, payload).withRetain()).join())
          .isInstanceOf(PublishOutcome.Stored.class);
    }
    client.awaitStable(client.getToken()).join();

    assertThat(operator.runRefused("site1-1", "log set-budget 100MiB"))
        .contains("to rewrite the retained state");
    operator.run("site1-1", "log set-budget 512MiB");
  }
}
