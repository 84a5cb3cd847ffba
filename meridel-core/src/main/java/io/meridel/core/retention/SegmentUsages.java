package io.meridel.core.retention;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.log.SegmentInfo;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sums the batches of a segment by need. It reads an index again only if a need may have changed.
 */
public final class SegmentUsages {
  private static final int MAX_INDEX_READS = 8;

  /** A large index counts as one further read for each this many batches. */
  private static final int BATCHES_PER_READ = 512;

  private static final long MAX_ESTIMATE_AGE = 100 * Context.MILLISECOND;

  /** The bytes of a segment's batches, by {@link KeepRule.Need}. */
  record Usage(long unneededBytes, long thirdCopyBytes, long custodyBytes, long heldBytes) {
    long getRequiredBytes() {
      return custodyBytes + heldBytes;
    }
  }

  private record CachedUsage(long signature, long readAt, Usage usage) {}

  private final Context context;

  private final Log log;
  private final StreamTable streams;
  private final Baselines baselines;
  private final KeepRule keepRule;
  private final Map<Long, CachedUsage> cache = new HashMap<>();
  private final Set<Long> checkedInPlan = new HashSet<>();
  private int readAllowance;

  public SegmentUsages(
      Context context, StreamTable streams, Baselines baselines, KeepRule keepRule) {
    this.context = context;
    this.log = context.getLog();
    this.streams = streams;
    this.baselines = baselines;
    this.keepRule = keepRule;
  }

  /** Starts a search for space. It reads few indexes, since it runs on the node's thread. */
  void startPlan() {
    readAllowance = MAX_INDEX_READS;
    checkedInPlan.clear();
  }

  /** Returns the current usage, or null if that needs a read and the allowance is used up. */
  @Nullable Usage find(SegmentInfo segment) {
    CachedUsage cached = cache.get(segment.id());
    if (cached != null && checkedInPlan.contains(segment.id())) {
      return cached.usage();
    }
    if (baselines.covers(segment)) {
      return new Usage(segment.sizeBytes(), 0, 0, 0);
    }
    long signature = computeSignature(segment);
    if (cached != null && cached.signature() == signature) {
      checkedInPlan.add(segment.id());
      return cached.usage();
    }
    if (readAllowance == 0) {
      return null;
    }
    List<BatchLocation> batches = log.listBatches(segment.id());
    readAllowance = Math.max(0, readAllowance - 1 - batches.size() / BATCHES_PER_READ);
    Map<KeepRule.Need, Long> bytes = new EnumMap<>(KeepRule.Need.class);
    for (BatchLocation location : batches) {
      bytes.merge(keepRule.findNeed(location), (long) location.length(), Long::sum);
    }
    Usage usage =
        new Usage(
            bytes.getOrDefault(KeepRule.Need.NONE, 0L),
            bytes.getOrDefault(KeepRule.Need.THIRD_COPY, 0L),
            bytes.getOrDefault(KeepRule.Need.CUSTODY, 0L),
            bytes.getOrDefault(KeepRule.Need.HELD, 0L));
    cache.put(segment.id(), new CachedUsage(signature, context.getNow(), usage));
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
    CachedUsage outdated = cache.get(segment.id());
    boolean recent = outdated != null && context.getAge(outdated.readAt()) < MAX_ESTIMATE_AGE;
    Usage usage =
        (segment.checkpointed() && !recent) || baselines.covers(segment) ? find(segment) : null;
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
