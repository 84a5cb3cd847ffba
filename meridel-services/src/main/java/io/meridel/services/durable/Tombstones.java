package io.meridel.services.durable;

import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableDeletion;
import io.meridel.wire.DurableIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The latest deletions of durable subscriptions. A deletion covers only generations that its server
 * knew, and draws the generation of the name's next creation. So it covers all copies of the
 * deleted subscription, known or not, and none that was created after any other deletion.
 */
public final class Tombstones {
  static final int MAX_COUNT = 20_000;

  private static final long FIRST_GENERATION = 0;

  private record Key(String name, String owner) {}

  private final Map<Key, List<DurableDeletion>> deletionsByKey = new HashMap<>();

  /** Oldest first. */
  private final LinkedHashSet<DurableDeletion> deletions = new LinkedHashSet<>();

  /** This server's own deletions, until it delivers their records. */
  private final Set<DurableDeletion> undelivered = new LinkedHashSet<>();

  public Optional<DurableDeletion> findDeletion(String name, DurableIdentity identity) {
    return getDeletions(name, identity.owner()).reversed().stream()
        .filter(deletion -> deletion.covers(identity.generation()))
        .findFirst();
  }

  public boolean isDeleted(DurableCopy copy) {
    return findDeletion(copy.name(), copy.getIdentity()).isPresent();
  }

  /** Returns whether any generation of the name and owner of {@code copy} was deleted. */
  public boolean isNameReused(DurableCopy copy) {
    return !getDeletions(copy.name(), copy.owner()).isEmpty();
  }

  /**
   * Returns the generations that a creation may have taken, in ascending order: more than one after
   * concurrent deletions, and none if the name's deletions may have been dropped.
   */
  public List<Long> listOpenGenerations(String name, String owner) {
    List<DurableDeletion> known = getDeletions(name, owner);
    if (known.isEmpty()) {
      return deletions.size() < MAX_COUNT ? List.of(FIRST_GENERATION) : List.of();
    }
    Set<Long> generations = new LinkedHashSet<>();
    known.forEach(deletion -> generations.add(deletion.nextGeneration()));
    known.forEach(deletion -> generations.remove(deletion.lastGeneration()));
    return generations.stream()
        .filter(generation -> findDeletion(name, new DurableIdentity(owner, generation)).isEmpty())
        .sorted()
        .toList();
  }

  public void addUndelivered(DurableDeletion deletion) {
    undelivered.add(deletion);
    addDeletion(deletion);
  }

  public void addDelivered(DurableDeletion deletion) {
    undelivered.remove(deletion);
    addDeletion(deletion);
  }

  public List<DurableDeletion> listUndelivered() {
    return List.copyOf(undelivered);
  }

  public List<DurableDeletion> listDelivered() {
    return deletions.stream().filter(next -> !undelivered.contains(next)).toList();
  }

  private List<DurableDeletion> getDeletions(String name, String owner) {
    return deletionsByKey.getOrDefault(new Key(name, owner), List.of());
  }

  private void addDeletion(DurableDeletion deletion) {
    if (!deletions.add(deletion)) {
      return;
    }
    deletionsByKey.computeIfAbsent(createKey(deletion), _ -> new ArrayList<>()).add(deletion);
    if (deletions.size() > MAX_COUNT) {
      DurableDeletion oldest = deletions.removeFirst();
      getDeletions(oldest.name(), oldest.owner()).remove(oldest);
      deletionsByKey.remove(createKey(oldest), List.of());
    }
  }

  private static Key createKey(DurableDeletion deletion) {
    return new Key(deletion.name(), deletion.owner());
  }
}
