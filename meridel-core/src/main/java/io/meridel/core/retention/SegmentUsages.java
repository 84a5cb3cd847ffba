package io.meridel.core.retention;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.log.SegmentInfo;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sums the batches of a segment by need. It reads an index again only if a need may have changed.
 */
public final class SegmentUsages {
  /** The bytes of a segment's batches, by {@link KeepRule.Need}. */
  record Usage(long unneededBytes, long thirdCopyBytes, long custodyBytes, long heldBytes) {
    long getRequiredBytes() {
      return custodyBytes + heldBytes;
    }
  }

  private record CachedUsage(long signature, Usage usage) {}

  private final Log log;
  private final StreamTable streams;
  private final Baselines baselines;
  private final KeepRule keepRule;
  private final Map<Long, CachedUsage> cache = new HashMap<>();
  private int readAllowance;

  public SegmentUsages(Log log, StreamTable streams, Baselines baselines, KeepRule keepRule) {
    this.log = log;
    this.streams = streams;
    this.baselines = baselines;
    this.keepRule = keepRule;
  }

  /** Limits the indexes that later calls read, since they read on the node's thread. */
  void allowReads(int readCount) {
    readAllowance = readCount;
  }

  /** Returns the current usage, or null if that needs a read and the allowance is used up. */
  @Nullable Usage find(SegmentInfo segment) {
    if (baselines.covers(segment)) {
      return new Usage(segment.sizeBytes(), 0, 0, 0);
    }
    long signature = computeSignature(segment);
    CachedUsage cached = cache.get(segment.id());
    if (cached != null && cached.signature() == signature) {
      return cached.usage();
    }
    if (readAllowance == 0) {
      return null;
    }
    readAllowance--;
    Map<KeepRule.Need, Long> bytes = new EnumMap<>(KeepRule.Need.class);
    for (BatchLocation location : log.listBatches(segment.id())) {
      bytes.merge(keepRule.findNeed(location), (long) location.length(), Long::sum);
    }
    Usage usage =
        new Usage(
            bytes.getOrDefault(KeepRule.Need.NONE, 0L),
            bytes.getOrDefault(KeepRule.Need.THIRD_COPY, 0L),
            bytes.getOrDefault(KeepRule.Need.CUSTODY, 0L),
            bytes.getOrDefault(KeepRule.Need.HELD, 0L));
    cache.put(segment.id(), new CachedUsage(signature, usage));
    return usage;
  }

  /**
   * Returns the bytes of {@code segment} that cannot be freed, from what is known without a read.
   */
  long estimateRequiredBytes(SegmentInfo segment, boolean trustStability) {
    if (trustStability
        && segment.streams().stream()
            .allMatch(range -> range.lastSequence() <= streams.get(range.stream()).getStable())) {
      return 0;
    }
    Usage usage = segment.checkpointed() || baselines.covers(segment) ? find(segment) : null;
    CachedUsage outdated = cache.get(segment.id());
    if (usage == null && outdated != null) {
      usage = outdated.usage();
    }
    return usage == null ? segment.sizeBytes() : usage.getRequiredBytes();
  }

  /** Makes the next {@link #find} read the index, whatever is left of the allowance. */
  void invalidate(long segment) {
    if (cache.remove(segment) != null) {
      readAllowance++;
    }
  }

  void forget(long segment) {
    cache.remove(segment);
  }

  private long computeSignature(SegmentInfo segment) {
    long signature = 0;
    for (StreamRange range : segment.streams()) {
      StreamState stream = streams.get(range.stream());
      // Each term only grows, so an equal sum means that none has changed.
      for (long position :
          new long[] {
            stream.getLogged(),
            stream.getAcknowledged(),
            stream.getDeclined(),
            baselines.getSequence(range.stream())
          }) {
        signature += Math.clamp(position, range.firstSequence() - 1, range.lastSequence());
      }
    }
    return signature;
  }
}
