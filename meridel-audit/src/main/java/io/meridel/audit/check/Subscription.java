package io.meridel.audit.check;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.SubscriberKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one subscription received. Messages are indexes into {@link History}. */
final class Subscription {
  private static final Set<SubscriberKind> TIMED_KINDS =
      Set.of(
          SubscriberKind.PINNED,
          SubscriberKind.VIEWS,
          SubscriberKind.DURABLE,
          SubscriberKind.DETACHED);

  /** An event of the subscription, and the number of deliveries before it. */
  record Entry(int offset, Event event) {}

  final Opened opened;

  /** Kept only for the kinds whose times or views are checked. */
  final List<Entry> entries = new ArrayList<>();

  @Nullable Closed closed;
  int subscribedTime = History.NEVER;
  private final Map<Integer, Integer> lastSerials = new HashMap<>();
  private int[] messages = new int[16];
  private int count;
  private int lastTime;

  Subscription(Opened opened) {
    this.opened = opened;
  }

  /** Decodes {@code event}. {@code resolver} returns -1 for a key that was never sent. */
  void addDeliveries(Delivered event, Function<MessageKey, Integer> resolver) {
    addEntry(new Delivered(event.time(), getName(), event.viewId().intern(), List.of()));
    lastTime = event.time();
    for (int index = 0; index < event.runs().size(); index += 3) {
      int publisher = event.runs().get(index);
      int serial = lastSerials.getOrDefault(publisher, 0) + event.runs().get(index + 1);
      for (int remaining = event.runs().get(index + 2); remaining > 0; remaining--) {
        int message = resolver.apply(new MessageKey(publisher, ++serial));
        if (count == messages.length) {
          messages = Arrays.copyOf(messages, count + count / 2);
        }
        if (message >= 0) {
          messages[count++] = message;
        }
      }
      lastSerials.put(publisher, serial);
    }
  }

  void addEntry(Event event) {
    if (TIMED_KINDS.contains(opened.kind())) {
      entries.add(new Entry(count, event));
    }
  }

  String getName() {
    return opened.subscription();
  }

  int getCount() {
    return count;
  }

  /** Returns the time of the last delivery, or 0. */
  int getLastTime() {
    return lastTime;
  }

  int getMessage(int offset) {
    return messages[offset];
  }

  /** Returns the offset after the deliveries of the entry at {@code entryIndex}. */
  int getEndOffset(int entryIndex) {
    return entryIndex + 1 < entries.size() ? entries.get(entryIndex + 1).offset() : count;
  }

  /** Passes each delivery's message and time to {@code consumer}, in order. */
  void forEachDelivery(BiConsumer<Integer, Integer> consumer) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).event() instanceof Delivered delivered) {
        for (int offset = entries.get(index).offset(); offset < getEndOffset(index); offset++) {
          consumer.accept(messages[offset], delivered.time());
        }
      }
    }
  }

  /** Returns each message's first position, counted from 1, or 0 if it was not delivered. */
  int[] computePositions(int messageCount) {
    int[] positions = new int[messageCount];
    for (int offset = count - 1; offset >= 0; offset--) {
      positions[messages[offset]] = offset + 1;
    }
    return positions;
  }
}
