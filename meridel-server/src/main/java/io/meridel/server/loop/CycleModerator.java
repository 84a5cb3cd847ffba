package io.meridel.server.loop;

/**
 * Limits the rate of the node's cycles, so that tasks collect under load. Every cycle wakes the
 * disk's and the sockets' threads, and those wake-ups are most of the CPU time that is not copying.
 * See journal/cycle-moderation.md.
 */
final class CycleModerator {
  static final long MIN_INTERVAL_MICROS = 500;
  private static final long MAX_INTERVAL_MICROS = 6500;
  private static final long INTERVAL_PER_REMOTE_SITE_MICROS = 500;

  /** A shorter sleep costs as much as the cycle that it saves, and only delays a lone client. */
  private static final long MIN_EFFECTIVE_INTERVAL_MICROS = 150;

  /** With longer intervals, one cycle's traffic would not fit the windows of the other threads. */
  private static final long MAX_TRAFFIC_INTERVAL_MICROS = 2000;

  /** Each microsecond of the interval stands for this many appended bytes a second. */
  private static final long BYTE_RATE_PER_INTERVAL_MICRO = 300_000;

  /** The traffic of a cycle at the longest interval for traffic, which fits those windows. */
  private static final long MAX_CYCLE_BYTES =
      MAX_TRAFFIC_INTERVAL_MICROS
          * MAX_TRAFFIC_INTERVAL_MICROS
          * BYTE_RATE_PER_INTERVAL_MICRO
          / 1_000_000;

  /** The mean wake-up latency on a host with an idle core is lower. */
  private static final long IDLE_WAKE_UP_LATENCY_MICROS = 200;

  private static final int INTERVAL_PER_WAKE_UP_LATENCY = 32;
  private static final long MAX_CONTENDED_INTERVAL_MICROS = 12_000;

  /** Bounds a cycle's traffic far below the windows of the other threads. */
  private static final long MAX_CONTENDED_CYCLE_BYTES = 300_000;

  private static final double WAKE_UP_SAMPLE_WEIGHT = 1.0 / 64;

  private static final long RATE_SAMPLE_MICROS = 250_000;

  /** This many cycles are not delayed after a pause, which keeps an idle server's latency. */
  private static final int BURST_CYCLE_COUNT = 16;

  private final long minIntervalMicros;
  private long loadIntervalMicros;
  private long maxIntervalMicros = Long.MAX_VALUE;
  private long nextCycleMicros;
  private long sampledMicros;
  private long sampledBytes;
  private double wakeUpLatencyMicros;

  CycleModerator(long minIntervalMicros) {
    this.minIntervalMicros = minIntervalMicros;
  }

  /**
   * Each site's streams cause cycles of their own. Their batches already wait six times this long
   * to be sealed, so longer intervals add little latency.
   */
  static long computeMinIntervalMicros(int siteCount) {
    return Math.clamp(
        (siteCount - 1) * INTERVAL_PER_REMOTE_SITE_MICROS,
        MIN_INTERVAL_MICROS,
        MAX_INTERVAL_MICROS);
  }

  /**
   * Notes by how much a delay overran, which is the time that the thread waited for a processor.
   * One pause of the process counts no more than a short wait.
   */
  void recordWakeUpLatency(long latencyMicros) {
    wakeUpLatencyMicros +=
        WAKE_UP_SAMPLE_WEIGHT
            * (Math.clamp(latencyMicros, 0, MAX_CONTENDED_INTERVAL_MICROS / 2)
                - wakeUpLatencyMicros);
  }

  /**
   * Notes the end of a cycle and the total bytes of the log. Returns the delay of the next cycle.
   * {@code batchingFactor} scales the shortest interval.
   */
  long finishCycle(long nowMicros, long appendedBytes, double batchingFactor) {
    if (nowMicros - sampledMicros >= RATE_SAMPLE_MICROS) {
      long bytesPerSecond =
          (appendedBytes - sampledBytes) * 1_000_000 / (nowMicros - sampledMicros);
      loadIntervalMicros =
          Math.max(
              computeContendedIntervalMicros(bytesPerSecond),
              Math.min(MAX_TRAFFIC_INTERVAL_MICROS, bytesPerSecond / BYTE_RATE_PER_INTERVAL_MICRO));
      maxIntervalMicros =
          Math.max(
              MAX_TRAFFIC_INTERVAL_MICROS,
              MAX_CYCLE_BYTES * 1_000_000 / Math.max(1, bytesPerSecond));
      sampledMicros = nowMicros;
      sampledBytes = appendedBytes;
    }
    long intervalMicros =
        Math.min(
            maxIntervalMicros,
            Math.max(loadIntervalMicros, (long) (batchingFactor * minIntervalMicros)));
    intervalMicros = intervalMicros < MIN_EFFECTIVE_INTERVAL_MICROS ? 0 : intervalMicros;
    nextCycleMicros =
        Math.clamp(nextCycleMicros, nowMicros - BURST_CYCLE_COUNT * intervalMicros, nowMicros)
            + intervalMicros;
    return Math.max(0, nextCycleMicros - nowMicros);
  }

  /** On a host that is short of processor time, fewer cycles shorten every thread's wait. */
  private long computeContendedIntervalMicros(long bytesPerSecond) {
    return Math.min(
        INTERVAL_PER_WAKE_UP_LATENCY * ((long) wakeUpLatencyMicros - IDLE_WAKE_UP_LATENCY_MICROS),
        Math.min(
            MAX_CONTENDED_INTERVAL_MICROS,
            MAX_CONTENDED_CYCLE_BYTES * 1_000_000 / Math.max(1, bytesPerSecond)));
  }
}
