package io.meridel.testing.simulation;

import java.io.PrintStream;
import java.util.Locale;
import java.util.function.Supplier;

/** The optional event log of a run. Enabling it does not change the run. */
public final class Trace {
  private final EventQueue events;
  private final Level level;
  private final PrintStream output;

  /** Each level includes those before it. */
  public enum Level {
    OFF,
    /** Faults, starts and the servers' notices. */
    FAULTS,
    /** Publishes, outcomes, deliveries and views. */
    CLIENTS,
    /** Connections and frames. */
    FRAMES
  }

  Trace(EventQueue events, Level level, PrintStream output) {
    this.events = events;
    this.level = level;
    this.output = output;
  }

  void record(Level eventLevel, String actor, Supplier<String> description) {
    if (eventLevel.compareTo(level) <= 0) {
      output.printf(
          Locale.ROOT, "%10.6f %-9s %s%n", events.getNowMicros() / 1e6, actor, description.get());
    }
  }
}
