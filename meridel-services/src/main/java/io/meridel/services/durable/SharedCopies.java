package io.meridel.services.durable;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Every server's copies of durable subscriptions, as the delivered control records describe them.
 */
public final class SharedCopies {
  private final Map<String, Map<Long, DurableCopy>> copiesByName = new LinkedHashMap<>();
  private final Map<Long, Frontier> progressById = new LinkedHashMap<>();

  /** The copies that are deleted, and whose servers have not confirmed that. */
  private final Set<Long> deletedIds = new HashSet<>();

  private final Set<Long> incompleteIds = new HashSet<>();

  /** The copies whose last record is from release 0.1.0. */
  private final Set<Long> legacyIds = new HashSet<>();

  /** {@code complete}: the copy's server has every match that the cursor does not cover. */
  public void putCopy(DurableCopy copy, boolean complete) {
    legacyIds.remove(copy.id());
    if (complete) {
      incompleteIds.remove(copy.id());
    } else {
      incompleteIds.add(copy.id());
    }

    copiesByName.computeIfAbsent(copy.name(), _ -> new TreeMap<>()).put(copy.id(), copy);
    progressById.putIfAbsent(copy.id(), Frontier.EMPTY);
  }

  public void removeCopy(String name, long id) {
    deletedIds.remove(id);
    legacyIds.remove(id);
    incompleteIds.remove(id);

    progressById.remove(id);
    copiesByName.computeIfPresent(
        name,
        (_, copies) -> {
          copies.remove(id);
          return copies.isEmpty() ? null : copies;
        });
  }

  public void applyProgress(ControlRecord.DurableProgress progress) {
    progress.ids().forEach(id -> progressById.replace(id, progress.frontier()));
  }

  public void markDeleted(long id) {
    deletedIds.add(id);
  }

  public boolean isDeleted(long id) {
    return deletedIds.contains(id);
  }

  public void markLegacy(long id) {
    legacyIds.add(id);
  }

  /** Release 0.1.0 ended such a copy with no tombstone, and at its server's retirement. */
  public boolean isLegacy(DurableCopy copy) {
    return legacyIds.contains(copy.id());
  }

  public boolean isComplete(long id) {
    return !incompleteIds.contains(id);
  }

  /** Returns the frontier up to which the copy matches nothing that is unacknowledged. */
  public Frontier getProgress(long id) {
    return progressById.getOrDefault(id, Frontier.EMPTY);
  }

  /** Returns the undeleted copies that have the generation, owner and filters of {@code copy}. */
  public List<DurableCopy> listSameGeneration(DurableCopy copy) {
    return listUndeleted(copy.name()).stream().filter(copy::isSameGeneration).toList();
  }

  /** Returns the number of copies at all servers. */
  int getCopyCount() {
    return progressById.size();
  }

  public Set<String> getNames() {
    return copiesByName.keySet();
  }

  /** Returns the copies by id, deleted ones included. */
  public Map<Long, DurableCopy> getCopies(String name) {
    return copiesByName.getOrDefault(name, Map.of());
  }

  public List<DurableCopy> listUndeleted(String name) {
    return getCopies(name).values().stream().filter(copy -> !isDeleted(copy.id())).toList();
  }

  public Stream<DurableCopy> streamCopies() {
    return copiesByName.values().stream().flatMap(copies -> copies.values().stream());
  }

  public void clearCopies() {
    copiesByName.clear();
    progressById.clear();
    incompleteIds.clear();
  }

  /** Returns the records that restore this state, in the order of their application. */
  public List<ControlRecord> listRecords() {
    List<ControlRecord> records = new ArrayList<>();
    streamCopies()
        .forEach(
            copy -> {
              records.add(createRecord(copy, isComplete(copy.id())));
              if (isDeleted(copy.id())) {
                records.add(new ControlRecord.DeleteDurableCopies(copy.name(), List.of(copy.id())));
              }
            });
    Map<Frontier, List<Long>> idsByProgress = new LinkedHashMap<>();
    progressById.forEach(
        (id, progress) -> {
          if (!progress.isEmpty()) {
            idsByProgress.computeIfAbsent(progress, _ -> new ArrayList<>()).add(id);
          }
        });
    idsByProgress.forEach(
        (progress, ids) -> records.add(new ControlRecord.DurableProgress(progress, ids)));
    return records;
  }

  static ControlRecord createRecord(DurableCopy copy, boolean complete) {
    return complete ? copy : new ControlRecord.IncompleteDurableCopy(copy);
  }
}
