package io.meridel.loadgen;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.loadgen.load.Driver;
import io.meridel.wire.client.Token;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Publishes through the Java client. */
public final class ClientPublisher implements Driver.Publisher {
  private static final long NO_COUNTER = Long.MAX_VALUE;

  private final Driver.OutcomeListener listener;
  private final AtomicLong completedCounter = new AtomicLong();
  private final AtomicLong firstRefusedCounter = new AtomicLong(NO_COUNTER);

  /** Outcomes arrive in order, so one callback serves all messages by counting them. */
  private final Consumer<PublishOutcome> sharedCallback = this::handleNextOutcome;

  private MeridelClient client;
  private @Nullable Consumer<PublishOutcome> observer;
  private volatile boolean hasRefusal;
  private long lastCounter;

  public ClientPublisher(MeridelClient client, Driver.OutcomeListener listener) {
    this.client = client;
    this.listener = listener;
  }

  public MeridelClient getClient() {
    return client;
  }

  /** Continues through {@code successor}, with the causal token of the current client. */
  public void replaceClient(MeridelClient successor) {
    successor.includeToken(client.getToken());
    client = successor;
  }

  /**
   * Passes each outcome of the later messages to {@code outcomeObserver}, after the listener. An
   * unknown outcome is followed by the final one.
   */
  public void setObserver(Consumer<PublishOutcome> outcomeObserver) {
    observer = outcomeObserver;
  }

  /** Returns whether a message was refused since the last {@link #resume}. */
  public boolean hasRefusal() {
    return hasRefusal;
  }

  @Override
  public void publish(
      String subject, byte[] payload, int length, long counter, @Nullable Object token)
      throws InterruptedException {
    lastCounter = counter;
    if (token != null) {
      // Unlike a message's own "after", this stays in the context if the message is refused.
      client.includeToken((Token) token);
    }
    Consumer<PublishOutcome> messageObserver = observer;
    client.publish(
        OutgoingMessage.of(subject, ByteBuffer.wrap(payload, 0, length)),
        messageObserver == null
            ? sharedCallback
            : outcome -> handleOutcome(counter, outcome, messageObserver));
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  @Override
  public long getRefusedCounter() throws InterruptedException {
    // The client can refuse a message while earlier ones still have no outcome.
    return hasRefusal && client.awaitOutcomes(Duration.ZERO)
        ? Math.min(firstRefusedCounter.get(), completedCounter.get() + 1)
        : 0;
  }

  @Override
  public void resume() {
    completedCounter.set(lastCounter);
    firstRefusedCounter.set(NO_COUNTER);
    hasRefusal = false;
    client.resumePublishing();
  }

  @Override
  public void subscribe(String subject, Driver.Receiver receiver) {
    MeridelDriver.openSubscription(
        client, new SubscriptionOptions().addFilter(subject).startAtLatest(), receiver);
  }

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }

  private void handleNextOutcome(PublishOutcome outcome) {
    handleOutcome(NO_COUNTER, outcome, _ -> {});
  }

  private void handleOutcome(
      long counter, PublishOutcome outcome, Consumer<PublishOutcome> messageObserver) {
    if (outcome instanceof PublishOutcome.Stored stored) {
      long nextCounter = completedCounter.incrementAndGet();
      listener.onStored(
          counter == NO_COUNTER ? nextCounter : counter, stored.getStoredOn(), stored.isHeld());
    } else if (outcome instanceof PublishOutcome.Refused) {
      firstRefusedCounter.accumulateAndGet(counter, Math::min);
      hasRefusal = true;
    }
    messageObserver.accept(outcome);
    if (outcome instanceof PublishOutcome.Unknown unknown) {
      var _ =
          unknown.finalOutcome().thenAccept(last -> handleOutcome(counter, last, messageObserver));
    }
  }
}
