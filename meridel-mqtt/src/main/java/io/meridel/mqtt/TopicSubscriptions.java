package io.meridel.mqtt;

import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.message.SubjectFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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

  /** Follows {@link Stored} if any filter has a start. */
  private record StoredStarts(List<StoredStart> starts) {}

  private record StoredStart(Frontier start, List<String> filters) {}

  private static final Codec<Stored> CODEC = Codec.derive(Stored.class);
  private static final Codec<StoredStarts> STARTS_CODEC = Codec.derive(StoredStarts.class);

  private final Map<String, Entry> entries = new LinkedHashMap<>();

  /** The filters whose retained messages the client may lack. */
  private final Set<String> awaitingRetained = new LinkedHashSet<>();

  /**
   * Results of {@link io.meridel.services.session.SessionHistory#addFilters} that are not empty. A
   * removed filter keeps its start while an exchange may need it.
   */
  private final Map<String, Frontier> startsByFilter = new LinkedHashMap<>(0);

  /** The filters whose starts are not known yet. They are not stored. */
  private final Set<String> unstarted = new HashSet<>(0);

  /** One filter and what its SUBSCRIBE asked for. */
  record Entry(
      SubjectFilter filter, int qos, boolean noLocal, boolean retainAsPublished, int identifier) {}

  /** The highest QoS and all subscription identifiers of the filters that match one message. */
  record Match(int qos, boolean retainAsPublished, List<Integer> identifiers) {}

  TopicSubscriptions copy() {
    TopicSubscriptions copy = new TopicSubscriptions();
    copy.entries.putAll(entries);
    copy.awaitingRetained.addAll(awaitingRetained);
    copy.startsByFilter.putAll(startsByFilter);
    copy.unstarted.addAll(unstarted);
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

  /** Marks the filters that {@code previous} lacks as having no start yet, and returns them. */
  List<String> markUnstarted(TopicSubscriptions previous) {
    List<String> added =
        entries.keySet().stream().filter(filter -> !previous.entries.containsKey(filter)).toList();
    unstarted.addAll(added);
    return added;
  }

  /** Omits a {@code start} that exceeds the limit. Fewer servers can then continue the session. */
  TopicSubscriptions copyWithStart(List<String> filters, Frontier start) {
    TopicSubscriptions copy = copy();
    for (String filter : filters) {
      if (copy.unstarted.remove(filter) && !start.isEmpty()) {
        copy.startsByFilter.put(filter, start);
      }
    }
    if (copy.encodeStarts().length > MAX_STORED_BYTES) {
      filters.forEach(copy.startsByFilter::remove);
    }
    return copy;
  }

  /** Lets all filters start at the session's position. */
  void clearStarts() {
    startsByFilter.clear();
    unstarted.clear();
  }

  Map<String, Frontier> getStartsByFilter() {
    return startsByFilter;
  }

  /** Omits the filters that have no start yet, with which no message has been sent. */
  List<String> listStoredFilters() {
    return entries.keySet().stream().filter(filter -> !unstarted.contains(filter)).toList();
  }

  /** Drops the starts of removed filters, except for {@code neededFilters}. */
  void retainStarts(List<String> neededFilters) {
    startsByFilter
        .keySet()
        .removeIf(filter -> !entries.containsKey(filter) && !neededFilters.contains(filter));
  }

  boolean remove(String filter) {
    unstarted.remove(filter);
    awaitingRetained.remove(filter);
    return entries.remove(filter) != null;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasQosAboveZero() {
    return entries.values().stream().anyMatch(entry -> entry.qos > 0);
  }

  boolean hasQos2() {
    return entries.values().stream().anyMatch(entry -> entry.qos == 2);
  }

  List<SubjectFilter> getFilters() {
    return entries.values().stream().map(Entry::filter).toList();
  }

  /** Returns null if no filter matches. {@code local} is whether the session sent the message. */
  @Nullable Match match(String subject, boolean local) {
    return match(subject, local, _ -> true);
  }

  /** The same for a message of the log, which no filter matches whose start covers it. */
  @Nullable Match match(String subject, boolean local, long stream, long sequence) {
    return match(
        subject,
        local,
        filter -> startsByFilter.getOrDefault(filter, Frontier.EMPTY).get(stream) < sequence);
  }

  private @Nullable Match match(String subject, boolean local, Predicate<String> isStarted) {
    ByteBuffer bytes = ByteBuffer.wrap(subject.getBytes(StandardCharsets.UTF_8));
    int qos = -1;
    boolean retainAsPublished = false;
    List<Integer> identifiers = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (!(local && entry.noLocal)
          && entry.filter.matches(bytes, 0, bytes.limit())
          && isStarted.test(entry.filter.toString())) {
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
          "filter bytes of a persistent session",
          encodeFilters(_ -> true).length,
          MAX_STORED_BYTES);
    }
  }

  byte[] encode() {
    byte[] filters = encodeFilters(filter -> !unstarted.contains(filter));
    byte[] starts = encodeStarts();
    return ByteBuffer.allocate(filters.length + starts.length).put(filters).put(starts).array();
  }

  private byte[] encodeStarts() {
    Map<Frontier, StoredStart> starts = new LinkedHashMap<>();
    startsByFilter.forEach(
        (filter, start) ->
            starts
                .computeIfAbsent(start, _ -> new StoredStart(start, new ArrayList<>()))
                .filters
                .add(filter));
    return starts.isEmpty()
        ? new byte[0]
        : STARTS_CODEC.encode(new StoredStarts(List.copyOf(starts.values())));
  }

  private byte[] encodeFilters(Predicate<String> isIncluded) {
    return CODEC.encode(
        new Stored(
            entries.values().stream()
                .filter(entry -> isIncluded.test(entry.filter.toString()))
                .map(
                    entry ->
                        new StoredEntry(
                            entry.filter.toString(),
                            entry.qos,
                            entry.noLocal,
                            entry.retainAsPublished,
                            entry.identifier))
                .toList(),
            awaitingRetained.stream().filter(isIncluded).toList()));
  }

  static TopicSubscriptions decode(byte[] bytes) {
    TopicSubscriptions decoded = new TopicSubscriptions();
    WireReader reader = new WireReader(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
    Stored stored = CODEC.read(reader);
    if (reader.hasRemaining()) {
      for (StoredStart start : STARTS_CODEC.read(reader).starts) {
        start.filters.forEach(filter -> decoded.startsByFilter.put(filter, start.start));
      }
    }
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
