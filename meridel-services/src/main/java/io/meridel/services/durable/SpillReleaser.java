package io.meridel.services.durable;

import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.services.durable.SpillIndex.Backlog;
import io.meridel.services.durable.SpillIndex.Summary;
import io.meridel.storage.SpillFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Releases the oldest spilled matches of each filter once every copy with that filter has
 * acknowledged them. It reads their summaries from the files, in one disk task at a time.
 */
final class SpillReleaser {
  private static final int MAX_STEPS_PER_CALL = 256;

  private final SpillFiles files;
  private final SpillIndex index;
  private final FilteredCopies copies;
  private final Consumer<SpillChunk> releaseListener;
  private final LinkedHashSet<String> changedFilters = new LinkedHashSet<>();
  private boolean reading;

  /** {@code releaseListener} gets a chunk after the matches of one of its filters are released. */
  SpillReleaser(
      SpillFiles files,
      SpillIndex index,
      FilteredCopies copies,
      Consumer<SpillChunk> releaseListener) {
    this.files = files;
    this.index = index;
    this.copies = copies;
    this.releaseListener = releaseListener;
  }

  /** Notes that the oldest matches of {@code filter} may no longer be needed. */
  void markChanged(String filter) {
    if (index.findBacklog(filter) != null) {
      changedFilters.add(filter);
    }
  }

  /** Returns the copies that may need the matches of {@code backlog} in {@code chunk}. */
  Stream<Member> streamNeedingMembers(Backlog backlog, SpillChunk chunk) {
    return copies.getMembers(backlog.filter).stream()
        .filter(
            member ->
                chunk.id >= member.stored.firstChunkId()
                    && !index.isCovered(backlog, chunk, member.getCopy().cursor()));
  }

  void releaseAcknowledged() {
    if (reading) {
      return;
    }
    Map<SpillChunk, List<String>> filtersByChunk =
        new TreeMap<>(Comparator.comparingLong(chunk -> chunk.id));
    for (int count = 0; count < MAX_STEPS_PER_CALL && !changedFilters.isEmpty(); count++) {
      String filter = changedFilters.removeFirst();
      releaseOldest(filter);
      Backlog backlog = index.findBacklog(filter);
      if (backlog == null || backlog.oldestSummary != null) {
        continue;
      }
      Iterator<SpillChunk> chunks = index.streamChunks(backlog, 0).iterator();
      for (boolean needed = false; !needed && count < MAX_STEPS_PER_CALL && chunks.hasNext(); ) {
        SpillChunk chunk = chunks.next();
        filtersByChunk.computeIfAbsent(chunk, _ -> new ArrayList<>()).add(filter);
        needed = isNeeded(backlog, chunk);
        count++;
      }
    }
    if (!filtersByChunk.isEmpty()) {
      reading = true;
      files.submitTask(() -> readSummaries(filtersByChunk), this::applySummaries);
    }
  }

  /** The summaries that one task has read from {@code chunk}. */
  private record Lookup(SpillChunk chunk, List<String> filters, Map<String, Summary> summaries) {}

  private static List<Lookup> readSummaries(Map<SpillChunk, List<String>> filtersByChunk) {
    List<Lookup> lookups = new ArrayList<>();
    filtersByChunk.forEach(
        (chunk, filters) -> {
          Map<String, Summary> summaries = new HashMap<>();
          for (ChunkIndex.Matches matches : chunk.file.readMatches(filters).orElse(List.of())) {
            summaries.put(matches.filter(), new Summary(matches));
          }
          lookups.add(new Lookup(chunk, filters, summaries));
        });
    return lookups;
  }

  private void applySummaries(List<Lookup> lookups) {
    reading = false;
    Set<String> filters = new LinkedHashSet<>();
    for (Lookup lookup : lookups) {
      // Unreadable matches are released when the cursors have passed the whole chunk.
      Summary unreadable = new Summary(lookup.chunk().lastSequences, 0, 0);
      for (String filter : lookup.filters()) {
        filters.add(filter);
        Backlog backlog = index.findBacklog(filter);
        if (backlog != null && backlog.oldestChunk.equals(lookup.chunk())) {
          index.setOldestSummary(backlog, lookup.summaries().getOrDefault(filter, unreadable));
          releaseOldest(filter);
        }
      }
    }
    for (String filter : filters) {
      Backlog backlog = index.findBacklog(filter);
      if (backlog != null && backlog.oldestSummary == null) {
        changedFilters.add(filter);
      }
    }
    releaseAcknowledged();
  }

  private void releaseOldest(String filter) {
    Backlog backlog = index.findBacklog(filter);
    if (backlog != null
        && backlog.oldestSummary != null
        && !isNeeded(backlog, backlog.oldestChunk)) {
      SpillChunk chunk = backlog.oldestChunk;
      index.removeMatches(backlog, chunk, backlog.oldestSummary);
      releaseListener.accept(chunk);
    }
  }

  private boolean isNeeded(Backlog backlog, SpillChunk chunk) {
    return streamNeedingMembers(backlog, chunk).findAny().isPresent();
  }
}
