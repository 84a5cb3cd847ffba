package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Records a subscription's payloads, with {@code gap} for a gap event. */
final class RecordingSubscriber implements SubscriptionListener, AutoCloseable {
  final CompletableFuture<MeridelException> error = new CompletableFuture<>();
  final CompletableFuture<String> waitReason = new CompletableFuture<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final ClientSubscription subscription;
  private volatile Token messageCursor;

  RecordingSubscriber(MeridelClient client, SubscriptionOptions options) {
    subscription = client.subscribe(options, this);
  }

  @Override
  public void onMessage(Message message) {
    messageCursor = message.getCursor();
    events.add(new String(message.getPayload(), StandardCharsets.UTF_8));
  }

  @Override
  public void onGap(Token cursor) {
    events.add("gap");
  }

  @Override
  public void onWaiting(String reason) {
    waitReason.complete(reason);
  }

  @Override
  public void onError(MeridelException cause) {
    error.complete(cause);
  }

  List<String> awaitEvents(int count) {
    waitUntil(count + " events arrive", () -> events.size() >= count || error.isDone());
    assertThat(error).isNotDone();
    return List.copyOf(events);
  }

  MeridelException awaitError(ErrorCode expectedCode) {
    assertThat(error)
        .succeedsWithin(TIMEOUT)
        .extracting(MeridelException::getCode)
        .isEqualTo(expectedCode);
    return error.join();
  }

  void acknowledgeLastMessage() {
    assertThat(subscription.acknowledge(messageCursor)).succeedsWithin(TIMEOUT);
  }

  @Override
  public void close() {
    subscription.close();
  }
}
