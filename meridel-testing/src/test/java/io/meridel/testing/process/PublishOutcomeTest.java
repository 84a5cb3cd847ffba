package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.Token;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a reported outcome means through restarts and with large contexts. */
class PublishOutcomeTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  @Test
  void storedMessagesAreDeliveredOnceAndOthersAreRefused() throws Exception {
    cluster = harness.start(2, 2);

    checkSendWaitsThroughRestart();
    checkLargeContexts();
  }

  /** With another site unreachable, the restarted server is not ready for over a second. */
  private void checkSendWaitsThroughRestart() {
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.killServers("site1-1");
    waitUntil("the client is disconnected", () -> !client.isConnected());
    CompletableFuture<PublishOutcome> outcome = client.publish("restart", new byte[1]);
    cluster.startServers("site1-1");
    assertThat(outcome).succeedsWithin(TIMEOUT).isInstanceOf(PublishOutcome.Stored.class);
  }

  private void checkLargeContexts() {
    MeridelClient client = harness.connectClient(harness.createClientOptions("site2-1"));
    OutgoingMessage message = OutgoingMessage.of("context", new byte[1]);
    assertThat(
            formatOutcome(
                client
                    .publish(
                        message.withAfter(
                            createToken(client, ClientProtocol.MAX_TOKEN_ENTRIES + 1)))
                    .join()))
        .isEqualTo("too_large");
    client.resumePublishing();
    assertThat(formatOutcome(client.publish(message).join())).isEqualTo("stored");

    client.includeToken(Token.parse(createToken(client, 14 * 1024).toString()));
    assertThat(publishAll(client, "context", "first", "second")).containsOnly("stored");
  }

  private static Token createToken(MeridelClient client, int entryCount) {
    SplittableRandom random = new SplittableRandom(1);
    return new Token(
        client.getClusterId(),
        Frontier.copyOf(
            Stream.generate(() -> Ids.generate(random))
                .limit(entryCount)
                .collect(Collectors.toMap(stream -> stream, _ -> 1L))));
  }

  private static List<String> publishAll(MeridelClient client, String subject, String... payloads) {
    List<CompletableFuture<PublishOutcome>> outcomes =
        Stream.of(payloads)
            .map(payload -> client.publish(subject, payload.getBytes(UTF_8)))
            .toList();
    return outcomes.stream().map(outcome -> formatOutcome(outcome.join())).toList();
  }

  private static String formatOutcome(PublishOutcome outcome) {
    return switch (outcome) {
      case PublishOutcome.Stored _ -> "stored";
      case PublishOutcome.Refused refused -> refused.reason();
      case PublishOutcome.Unknown _ -> "unknown";
    };
  }
}
