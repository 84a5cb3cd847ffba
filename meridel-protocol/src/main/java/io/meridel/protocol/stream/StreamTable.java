package io.meridel.protocol.stream;

import io.meridel.storage.StreamArchive;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All streams that this server knows, and the frontier operations that need their opening
 * frontiers.
 *
 * <p>A causally closed frontier that contains stream {@code t} implies the opening frontier of
 * {@code t}. {@link #compact} removes implied entries and {@link #expand} restores them.
 */
public final class StreamTable {
  private final ResidentStreams streams;
  private final Set<StreamState> unstable = new LinkedHashSet<>();
  private final Set<StreamState> undelivered = new LinkedHashSet<>();
  private final List<StreamChanges> feeds = new ArrayList<>();

  public StreamTable(StreamArchive archive) {
    streams = new ResidentStreams(archive, this::recordChange);
  }

  public StreamState get(long stream) {
    StreamState state = streams.find(stream);
    return state != null ? state : streams.add(new StreamState(stream));
  }

  /** Returns null if no message of {@code stream} is known. */
  public @Nullable StreamState find(long stream) {
    StreamState state = streams.peek(stream);
    return state == null || state.getKnown() == 0 ? null : get(stream);
  }

  /** Moves the settled streams that nothing has used since the previous call to the archive. */
  public void archiveIdle() {
    streams.evictIdle();
  }

  /** Returns the streams that have known messages above their stable prefix. */
  public Set<StreamState> getUnstable() {
    WorkCounter.addVisits(unstable.size());
    return Collections.unmodifiableSet(unstable);
  }

  public boolean hasUnstable() {
    return !unstable.isEmpty();
  }

  /** Returns the streams that have known messages above their delivered prefix. */
  public Set<StreamState> getUndelivered() {
    WorkCounter.addVisits(undelivered.size());
    return Collections.unmodifiableSet(undelivered);
  }

  /** Opens a feed of changed streams. It starts with the unstable ones, and must be drained. */
  public StreamChanges openChangeFeed() {
    StreamChanges feed = new StreamChanges(feeds.size());
    feeds.add(feed);
    unstable.forEach(feed::add);
    return feed;
  }

  public void advanceKnown(StreamState stream, long sequence) {
    stream.advanceKnown(sequence);
  }

  /** Forgets the messages of {@code stream} that were heard of and never received. */
  public void resetKnown(StreamState stream) {
    stream.resetKnown();
  }

  public void advanceReceived(StreamState stream, long sequence) {
    stream.advanceReceived(sequence);
  }

  /** Forgets the undelivered messages above {@code sequence}, whose only copy was damaged. */
  public void rewindReceived(StreamState stream, long sequence) {
    stream.rewindReceived(sequence);
  }

  public void advanceDeliveryAppended(StreamState stream, long sequence) {
    stream.advanceDeliveryAppended(sequence);
  }

  public void advanceStable(StreamState stream, long sequence) {
    stream.advanceStable(sequence);
  }

  /** Notes that the journal record at {@code journalIndex} delivers the stream's first batch. */
  public void markFirstDelivery(StreamState stream, Frontier opening, long journalIndex) {
    stream.markFirstDelivery(opening, recordImplied(opening), journalIndex);
  }

  /** Notes the entries that {@code opening} implies, and returns their highest generation. */
  private long recordImplied(Frontier opening) {
    long openingGeneration = 0;
    for (int index = 0; index < opening.size(); index++) {
      StreamState implied = streams.peek(opening.getStreamAt(index));
      if (implied != null) {
        openingGeneration = Math.max(openingGeneration, implied.getGeneration());
        implied.maxImpliedSequence =
            Math.max(implied.maxImpliedSequence, opening.getSequenceAt(index));
      }
    }
    return openingGeneration;
  }

  /**
   * Returns whether each entry of {@code frontier} is at or below the stream's {@code position}.
   */
  public boolean covers(ToLongFunction<StreamState> position, Frontier frontier) {
    return frontier.allMatch(
        (id, sequence) -> {
          StreamState stream = streams.peek(id);
          return stream != null && position.applyAsLong(stream) >= sequence;
        });
  }

  /** Returns the entries of {@code frontier} that are above the stream's {@code position}. */
  public Frontier selectAbove(ToLongFunction<StreamState> position, Frontier frontier) {
    return frontier.map(
        (id, sequence) -> {
          StreamState stream = streams.peek(id);
          return stream != null && position.applyAsLong(stream) >= sequence ? 0 : sequence;
        });
  }

  /** Returns the literal frontier of {@code position} over the undelivered streams. */
  public Frontier collectUndelivered(ToLongFunction<StreamState> position) {
    Map<Long, Long> entries = new HashMap<>();
    for (StreamState stream : getUndelivered()) {
      long sequence = position.applyAsLong(stream);
      if (sequence > 0) {
        entries.put(stream.getId(), sequence);
      }
    }
    return Frontier.copyOf(entries);
  }

  /** Removes the implied entries of a causally closed frontier. */
  public Frontier compact(Frontier closed) {
    return compact(closed, Frontier.EMPTY);
  }

  /**
   * Compacts a frontier that grew out of the compact frontier {@code previous}. No stream of that
   * implies another, so only pairs with a new stream are compared.
   */
  public Frontier compact(Frontier closed, Frontier previous) {
    Frontier added = closed.map((id, sequence) -> previous.get(id) == 0 ? sequence : 0);
    if (added.isEmpty()) {
      return closed;
    }
    Set<Long> implied = new HashSet<>();
    closed.forEach(
        (id, _) -> {
          Frontier opening = getOpening(id);
          Frontier candidates = previous.get(id) == 0 ? closed : added;
          (opening.size() < candidates.size() ? opening : candidates)
              .forEach(
                  (other, _) -> {
                    long sequence = candidates.get(other);
                    if (sequence > 0 && sequence <= opening.get(other)) {
                      implied.add(other);
                    }
                  });
        });
    return implied.isEmpty()
        ? closed
        : closed.map((id, sequence) -> implied.contains(id) ? 0 : sequence);
  }

  /** Also removes the entries that only a chain of opening frontiers implies. */
  public Frontier compactFully(Frontier closed) {
    Frontier compact = compact(closed);
    Frontier candidates =
        compact.subtract(selectAbove(stream -> stream.maxImpliedSequence, compact));
    return candidates.isEmpty() ? compact : compact.subtract(findImplied(closed, candidates));
  }

  /** Extends a compact frontier by one batch whose dependencies it covers. */
  public Frontier extend(Frontier compact, long stream, long firstSequence, long lastSequence) {
    Frontier base = firstSequence == 1 ? compact.subtract(getOpening(stream)) : compact;
    return base.advance(stream, lastSequence);
  }

  /** Restores the implied entries, except some that are delivered here. */
  public Frontier expandUndelivered(Frontier closed) {
    return canExpand(closed) ? closed : expand(closed, stream -> stream.getDeliveryAppended() > 0);
  }

  /** Restores the implied entries, except some that are stable. */
  public Frontier expand(Frontier closed) {
    return expand(closed, stream -> stream.getStable() > 0);
  }

  /**
   * Restores the implied entries of a causally closed frontier, as far as opening frontiers are
   * known. It does not follow the opening frontier of a stream that {@code pruned} accepts, and
   * takes time linear in the entries of those that it follows.
   */
  public Frontier expand(Frontier closed, Predicate<StreamState> pruned) {
    return closed.join(collectImplied(closed, pruned, (_, _) -> {}));
  }

  /**
   * Restores enough implied entries of {@code closed} to compare it literally with any position up
   * to an entry of {@code target}. It costs as much as one call of {@link #implies}.
   */
  public Frontier expandUpTo(Frontier closed, Frontier target) {

    Frontier uncovered = target.subtract(closed);
    return uncovered.isEmpty() ? closed : closed.join(findImplied(closed, uncovered));
  }

  /** Returns whether this server knows all entries that {@code closed} implies. */
  public boolean canExpand(Frontier closed) {
    return covers(stream -> stream.getDeliveryAppended() > 0 ? Long.MAX_VALUE : 0, closed);
  }

  /**
   * Returns what both causally closed frontiers imply, in time about linear in the streams that
   * were opened after that. {@link #canExpand} must accept both.
   */
  public Frontier intersect(Frontier first, Frontier second) {
    List<Map<Long, Long>> sides = List.of(new HashMap<>(), new HashMap<>());
    TreeSet<Long> unvisited =
        new TreeSet<>(Comparator.comparingLong(this::getGeneration).thenComparing(id -> id));
    Set<Long> unsharedIds = new HashSet<>();
    BiConsumer<Map<Long, Long>, Frontier> addEntries =
        (side, entries) ->
            entries.forEach(
                (id, sequence) -> {
                  if (sides.stream().noneMatch(any -> any.containsKey(id))) {
                    unvisited.add(id);
                    unsharedIds.add(id);
                  } else if (!side.containsKey(id)) {
                    unsharedIds.remove(id);
                  }
                  side.merge(id, sequence, Math::max);
                });
    addEntries.accept(sides.getFirst(), first);
    addEntries.accept(sides.getLast(), second);
    while (!unsharedIds.isEmpty()) {
      long id = unvisited.removeLast();
      unsharedIds.remove(id);
      sides.stream()
          .filter(side -> side.containsKey(id))
          .forEach(side -> addEntries.accept(side, getOpening(id)));
    }
    return compactFully(Frontier.copyOf(sides.getFirst()).meet(Frontier.copyOf(sides.getLast())));
  }

  /** Returns whether a causally closed frontier covers {@code other} with its implied entries. */
  public boolean implies(Frontier closed, Frontier other) {

    Frontier uncovered = other.subtract(closed);
    return uncovered.isEmpty() || findImplied(closed, uncovered).covers(uncovered);
  }

  /** Returns the order of two tokens, or null while an opening frontier is unknown. */
  public @Nullable CausalOrder compare(Frontier first, Frontier second) {
    boolean known =
        expandUndelivered(first.join(second))
            .allMatch(
                (id, sequence) -> {
                  StreamState stream = streams.peek(id);
                  return stream != null && stream.getOpening() != null;
                });
    if (!known) {
      return null;
    }
    if (implies(second, first)) {
      return implies(first, second) ? CausalOrder.EQUAL : CausalOrder.BEFORE;
    }
    return implies(first, second) ? CausalOrder.AFTER : CausalOrder.CONCURRENT;
  }

  /** Captures the streams that are not archived. */
  public List<StreamState.Snapshot> createSnapshot() {
    return streams.getAll().stream()
        .filter(stream -> stream.getReceived() > 0)
        .map(StreamState::createSnapshot)
        .toList();
  }

  /**
   * Takes over the delivered prefix of a peer's baseline, by the record at {@code journalIndex}.
   */
  public void adopt(StreamState.Snapshot snapshot, long journalIndex) {
    get(snapshot.id()).adopt(snapshot, journalIndex);
    recordImplied(getOpening(snapshot.id()));
  }

  public void restore(List<StreamState.Snapshot> snapshots) {
    for (StreamState.Snapshot snapshot : snapshots) {
      recordChange(streams.add(new StreamState(snapshot)));
    }
  }

  /** Marks all that recovery found as durable and, where it has a delivery record, delivered. */
  public void completeRecovery(boolean countHeldAsDurable) {
    for (StreamState stream : streams.getAll()) {
      stream.advanceDurable(
          countHeldAsDurable ? stream.getReceived() : stream.getDeliveryAppended());
      stream.advanceDelivered(stream.getDeliveryAppended());
    }
  }

  /**
   * Returns the implied entries for the streams of {@code target}, in time at most linear in the
   * number of streams that were opened between the oldest of them and {@code closed}.
   */
  private Frontier findImplied(Frontier closed, Frontier target) {
    long lowest =
        IntStream.range(0, target.size())
            .mapToLong(index -> getGeneration(target.getStreamAt(index)))
            .min()
            .orElse(Long.MAX_VALUE);
    Set<Long> covered = new HashSet<>();
    return collectImplied(
        closed,
        stream ->
            covered.size() == target.size()
                || (stream.getGeneration() > 0 && stream.getGeneration() <= lowest),
        (id, sequence) -> {
          long required = target.get(id);
          if (required > 0 && required <= sequence) {
            covered.add(id);
          }
        });
  }

  /** Joins the opening frontiers that {@code closed} leads to. {@code visitor} gets each entry. */
  private Frontier collectImplied(
      Frontier closed, Predicate<StreamState> pruned, Frontier.EntryConsumer visitor) {

    Map<Long, Long> implied = new HashMap<>();
    ArrayDeque<Long> unvisited = new ArrayDeque<>();
    closed.forEach((id, _) -> unvisited.add(id));
    Frontier.EntryConsumer collector =
        (id, sequence) -> {
          if (!implied.containsKey(id) && closed.get(id) == 0) {
            unvisited.add(id);
          }
          implied.merge(id, sequence, Math::max);
          visitor.accept(id, sequence);
        };
    while (!unvisited.isEmpty()) {
      Long id = unvisited.remove();

      StreamState stream = streams.peek(id);
      if (stream != null && stream.getOpening() != null && !pruned.test(stream)) {
        stream.getOpening().forEach(collector);
      }
    }
    return Frontier.copyOf(implied);
  }

  /** An undelivered stream counts as the newest. */
  private long getGeneration(long id) {
    StreamState stream = streams.peek(id);
    return stream == null || stream.getGeneration() == 0 ? Long.MAX_VALUE : stream.getGeneration();
  }

  private Frontier getOpening(long id) {
    StreamState stream = streams.peek(id);
    return stream == null
        ? Frontier.EMPTY
        : Objects.requireNonNullElse(stream.getOpening(), Frontier.EMPTY);
  }

  private void recordChange(StreamState stream) {
    if (!stream.used) {
      streams.add(stream);
    }
    if (stream.listedAsUnstable != (stream.getKnown() > stream.getStable())) {
      stream.listedAsUnstable = toggleMembership(unstable, stream);
    }
    if (stream.listedAsUndelivered != (stream.getKnown() > stream.getDelivered())) {
      stream.listedAsUndelivered = toggleMembership(undelivered, stream);
    }
    for (StreamChanges feed : feeds) {
      feed.add(stream);
    }
  }

  /** Returns whether {@code set} now contains {@code stream}. */
  private static boolean toggleMembership(Set<StreamState> set, StreamState stream) {
    return !set.remove(stream) && set.add(stream);
  }
}
