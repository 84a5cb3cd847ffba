package io.meridel.protocol.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.LogFixture;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamGrantTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfEitherKindOfStreamHasADeadline(boolean sideStream) {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    StreamTable streams = new StreamTable(fixture.log);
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
    streams.advanceKnown(stream, 48_000);

    assertThat(new StreamGrant(stream).computeRequiredRate(480, 1)).isEqualTo(100);
  }
}
