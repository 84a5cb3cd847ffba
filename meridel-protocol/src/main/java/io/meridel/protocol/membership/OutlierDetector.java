package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.LoadSignals;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Selects the members that a leader ejects from their roles: those whose lag or mean wait is high
 * and several times the median. It ejects at most a quarter of the group, rounded up. If more are
 * slow, the site is overloaded, and moving their roles would only slow the rest.
 */
final class OutlierDetector {
  /** Longer than a failover, so that the children of a failed parent keep their roles. */
  static final long MIN_OUTLIER_DELAY_MICROS = SECOND;

  /**
   * Backlog yields at about this wait, so a member that limits a merge reaches it. Its lag shows
   * nothing then, since the whole view lags alike.
   */
  private static final long MIN_OUTLIER_WAIT_MICROS = 30 * MILLISECOND;

  private static final int OUTLIER_FACTOR = 3;
  private static final int MEMBERS_PER_EJECTION = 4;

  /** An ejection moves children in many relay trees, so it lasts longer in a larger group. */
  private static final long HOLD_DOWN_PER_MEMBER_MICROS = SECOND / 3;

  private static final int HOLD_DOWN_GROWTH_FACTOR = 4;
  private static final long MAX_HOLD_DOWN_MICROS = 32 * SECOND;

  /** The order in which outliers use up the limit. */
  enum Priority {
    /** The member cannot serve at all, and does not count towards the limit. */
    FAILED,
    IN_SYNC,
    CATCHING_UP
  }

  /**
   * @param lagMicros the member's delivery lag
   * @param waitMicros the mean wait for its protocol thread or disk
   * @param markedEjected whether it regards itself as ejected, perhaps by an earlier leader
   */
  record Sample(
      long server, long lagMicros, long waitMicros, Priority priority, boolean markedEjected) {
    /** Returns the time that the member adds to a delivery. */
    long delayMicros() {
      return Math.max(lagMicros, LoadSignals.CYCLES_PER_DELIVERY * waitMicros);
    }
  }

  private static final class History {
    long holdDownMicros;
    long outlierAt;
  }

  private final Map<Long, History> histories = new HashMap<>();
  private Set<Long> ejected = Set.of();
  private Set<Long> outliers = Set.of();
  private long medianDelayMicros;

  boolean isEjected(long server) {
    return ejected.contains(server);
  }

  /** Returns whether {@code server} was an outlier in the latest samples, even beyond the limit. */
  boolean isOutlier(long server) {
    return outliers.contains(server);
  }

  /** Returns whether most members are slow. */
  boolean isOverloaded() {
    return medianDelayMicros >= MIN_OUTLIER_DELAY_MICROS;
  }

  /** Takes one sample of each member. */
  void update(List<Sample> samples, long now) {
    histories.values().removeIf(history -> now - history.outlierAt > 2 * MAX_HOLD_DOWN_MICROS);
    medianDelayMicros = computeMedian(samples, Sample::delayMicros);
    long maxDelayMicros = Math.max(MIN_OUTLIER_DELAY_MICROS, OUTLIER_FACTOR * medianDelayMicros);
    long maxWaitMicros =
        Math.max(
            MIN_OUTLIER_WAIT_MICROS, OUTLIER_FACTOR * computeMedian(samples, Sample::waitMicros));
    outliers =
        samples.stream()
            .filter(
                sample ->
                    sample.lagMicros() >= maxDelayMicros || sample.waitMicros() >= maxWaitMicros)
            .map(Sample::server)
            .collect(Collectors.toSet());
    List<Sample> candidates =
        samples.stream()
            .filter(sample -> isOutlier(sample.server()) || isHeldDown(sample, now))
            .sorted(
                Comparator.comparing((Sample sample) -> !isOutlier(sample.server()))
                    .thenComparing(Sample::priority)
                    .thenComparing(sample -> !isEjected(sample.server()))
                    .thenComparingLong(sample -> -sample.delayMicros()))
            .toList();
    Set<Long> selected = new HashSet<>();
    int remainingCount = Math.ceilDiv(samples.size(), MEMBERS_PER_EJECTION);
    for (Sample sample : candidates) {
      boolean outlier = isOutlier(sample.server());
      if ((outlier && sample.priority() == Priority.FAILED) || remainingCount-- > 0) {
        selected.add(sample.server());
        if (outlier || !histories.containsKey(sample.server())) {
          extendHoldDown(sample.server(), samples.size(), now);
        }
      }
    }
    ejected = selected;
  }

  private static long computeMedian(List<Sample> samples, ToLongFunction<Sample> value) {
    return samples.stream().mapToLong(value).sorted().toArray()[(samples.size() - 1) / 2];
  }

  private boolean isHeldDown(Sample sample, long now) {
    History history = histories.get(sample.server());
    return history == null
        ? sample.markedEjected()
        : now - history.outlierAt < history.holdDownMicros;
  }

  private void extendHoldDown(long server, int memberCount, long now) {
    History history = histories.computeIfAbsent(server, _ -> new History());
    if (now - history.outlierAt >= history.holdDownMicros) {
      history.holdDownMicros =
          Math.min(
              MAX_HOLD_DOWN_MICROS,
              Math.max(
                  HOLD_DOWN_GROWTH_FACTOR * history.holdDownMicros,
                  memberCount * HOLD_DOWN_PER_MEMBER_MICROS));
    }
    history.outlierAt = now;
  }
}
