package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Decides when a writer continues in a new stream, whose opening frontier removes the obsolete
 * entries from all frontiers.
 */
final class RollPolicy {
  /** The mean time between samples while delivered side streams are in the frontier. */
  static final long FAST_SAMPLE_INTERVAL_MICROS = 250 * MILLISECOND;

  private static final long SAMPLE_INTERVAL_MICROS = 8 * SECOND;
  private static final int MAX_OBSOLETE_ENTRIES = 8;

  private final StreamTable streams;
  private final RandomGenerator random;
  private Frontier sample = Frontier.EMPTY;
  private long nextCheckAt;
  private long nextSampleAt;

  RollPolicy(StreamTable streams, RandomGenerator random) {
    this.streams = streams;
    this.random = random;
  }

  /** Returns whether {@code frontier} names the ends of enough side streams to justify a roll. */
  static boolean hasCompleteSideStreams(StreamTable streams, Frontier frontier) {
    return frontier.size() >= MAX_OBSOLETE_ENTRIES
        && frontier
                .map(
                    (id, sequence) -> {
                      StreamState stream = streams.get(id);
                      return stream.isSideStream() && sequence >= stream.getKnown() ? sequence : 0;
                    })
                .size()
            >= Math.max(MAX_OBSOLETE_ENTRIES, frontier.size() / 4);
  }

  /**
   * Follows the dependencies of the writer's last batch at each tick. Returns true to start a roll.
   */
  boolean sampleDependencies(Frontier dependencies, long now) {
    if (now < nextCheckAt) {
      return false;
    }
    nextCheckAt = now + drawInterval(FAST_SAMPLE_INTERVAL_MICROS);
    if (hasCompleteSideStreams(streams, dependencies)) {
      return true;
    }
    if (now < nextSampleAt) {
      return false;
    }
    nextSampleAt = now + drawInterval(SAMPLE_INTERVAL_MICROS);
    int obsoleteCount = countObsolete(dependencies);
    sample = dependencies;
    return obsoleteCount >= MAX_OBSOLETE_ENTRIES;
  }

  /**
   * Counts the idle entries. One stream of a site that is silent or cut off is expected to resume.
   */
  private int countObsolete(Frontier dependencies) {
    Set<String> silentSites = new HashSet<>();
    dependencies.forEach((id, _) -> silentSites.add(streams.get(id).getSite()));
    Frontier advanced = dependencies.subtract(sample);
    advanced.forEach((id, _) -> silentSites.remove(streams.get(id).getSite()));
    return dependencies.size() - advanced.size() - silentSites.size();
  }

  /** Random intervals let one writer roll first, and its opening frontier relieves the others. */
  private long drawInterval(long meanMicros) {
    return random.nextLong(meanMicros / 2, 3 * meanMicros / 2);
  }
}
