package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A window in front of a queue, with a rate limit of 10 bytes a millisecond that never adapts. */
class DeliveryWindowTest {
  private static final int OFFERED_BYTES_PER_MILLISECOND = 10;
  private static final int MIN_BYTES_PER_SECOND = 500;

  private final DeliveryWindow window = new DeliveryWindow(300 * MILLISECOND);
  private final ArrayDeque<Long> admissionTimes = new ArrayDeque<>();
  private long now;

  private record Interval(int admittedBytes, long maxLagMicros) {}

  @Test
  void lagIsBoundedAndCapacityIsUsedAtFiveTimesTheCapacity() {
    runFor(3 * SECOND, 2);

    Interval interval = runFor(10 * SECOND, 2);

    assertThat(interval.maxLagMicros()).isLessThan(450 * MILLISECOND);
    assertThat(interval.admittedBytes()).isGreaterThan(19_500);
  }

  @Test
  void stallStopsAdmissionAndLeavesNoLimit() {
    runFor(2 * SECOND, 100);

    assertThat(runFor(2 * SECOND, 0).admittedBytes()).isLessThan(4000);
    assertThat(runFor(SECOND, 100).admittedBytes()).isGreaterThan(9500);
  }

  private Interval runFor(long micros, int capacityBytesPerMillisecond) {
    int admittedBytes = 0;
    long maxLagMicros = 0;
    for (long end = now + micros; now < end; now += MILLISECOND) {
      long lagMicros = admissionTimes.isEmpty() ? 0 : now - admissionTimes.element();
      maxLagMicros = Math.max(maxLagMicros, lagMicros);
      window.update(now, lagMicros, MIN_BYTES_PER_SECOND);
      for (int count = 0; count < OFFERED_BYTES_PER_MILLISECOND && window.isOpen(); count++) {
        window.addBytes(1);
        admissionTimes.add(now);
        admittedBytes++;
      }
      for (int count = 0; count < capacityBytesPerMillisecond; count++) {
        admissionTimes.poll();
      }
    }
    return new Interval(admittedBytes, maxLagMicros);
  }
}
