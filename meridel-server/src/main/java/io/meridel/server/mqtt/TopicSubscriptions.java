package io.meridel.server.mqtt;

import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.wire.Codec;
import io.meridel.wire.message.SubjectFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The filters of one MQTT session, with their options. */
final class TopicSubscriptions {
  static final int NO_IDENTIFIER = 0;

  /** The limit on the encoded filters of a persistent session. */
  private static final int MAX_STORED_BYTES = 64 << 10;

  /** The disk format. */
  private record Stored(List<StoredEntry> entries, List<String> awaitingRetained) {}

  private record StoredEntry(
      String filter, int qos, boolean noLocal, boolean retainAsPublished, int identifier) {}

  private static final Codec<Stored> CODEC = Codec.derive(Stored.class);

  private final Map<String, Entry> entries = new LinkedHashMap<>();

  /** The filters whose retained messages the client may lack. */
  private final Set<String> awaitingRetained = new LinkedHashSet<>();

  /** One filter and what its SUBSCRIBE asked for. */
  record Entry(
      SubjectFilter filter, int qos, boolean noLocal, boolean retainAsPublished, int identifier) {}

  /** The highest QoS and all subscription identifiers of the filters that match one message. */
  record Match(int qos, boolean retainAsPublished, List<Integer> identifiers) {}

  TopicSubscriptions copy() {
    TopicSubscriptions copy = new TopicSubscriptions();
    copy.entries.putAll(entries);
    copy.awaitingRetained.addAll(awaitingRetained);
    return copy;
  }

  /** Adds a filter, or replaces the options of an equal one. */
  void put(Entry entry) {
    entries.put(entry.filter.toString(), entry);
  }

  boolean contains(SubjectFilter filter) {
    return entries.containsKey(filter.toString());
  }

  void markAwaitingRetained(SubjectFilter filter) {
    awaitingRetained.add(filter.toString());
  }

  boolean isAwaitingRetained() {
    return !awaitingRetained.isEmpty();
  }

  TopicSubscriptions selectAwaitingRetained() {
    TopicSubscriptions selected = copy();
    selected.entries.keySet().retainAll(awaitingRetained);
    return selected;
  }

  TopicSubscriptions copyWithoutAwaitingRetained() {
    TopicSubscriptions copy = copy();
    copy.awaitingRetained.clear();
    return copy;
  }

  boolean remove(String filter) {
    awaitingRetained.remove(filter);
    return entries.remove(filter) != null;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasQosAboveZero() {
    return entries.values().stream().anyMatch(entry -> entry.qos > 0);
  }

  List<SubjectFilter> getFilters() {
    return entries.values().stream().map(Entry::filter).toList();
  }

  /** Returns null if no filter matches. {@code local} is whether the session sent the message. */
  @Nullable Match match(String subject, boolean local) {
    ByteBuffer bytes = ByteBuffer.wrap(subject.getBytes(StandardCharsets.UTF_8));
    int qos = -1;
    boolean retainAsPublished = false;
    List<Integer> identifiers = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (!(local && entry.noLocal) && entry.filter.matches(bytes, 0, bytes.limit())) {
        qos = Math.max(qos, entry.qos);
        retainAsPublished |= entry.retainAsPublished;
        if (entry.identifier != NO_IDENTIFIER) {
          identifiers.add(entry.identifier);
        }
      }
    }
    return qos < 0 ? null : new Match(qos, retainAsPublished, identifiers);
  }

  boolean hasAllFilters(TopicSubscriptions other) {
    return entries.keySet().containsAll(other.entries.keySet());
  }

  void checkLimits(boolean persistent) {
    SessionException.checkLimit(
        "filters in a subscription", entries.size(), SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION);
    if (persistent) {
      SessionException.checkLimit(
          "filter bytes of a persistent session", encode().length, MAX_STORED_BYTES);
    }
  }

  byte[] encode() {
    return CODEC.encode(
        new Stored(
            entries.values().stream()
                .map(
                    entry ->
                        new StoredEntry(
                            entry.filter.toString(),
                            entry.qos,
                            entry.noLocal,
                            entry.retainAsPublished,
                            entry.identifier))
                .toList(),
            List.copyOf(awaitingRetained)));
  }

  static List<String> decodeFilters(byte[] bytes) {
    return CODEC.decode(bytes).entries.stream().map(StoredEntry::filter).toList();
  }

  static TopicSubscriptions decode(byte[] bytes) {
    TopicSubscriptions decoded = new TopicSubscriptions();
    Stored stored = CODEC.decode(bytes);
    decoded.awaitingRetained.addAll(stored.awaitingRetained);
    for (StoredEntry entry : stored.entries) {
      decoded.put(
          new Entry(
              SubjectFilter.parse(entry.filter),
              entry.qos,
              entry.noLocal,
              entry.retainAsPublished,
              entry.identifier));
    }
    return decoded;
  }
}
