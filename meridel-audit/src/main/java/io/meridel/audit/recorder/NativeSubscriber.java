package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.SampledCopy;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.SubscriberKind;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.client.View;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The subscribers that use the Java client. */
final class NativeSubscriber {
  private static final int MESSAGES_PER_SAMPLE = 100;
  private static final int ACKNOWLEDGEMENT_INTERVAL_MILLIS = 100;

  record Received(MessageKey key, Message message) {}

  final DeliveryLog log;
  private final Recording recording;
  private final SubscriberKind kind;
  private volatile @Nullable Received lastReceived;

  NativeSubscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
    kind = log.kind;
  }

  @Nullable Received getLastReceived() {
    return lastReceived;
  }

  /** Subscribes until {@code finished} holds, and leaves reconnection to {@code client}. */
  void followClient(MeridelClient client, BooleanSupplier finished) throws InterruptedException {
    while (!finished.getAsBoolean()) {
      Listener listener = new Listener();
      try (var _ = client.subscribe(createOptions(), listener)) {
        recording.waitUntil(Integer.MAX_VALUE, () -> finished.getAsBoolean() || listener.detached);
      } catch (MeridelException error) {
        recording.delayRetry(kind, error);
      } finally {
        listener.detachLog();
      }
    }
  }

  /** Uses a new client every few seconds, and resumes by cursor or by durable name. */
  void runReconnectLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("subscriber " + kind);
    while (!recording.isStopped()) {
      SubscriptionOptions options = createOptions();
      Received received = lastReceived;
      int server = random.nextInt(recording.cluster.getServerCount());
      if (kind == SubscriberKind.DURABLE) {
        server = recording.server;
        options.setDurableName(recording.createName(kind));
      } else if (received != null) {
        options.startAfter(Token.parse(received.message().getCursor().toString()));
      }
      Listener listener = new Listener();
      try (MeridelClient client =
              MeridelClient.connect(recording.cluster.createPinnedOptions(server));
          ClientSubscription subscription = client.subscribe(options, listener)) {
        followSubscription(subscription, listener, recording.drawReconnectTime(random));
        if (listener.detached && kind == SubscriberKind.DURABLE) {
          // A trimmed cursor would fail each later attachment too.
          Future<?> deletion = client.deleteDurableSubscription(recording.createName(kind));
          recording.waitUntil(recording.drawReconnectTime(random), deletion::isDone);
        }
        listener.detachLog();
        received = lastReceived;
        if (kind == SubscriberKind.DURABLE && received != null) {
          acknowledgeMessage(subscription, received.message());
        }
      } catch (MeridelException error) {
        if (error.getCode() == ErrorCode.CURSOR_TRIMMED) {
          listener.onError(error);
        }
        listener.detachLog();
        recording.delayRetry(kind, error);
      }
    }
  }

  private void followSubscription(ClientSubscription subscription, Listener listener, int deadline)
      throws InterruptedException {
    boolean prompt =
        kind == SubscriberKind.DURABLE && recording.parameters.promptAcknowledgements();
    Future<?> acknowledgement = CompletableFuture.completedFuture(true);
    while (recording.getTime() < deadline && !recording.isStopped() && !listener.detached) {
      Received received = lastReceived;
      if (prompt && received != null && acknowledgement.isDone()) {
        acknowledgement = subscription.acknowledge(received.message().getCursor());
      }
      Thread.sleep(prompt ? ACKNOWLEDGEMENT_INTERVAL_MILLIS : Recording.POLL_MILLIS);
    }
  }

  private void acknowledgeMessage(ClientSubscription subscription, Message message)
      throws InterruptedException {
    Future<?> acknowledgement = subscription.acknowledge(message.getCursor());
    recording.waitUntil(Integer.MAX_VALUE, () -> recording.isStopped() || acknowledgement.isDone());
    if (acknowledgement.state() == Future.State.FAILED) {
      restartSubscription(acknowledgement.exceptionNow());
    }
  }

  private void restartSubscription(Throwable error) {
    boolean trimmed =
        error instanceof MeridelException failure && failure.getCode() == ErrorCode.CURSOR_TRIMMED;
    lastReceived = null;
    log.restartSubscription(trimmed ? Closed.CURSOR_TRIMMED : error.toString());
  }

  private SubscriptionOptions createOptions() {
    SubscriptionOptions options =
        new SubscriptionOptions().startAtEarliest().setWithViews(kind == SubscriberKind.VIEWS);
    recording.getFilters(kind).forEach(options::addFilter);
    return options;
  }

  /** Ignores events once it is detached, as an app that crashed after its last commit would. */
  private final class Listener implements SubscriptionListener {
    volatile boolean detached;

    synchronized void detachLog() {
      detached = true;
    }

    @Override
    public synchronized void onMessage(Message message) {
      if (detached) {
        return;
      }
      boolean withViews = kind == SubscriberKind.VIEWS;
      MessageKey key =
          log.addMessage(
              message.getSubject(), message.getPayload(), withViews ? message.getViewId() : "");
      if (key == null) {
        return;
      }
      lastReceived = new Received(key, message);
      if (withViews && key.serial() % MESSAGES_PER_SAMPLE == 0) {
        recording.writeEvent(
            new SampledCopy(
                key,
                message.getToken().toString().hashCode(),
                message.getViewId(),
                message.isRecovered()));
      }
    }

    @Override
    public synchronized void onView(View view) {
      if (!detached) {
        log.addView(view);
      }
    }

    @Override
    public void onLost(LostRange range, Token cursor) {
      log.addAnomaly("declared lost: " + range);
    }

    @Override
    public synchronized void onGap(Token cursor) {
      if (!detached) {
        log.addGap();
      }
    }

    @Override
    public synchronized void onError(MeridelException error) {
      if (!detached) {
        restartSubscription(error);
        detached = true;
      }
    }
  }
}
