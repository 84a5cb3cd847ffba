package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Compared;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Stable;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.wire.client.Token;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Publishes through one long-lived Java client, and samples stability and token comparisons. */
final class NativePublisher extends Publisher {
  private static final int BURSTS_PER_SAMPLE = 4;

  private final MeridelClient client;
  private final DeliveryLog contextLog;
  private final NativeSubscriber tokenSource;
  private final AtomicBoolean refused = new AtomicBoolean();

  NativePublisher(
      Recording recording,
      PublisherKind kind,
      MeridelClient client,
      DeliveryLog contextLog,
      NativeSubscriber tokenSource) {
    super(recording, kind);
    this.client = client;
    this.contextLog = contextLog;
    this.tokenSource = tokenSource;
  }

  @Override
  void sendBurst() {
    if (refused.getAndSet(false)) {
      client.resumePublishing();
    }
    List<Outgoing> burst =
        createBurst(
            0, contextLog.getContext(), kind.isPinned() ? null : tokenSource.getLastReceived());
    int sampledSerial =
        burst.getFirst().key().serial() + random.nextInt(burst.size() * BURSTS_PER_SAMPLE);
    for (Outgoing outgoing : burst) {
      client.publish(
          outgoing.message(),
          outcome -> handleOutcome(outgoing, outcome, outgoing.key().serial() == sampledSerial));
    }
  }

  private void handleOutcome(Outgoing outgoing, PublishOutcome outcome, boolean sampled) {
    MessageKey key = outgoing.key();
    switch (outcome) {
      case PublishOutcome.Stored stored -> {
        recordStored(key, stored);
        Token after = outgoing.message().after();
        if (sampled) {
          recording.recordAnswer(
              client.awaitStable(stored.getToken()), _ -> new Stable(recording.getTime(), key));
        }
        if (sampled && after != null) {
          recording.recordAnswer(
              client.compareTokens(stored.getToken(), after),
              order -> new Compared(key, true, order.name()));
        }
      }
      case PublishOutcome.Refused refusal -> {
        recordOutcome(key, Result.REFUSED, refusal.reason(), List.of());
        refused.set(true);
      }
      case PublishOutcome.Unknown unknown -> {
        var _ =
            unknown
                .finalOutcome()
                .thenAccept(finalOutcome -> handleOutcome(outgoing, finalOutcome, sampled));
      }
    }
  }
}
