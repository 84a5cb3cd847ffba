package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.LogFixture;
import org.junit.jupiter.api.Test;

class BacklogStreamsTest {
  private boolean awaitsArrival = true;
  private boolean hasBacklog = true;

  @Test
  void streamIsDistantOnlyWhileItsHeldBatchHasLongAwaitedAnArrival() {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    StreamTable streams = new StreamTable(fixture.log);
    StreamState stream = streams.get(7);
    BacklogStreams backlogStreams = new BacklogStreams(_ -> hasBacklog, _ -> awaitsArrival);
    backlogStreams.onStreamChanged(stream);

    backlogStreams.tick(0);
    assertThat(stream.isDistant()).as("with no held batch").isFalse();

    streams.advanceReceived(stream, 10);
    backlogStreams.tick(SECOND);
    assertThat(stream.isDistant()).isTrue();
    assertThat(backlogStreams.getNearCount()).isZero();

    awaitsArrival = false;
    backlogStreams.tick(2 * SECOND);
    awaitsArrival = true;
    backlogStreams.tick(3 * SECOND);
    assertThat(stream.isDistant()).as("1 s after its predecessors had arrived").isFalse();
    assertThat(backlogStreams.getNearCount()).isOne();

    backlogStreams.tick(5 * SECOND);
    assertThat(stream.isDistant()).isTrue();

    hasBacklog = false;
    backlogStreams.tick(6 * SECOND);
    assertThat(stream.isDistant()).as("after the merge").isFalse();
  }
}
