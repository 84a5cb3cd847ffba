package io.meridel.storage;

import io.meridel.wire.ProducerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables that are part of each checkpoint: the producer marks and the archived streams. */
final class CheckpointTables implements StreamArchive {
  private static final long ARCHIVE_CACHE_BYTES = 1 << 20;
  private static final long CACHE_ENTRY_OVERHEAD_BYTES = 80;

  private final RunTable<ProducerId, Long> markRuns;
  private final MarkTable marks;
  private final RunTable<Long, byte[]> streamRuns;

  /** The streams that were archived before each checkpoint in progress, and then since. */
  private final Deque<Map<Long, byte[]>> changedStreams =
      new ArrayDeque<>(List.of(new HashMap<>()));

  /** What the runs hold, including the absent value for streams that they lack. */
  private final LruCache<Long, byte[]> streamCache =
      new LruCache<>(ARCHIVE_CACHE_BYTES, state -> CACHE_ENTRY_OVERHEAD_BYTES + state.length);

  CheckpointTables(LogParts parts, MergeSpace mergeSpace, int cachedMarkCount) {
    markRuns = new RunTable<>(parts, mergeSpace, MarkRun.FORMAT);
    marks = new MarkTable(markRuns, parts.getBlocks().diskId(), cachedMarkCount);
    streamRuns = new RunTable<>(parts, mergeSpace, StreamRun.FORMAT);
  }

  MarkTable getMarks() {
    return marks;
  }

  boolean hasDigestMarks() {
    return DigestMarks.hasDigests(markRuns.getNewestRuns());
  }

  @Override
  public byte[] readArchivedStream(long stream) {
    for (Map<Long, byte[]> states : changedStreams.reversed()) {
      byte[] changed = states.get(stream);
      if (changed != null) {
        return changed;
      }
    }
    byte[] state = streamCache.get(stream);
    if (state == null) {
      state = streamRuns.readValue(stream);
      streamCache.put(stream, state);
    }
    return state;
  }

  @Override
  public void archiveStream(long stream, byte[] state) {
    changedStreams.getLast().put(stream, state);
  }

  /** Counts the entries that have changed since the last capture. */
  int countDirtyEntries() {
    return marks.getDirtyCount() + changedStreams.getLast().size();
  }

  /** The marks need the space for their file, and as much again for its merge. */
  long computeUnwrittenMarkBytes() {
    return 2 * MarkRun.computeFileBytes(marks.countUnwrittenMarks());
  }

  /** Freezes the changed entries for a checkpoint. */
  List<RunTable<?, ?>.Capture> capture() {
    Map<Long, byte[]> states = changedStreams.getLast();
    changedStreams.add(new HashMap<>());
    return List.of(
        marks.capture(),
        streamRuns.capture(
            () -> states.entrySet().stream(),
            () -> changedStreams.remove().forEach(streamCache::put)));
  }

  boolean isMerging() {
    return markRuns.isMerging() || streamRuns.isMerging();
  }

  void resumePostponedMerge() {
    markRuns.resumePostponedMerge();
  }

  void removeRuns(Set<String> deletedFiles) {
    markRuns.removeRuns(deletedFiles);
    streamRuns.removeRuns(deletedFiles);
  }

  /** See {@link Log#readProducerMarks}. */
  List<ProducerMark> readProducerMarks(long checkpoint, @Nullable ProducerId after, int limit) {
    Iterator<Map.Entry<ProducerId, Long>> entries = markRuns.iterateAfter(checkpoint, after);
    List<ProducerMark> page = new ArrayList<>();
    while (page.size() < limit && entries.hasNext()) {
      Map.Entry<ProducerId, Long> entry = entries.next();
      page.add(new ProducerMark(entry.getKey(), entry.getValue()));
    }
    return page;
  }

  /** See {@link Log#readArchivedStreams}. */
  List<byte[]> readArchivedStreams(long checkpoint, long afterStream, int maxBytes) {
    Iterator<Map.Entry<Long, byte[]>> entries = streamRuns.iterateAfter(checkpoint, afterStream);
    List<byte[]> page = new ArrayList<>();
    for (long byteCount = 0;
        byteCount < maxBytes && entries.hasNext();
        byteCount += page.getLast().length) {
      page.add(entries.next().getValue());
    }
    return page;
  }
}
