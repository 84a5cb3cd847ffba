package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server sends one of a client's subscriptions to another server. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedirectionTest {
  private static final Frontier START = Frontier.of(3, 3);

  @AutoClose private final ScriptedServer first = new ScriptedServer();
  @AutoClose private final ScriptedServer second = new ScriptedServer();

  @AutoClose
  private final MeridelClient client =
      MeridelClient.connect(first.getAddress() + "," + second.getAddress());

  RedirectionTest() throws IOException {}

  @Test
  void theClientMovesOnlyOnceItsSlowSubscriptionHasCaughtUp() throws Exception {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    SubscriptionListener slowListener =
        new SubscriptionListener() {
          @Override
          public void onMessage(Message message) {}

          @Override
          public void onProgress(Token cursor) {
            unblocked.join();
          }

          @Override
          public void onDrained() {
            drained.complete(true);
          }
        };
    CompletableFuture<ClientSubscription> slow =
        startSubscription(new SubscriptionOptions().setWindowBytes(1), slowListener);
    long slowId = first.takeFrame(ClientFrame.Subscribe.class).id();
    first.sendFrame(new ServerFrame.Subscribed(slowId, START));
    first.sendFrame(new ServerFrame.Progress(slowId, Frontier.of(3, 4)));
    slow.get();

    CompletableFuture<ClientSubscription> durable =
        startSubscription(new SubscriptionOptions().setDurableName("board"), message -> {});
    long durableId = first.takeFrame(ClientFrame.Subscribe.class).id();
    ServerFrame redirection = new ServerFrame.Failure(durableId, ErrorCode.UNAVAILABLE, "moved");
    first.sendFrame(redirection);
    assertThat(first.takeFrame(ClientFrame.Subscribe.class).id()).isEqualTo(durableId);
    unblocked.complete(true);
    drained.get();
    first.sendFrame(redirection);

    assertThat(second.takeFrame(ClientFrame.Subscribe.class).id()).isEqualTo(slowId);
    assertThat(second.takeFrame(ClientFrame.Subscribe.class).id()).isEqualTo(durableId);
    second.sendFrame(new ServerFrame.Subscribed(durableId, START));
    durable.get();
  }

  private CompletableFuture<ClientSubscription> startSubscription(
      SubscriptionOptions options, SubscriptionListener listener) {
    return CompletableFuture.supplyAsync(() -> client.subscribe(options, listener));
  }
}
