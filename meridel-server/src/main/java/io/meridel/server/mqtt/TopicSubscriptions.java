package io.meridel.server.mqtt;

import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.wire.Codec;
import io.meridel.wire.message.SubjectFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The filters of one MQTT session, with their options. */
final class TopicSubscriptions {
  static final int NO_IDENTIFIER = 0;

  /** The limit on the encoded filters of a persistent session. */
  private static final int MAX_STORED_BYTES = 64 << 10;

  /** The disk format. */
  private record Stored(List<StoredEntry> entries) {}

  private record StoredEntry(String filter, int qos, boolean noLocal, int identifier) {}

  private static final Codec<Stored> CODEC = Codec.derive(Stored.class);

  private final Map<String, Entry> entries = new LinkedHashMap<>();

  /** One filter and what its SUBSCRIBE asked for. */
  record Entry(SubjectFilter filter, int qos, boolean noLocal, int identifier) {}

  /** The highest QoS and all subscription identifiers of the filters that match one message. */
  record Match(int qos, List<Integer> identifiers) {}

  TopicSubscriptions copy() {
    TopicSubscriptions copy = new TopicSubscriptions();
    copy.entries.putAll(entries);
    return copy;
  }

  /** Adds a filter, or replaces the options of an equal one. */
  void put(Entry entry) {
    entries.put(entry.filter.toString(), entry);
  }

  boolean remove(String filter) {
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
    List<Integer> identifiers = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (!(local && entry.noLocal) && entry.filter.matches(bytes, 0, bytes.limit())) {
        qos = Math.max(qos, entry.qos);
        if (entry.identifier != NO_IDENTIFIER) {
          identifiers.add(entry.identifier);
        }
      }
    }
    return qos < 0 ? null : new Match(qos, identifiers);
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
                            entry.filter.toString(), entry.qos, entry.noLocal, entry.identifier))
                .toList()));
  }

  static TopicSubscriptions decode(byte[] bytes) {
    TopicSubscriptions decoded = new TopicSubscriptions();
    for (StoredEntry entry : CODEC.decode(bytes).entries) {
      decoded.put(
          new Entry(SubjectFilter.parse(entry.filter), entry.qos, entry.noLocal, entry.identifier));
    }
    return decoded;
  }
}
