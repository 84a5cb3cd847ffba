package io.meridel.core.durable;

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

  public void putCopy(DurableCopy copy) {
    copiesByName.computeIfAbsent(copy.name(), _ -> new TreeMap<>()).put(copy.id(), copy);
    progressById.putIfAbsent(copy.id(), Frontier.EMPTY);
  }

  public void removeCopy(String name, long id) {
    deletedIds.remove(id);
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

  /**
   * Returns the copy's cursor, advanced past the messages that are known not to match. It is not
   * compact.
   */
  public Frontier computeCursor(DurableCopy copy) {
    return copy.cursor().join(progressById.getOrDefault(copy.id(), Frontier.EMPTY));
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
  }

  /** Returns the records that restore this state, in the order of their application. */
  public List<ControlRecord> listRecords() {
    List<ControlRecord> records = new ArrayList<>();
    streamCopies()
        .forEach(
            copy -> {
              records.add(copy);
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
}
