package io.meridel.loadgen.load;

/**
 * The resource use of one server: cumulative in a sample, and over the measured time in a record.
 */
public record ServerCounters(
    long cpuMicros,
    long sentBytes,
    long receivedBytes,
    long wideAreaReceivedBytes,
    long peakHeapBytes) {
  public static final ServerCounters ZERO = new ServerCounters(0, 0, 0, 0, 0);

  /**
   * Adds the growth from {@code previous} to {@code current}, across a restart of the server too.
   */
  ServerCounters addGrowth(ServerCounters previous, ServerCounters current) {
    boolean hasRestarted =
        current.cpuMicros < previous.cpuMicros || current.receivedBytes < previous.receivedBytes;
    ServerCounters base = hasRestarted ? ZERO : previous;
    return new ServerCounters(
        cpuMicros + current.cpuMicros - base.cpuMicros,
        sentBytes + current.sentBytes - base.sentBytes,
        receivedBytes + current.receivedBytes - base.receivedBytes,
        wideAreaReceivedBytes + current.wideAreaReceivedBytes - base.wideAreaReceivedBytes,
        Math.max(peakHeapBytes, current.peakHeapBytes));
  }
}
