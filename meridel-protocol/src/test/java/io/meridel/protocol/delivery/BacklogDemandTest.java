package io.meridel.protocol.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.LogFixture;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogDemandTest {
  private static final int MESSAGE_BYTES = 1000;
  private static final double MESSAGE_WORK = BacklogDemand.computeWork(MESSAGE_BYTES, 1, 1);

  private final BacklogDemand demand = new BacklogDemand();
  private final StreamTable streams = createStreamTable();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfEitherKindOfStreamHasADeadline(boolean sideStream) {
    StreamState stream = createStream(sideStream);
    streams.advanceKnown(stream, 48_000);

    assertThat(sampleRequiredRate(stream, 0)).isCloseTo(100, within(0.01));
  }

  @Test
  void newsOfBacklogIsNoGrowth() {
    StreamState stream = createStream(false);
    sampleRequiredRate(stream, 0);

    assertThat(sampleRequiredRate(stream, 48_000)).isCloseTo(100, within(0.01));
    assertThat(sampleRequiredRate(stream, 0)).isCloseTo(100, within(0.01));
  }

  @Test
  void requiredRateExceedsTheGrowthByHalf() {
    StreamState stream = createStream(false);
    sampleRequiredRate(stream, 0);
    sampleRequiredRate(stream, 1000);

    assertThat(sampleRequiredRate(stream, 1000)).isCloseTo(1500, within(0.01));
  }

  /** Returns the messages a second that end the merge in 480 s, after a second of growth. */
  private double sampleRequiredRate(StreamState stream, long addedCount) {
    demand.recordBatches(stream, MESSAGE_BYTES, 1, 1);
    streams.advanceKnown(stream, stream.getKnown() + addedCount);
    demand.sampleStreams(1, _ -> true);
    return demand.computeRequiredRate(480, 1) / MESSAGE_WORK;
  }

  private static StreamTable createStreamTable() {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    return new StreamTable(fixture.log);
  }

  private StreamState createStream(boolean sideStream) {
    StreamState stream = streams.get(7);
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 2), 1, 1));
    stream.describe(
        new BatchHeader(
            7,
            1,
            1,
            "site1",
            sideStream,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(1L, 2L),
            0,
            runs,
            List.of()));
    return stream;
  }
}
