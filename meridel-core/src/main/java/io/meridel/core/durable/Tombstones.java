package io.meridel.core.durable;

import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableTombstone;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The latest deletions of durable subscriptions. Their generations form a logical clock: a deletion
 * exceeds every generation that its server knows, and a creation takes the highest. So a tombstone
 * covers all copies of the deleted subscription, known or not, and none of a later creation.
 */
public final class Tombstones {
  static final int MAX_COUNT = 20_000;

  private record Key(String name, String owner) {}

  private final Map<Key, DurableTombstone> tombstonesByKey = new HashMap<>();
  private final TreeSet<DurableTombstone> sortedTombstones =
      new TreeSet<>(
          Comparator.comparingLong(DurableTombstone::generation)
              .thenComparing(DurableTombstone::name)
              .thenComparing(DurableTombstone::owner));

  /** This server's own tombstones, until it delivers their records. */
  private final Set<DurableTombstone> undelivered = new LinkedHashSet<>();

  public long getMaxGeneration() {
    return sortedTombstones.isEmpty() ? 0 : sortedTombstones.getLast().generation();
  }

  /** Returns the generation of the last deletion of the name and owner of {@code copy}, or 0. */
  public long getGeneration(DurableCopy copy) {
    DurableTombstone tombstone = tombstonesByKey.get(new Key(copy.name(), copy.owner()));
    return tombstone == null ? 0 : tombstone.generation();
  }

  public boolean isDeleted(DurableCopy copy) {
    return copy.generation() < getGeneration(copy);
  }

  public void addUndelivered(DurableTombstone tombstone) {
    undelivered.add(tombstone);
    addTombstone(tombstone);
  }

  public void addDelivered(DurableTombstone tombstone) {
    undelivered.remove(tombstone);
    addTombstone(tombstone);
  }

  public List<DurableTombstone> listUndelivered() {
    return List.copyOf(undelivered);
  }

  public List<DurableTombstone> listDelivered() {
    return sortedTombstones.stream().filter(next -> !undelivered.contains(next)).toList();
  }

  private void addTombstone(DurableTombstone tombstone) {
    DurableTombstone previous = tombstonesByKey.get(createKey(tombstone));
    if (previous != null) {
      if (previous.generation() >= tombstone.generation()) {
        return;
      }
      sortedTombstones.remove(previous);
    }
    tombstonesByKey.put(createKey(tombstone), tombstone);
    sortedTombstones.add(tombstone);
    if (sortedTombstones.size() > MAX_COUNT) {
      tombstonesByKey.remove(createKey(sortedTombstones.removeFirst()));
    }
  }

  private static Key createKey(DurableTombstone tombstone) {
    return new Key(tombstone.name(), tombstone.owner());
  }
}
