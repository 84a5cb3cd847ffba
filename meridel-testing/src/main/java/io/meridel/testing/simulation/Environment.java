package io.meridel.testing.simulation;

import io.meridel.checker.PromiseChecks;
import io.meridel.checker.Violation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What all parts of one run share. {@code random} is the run's only source of randomness. */
record Environment(EventQueue events, SplittableRandom random, Trace trace, Counters counters) {
  /** Ends the run at the first violation, while the state that caused it can still be dumped. */
  static final Consumer<Violation> FAIL =
      violation -> {
        throw new PromiseViolatedError(violation);
      };

  static final PromiseChecks CHECKS = new PromiseChecks(FAIL);

  long getNowMicros() {
    return events.getNowMicros();
  }

  void schedule(long delayMicros, Runnable action) {
    events.schedule(delayMicros, action);
  }

  boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws uniformly from {@code min} to {@code max}, both included. */
  long drawBetween(long min, long max) {
    return random.nextLong(min, max + 1);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Fails the run unless a contract of the node's interface holds. */
  static void require(boolean condition, Supplier<String> problem) {
    if (!condition) {
      throw new AssertionError(problem.get());
    }
  }
}
