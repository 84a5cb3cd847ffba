package io.meridel.audit.recorder;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.MessageKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes one subscription's deliveries with run-length encoding. */
final class DeliveryEncoder {
  final String subscription;
  private final int spanMillis;
  private final Consumer<Event> output;
  private final Map<Integer, Integer> lastSerials = new HashMap<>();
  private final List<Integer> runs = new ArrayList<>();
  private String viewId = "";
  private int deliveryCount;
  private int firstTime;
  private int lastTime;
  private boolean ended;

  /** {@code spanMillis} is the longest span of one event, and the most by which a time is late. */
  DeliveryEncoder(String subscription, int spanMillis, Consumer<Event> output) {
    this.subscription = subscription;
    this.spanMillis = spanMillis;
    this.output = output;
  }

  void appendKey(int time, MessageKey key, String messageViewId) {
    if (time - firstTime > spanMillis || !messageViewId.equals(viewId)) {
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
    if (ended) {
      flushRuns();
    }
  }

  /** A key that is appended after this call is written at once. */
  void endSubscription(int time, String reason) {
    flushRuns();
    output.accept(new Event.Closed(time, subscription, reason));
    ended = true;
  }

  void flushRuns() {
    if (!runs.isEmpty()) {
      output.accept(new Delivered(lastTime, subscription, viewId, List.copyOf(runs)));
      runs.clear();
    }
  }

  Context getContext() {
    return new Context(subscription, deliveryCount);
  }
}
