package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.Timing;
import java.util.TreeMap;

/**
 * Bounds the bytes that a server has admitted and its view has not delivered, which are those of
 * the last delivery lag. The bound follows what was delivered, so it holds however wrong the rate
 * limit is, and it ends with the lag. See journal/admission.md.
 */
final class DeliveryWindow {
  /** Above 1, so that the window limits no steady state of the rate controller. */
  private static final double MAX_LAG_RATIO = 4.0 / 3;

  private final long targetLagMicros;
  private final TreeMap<Long, Long> admittedBytesByTime = new TreeMap<>();
  private final TreeMap<Long, Long> deliveredBytesByTime = new TreeMap<>();
  private long admittedBytes;
  private long deliveredRate;
  private long maxAdmittedBytes = Long.MAX_VALUE;

  DeliveryWindow(long targetLagMicros) {
    this.targetLagMicros = targetLagMicros;
  }

  void addBytes(int byteCount) {
    admittedBytes += byteCount;
  }

  /** Returns the bytes that were delivered in the last second. */
  long getDeliveredRate() {
    return deliveredRate;
  }

  boolean isOpen() {
    return admittedBytes < maxAdmittedBytes;
  }

  /**
   * {@code minBytesPerSecond} replaces a lower delivery rate, since a lag can have other causes.
   */
  void update(long now, long lagMicros, double minBytesPerSecond) {
    admittedBytesByTime.put(now, admittedBytes);
    admittedBytesByTime.headMap(now - Timing.MAX_MEMBER_LAG_MICROS).clear();
    long deliveredBytes =
        admittedBytesByTime.tailMap(now - Math.max(0, lagMicros)).firstEntry().getValue();
    deliveredBytesByTime.put(now, deliveredBytes);
    deliveredBytesByTime.headMap(now - SECOND).clear();
    deliveredRate = deliveredBytes - deliveredBytesByTime.firstEntry().getValue();
    double bytesPerSecond = Math.max(minBytesPerSecond, (double) deliveredRate);
    maxAdmittedBytes =
        lagMicros <= targetLagMicros
            ? Long.MAX_VALUE
            : deliveredBytes
                + (long) (bytesPerSecond * MAX_LAG_RATIO * (double) targetLagMicros / SECOND);
  }
}
