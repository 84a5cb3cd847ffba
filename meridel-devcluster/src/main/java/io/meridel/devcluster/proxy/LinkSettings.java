package io.meridel.devcluster.proxy;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The properties of the link between two sites, which apply to each direction separately.
 *
 * @param bytesPerSecond the bandwidth that all connections share; 0 is unlimited
 * @param queueMicros the queueing delay at which the bottleneck stops taking more from a connection
 * @param meanBytesBetweenResets the mean of the random offset at which a connection is reset; 0 is
 *     never
 */
public record LinkSettings(
    long rttMicros, long bytesPerSecond, long queueMicros, long meanBytesBetweenResets) {
  public static final LinkSettings UNIMPAIRED = new LinkSettings(0, 0, 100_000, 0);

  public LinkSettings withRtt(Duration rtt) {
    return new LinkSettings(
        TimeUnit.MICROSECONDS.convert(rtt), bytesPerSecond, queueMicros, meanBytesBetweenResets);
  }

  public LinkSettings withBandwidth(long newBytesPerSecond) {
    return new LinkSettings(rttMicros, newBytesPerSecond, queueMicros, meanBytesBetweenResets);
  }

  public LinkSettings withQueue(Duration queue) {
    return new LinkSettings(
        rttMicros, bytesPerSecond, TimeUnit.MICROSECONDS.convert(queue), meanBytesBetweenResets);
  }

  public LinkSettings withResets(long meanBytes) {
    return new LinkSettings(rttMicros, bytesPerSecond, queueMicros, meanBytes);
  }
}
