package io.meridel.benchmarks.merge;

import io.meridel.loadgen.load.LoadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a merge.
 *
 * @param oneWay whether only the first side has a backlog
 * @param sourceSettings further settings of the servers that have one
 * @param links one for each pair of sites
 * @param slowSubscriberRates messages a second, by server
 * @param receiverCoreCount the cores that each server of the second side has to itself, or 0
 */
record MergeScenario(
    List<String> firstSide,
    List<String> secondSide,
    BacklogShape backlog,
    Subscribers subscribers,
    boolean oneWay,
    Map<String, Object> sourceSettings,
    long rttMillis,
    List<Link> links,
    @Nullable String slowMember,
    Map<String, Integer> slowSubscriberRates,
    boolean flapping,
    int receiverCoreCount) {
  static final int FLAP_UP_SECONDS = 3;
  static final int FLAP_PERIOD_SECONDS = 5;

  /** The slow member is a side of its own: live latency is that between the other servers. */
  List<LoadPlan.Split> createSplits(int endSecond) {
    List<List<String>> sides =
        slowMember == null ? List.of(firstSide) : List.of(List.of(slowMember), firstSide);
    List<LoadPlan.Split> splits = new ArrayList<>();
    splits.add(new LoadPlan.Split(0, MergeRun.HEAL_SECOND, sides));
    for (int second = MergeRun.HEAL_SECOND;
        flapping && second < endSecond;
        second += FLAP_PERIOD_SECONDS) {
      splits.add(new LoadPlan.Split(second + FLAP_UP_SECONDS, second + FLAP_PERIOD_SECONDS, sides));
    }
    return splits;
  }

  Set<String> getSlowMembers() {
    return slowMember == null ? Set.of() : Set.of(slowMember);
  }

  boolean isOnFirstSide(String site) {
    return firstSide.contains(site);
  }

  /**
   * Computes the bytes a second that can cross from one side to the other, which may be infinite.
   */
  double computeCutCapacity() {
    double upFraction = flapping ? (double) FLAP_UP_SECONDS / FLAP_PERIOD_SECONDS : 1;
    return upFraction
        * links.stream()
            .filter(link -> isOnFirstSide(link.first) != isOnFirstSide(link.second))
            .mapToDouble(
                link -> link.bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : link.bytesPerSecond)
            .sum();
  }

  /**
   * What a side wrote during the split. Sizes are before compression.
   *
   * @param custodyChunkBytes the part of a stream that only one pair of custodians has, or 0 if
   *     each server of the side has all batches
   * @param isGenerated whether the custodians generate their batches on demand
   */
  record BacklogShape(
      long messageCount,
      int producerCount,
      int streamCount,
      int batchBytes,
      long custodyChunkBytes,
      boolean isGenerated) {}

  /**
   * The subscribers to a backlog.
   *
   * @param fullCount the number of receiving servers with a subscriber to everything
   * @param filteredCount the subscribers to one key at each receiving server
   */
  record Subscribers(int fullCount, int filteredCount) {}

  /** The cap in each direction between two sites; 0 is unlimited. */
  record Link(String first, String second, long bytesPerSecond) {}
}
