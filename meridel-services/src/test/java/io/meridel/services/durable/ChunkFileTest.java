package io.meridel.services.durable;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.storage.LogFixture;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChunkFileTest {
  private static final long FILE_ID = 7;

  /** Releases up to 0.3.0 wrote an index of any size as one block. */
  @ParameterizedTest
  @CsvSource({"3, false", "1000, false", "1000, true"})
  void indexIsReadWholeAndByFilter(int filterCount, boolean isOneBlock) {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    SpillFiles files = fixture.log.getSpillFiles();
    List<ChunkIndex.Matches> matches =
        LongStream.rangeClosed(1, filterCount)
            .mapToObj(n -> new ChunkIndex.Matches("crew/" + n, Frontier.of(1, n), n, List.of(n)))
            .toList();
    List<ChunkIndex.Duplicate> duplicates =
        List.of(new ChunkIndex.Duplicate(2, 5, new MessageId(ProducerId.createControl(3), 4)));
    ChunkIndex index = new ChunkIndex(9, 100, matches, duplicates);
    AtomicLong rootOffset = new AtomicLong();
    files.writeFile(
        FILE_ID,
        writer ->
            isOneBlock
                ? writer.appendBlock(ChunkIndex.CODEC.encode(index))
                : ChunkFile.writeIndex(files, FILE_ID, index, writer).file().location.indexOffset(),
        rootOffset::set);
    fixture.drainEvents();

    ChunkFile.Indexed read =
        ChunkFile.readIndex(files, new JournalRecord.SpillFile(FILE_ID, rootOffset.get()))
            .orElseThrow();

    assertThat(read.index())
        .usingRecursiveComparison()
        .comparingOnlyFields("id", "messageBytes")
        .isEqualTo(index);
    assertThat(read.index().matches()).containsExactlyInAnyOrderElementsOf(matches);
    assertThat(read.file().readDuplicates()).contains(duplicates);
    assertThat(read.file().readMatches(List.of("crew/2", "other")))
        .contains(List.of(matches.get(1)));
  }
}
