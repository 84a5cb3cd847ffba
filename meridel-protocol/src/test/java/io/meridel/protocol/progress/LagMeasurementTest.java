package io.meridel.protocol.progress;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.ProgressRow;
import org.junit.jupiter.api.Test;

/** A stream grows by one message in each step, and this server delivers it some steps later. */
class LagMeasurementTest {
  private static final long STEP_MICROS = 100 * MILLISECOND;

  private final StreamTable streams = TestStreams.createTable();
  private final StreamState stream = streams.get(1);
  private final ProgressTable remote = new ProgressTable();
  private final ProgressReplica replica = new ProgressReplica(streams, _ -> {});
  private final ReplicationLagProbe probe = new ReplicationLagProbe(streams);
  private boolean live = true;
  private final DeliveryLagMeter meter = new DeliveryLagMeter(streams, _ -> live);
  private long step;
  private long lagMicros;

  @Test
  void deliveryLagFollowsAStepUpAndDownWithoutDelay() {
    runSteps(20, 8);
    assertThat(lagMicros).isEqualTo(7 * STEP_MICROS);
    runSteps(1, 2);
    assertThat(lagMicros).isEqualTo(STEP_MICROS);
  }

  @Test
  void backlogIsNoDeliveryLag() {
    live = false;
    runSteps(20, 8);
    assertThat(lagMicros).isZero();
  }

  @Test
  void unobtainableMessageIsNoDeliveryLag() {
    streams.advanceKnown(stream, 5);
    assertThat(meter.measureLagMicros(remote, STEP_MICROS, 0)).isZero();
    assertThat(meter.measureLagMicros(remote, STEP_MICROS, STEP_MICROS - 1)).isPositive();
    assertThat(meter.measureLagMicros(remote, STEP_MICROS, STEP_MICROS)).isZero();
  }

  @Test
  void syncStateHasHysteresis() {
    runSteps(100, 20);
    assertThat(probe.isInSync()).isFalse();
    runSteps(10, 4);
    assertThat(probe.isInSync()).isTrue();
    runSteps(100, 20);
    assertThat(probe.isInSync()).isTrue();
    runSteps(100, 40);
    assertThat(probe.isInSync()).isFalse();
  }

  private void runSteps(int count, int lagSteps) {
    for (long end = step + count; step < end; ) {
      long now = ++step * STEP_MICROS;
      remote.put(ProgressRow.of(1, step, step, step, true));
      replica.apply(remote.createDelta(ProgressDelta.FULL_STATE));
      streams.advanceKnown(stream, step);
      stream.advanceDelivered(step - lagSteps);
      probe.update(replica, now);
      lagMicros = meter.measureLagMicros(remote, STEP_MICROS, now);
    }
  }
}
