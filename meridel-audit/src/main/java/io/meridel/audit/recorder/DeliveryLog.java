package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Anomaly;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.Event.Subscribed;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.SubscriberKind;
import io.meridel.client.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records one subscriber's deliveries with run-length encoding. Thread-safe. */
final class DeliveryLog {
  /** The longest span of one event, and so the most by which a latency is overstated. */
  private static final int TIMED_SPAN_MILLIS = 50;

  private static final int UNTIMED_SPAN_MILLIS = 2000;

  final SubscriberKind kind;
  private final Recording recording;
  private final Map<Integer, Integer> lastSerials = new HashMap<>();
  private final List<Integer> runs = new ArrayList<>();

  private String name = "";
  private String viewId = "";

  private int subscriptionCount;
  private int deliveryCount;
  private int endMarkerCount;
  private int firstTime;
  private int lastTime;

  DeliveryLog(Recording recording, SubscriberKind kind) {
    this.recording = recording;
    this.kind = kind;
    openSubscription();
  }

  private void openSubscription() {
    name = recording.getServerId() + "/" + kind + "/" + subscriptionCount;
    // MQTT 3.1.1 cannot subscribe from the earliest message.
    boolean complete = subscriptionCount == 0 && kind != SubscriberKind.MQTT3;
    recording.writeEvent(new Opened(name, recording.server, kind, complete));
    subscriptionCount++;
    deliveryCount = 0;
    lastTime = recording.getTime();
    lastSerials.clear();
  }

  /** Ends the subscription, and begins one that need not continue where it ended. */
  synchronized void restartSubscription(String reason) {
    flushRuns();
    recording.writeEvent(new Closed(recording.getTime(), name, reason));
    openSubscription();
  }

  /** Returns the message's key, or null if it is not an intact message of the workload. */
  synchronized @Nullable MessageKey addMessage(
      String subject, byte[] payload, String messageViewId) {
    if (!subject.startsWith(recording.getSubjectPrefix())) {
      return null;
    }
    MessageKey key = Payloads.parseKey(subject, payload);
    if (key != null) {
      appendKey(key, messageViewId);
    } else if (subject.equals(recording.getEndSubject())) {
      endMarkerCount++;
    } else {
      addAnomaly("checksum mismatch in " + payload.length + " bytes on " + subject);
    }
    return key;
  }

  /** Ignores a callback that the client of an ended {@code subscription} had still queued. */
  synchronized void addMessageIfCurrent(String subscription, String subject, byte[] payload) {
    if (subscription.equals(name)) {
      addMessage(subject, payload, "");
    }
  }

  private void appendKey(MessageKey key, String messageViewId) {
    int time = recording.getTime();
    int span = kind == SubscriberKind.PINNED ? TIMED_SPAN_MILLIS : UNTIMED_SPAN_MILLIS;
    if (time - firstTime > span || !messageViewId.equals(viewId)) {
      flushRuns();
      firstTime = time;
    }
    int skippedCount = key.serial() - 1 - lastSerials.getOrDefault(key.publisher(), 0);
    int size = runs.size();
    if (size > 0 && runs.get(size - 3) == key.publisher() && skippedCount == 0) {
      runs.set(size - 1, runs.getLast() + 1);
    } else {
      Collections.addAll(runs, key.publisher(), skippedCount, 1);
    }
    lastSerials.put(key.publisher(), key.serial());
    lastTime = time;
    viewId = messageViewId;
    deliveryCount++;
  }

  synchronized void addView(View view) {
    flushRuns();
    recording.writeEvent(
        new ViewChanged(
            recording.getTime(),
            name,
            view.transitional(),
            view.id(),
            view.members(),
            view.partial()));
  }

  synchronized void addSubscribed() {
    recording.writeEvent(new Subscribed(recording.getTime(), name));
  }

  synchronized void addAnomaly(String detail) {
    recording.writeEvent(new Anomaly(recording.getTime(), name, detail));
  }

  synchronized void flushRuns() {
    if (!runs.isEmpty()) {
      recording.writeEvent(new Delivered(lastTime, name, viewId, List.copyOf(runs)));
      runs.clear();
    }
  }

  synchronized Context getContext() {
    return new Context(name, deliveryCount);
  }

  synchronized boolean hasAllEndMarkers() {
    return endMarkerCount >= recording.cluster.getServerCount();
  }

  synchronized int getIdleMillis() {
    return recording.getTime() - lastTime;
  }
}
