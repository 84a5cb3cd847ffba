package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.StreamArchive;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RollPolicyTest {
  private final StreamTable streams =
      new StreamTable(
          new StreamArchive() {
            @Override
            public byte[] readArchivedStream(long stream) {
              return new byte[0];
            }

            @Override
            public void archiveStream(long stream, byte[] state) {}
          });

  @Test
  void silentSitesCauseNoRoll() {
    assertThat(findRollTimeMicros(createIdleStreams(13, 13, false))).isEmpty();
  }

  @Test
  void replacedStreamsCauseARollWithinTwoSamples() {
    assertThat(findRollTimeMicros(createIdleStreams(10, 2, false)).orElseThrow())
        .isBetween(4 * SECOND, 13 * SECOND);
  }

  @Test
  void completeSideStreamsCauseARollAtOnce() {
    assertThat(findRollTimeMicros(createIdleStreams(8, 8, true))).hasValue(0);
  }

  private OptionalLong findRollTimeMicros(Frontier dependencies) {
    RollPolicy policy = new RollPolicy(streams, new SplittableRandom(1));
    return LongStream.iterate(0, now -> now < 60 * SECOND, now -> now + 20 * MILLISECOND)
        .filter(now -> policy.sampleDependencies(dependencies, now))
        .findFirst();
  }

  private Frontier createIdleStreams(int streamCount, int siteCount, boolean sideStream) {
    Frontier frontier = Frontier.EMPTY;
    for (long id = 1; id <= streamCount; id++) {
      List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, id), 1, 1));
      streams
          .get(id)
          .describe(
              new BatchHeader(
                  id,
                  1,
                  1,
                  "site" + id % siteCount,
                  sideStream,
                  1,
                  List.of(),
                  0,
                  Frontier.EMPTY,
                  List.of(),
                  0,
                  runs,
                  List.of()));
      streams.advanceReceived(streams.get(id), 1);
      frontier = frontier.advance(id, 1);
    }
    return frontier;
  }
}
