package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the members that a leader ejects from their roles: those whose delay is high and several
 * times the median. It ejects at most a tenth of the group, and at least one. If more are slow, the
 * site is overloaded, and moving their roles would only slow the rest.
 */
final class OutlierDetector {
  /** Longer than a failover, so that the children of a failed parent keep their roles. */
  static final long MIN_OUTLIER_DELAY_MICROS = SECOND;

  private static final int OUTLIER_FACTOR = 3;
  private static final int MEMBERS_PER_EJECTION = 10;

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
   * @param delayMicros the time that the member adds to a delivery
   * @param markedEjected whether it regards itself as ejected, perhaps by an earlier leader
   */
  record Sample(long server, long delayMicros, Priority priority, boolean markedEjected) {}

  private static final class History {
    long holdDownMicros;
    long outlierAt;
  }

  private final Map<Long, History> histories = new HashMap<>();
  private Set<Long> ejected = Set.of();
  private long medianDelayMicros;

  boolean isEjected(long server) {
    return ejected.contains(server);
  }

  /** Returns whether most members are slow. */
  boolean isOverloaded() {
    return medianDelayMicros >= MIN_OUTLIER_DELAY_MICROS;
  }

  /** Takes one sample of each member. */
  void update(List<Sample> samples, long now) {
    histories.values().removeIf(history -> now - history.outlierAt > 2 * MAX_HOLD_DOWN_MICROS);
    long[] delays = samples.stream().mapToLong(Sample::delayMicros).sorted().toArray();
    medianDelayMicros = delays[(delays.length - 1) / 2];
    long thresholdMicros = Math.max(MIN_OUTLIER_DELAY_MICROS, OUTLIER_FACTOR * medianDelayMicros);
    List<Sample> candidates =
        samples.stream()
            .filter(sample -> sample.delayMicros() >= thresholdMicros || isHeldDown(sample, now))
            .sorted(
                Comparator.comparing((Sample sample) -> sample.delayMicros() < thresholdMicros)
                    .thenComparing(Sample::priority)
                    .thenComparing(sample -> !isEjected(sample.server()))
                    .thenComparingLong(sample -> -sample.delayMicros()))
            .toList();
    Set<Long> selected = new HashSet<>();
    int remainingCount = Math.max(1, samples.size() / MEMBERS_PER_EJECTION);
    for (Sample sample : candidates) {
      boolean outlier = sample.delayMicros() >= thresholdMicros;
      if ((outlier && sample.priority() == Priority.FAILED) || remainingCount-- > 0) {
        selected.add(sample.server());
        if (outlier || !histories.containsKey(sample.server())) {
          extendHoldDown(sample.server(), samples.size(), now);
        }
      }
    }
    ejected = selected;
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
