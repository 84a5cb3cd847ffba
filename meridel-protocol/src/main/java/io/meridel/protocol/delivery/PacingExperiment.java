package io.meridel.protocol.delivery;

/** Changes the setting of the merge rate every 20 s from a Unix time that a property names. */
final class PacingExperiment {
  enum Setting {
    STEADY_MINIMUM,
    LOW_TARGETS,
    MINIMUM_ONLY,
    FAST_MINIMUM
  }

  private static final long START_SECOND = Long.getLong("meridel.experiment", Long.MAX_VALUE);

  private PacingExperiment() {}

  static Setting getSetting() {
    long seconds = Math.max(0, System.currentTimeMillis() / 1000 - START_SECOND);
    return Setting.values()[(int) (seconds / 20 % Setting.values().length)];
  }
}
