package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.wire.client.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends bursts on an open-loop schedule, and records them and their outcomes. The message rate sets
 * the size of bursts and not their number, so a record's size hardly depends on it.
 */
abstract class Publisher {
  private static final double BURSTS_PER_SECOND = 3;
  private static final int OUTCOME_SPAN_MILLIS = 20;

  record Outgoing(MessageKey key, int channel, OutgoingMessage message) {
    /** QoS 1 would permit duplicates at the persistent session, so its channel has QoS 2. */
    MqttQos getQos() {
      return SubscriberKind.MQTT3.matchesChannel(channel)
          ? MqttQos.EXACTLY_ONCE
          : MqttQos.AT_LEAST_ONCE;
    }
  }

  record Cause(MessageKey key, Token token) {}

  final Recording recording;
  final PublisherKind kind;
  final SplittableRandom random;
  private final SplittableRandom contentRandom;
  private final AtomicInteger unresolvedCount = new AtomicInteger();
  private int nextSerial = 1;
  private int scheduledTime;
  private double meanBurstSize;
  private @Nullable Outcome pendingOutcome;

  Publisher(Recording recording, PublisherKind kind) {
    this.recording = recording;
    this.kind = kind;
    random = recording.createRandom("publisher " + kind);
    contentRandom = random.split();
  }

  /** Sends the result of at most one call of {@link #createBurst}. */
  abstract void sendBurst();

  /** Connects or reconnects, if the client library does not. */
  void maintainConnection() throws InterruptedException {}

  void closeConnection() throws InterruptedException {}

  byte[] createPayload(String subject, MessageKey key, SplittableRandom source) {
    return Payloads.createPayload(subject, key, source);
  }

  /** Publishes for the run's duration, then waits for outcomes until the time {@code deadline}. */
  final void runSchedule(double messagesPerSecond, int deadline) throws InterruptedException {
    meanBurstSize = messagesPerSecond / BURSTS_PER_SECOND;
    while (Math.max(scheduledTime, recording.getTime()) < recording.parameters.durationMillis()) {
      maintainConnection();
      Thread.sleep(Math.max(0, scheduledTime - recording.getTime()));
      sendBurst();
      scheduledTime += (int) (random.nextExponential() * 1000 / BURSTS_PER_SECOND);
    }
    while (unresolvedCount.get() > 0 && recording.getTime() < deadline) {
      maintainConnection();
      Thread.sleep(Recording.POLL_MILLIS);
    }
    closeConnection();
    flushOutcome();
  }

  final List<Outgoing> createBurst(
      int session, @Nullable Context context, NativeSubscriber.@Nullable Received after) {
    return createMessages(
        scheduledTime,
        Math.max(1, (int) Math.round(random.nextExponential() * meanBurstSize)),
        session,
        context,
        after == null ? null : new Cause(after.key(), after.message().getToken()));
  }

  final synchronized List<Outgoing> createMessages(
      int time, int count, int session, @Nullable Context context, @Nullable Cause after) {
    int publisher = kind.getPublisherIndex(recording.server);
    // No filter matches a flood, which would otherwise saturate the recorders before the servers.
    int channel =
        kind == PublisherKind.FLOOD
            ? SubscriberKind.CHANNEL_COUNT
            : contentRandom.nextInt(SubscriberKind.CHANNEL_COUNT);
    String subject = recording.getSubjectPrefix() + channel + "/" + publisher;
    Token token = after == null ? null : after.token();
    recording.writeEvent(
        new Sent(
            time,
            new MessageKey(publisher, nextSerial),
            count,
            channel,
            session,
            context,
            after == null ? null : after.key()));
    unresolvedCount.addAndGet(count);
    List<Outgoing> burst = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      MessageKey key = new MessageKey(publisher, nextSerial++);
      burst.add(
          new Outgoing(
              key,
              channel,
              OutgoingMessage.of(subject, createPayload(subject, key, contentRandom))
                  .withAfter(token)));
    }
    return burst;
  }

  /** Returns a future that completes with {@code Stored} or {@code Refused}. */
  static CompletableFuture<PublishOutcome> awaitFinalOutcome(
      CompletableFuture<PublishOutcome> future) {
    return future.thenCompose(
        outcome ->
            outcome instanceof PublishOutcome.Unknown unknown ? unknown.finalOutcome() : future);
  }

  final void recordFinalOutcome(MessageKey key, PublishOutcome outcome) {
    if (outcome instanceof PublishOutcome.Stored stored) {
      recordStored(key, stored);
    } else if (outcome instanceof PublishOutcome.Refused refusal) {
      recordOutcome(key, Result.REFUSED, refusal.reason(), List.of());
    }
  }

  final void recordStored(MessageKey key, PublishOutcome.Stored stored) {
    recordOutcome(key, Result.STORED, stored.isHeld() ? "held" : "", stored.getStoredOn());
  }

  /** Records a message's only outcome. Equal outcomes of consecutive messages share an event. */
  final synchronized void recordOutcome(
      MessageKey key, Result result, String reason, List<String> storedOn) {
    int time = recording.getTime();
    Outcome previous = pendingOutcome;
    if (previous != null
        && previous.first().serial() + previous.count() == key.serial()
        && previous.time() / OUTCOME_SPAN_MILLIS == time / OUTCOME_SPAN_MILLIS
        && previous.result() == result
        && previous.reason().equals(reason)
        && previous.storedOn().equals(storedOn)) {
      pendingOutcome =
          new Outcome(time, previous.first(), previous.count() + 1, result, reason, storedOn);
    } else {
      flushOutcome();
      pendingOutcome = new Outcome(time, key, 1, result, reason, storedOn);
    }
    unresolvedCount.decrementAndGet();
  }

  private synchronized void flushOutcome() {
    if (pendingOutcome != null) {
      recording.writeEvent(pendingOutcome);
      pendingOutcome = null;
    }
  }
}
