package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The step response of paced senders on one link with a round trip of 80 ms. */
final class LinkControllerTest {
  private static final long ROUND_TRIP_MICROS = 80 * MILLISECOND;
  private static final long STEP_MICROS = 100;
  private static final int BATCH_BYTES = 128 << 10;

  private long now;
  private long linkIdleAt;
  private long maxDelayMicros;

  private record Transfer(long sentAt, long delayMicros, long acknowledgedAt) {}

  private record Response(double utilization, long maxDelayMillis) {}

  private final class Sender {
    final LinkController controller = new LinkController(false);
    final ArrayDeque<Transfer> inFlight = new ArrayDeque<>();
    long nextSendAt;
    long acknowledgedBytes;

    void runStep(double bytesPerSecond) {
      while (!inFlight.isEmpty() && inFlight.element().acknowledgedAt() <= now) {
        Transfer batch = inFlight.remove();
        acknowledgedBytes += BATCH_BYTES;
        controller.update(
            now,
            new LinkController.Arrival(BATCH_BYTES, now - batch.sentAt()),
            batch.delayMicros(),
            ROUND_TRIP_MICROS + batch.delayMicros());
      }
      double windowCount = controller.getWindowBytes() / BATCH_BYTES;
      while (inFlight.size() < windowCount && nextSendAt <= now) {
        long delay = Math.max(0, linkIdleAt - now);
        maxDelayMicros = Math.max(maxDelayMicros, delay);
        linkIdleAt = now + delay + (long) (BATCH_BYTES * SECOND / bytesPerSecond);
        inFlight.add(new Transfer(now, delay, linkIdleAt + ROUND_TRIP_MICROS));
        nextSendAt =
            Math.max(nextSendAt, now - STEP_MICROS) + (long) (ROUND_TRIP_MICROS / windowCount);
      }
      controller.markLimiting(now);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {25e6, 1e9})
  void followsLinkThatNarrowsAndRecovers(double capacity) {
    List<Sender> senders = List.of(new Sender());

    assertThat(runSeconds(3, capacity, senders).maxDelayMillis()).isLessThan(150);
    Response steady = runSeconds(10, capacity, senders);
    assertThat(steady.utilization()).isGreaterThan(0.95);
    assertThat(steady.maxDelayMillis()).isLessThan(60);

    assertThat(runSeconds(2, capacity / 2, senders).maxDelayMillis()).isLessThan(200);
    assertThat(runSeconds(2, capacity / 2, senders).maxDelayMillis()).isLessThan(60);
    runSeconds(1, capacity, senders);
    assertThat(runSeconds(2, capacity, senders).utilization()).isGreaterThan(0.95);
  }

  private Response runSeconds(int seconds, double bytesPerSecond, List<Sender> senders) {
    long startBytes = sumAcknowledgedBytes(senders);
    maxDelayMicros = 0;
    for (long end = now + seconds * SECOND; now < end; now += STEP_MICROS) {
      senders.forEach(sender -> sender.runStep(bytesPerSecond));
    }
    return new Response(
        (sumAcknowledgedBytes(senders) - startBytes) / bytesPerSecond / seconds,
        maxDelayMicros / MILLISECOND);
  }

  private static long sumAcknowledgedBytes(List<Sender> senders) {
    return senders.stream().mapToLong(sender -> sender.acknowledgedBytes).sum();
  }
}
