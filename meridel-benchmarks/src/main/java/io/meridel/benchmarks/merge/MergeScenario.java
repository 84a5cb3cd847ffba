package io.meridel.benchmarks.merge;

import io.meridel.cli.bench.load.LoadPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a merge.
 *
 * @param emptyMessagesPerSide the {@link EmptyBacklog}, which precedes {@code messagesPerSide}
 * @param links one for each pair of sites
 * @param slowSubscriberRates messages a second, by server
 */
record MergeScenario(
    List<String> firstSide,
    List<String> secondSide,
    long messagesPerSide,
    long emptyMessagesPerSide,
    long rttMillis,
    List<Link> links,
    @Nullable String slowMember,
    Map<String, Integer> slowSubscriberRates) {
  /** The slow member is a side of its own: live latency is that between the other servers. */
  LoadPlan.Split createSplit() {
    return new LoadPlan.Split(
        0,
        MergeRun.HEAL_SECOND,
        slowMember == null ? List.of(firstSide) : List.of(List.of(slowMember), firstSide));
  }

  long countBacklog() {
    return messagesPerSide + emptyMessagesPerSide;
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
    return links.stream()
        .filter(link -> isOnFirstSide(link.first) != isOnFirstSide(link.second))
        .mapToDouble(
            link -> link.bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : link.bytesPerSecond)
        .sum();
  }

  /** The cap in each direction between two sites; 0 is unlimited. */
  record Link(String first, String second, long bytesPerSecond) {}
}
