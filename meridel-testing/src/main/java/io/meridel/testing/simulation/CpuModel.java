package io.meridel.testing.simulation;

/**
 * The time that a server's protocol thread spends on each kind of work. See
 * journal/simulated-cpu.md for the calibration.
 *
 * @param cycleNanos the fixed cost of a cycle
 * @param taskNanos the cost of a client's request or of a completion of the disk or the encoder
 * @param frameNanos the cost of sending a frame, and of receiving one beyond {@code taskNanos}
 * @param kibibyteNanos the cost of 1,024 bytes of frames that are sent or received
 * @param visitNanos the cost of a frontier entry or a stream that the cycle visits
 * @param readNanos the time for which a synchronous read blocks the thread
 * @param minCycleIntervalMicros the least time between the starts of two cycles
 */
public record CpuModel(
    long cycleNanos,
    long taskNanos,
    long frameNanos,
    long kibibyteNanos,
    long visitNanos,
    long readNanos,
    long minCycleIntervalMicros) {
  /** Work takes no time. */
  public static final CpuModel UNLIMITED = new CpuModel(0, 0, 0, 0, 0, 0, 0);

  public static final CpuModel CALIBRATED =
      new CpuModel(110_000, 8_000, 10_000, 100, 5, 75_000, 1000);

  /** Returns the model of a processor that takes {@code factor} times as long. */
  public CpuModel multiplyCosts(int factor) {
    return new CpuModel(
        factor * cycleNanos,
        factor * taskNanos,
        factor * frameNanos,
        factor * kibibyteNanos,
        factor * visitNanos,
        readNanos,
        minCycleIntervalMicros);
  }

  public CpuModel withMinCycleInterval(long micros) {
    return new CpuModel(
        cycleNanos, taskNanos, frameNanos, kibibyteNanos, visitNanos, readNanos, micros);
  }
}
