package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Batch;
import io.meridel.wire.Ids;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ownership, the budget, a full disk, buffer ownership and the table of producer marks. */
final class SegmentedLogTest {
  private static final long STREAM = 9;

  private final LogFixture fixture = new LogFixture(3);
  private long nextSequence = 1;

  @Test
  void keepsItsDiskIdAndRefusesAnotherServerOrCluster() {
    fixture.start();
    long diskId = fixture.log.getDiskId();
    fixture.restart();
    assertThat(fixture.log.getDiskId()).isEqualTo(diskId);

    fixture.config = LogConfig.createDefault(7, "site1-2", 1 << 26);
    assertThatThrownBy(fixture::restart).hasMessageContainingAll("site1-1", "site1-2", "simulated");
    fixture.config = LogConfig.createDefault(8, LogFixture.SERVER_NAME, 1 << 26);
    assertThatThrownBy(fixture::restart).hasMessageContainingAll(Ids.format(7), Ids.format(8));
  }

  @Test
  void readsTheNextSmallBatchesOfAStreamAhead() {
    fixture.config = LogConfig.createDefault(7, LogFixture.SERVER_NAME, 1L << 30);
    fixture.start();
    for (long sequence = 1; sequence <= 100; sequence++) {
      fixture.log.appendBatch(LogFixture.createBatch(STREAM, sequence, 1, 100));
    }
    fixture.drainEvents();
    fixture.restart();

    fixture.readBatchBytes(STREAM, 1);

    List<Long> cachedSequences = new ArrayList<>();
    for (long sequence : new long[] {2, 64, 65}) {
      fixture.log.readBatch(
          fixture.log.findBatch(STREAM, sequence),
          batch -> cachedSequences.add(batch.header().firstSequence()));
    }
    assertThat(cachedSequences).containsExactly(2L, 64L);
  }

  @Test
  void readsAllLocationsOfSegmentThatIsCompactedMeanwhile() {
    fixture.start();
    while (!fixture.log.listSegments().getFirst().checkpointed()) {
      appendAndCheckpoint();
    }
    long segment = fixture.log.listSegments().getFirst().id();
    List<BatchLocation> locations = new ArrayList<>();

    fixture.disk.delayNextRead(500_000);
    fixture.log.readBatchLocations(segment, locations::addAll);
    fixture.log.compactSegment(segment, _ -> true, _ -> {});
    fixture.drainEvents();

    assertThat(locations).isNotEmpty().hasSameElementsAs(fixture.log.listBatches(segment));
  }

  @Test
  void occupiesLittleOfALargeBudgetAtFirst() {
    fixture.config = LogConfig.createDefault(7, LogFixture.SERVER_NAME, 1L << 40);
    fixture.start();
    fixture.drainEvents();

    assertThat(fixture.log.getUsedBytes()).isLessThan(25 << 20);
  }

  @Test
  void staysWithinAChangingBudgetWhileRetentionFreesSegments() {
    fixture.start();
    for (long budget : new long[] {1 << 20, 300_000, 2 << 20}) {
      fixture.log.setBudgetBytes(budget);
      for (int round = 0; round < 20; round++) {
        while (fixture.log.getAppendableBytes() < 80_000) {
          fixture.log.compactSegment(
              fixture.log.listSegments().getFirst().id(), _ -> false, _ -> {});
          fixture.drainEvents();
        }
        while (fixture.log.getAppendableBytes() > 2_000) {
          appendAndCheckpoint();
          assertThat(fixture.log.getUsedBytes()).isLessThanOrEqualTo(budget);
        }
        assertThat(fixture.log.getUsedBytes()).isGreaterThan(budget - 3 * LogFixture.SEGMENT_BYTES);
      }
    }
  }

  @Test
  void keepsFreedFilesForReuseUntilACopyNeedsTheirSpace() {
    fixture.start();
    while (fixture.log.getAppendableBytes() > 3 * LogFixture.SEGMENT_BYTES) {
      appendAndCheckpoint();
    }
    fixture.drainEvents();
    int fileCount = fixture.listFiles(".segment").size();
    fixture
        .log
        .listSegments()
        .subList(0, 12)
        .forEach(segment -> fixture.log.compactSegment(segment.id(), _ -> false, _ -> {}));
    fixture.drainEvents();
    assertThat(fixture.listFiles(".segment")).hasSize(fileCount);

    long copyableBytes = fixture.log.getCopyableBytes();
    assertThat(fixture.log.deleteFreeFiles(2 * LogFixture.SEGMENT_BYTES)).isTrue();
    fixture.drainEvents();
    assertThat(fixture.listFiles(".segment")).hasSize(fileCount - 3);
    assertThat(fixture.log.getCopyableBytes())
        .isEqualTo(copyableBytes + 3 * LogFixture.SEGMENT_BYTES);
  }

  @Test
  void continuesItsIndexesAfterEverythingIsFreed() {
    fixture.start();
    for (int count = 0; count < 100; count++) {
      appendAndCheckpoint();
    }
    fixture.writeCheckpoint(new byte[] {42});
    List<SegmentInfo> segments = fixture.log.listSegments();
    segments.stream()
        .filter(SegmentInfo::checkpointed)
        .forEach(segment -> fixture.log.compactSegment(segment.id(), _ -> false, _ -> {}));
    fixture.drainEvents();
    fixture.restart();
    fixture.restart();

    assertThat(fixture.replayedState).containsExactly(42);
    assertThat(fixture.log.getJournalEnd()).isEqualTo(100);
    assertThat(fixture.log.getJournalStart()).isEqualTo(segments.getLast().journalStart());
    assertThat(fixture.log.listSegments()).containsExactly(segments.getLast());
    assertThat(fixture.log.findBatch(STREAM, 1)).isNull();
  }

  @Test
  void readsThroughALocationFromBeforeACompaction() {
    fixture.start();
    for (int count = 0; count < 100; count++) {
      appendAndCheckpoint();
    }
    BatchLocation location = fixture.log.findBatch(STREAM, 4);
    fixture.log.compactSegment(location.segment(), BatchLocation::custodian, _ -> {});
    fixture.drainEvents();

    assertThat(fixture.log.findBatch(STREAM, 3)).isNull();
    assertThat(fixture.log.findBatch(STREAM, 4).offset()).isLessThan(location.offset());
    assertThat(fixture.readBatchBytes(location)).isEqualTo(createBatch(4).bytes().getView());
    assertThat(fixture.damagedRanges).isEmpty();
  }

  @Test
  void reportsAFullDiskWhileAppendsStillLandAndRecoversUnaided() {
    fixture.start();
    fixture.drainEvents();
    fixture.disk.setCapacity(0);
    while (!fixture.log.isDiskFull()) {
      appendAndCheckpoint();
    }
    assertThat(fixture.log.getAppendableBytes()).isGreaterThan(LogFixture.SEGMENT_BYTES);
    while (fixture.log.getAppendableBytes() > 4_000) {
      appendAndCheckpoint();
    }
    assertThat(fixture.log.getDurablePosition()).isEqualTo(fixture.log.getAppendedPosition());

    fixture.restart();
    fixture.drainEvents();
    assertThat(fixture.log.isDiskFull()).isTrue();
    assertThat(fixture.readBatchBytes(STREAM, nextSequence - 1)).isNotNull();

    fixture.disk.setCapacity(Long.MAX_VALUE);
    fixture.drainEvents();
    assertThat(fixture.log.isDiskFull()).isFalse();
    assertThat(fixture.log.getAppendableBytes()).isGreaterThan(800_000);
  }

  @Test
  void keepsUnwrittenBatchesReadableAndReleasesThemOnceWritten() {
    fixture.start();
    fixture.disk.setStalled(true);
    int[] referenceCount = {0};
    for (long sequence = 1; sequence <= 100; sequence++) {
      Batch batch = createBatch(sequence);
      fixture.log.appendBatch(
          new Batch(batch.header(), new CountedBuffer(batch.bytes(), referenceCount)));
    }
    fixture.drainEvents();
    assertThat(fixture.log.getDurablePosition()).isZero();
    assertThat(fixture.readBatchBytes(STREAM, 1)).isEqualTo(createBatch(1).bytes().getView());

    fixture.disk.setStalled(false);
    fixture.drainEvents();
    assertThat(referenceCount[0]).isBetween(1, (int) fixture.config.cacheBytes() / 1_000);
  }

  @Test
  void keepsTheMarksOfManyProducersInFewRuns() {
    fixture.config = new LogConfig(7, LogFixture.SERVER_NAME, 1 << 26, 1 << 16, 8192, 500);
    fixture.start();
    int producerCount = 100_000;
    for (int index = 1; index <= producerCount; index++) {
      fixture.log.setProducerMark(createProducer(index), index);
      if (fixture.log.isCheckpointDue()) {
        fixture.writeCheckpoint(new byte[0]);
      }
    }
    fixture.drainEvents();
    assertThat(fixture.listFiles(".marks").size()).isLessThan(12);

    fixture.restart();
    for (int index = 1; index <= 2 * producerCount; index += 7) {
      assertThat(fixture.log.getProducerMark(createProducer(index)))
          .isEqualTo(index <= producerCount ? index : 0);
    }
  }

  @Test
  void endMarkFreesAllDigestsWithNoFurtherWrites() {
    fixture.config = new LogConfig(7, LogFixture.SERVER_NAME, 1 << 22, 1 << 16, 8192, 500);
    fixture.start();
    ProducerId name = ProducerId.hashName("yard");
    ProducerId otherId = NamedIds.getNumberingKey(name);
    fixture.log.setProducerMark(otherId, 1);
    for (int sequence = 1; sequence <= 20_000; sequence++) {
      fixture.log.setProducerMark(createDigestKey(name, sequence), sequence);
    }
    fixture.writeCheckpoint(new byte[0]);
    fixture.drainEvents();
    long usedBytes = fixture.log.getUsedBytes();

    assertThat(fixture.log.hasDigestMarks()).isTrue();
    fixture.log.setProducerMark(NamedIds.END_KEY, 1);
    fixture.log.requestCheckpoint();
    assertThat(fixture.log.isCheckpointDue()).isTrue();
    fixture.writeCheckpoint(new byte[0]);
    fixture.drainEvents();

    assertThat(fixture.log.getUsedBytes()).isLessThan(usedBytes - 19_000L * NamedIds.DIGEST_BYTES);
    fixture.restart();
    assertThat(fixture.log.getProducerMark(createDigestKey(name, 19_000))).isZero();
    assertThat(fixture.log.hasDigestMarks()).isFalse();
    assertThat(fixture.log.getProducerMark(otherId)).isEqualTo(1);
  }

  @Test
  void startSyncsFilesThatWereJustCopied() {
    fixture.start();
    while (nextSequence < 400) {
      appendAndCheckpoint();
    }
    fixture.disk.killProcess();
    fixture
        .disk
        .listFiles()
        .forEach(
            (name, size) -> {
              ByteBuffer content = fixture.disk.read(name, 0, size.intValue()).getView();
              fixture.disk.delete(name);
              try (Disk.Output copy = fixture.disk.open(name)) {
                copy.allocate(size);
                copy.write(0, content);
              }
            });
    fixture.start();
    appendAndCheckpoint();

    fixture.restart();
    assertThat(fixture.inspectDamage()).isEmpty();
    assertThat(fixture.readBatchBytes(STREAM, nextSequence - 1)).isNotNull();
  }

  private void appendAndCheckpoint() {
    fixture.log.appendBatch(createBatch(nextSequence++));
    fixture.log.appendJournal(fixture.createBytes(200));
    if (fixture.log.isCheckpointDue()) {
      fixture.log.writeCheckpoint(() -> new byte[100], _ -> {});
    }
    fixture.drainEvents();
  }

  private static Batch createBatch(long sequence) {
    return LogFixture.createBatch(STREAM, sequence, 1, 1_000);
  }

  private static ProducerId createProducer(int index) {
    return new ProducerId(Ids.mix(1, index), index);
  }

  @SuppressWarnings("ArrayRecordComponent") // A counter that all buffers share.
  private record CountedBuffer(SharedBuffer bytes, int[] referenceCount) implements SharedBuffer {
    @Override
    public int size() {
      return bytes.size();
    }

    @Override
    public ByteBuffer getView() {
      return bytes.getView();
    }

    @Override
    public SharedBuffer slice(int offset, int length) {
      return new CountedBuffer(bytes.slice(offset, length), referenceCount);
    }

    @Override
    public void retain() {
      referenceCount[0]++;
    }

    @Override
    public void release() {
      referenceCount[0]--;
    }
  }

  private static ProducerId createDigestKey(ProducerId name, long sequence) {
    ProducerId id = LogFixture.createDigestId(name, Ids.mix(name.low(), sequence));
    return NamedIds.getDigestKey(new ProducerRun(id, sequence, 1));
  }
}
