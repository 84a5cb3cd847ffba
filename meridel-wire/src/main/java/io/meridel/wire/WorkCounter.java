package io.meridel.wire;

/**
 * Counts the frontier entries and streams that each thread visits, which the simulator converts to
 * CPU time. Until {@link #enable} is called, which a server never does, counting is one branch.
 */
public final class WorkCounter {
  private static final ThreadLocal<long[]> VISIT_COUNT = ThreadLocal.withInitial(() -> new long[1]);

  private static boolean enabled;

  private WorkCounter() {}

  /** Starts counting. Each thread that reads its count must call this first. */
  public static void enable() {
    enabled = true;
  }

  public static void addVisits(int count) {
    if (enabled) {
      VISIT_COUNT.get()[0] += count;
    }
  }

  /** Returns the total of the calling thread. */
  public static long getVisitCount() {
    return VISIT_COUNT.get()[0];
  }
}
