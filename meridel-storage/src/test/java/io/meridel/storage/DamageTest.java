package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.storage.simulated.SimulatedDisk.ReadFault;
import io.meridel.wire.Batch;
import io.meridel.wire.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to synced files: segments before and after the checkpoint, and every other file. */
final class DamageTest {
  private static final long STREAM = 5;
  private static final int CHECKPOINTED_COUNT = 50;
  private static final int BATCH_COUNT = 80;
  private static final ProducerId PRODUCER = new ProducerId(1, 2);

  private final LogFixture original = new LogFixture(1);
  private final List<byte[]> journal = new ArrayList<>();

  @BeforeEach
  void writeLog() {
    original.start();
    for (int sequence = 1; sequence <= BATCH_COUNT; sequence++) {
      journal.add(original.createBytes(100));
      original.log.appendJournal(journal.getLast());
      original.log.appendBatch(createBatch(sequence));
      original.log.setProducerMark(PRODUCER, sequence);
      original.drainEvents();
      if (sequence == 20 || sequence == CHECKPOINTED_COUNT) {
        original.writeCheckpoint(new byte[] {1, 2, 3});
      }
    }
  }

  @Test
  void reportsEveryFlippedBitOfABatchAndAcceptsItsRepair() {
    for (int sequence = 1; sequence <= BATCH_COUNT; sequence++) {
      BatchLocation location = original.log.findBatch(STREAM, sequence);
      LogFixture fixture = new LogFixture(original);
      int range = sequence % 2 == 0 ? location.length() : 40;
      fixture.disk.flipBit(
          getFileName(location), location.offset() + fixture.random.nextInt(range), 3);
      assertThat(fixture.inspectDamage()).hasSize(1);
      fixture.start();

      assertThat(listUnreadable(fixture)).containsExactly((long) sequence);
      assertThat(fixture.damagedRanges)
          .containsExactly(new StreamRange(STREAM, sequence, sequence));
      assertThat(fixture.log.findBatch(STREAM, sequence)).isNull();

      fixture.log.appendBatch(createBatch(sequence));
      fixture.drainEvents();
      fixture.restart();
      assertThat(listUnreadable(fixture)).isEmpty();
      fixture.writeCheckpoint(new byte[0]);
      fixture.restart();
      assertThat(listUnreadable(fixture)).isEmpty();
      assertThat(fixture.damagedRanges).isEmpty();
    }
  }

  @Test
  void salvagesTheRecordsAfterADestroyedRecordHeader() {
    for (int sequence = CHECKPOINTED_COUNT + 1; sequence <= BATCH_COUNT; sequence++) {
      BatchLocation location = original.log.findBatch(STREAM, sequence);
      LogFixture fixture = new LogFixture(original);
      fixture.disk.flipBit(getFileName(location), location.offset() - 1 - sequence % 48, 0);
      for (int start = 0; start < 2; start++) {
        fixture.restart();
        assertThat(fixture.unidentifiedDamage)
            .singleElement()
            .asString()
            .contains(getFileName(location));
        assertThat(listUnreadable(fixture)).containsExactly((long) sequence);
        assertThat(fixture.log.getJournalEnd()).isEqualTo(BATCH_COUNT);
      }
    }
  }

  @Test
  void replaysADamagedJournalRecordAsNullUnlessTheIndexHasACopy() {
    for (int sequence : new int[] {10, 60}) {
      BatchLocation location = original.log.findBatch(STREAM, sequence);
      original.disk.flipBit(getFileName(location), location.offset() - RecordHeader.BYTES - 20, 0);
    }
    original.restart();

    assertThat(original.log.readJournal(9)).isEqualTo(journal.get(9));
    assertThat(original.replayedJournal).containsEntry(59L, null).hasSize(30);
    assertThat(original.replayedJournal.get(60L)).isEqualTo(journal.get(60));
  }

  @Test
  void reportsEveryTruncatedOrDeletedSegmentAndContinues() {
    for (SegmentInfo segment : original.log.listSegments()) {
      for (int size : new int[] {-1, 0, 30, 700}) {
        LogFixture fixture = new LogFixture(original);
        String name = FileNames.formatSegment(segment.id(), 0);
        if (size < 0) {
          fixture.disk.deleteFile(name);
        } else {
          fixture.disk.truncateFile(name, size);
        }
        fixture.start();
        List<StreamRange> reportedAtStart = List.copyOf(fixture.damagedRanges);

        List<Long> unreadable = listUnreadable(fixture);
        assertThat(fixture.damagedRanges).isEqualTo(reportedAtStart);
        assertThat(unreadable).isNotEmpty();
        StreamRange range = segment.streams().getFirst();
        for (long sequence : unreadable) {
          assertThat(sequence).isBetween(range.firstSequence(), range.lastSequence());
          assertThat(
                  sequence <= CHECKPOINTED_COUNT
                      ? fixture.isReportedDamaged(STREAM, sequence)
                      : !fixture.unidentifiedDamage.isEmpty())
              .isTrue();
          fixture.log.appendBatch(createBatch(sequence));
        }
        verifyCheckpointedJournal(fixture);
        fixture.writeCheckpoint(new byte[0]);
        fixture.restart();
        assertThat(listUnreadable(fixture)).isEmpty();
        assertThat(fixture.damagedRanges).isEmpty();
        assertThat(fixture.unidentifiedDamage).isEmpty();
      }
    }
  }

  @Test
  void reportsASegmentThatIsLostTogetherWithItsIndex() {
    StreamRange range = original.log.listSegments().getFirst().streams().getFirst();
    original.disk.deleteFile(original.listFiles(".index").getFirst());
    original.disk.deleteFile(original.listFiles(".segment").getFirst());
    original.restart();

    assertThat(original.damagedRanges).containsExactly(range);
    assertThat(original.log.readJournal(0)).isNull();
  }

  @Test
  void rebuildsEachOtherFileOrRefusesToStartWithItsName() {
    for (Map.Entry<String, Long> file : original.disk.listFiles().entrySet()) {
      String name = file.getKey();
      for (int variant = 0; variant < 30 && !name.endsWith(".segment"); variant++) {
        LogFixture fixture = new LogFixture(original);
        long offset = fixture.random.nextLong(file.getValue());
        switch (variant) {
          case 0 -> fixture.disk.deleteFile(name);
          case 1 -> fixture.disk.truncateFile(name, 0);
          case 2, 3, 4 -> fixture.disk.truncateFile(name, offset);
          default -> fixture.disk.flipBit(name, offset, variant % 8);
        }
        if (name.endsWith(".index")) {
          verifyRebuild(fixture);
        } else {
          assertThatThrownBy(fixture::start)
              .isInstanceOf(DiskException.class)
              .hasMessageContaining(name);
          assertThat(fixture.listFiles(".segment")).isEqualTo(original.listFiles(".segment"));
        }
      }
    }
  }

  @Test
  void scrubFindsDamageThatNobodyReads() {
    BatchLocation location = original.log.findBatch(STREAM, 30);
    original.disk.flipBit(getFileName(location), location.offset() + 500, 0);
    scrubAll(original);

    assertThat(original.damagedRanges).containsExactly(new StreamRange(STREAM, 30, 30));
  }

  @Test
  void compactionReportsADamagedBatchAndDoesNotCopyIt() {
    BatchLocation location = original.log.findBatch(STREAM, 3);
    original.disk.flipBit(getFileName(location), location.offset() + 500, 0);
    original.log.compactSegment(location.segment(), _ -> true, _ -> {});
    original.drainEvents();

    assertThat(original.damagedRanges).containsExactly(new StreamRange(STREAM, 3, 3));
    assertThat(listUnreadable(original)).containsExactly(3L);

    original.log.appendBatch(createBatch(3));
    assertThat(compactSegment(original, location.segment())).isTrue();

    assertThat(listUnreadable(original)).isEmpty();
    assertThat(original.inspectDamage()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({".segment, false", ".segment, true", "segment|index, true"})
  void compactionDuringReadOutageLosesNoBatch(String namePattern, boolean silent) {
    long segment = original.log.findBatch(STREAM, 3).segment();
    original.disk.setReadFault(ReadFault.createOutage(namePattern, silent));
    assertThat(compactSegment(original, segment)).isFalse();
    assertThat(original.listFiles(".segment")).noneMatch(name -> name.contains("-"));

    original.disk.setReadFault(null);
    original.log.rereadDamaged(new StreamRange(STREAM, 1, BATCH_COUNT), (_, _) -> {}, () -> {});
    original.drainEvents();

    assertThat(compactSegment(original, segment)).isTrue();
    assertThat(listUnreadable(original)).isEmpty();
  }

  @Test
  void checkpointDuringSilentReadOutageLosesNoBatch() {
    original.writeCheckpoint(new byte[0]);
    original.disk.setReadFault(ReadFault.createOutage("segment|index", true));
    original.writeCheckpoint(new byte[0]);
    original.disk.setReadFault(null);

    for (int count = 0; count < 2; count++) {
      original.restart();
      assertThat(listUnreadable(original)).isEmpty();
      original.writeCheckpoint(new byte[0]);
    }
    assertThat(original.inspectDamage()).isEmpty();
  }

  @Test
  void rebuildsAnUnreadableIndex() {
    String name = original.listFiles(".index").getFirst();
    original.disk.setReadFault(ReadFault.createOutage(name, false));
    verifyRebuild(original);
    assertThat(original.listFiles(".index")).doesNotContain(name);
  }

  /** No sector is taken for a torn tail or a spare, so all is there again when it can be read. */
  @Test
  void startsWithAnyUnreadableSectorAndOverwritesNothing() {
    for (String name : original.listFiles(".segment")) {
      for (int offset = 0; offset < LogFixture.SEGMENT_BYTES; offset += 4096) {
        LogFixture fixture = new LogFixture(original);
        fixture.disk.setReadFault(new ReadFault(name, offset, 4096, false));
        fixture.start();
        List<Long> unreadable = listUnreadable(fixture);
        assertThat(unreadable).hasSizeLessThan(7);
        assertThat(fixture.damagedRanges.isEmpty() && fixture.unidentifiedDamage.isEmpty())
            .as("nothing is reported for %s", unreadable)
            .isIn(false, unreadable.isEmpty());
        fixture.log.appendBatch(LogFixture.createBatch(STREAM + 1, 1, 1, 8000));
        fixture.drainEvents();

        fixture.disk.setReadFault(null);
        fixture.restart();
        assertThat(listUnreadable(fixture)).as("%s at %d", name, offset).isEmpty();
      }
    }
  }

  @Test
  void refusesToStartDuringReadOutage() {
    original.disk.setReadFault(ReadFault.createOutage(".segment", false));
    assertThatThrownBy(original::restart).hasMessageContaining(".segment");

    original.disk.setReadFault(null);
    original.restart();
    assertThat(listUnreadable(original)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {CHECKPOINTED_COUNT, BATCH_COUNT})
  void scrubFindsDamageInSegmentsThatNoCheckpointHasPassed(int sequence) {
    BatchLocation location = original.log.findBatch(STREAM, sequence);
    original.disk.flipBit(getFileName(location), location.offset() + 500, 0);

    scrubAll(original);

    assertThat(original.damagedRanges).containsExactly(new StreamRange(STREAM, sequence, sequence));
  }

  @Test
  void scrubContinuesAfterEachRestart() {
    BatchLocation location = original.log.findBatch(STREAM, CHECKPOINTED_COUNT - 1);
    original.disk.flipBit(getFileName(location), location.offset() + 500, 0);

    for (int start = 0; start < 5 && original.damagedRanges.isEmpty(); start++) {
      original.disk.killProcess();
      original.start();
      for (int step = 0; step < 2; step++) {
        original.log.scrub(Long.MAX_VALUE, () -> {});
        original.drainEvents();
      }
    }

    assertThat(original.damagedRanges).containsExactly(location.getRange());
  }

  @Test
  void runningLogServesADamagedCheckpointFromMemoryAndRepairsItsFile() {
    original.restart();
    original.disk.flipBit(original.listFiles(".checkpoint").getFirst(), 5, 0);

    assertThat(original.log.readCheckpoint(original.log.listCheckpoints().getFirst()))
        .containsExactly(1, 2, 3);
    scrubAll(original);

    original.restart();
    assertThat(original.replayedState).containsExactly(1, 2, 3);
  }

  /**
   * Fuzzes every parser: whatever the files hold, the log refuses to start or serves true bytes.
   */
  @Test
  void neverServesWrongBytesAfterRandomCorruption() {
    List<String> names = List.copyOf(original.disk.listFiles().keySet());
    int startCount = 0;
    for (int round = 0; round < 400; round++) {
      LogFixture fixture = new LogFixture(original);
      for (int count = 1 + fixture.random.nextInt(6); count > 0; count--) {
        corruptFile(fixture, names.get(fixture.random.nextInt(names.size())));
      }
      try {
        fixture.start();
      } catch (DiskException e) {
        assertThat(e).hasMessageFindingMatch("manifest|\\.checkpoint|\\.marks");
        continue;
      }
      startCount++;
      listUnreadable(fixture);
      fixture.writeCheckpoint(new byte[0]);
      scrubAll(fixture);
      fixture.restart();
      listUnreadable(fixture);
      for (int index = 0; index < BATCH_COUNT; index++) {
        assertThat(fixture.log.readJournal(index)).isIn(null, journal.get(index));
      }
    }
    assertThat(startCount).isGreaterThan(100);
  }

  /** Overwrites a range with random bytes, zeros, or another range of the same file. */
  private static void corruptFile(LogFixture fixture, String name) {
    int size = fixture.disk.listFiles().get(name).intValue();
    int length = 1 + fixture.random.nextInt(Math.min(size, 2_000));
    ByteBuffer bytes =
        switch (fixture.random.nextInt(3)) {
          case 0 -> ByteBuffer.wrap(fixture.createBytes(length));
          case 1 -> ByteBuffer.allocate(length);
          default -> fixture.disk.read(name, fixture.random.nextInt(size) & -8, length).getView();
        };
    try (Disk.Output output = fixture.disk.open(name)) {
      output.write(fixture.random.nextInt(size - length + 1) & -8, bytes);
      output.sync();
    }
  }

  private void verifyRebuild(LogFixture fixture) {
    fixture.start();
    assertThat(listUnreadable(fixture)).isEmpty();
    verifyCheckpointedJournal(fixture);
    fixture.writeCheckpoint(new byte[0]);
    scrubAll(fixture);
    assertThat(fixture.damagedRanges).isEmpty();
    assertThat(fixture.inspectDamage()).isEmpty();
  }

  private void verifyCheckpointedJournal(LogFixture fixture) {
    for (int index = 0; index < CHECKPOINTED_COUNT; index++) {
      assertThat(fixture.log.readJournal(index)).isEqualTo(journal.get(index));
    }
  }

  private static boolean compactSegment(LogFixture fixture, long segment) {
    fixture.drainEvents();
    List<Boolean> results = new ArrayList<>();
    fixture.log.compactSegment(segment, _ -> true, results::add);
    fixture.drainEvents();
    return results.getFirst();
  }

  private static void scrubAll(LogFixture fixture) {
    for (int call = 0; call < 30; call++) {
      fixture.log.scrub(8_000, () -> {});
      fixture.drainEvents();
    }
  }

  /** Reads every batch, and checks the bytes of those that the log returns. */
  private static List<Long> listUnreadable(LogFixture fixture) {
    List<Long> unreadable = new ArrayList<>();
    for (long sequence = 1; sequence <= BATCH_COUNT; sequence++) {
      ByteBuffer actual = fixture.readBatchBytes(STREAM, sequence);
      if (actual == null) {
        unreadable.add(sequence);
      } else {
        assertThat(actual).isEqualTo(createBatch(sequence).bytes().getView());
      }
    }
    return unreadable;
  }

  private static Batch createBatch(long sequence) {
    return LogFixture.createBatch(STREAM, sequence, 1, 800);
  }

  private static String getFileName(BatchLocation location) {
    return FileNames.formatSegment(location.segment(), 0);
  }
}
