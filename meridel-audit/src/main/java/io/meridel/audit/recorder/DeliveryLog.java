package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Anomaly;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.Event.Subscribed;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.Event.WillDelivered;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.SubscriberKind;
import io.meridel.client.View;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Records one subscriber's consecutive subscriptions. Thread-safe. */
final class DeliveryLog {
  private static final int TIMED_SPAN_MILLIS = 50;
  private static final int UNTIMED_SPAN_MILLIS = 2000;

  final SubscriberKind kind;
  private final Recording recording;
  private DeliveryEncoder encoder;
  private int subscriptionCount;
  private int endMarkerCount;
  private int lastTime;

  DeliveryLog(Recording recording, SubscriberKind kind) {
    this.recording = recording;
    this.kind = kind;
    encoder = openSubscription();
  }

  private DeliveryEncoder openSubscription() {
    String name = recording.getServerId() + "/" + kind + "/" + subscriptionCount;
    // MQTT 3.1.1 cannot subscribe from the earliest message.
    boolean complete =
        subscriptionCount == 0
            && kind != SubscriberKind.MQTT3
            && kind != SubscriberKind.MOVING_SESSION;
    recording.writeEvent(new Opened(name, recording.server, kind, complete));
    subscriptionCount++;
    lastTime = recording.getTime();
    int spanMillis = kind == SubscriberKind.PINNED ? TIMED_SPAN_MILLIS : UNTIMED_SPAN_MILLIS;
    return new DeliveryEncoder(name, spanMillis, recording::writeEvent);
  }

  /** Ends the subscription, and begins one that need not continue where it ended. */
  synchronized void restartSubscription(String reason) {
    encoder.endSubscription(recording.getTime(), reason);
    encoder = openSubscription();
  }

  /**
   * Records that a start at the earliest message omits trimmed ones. Only the first subscription
   * must be complete, and a gap before the load omits no message of the run.
   */
  synchronized void addGap() {
    if (subscriptionCount == 1 && kind != SubscriberKind.REPLAY && recording.getTime() > 0) {
      restartSubscription(Closed.CURSOR_TRIMMED);
    }
  }

  synchronized DeliveryEncoder getEncoder() {
    return encoder;
  }

  /** Returns the message's key, or null if it is not an intact message of the workload. */
  synchronized @Nullable MessageKey addMessage(
      String subject, byte[] payload, String messageViewId) {
    return addMessage(encoder, subject, payload, messageViewId);
  }

  /** Adds a message to the subscription of {@code target}, which may have ended. */
  synchronized @Nullable MessageKey addMessage(
      DeliveryEncoder target, String subject, byte[] payload, String messageViewId) {
    if (!subject.startsWith(recording.getSubjectPrefix())) {
      return null;
    }
    MessageKey key = Payloads.parseKey(subject, payload);
    if (key != null) {
      lastTime = recording.getTime();
      target.appendKey(lastTime, key, messageViewId);
    } else if (subject.equals(recording.getEndSubject())) {
      endMarkerCount++;
    } else if (subject.equals(recording.getWillSubject())) {
      recording.writeEvent(
          new WillDelivered(recording.getTime(), new String(payload, StandardCharsets.UTF_8)));
    } else {
      addAnomaly("checksum mismatch in " + payload.length + " bytes on " + subject);
    }
    return key;
  }

  synchronized void addView(View view) {
    flushRuns();
    recording.writeEvent(
        new ViewChanged(
            recording.getTime(),
            encoder.subscription,
            view.transitional(),
            view.id(),
            view.members(),
            view.partial()));
  }

  synchronized void addSubscribed() {
    recording.writeEvent(new Subscribed(recording.getTime(), encoder.subscription));
  }

  synchronized void addAnomaly(String detail) {
    recording.writeEvent(new Anomaly(recording.getTime(), encoder.subscription, detail));
  }

  synchronized void flushRuns() {
    encoder.flushRuns();
  }

  synchronized Context getContext() {
    return encoder.getContext();
  }

  synchronized boolean hasAllEndMarkers() {
    return endMarkerCount >= recording.cluster.getServerCount();
  }

  synchronized int getIdleMillis() {
    return recording.getTime() - lastTime;
  }
}
