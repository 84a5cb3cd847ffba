package io.meridel.mqtt;

import io.meridel.server.session.Delivery;
import io.meridel.server.session.Quota;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages that one connection's SUBSCRIBE packets still have to send.
 *
 * <p>The state is ahead of the session's position in the log. So a value that the position covers
 * is sent before the log is read on, and any other when the reader reaches or passes it. The
 * connection then keeps one causal order, and a topic never goes back to an older value.
 */
final class RetainedReplays {
  private static final int MAX_REPLACED_TOPICS = 1024;

  private static final class Replay {
    final TopicSubscriptions filters;

    /** The filters from before the SUBSCRIBE, which get every message of the log. */
    final TopicSubscriptions previous;

    final ArrayDeque<RetainedMessage> early;
    final Map<String, RetainedMessage> lateByTopic = new HashMap<>();

    /** The late values by the streams of their first copies, in ascending order. */
    final Map<Long, ArrayDeque<RetainedMessage>> lateByStream = new HashMap<>();

    final int referenceCount;

    Replay(TopicSubscriptions filters, TopicSubscriptions previous, RetainedValues values) {
      this.filters = filters;
      this.previous = previous;
      this.early = new ArrayDeque<>(values.early());
      this.referenceCount = values.size();
      for (RetainedMessage value : values.late()) {
        lateByTopic.put(value.subject(), value);
        lateByStream.computeIfAbsent(value.origin().stream(), _ -> new ArrayDeque<>(1)).add(value);
      }
    }

    void releaseLate(Predicate<RetainedMessage> predicate) {
      List<RetainedMessage> released = new ArrayList<>();
      for (ArrayDeque<RetainedMessage> queue : lateByStream.values()) {
        while (!queue.isEmpty() && predicate.test(queue.element())) {
          RetainedMessage value = queue.remove();
          if (lateByTopic.remove(value.subject(), value)) {
            released.add(value);
          }
        }
      }
      lateByStream.values().removeIf(ArrayDeque::isEmpty);
      released.sort(Comparator.comparingLong(RetainedMessage::deliveryRank));
      early.addAll(released);
    }
  }

  private final long clusterId;
  private final Quota references;
  private final Predicate<RetainedMessage> isOwnValue;
  private final List<Replay> replays = new ArrayList<>(0);

  /** The topics on which the client has published since its SUBSCRIBE, by hash. */
  private final Set<Long> replacedTopics = new HashSet<>();

  RetainedReplays(long clusterId, Quota references, Predicate<RetainedMessage> isOwnValue) {
    this.isOwnValue = isOwnValue;
    this.clusterId = clusterId;
    this.references = references;
  }

  /** Throws a {@code SessionException} if the server has too many waiting messages. */
  void add(TopicSubscriptions filters, TopicSubscriptions previous, RetainedValues values) {
    references.acquire(values.size());
    replays.add(new Replay(filters, previous, values));
  }

  boolean isEmpty() {
    return replays.isEmpty();
  }

  boolean hasEarly() {
    return !replays.isEmpty() && replays.stream().anyMatch(replay -> !replay.early.isEmpty());
  }

  boolean hasLate() {
    return !replays.isEmpty() && replays.stream().anyMatch(replay -> !replay.lateByTopic.isEmpty());
  }

  /** Returns whether no value is left, apart from those that were passed on. */
  boolean isExhausted() {
    return !hasEarly() && !hasLate();
  }

  /** Returns the next value that the session's {@code position} covers, or null. */
  @Nullable OutboundMessage pollEarly(Frontier position) {
    for (Replay replay : replays) {
      while (!replay.early.isEmpty()) {
        RetainedMessage value = replay.early.remove();
        OutboundMessage message =
            createMessage(replay, value, position, () -> replay.early.push(value));
        if (message != null) {
          return message;
        }
      }
    }
    return null;
  }

  /**
   * Passes to {@code output} the values that the log's {@code message} stands for. Returns whether
   * the message is to be sent as well.
   */
  boolean passLate(OutboundMessage message, Consumer<OutboundMessage> output) {
    Delivery.Message content = message.getContent();
    boolean sendsMessage = true;
    for (Replay replay : replays) {
      RetainedMessage value = replay.lateByTopic.get(content.subject());
      if (value == null || !isRetained(content)) {
        continue;
      }
      sendsMessage &= replay.previous.match(content.subject(), false) != null;
      if (value.id().equals(content.id())) {
        replay.lateByTopic.remove(value.subject());
        OutboundMessage late =
            createMessage(
                replay,
                value,
                message.computeCursorBefore(),
                () -> replay.lateByTopic.put(value.subject(), value));
        if (late != null) {
          output.accept(late);
        }
      }
    }
    return sendsMessage;
  }

  /**
   * Stops waiting for the values that {@code predicate} accepts, which the reader may never get. It
   * must accept a prefix of each stream.
   */
  void releaseLate(Predicate<RetainedMessage> predicate) {
    replays.forEach(replay -> replay.releaseLate(predicate));
  }

  void removeTopics(Predicate<String> predicate) {
    for (Replay replay : replays) {
      replay.early.removeIf(value -> predicate.test(value.subject()));
      replay.lateByTopic.keySet().removeIf(predicate);
    }
  }

  void clear() {
    replays.forEach(replay -> references.release(replay.referenceCount));
    replays.clear();
    replacedTopics.clear();
  }

  /** Notes a retained message from the client, which a state that is being sent may lack. */
  void markReplaced(String topic) {
    if (replacedTopics.size() < MAX_REPLACED_TOPICS) {
      replacedTopics.add(Ids.hashName(topic));
    }
  }

  /**
   * Returns null for a value that No Local withholds. That includes one which the client has
   * replaced, since it would never get the replacement.
   */
  private @Nullable OutboundMessage createMessage(
      Replay replay, RetainedMessage value, Frontier position, Runnable onDropped) {
    boolean local =
        isOwnValue.test(value)
            || (!replacedTopics.isEmpty()
                && replacedTopics.contains(Ids.hashName(value.subject())));
    TopicSubscriptions.Match match = replay.filters.match(value.subject(), local);
    return match == null ? null : new OutboundMessage(clusterId, value, match, position, onDropped);
  }

  private static boolean isRetained(Delivery.Message message) {
    return Header.decodeAll(ByteBuffer.wrap(message.encodedHeaders()))
        .contains(RetainedBlocks.MARKER);
  }
}
