package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.FilterChanged;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.ErrorCode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;

/**
 * A durable subscriber that keeps no cursor and is mostly detached, so that faults find only the
 * servers with its state. It reattaches with {@code startAtLatest}: a subscription that the cluster
 * has forgotten then shows as a gap, also in a log that was never trimmed.
 */
final class DetachedSubscriber {
  private static final int ATTACHED_MILLIS = 1500;

  private final Recording recording;
  private final DeliveryLog log;
  private final String name;
  private boolean created;
  private boolean needsDeletion;

  DetachedSubscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
    name = recording.createName(log.kind);
  }

  void runAttachLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("subscriber " + log.kind);
    int server = recording.server;
    while (!recording.isStopped()) {
      try (MeridelClient client =
          MeridelClient.connect(recording.cluster.createPinnedOptions(server))) {
        if (needsDeletion) {
          needsDeletion = !awaitSuccess(client.deleteDurableSubscription(name));
        } else {
          if (created && random.nextBoolean()) {
            attachWithOtherFilter(client);
          }
          receiveMessages(client);
        }
      } catch (MeridelException error) {
        recording.delayRetry(log.kind, error);
        server =
            random.nextBoolean()
                ? recording.server
                : random.nextInt(recording.cluster.getServerCount());
        continue;
      }
      server = recording.server;
      recording.waitUntil(
          Math.min(recording.drawReconnectTime(random), recording.parameters.durationMillis()),
          recording::isStopped);
    }
  }

  private void attachWithOtherFilter(MeridelClient client) {
    SubscriptionOptions options =
        new SubscriptionOptions()
            .setDurableName(name)
            .addFilter(recording.getEndSubject())
            .startAtLatest();
    try (var _ = client.subscribe(options, _ -> {})) {
      recording.writeEvent(new FilterChanged(recording.getTime(), name, true));
    } catch (MeridelException error) {
      if (error.getCode() != ErrorCode.CONFLICT) {
        throw error;
      }
      recording.writeEvent(new FilterChanged(recording.getTime(), name, false));
    }
  }

  private void receiveMessages(MeridelClient client) throws InterruptedException {
    SubscriptionOptions options = new SubscriptionOptions().setDurableName(name);
    recording.getFilters(log.kind).forEach(options::addFilter);
    BufferingListener listener = new BufferingListener();
    try (ClientSubscription subscription =
        client.subscribe(created ? options.startAtLatest() : options.startAtEarliest(), listener)) {
      created = true;
      recording.waitUntil(recording.getTime() + ATTACHED_MILLIS, listener::hasFailed);
      List<Message> messages = List.copyOf(listener.messages);
      messages.forEach(message -> log.addMessage(message.getSubject(), message.getPayload(), ""));
      log.flushRuns();
      if (!messages.isEmpty()) {
        awaitSuccess(subscription.acknowledge(messages.getLast().getCursor()));
      }
    } catch (MeridelException error) {
      listener.handleOpenError(error);
      throw error;
    } finally {
      if (listener.hasFailed()) {
        log.restartSubscription(listener.error);
        created = false;
        needsDeletion = true;
      }
    }
  }

  private boolean awaitSuccess(Future<?> request) throws InterruptedException {
    recording.waitUntil(recording.getRequestDeadline(), request::isDone);
    return request.state() == Future.State.SUCCESS;
  }
}
