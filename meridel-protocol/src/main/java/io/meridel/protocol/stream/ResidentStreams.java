package io.meridel.protocol.stream;

import io.meridel.storage.StreamArchive;
import io.meridel.wire.WorkCounter;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stream states that are in memory. An idle stream leaves for the archive once all its messages
 * are trimmed, and returns when it is used again.
 */
final class ResidentStreams {
  private static final int LOOKUP_CACHE_BITS = 11;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final StreamArchive archive;
  private final Consumer<StreamState> changeListener;
  private final Map<Long, StreamState> resident = new LinkedHashMap<>();

  /** A direct-mapped cache of {@link #resident}, since each batch looks up all its dependencies. */
  private final @Nullable StreamState[] lookupCache = new StreamState[1 << LOOKUP_CACHE_BITS];

  /** A part of the node may still refer to an evicted state, and a stream must have only one. */
  private final Map<Long, WeakReference<StreamState>> evicted = new HashMap<>();

  ResidentStreams(StreamArchive archive, Consumer<StreamState> changeListener) {
    this.changeListener = changeListener;
    this.archive = archive;
  }

  Collection<StreamState> getAll() {
    WorkCounter.addVisits(resident.size());
    return resident.values();
  }

  /** Returns the state of a known stream, and keeps it resident. */
  @Nullable StreamState find(long id) {
    StreamState stream = findResident(id);
    if (stream == null) {
      WeakReference<StreamState> reference = evicted.remove(id);
      stream = reference == null ? null : reference.get();
      stream = stream == null ? readArchived(id) : stream;
      return stream == null ? null : add(stream);
    }
    stream.used = true;
    return stream;
  }

  /** Returns a state for reading only, which leaves an archived stream in the archive. */
  @Nullable StreamState peek(long id) {
    WorkCounter.addVisits(1);
    StreamState stream = findResident(id);
    return stream != null ? stream : readArchived(id);
  }

  StreamState add(StreamState stream) {
    stream.changeListener = changeListener;
    stream.used = true;
    resident.put(stream.getId(), stream);
    lookupCache[computeCacheSlot(stream.getId())] = stream;
    return stream;
  }

  /** Evicts the settled streams that nothing has used since the previous call. */
  void evictIdle() {
    evicted.values().removeIf(reference -> reference.refersTo(null));
    if (resident.values().removeIf(this::tryEvict)) {
      Arrays.fill(lookupCache, null);
    }
  }

  private @Nullable StreamState findResident(long id) {
    int slot = computeCacheSlot(id);
    StreamState stream = lookupCache[slot];
    if (stream == null || stream.getId() != id) {
      stream = resident.get(id);
      lookupCache[slot] = stream;
    }
    return stream;
  }

  private static int computeCacheSlot(long id) {
    return (int) ((id * GOLDEN_RATIO) >>> (Long.SIZE - LOOKUP_CACHE_BITS));
  }

  private boolean tryEvict(StreamState stream) {
    if (stream.used || !stream.isSettled()) {
      stream.used = false;
      return false;
    }
    long id = stream.getId();
    StreamState.Snapshot snapshot =
        (stream.getKnown() == 0 ? new StreamState(id) : stream).createSnapshot();
    byte[] state = StreamState.Snapshot.CODEC.encode(snapshot);
    if (stream.getKnown() > 0 && !Arrays.equals(state, archive.readArchivedStream(id))) {
      archive.archiveStream(id, state);
    }
    // The state now equals one that is read again, so garbage collection has no visible effect.
    stream.restore(snapshot);
    evicted.put(id, new WeakReference<>(stream));
    return true;
  }

  private @Nullable StreamState readArchived(long id) {
    byte[] state = archive.readArchivedStream(id);
    return state.length == 0 ? null : new StreamState(StreamState.Snapshot.CODEC.decode(state));
  }
}
