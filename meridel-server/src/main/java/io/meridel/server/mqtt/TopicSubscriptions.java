package io.meridel.server.mqtt;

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

  private static final int ENTRY_BYTES = 256;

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

  long computeRetainedBytes() {
    return entries.keySet().stream().mapToLong(filter -> ENTRY_BYTES + 2L * filter.length()).sum();
  }
}
