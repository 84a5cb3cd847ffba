package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The token that a Java client gets after a lost acknowledgement. */
class ResendTokenTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void resentHoldPrecedesItsRelease() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    MeridelClient reader = harness.connectClient(harness.createClientOptions("site1-2"));
    List<Message> messages = new CopyOnWriteArrayList<>();
    reader.subscribe(new SubscriptionOptions().addFilter("track/17"), messages::add);
    CompletableFuture<PublishOutcome> hold;
    Token release;
    try (ReplyDroppingProxy proxy =
        new ReplyDroppingProxy(cluster.describeServer("site1-1").client())) {
      MeridelClient client =
          harness.connectClient(
              new ClientOptions(
                      List.of(proxy.getAddress(), cluster.describeServer("site1-2").client()))
                  .setOrderedFailover(true)
                  .setFailoverTimeout(ProcessCluster.TIMEOUT)
                  .setPublishTimeout(ProcessCluster.TIMEOUT));
      proxy.dropRepliesFrom(frame -> frame instanceof ServerFrame.Stored);
      hold = client.publish("track/17", "hold".getBytes(UTF_8));
      waitUntil("the hold is delivered", () -> !messages.isEmpty());
      release = awaitToken(reader.publish("track/17", "release".getBytes(UTF_8)));
    }

    assertThat(awaitToken(hold)).isEqualTo(messages.getFirst().getToken());
    assertThat(reader.compareTokens(awaitToken(hold), release).join())
        .isEqualTo(CausalOrder.BEFORE);
  }

  private static Token awaitToken(CompletableFuture<PublishOutcome> outcome) {
    assertThat(outcome.join()).isInstanceOf(PublishOutcome.Stored.class);
    return ((PublishOutcome.Stored) outcome.join()).getToken();
  }
}
