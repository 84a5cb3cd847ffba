package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.Codec;
import io.meridel.wire.Ids;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlog in bulk segments. {@link CrashModelTest} covers kills and power failures. */
final class BulkSegmentTest {
  private static final long STREAM = 5;
  private static final int BODY_BYTES = 1_000;

  private final LogFixture fixture = new LogFixture(1);
  private long nextSequence = 1;

  @BeforeEach
  void startLog() {
    fixture.start();
  }

  @Test
  void liveCommitDoesNotWaitForQueuedBacklog() {
    queueBacklog(300);
    long position = fixture.log.appendJournal(new byte[10]);
    fixture.log.commit();
    fixture.runUntil(() -> fixture.log.getDurablePosition() >= position);
    assertThat(fixture.log.getQueuedBacklogBytes()).isGreaterThan(200L * BODY_BYTES);
    fixture.drainEvents();
    assertThat(fixture.log.getAppendedPosition()).isGreaterThan(300L * BODY_BYTES);
    assertThat(readRange(1, 300, Integer.MAX_VALUE)).hasSize(300);
  }

  @Test
  void damageBelowTheCommittedOffsetIsNoTornTail() {
    appendBacklog(5);
    BatchLocation last = fixture.log.findBatch(STREAM, 5);
    fixture.disk.flipBit(getFileName(last), last.offset() + last.length() - 1, 0);
    fixture.restart();
    assertThat(fixture.damagedRanges).containsExactly(new StreamRange(STREAM, 5, 5));
    assertThat(readRange(1, 5, Integer.MAX_VALUE)).containsExactly(1L, 2L, 3L, 4L);
    assertThat(fixture.inspectDamage()).singleElement().asString().contains(getFileName(last));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAMissingOrTruncatedSegment(boolean missing) {
    appendBacklog(5);
    BatchLocation third = fixture.log.findBatch(STREAM, 3);
    if (missing) {
      fixture.disk.deleteFile(getFileName(third));
    } else {
      fixture.disk.truncateFile(getFileName(third), third.offset() - RecordHeader.BYTES);
    }
    fixture.restart();
    assertThat(fixture.unidentifiedDamage).singleElement().asString().contains(getFileName(third));
    assertThat(fixture.replayedBatches).hasSize(missing ? 0 : 2);
    assertThat(fixture.inspectDamage()).hasSize(1);
    appendBacklog(1);
    assertThat(fixture.log.findBatch(STREAM, 6).segment()).isGreaterThan(third.segment());
  }

  @Test
  void salvagesBatchesWhoseCommitRecordIsDamaged() {
    appendBacklog(5);
    fixture.log.appendJournal(new byte[10]);
    fixture.drainEvents();
    fixture.disk.flipBit(FileNames.formatSegment(1, 0), RecordHeader.BYTES, 0);
    for (int start = 0; start < 2; start++) {
      fixture.restart();
      assertThat(fixture.replayedBatches).hasSize(5);
    }
    fixture.writeCheckpoint(new byte[1]);
    fixture.restart();
    assertThat(readRange(1, 5, Integer.MAX_VALUE)).hasSize(5);
  }

  @Test
  void deletesASegmentWithNoCommitRecord() {
    queueBacklog(5);
    fixture.log.commit();
    fixture.runUntil(() -> fixture.log.getQueuedBacklogBytes() == 0);
    assertThat(listBulkFiles()).hasSize(1);
    fixture.restart();
    assertThat(fixture.replayedBatches).isEmpty();
    assertThat(listBulkFiles()).isEmpty();
    assertThat(fixture.unidentifiedDamage).isEmpty();
  }

  @Test
  void scrubFindsDamageAndARepairReplacesIt() {
    appendBacklog(40);
    fixture.writeCheckpoint(new byte[1]);
    BatchLocation location = fixture.log.findBatch(STREAM, 2);
    fixture.disk.flipBit(getFileName(location), location.offset() + 100, 0);
    for (int step = 0; step < 10; step++) {
      fixture.log.scrub(1 << 20, () -> {});
      fixture.drainEvents();
    }
    assertThat(fixture.damagedRanges).containsExactly(new StreamRange(STREAM, 2, 2));
    fixture.log.appendBatch(LogFixture.createBatch(STREAM, 2, 1, BODY_BYTES));
    fixture.drainEvents();
    fixture.restart();
    assertThat(readRange(2, 40, Integer.MAX_VALUE)).hasSize(39);
    assertThat(fixture.damagedRanges).isEmpty();
  }

  @Test
  void logThatTurnsOverStaysInItsBudgetAndReusesFiles() {
    for (int round = 0; round < 100; round++) {
      while (fixture.log.getAppendableBytes() < 12 * LogFixture.SEGMENT_BYTES) {
        fixture.writeCheckpoint(new byte[1]);
        SegmentInfo oldest =
            fixture.log.listSegments().stream().filter(SegmentInfo::checkpointed).findFirst().get();
        fixture.log.compactSegment(oldest.id(), _ -> false, _ -> {});
        fixture.drainEvents();
      }
      fixture.disk.setCapacity(fixture.config.budgetBytes() + 3 * LogFixture.SEGMENT_BYTES);
      appendBacklog(45);
      assertThat(fixture.log.findBatch(STREAM, nextSequence - 1))
          .matches(BatchLocation::isInBulkSegment);
      assertThat(fixture.log.getUsedBytes()).isLessThanOrEqualTo(fixture.config.budgetBytes());
    }
    fixture.restart();
    assertThat(fixture.inspectDamage()).isEmpty();
  }

  @Test
  void reusesAFreedSegmentWhoseFileWasMissing() {
    appendBacklog(100);
    fixture.writeCheckpoint(new byte[1]);
    BatchLocation first = fixture.log.findBatch(STREAM, 1);
    fixture.disk.deleteFile(getFileName(first));
    fixture.log.compactSegment(first.segment(), _ -> false, _ -> {});
    fixture.drainEvents();
    appendBacklog(100);
    fixture.restart();
    assertThat(readRange(101, 200, Integer.MAX_VALUE)).hasSize(100);
  }

  @Test
  void logThatIsShortOfSpaceClosesItsBulkSegments() {
    appendBacklog(5);
    fixture.log.setBudgetBytes(
        fixture.config.budgetBytes() - fixture.log.getAppendableBytes() + LogFixture.SEGMENT_BYTES);
    appendBacklog(1);
    assertThat(fixture.log.findBatch(STREAM, 6).isInBulkSegment()).isFalse();
    assertThat(fixture.log.isCheckpointDue()).isTrue();
    fixture.writeCheckpoint(new byte[1]);
    assertThat(fixture.log.listSegments().getFirst().checkpointed()).isTrue();
  }

  @Test
  void fullFileSystemSendsBacklogToTheMainSegments() {
    fixture.drainEvents();
    fixture.disk.setCapacity(fixture.disk.getUsedBytes());
    appendBacklog(5);
    assertThat(listBulkFiles()).isEmpty();
    fixture.restart();
    assertThat(fixture.replayedBatches).hasSize(5);
  }

  @Test
  void rewritesAManifestOfVersionOneBeforeTheFirstBulkSegment() {
    Manifest manifest = readManifest().manifest();
    byte[] payload =
        Codec.derive(ManifestFile.Version1.class)
            .encode(
                new ManifestFile.Version1(
                    manifest.owner(), manifest.replayStart(), 0, List.of(), List.of()));
    ByteBuffer block =
        new BlockFiles(fixture.disk, Ids.NONE)
            .encodeBlock(FileNames.MANIFEST, Long.BYTES, ByteBuffer.wrap(payload));
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + block.remaining());
    bytes.put("MRDL".getBytes(StandardCharsets.US_ASCII)).putInt(1).put(block).flip();
    fixture.disk.deleteFile(FileNames.MANIFEST);
    BlockFiles.writeFile(fixture.disk, FileNames.MANIFEST, bytes);
    fixture.disk.syncDirectory();
    fixture.restart();
    appendBacklog(1);
    assertThat(listBulkFiles()).isEmpty();
    assertThat(readManifest().file().isOutdated()).isFalse();
    appendBacklog(1);
    assertThat(listBulkFiles()).hasSize(1);
  }

  @Test
  void rangeReadEndsAtItsLimitsAndBeforeAnUnreadableBatch() {
    appendBacklog(40);
    fixture.restart();
    assertThat(readRange(3, 5, Integer.MAX_VALUE)).containsExactly(3L, 4L, 5L);
    assertThat(readRange(3, 40, 1)).containsExactly(3L);
    assertThat(readRange(39, 50, Integer.MAX_VALUE)).containsExactly(39L, 40L);
    assertThat(readRange(41, 50, Integer.MAX_VALUE)).isEmpty();
    BatchLocation location = fixture.log.findBatch(STREAM, 3);
    fixture.disk.setReadFault(
        new SimulatedDisk.ReadFault(getFileName(location), location.offset(), 1, false));
    assertThat(readRange(1, 40, Integer.MAX_VALUE)).containsExactly(1L, 2L);
    assertThat(fixture.damagedRanges).containsExactly(new StreamRange(STREAM, 3, 3));
  }

  @Test
  void queuedBacklogReservesTheSegmentsThatItLeavesHalfEmpty() {
    long appendableBytes = fixture.log.getBudgetedAppendableBytes();
    for (long sequence = 1; sequence <= 8; sequence++) {
      fixture.log.appendBacklog(
          Batches.of(LogFixture.createBatch(STREAM, sequence, 1, LogFixture.SEGMENT_BYTES / 2)),
          _ -> {});
    }

    assertThat(appendableBytes - fixture.log.getBudgetedAppendableBytes())
        .isGreaterThanOrEqualTo(8L * LogFixture.SEGMENT_BYTES);
  }

  private void queueBacklog(int batchCount) {
    List<Batch> batches =
        LongStream.range(nextSequence, nextSequence + batchCount)
            .mapToObj(sequence -> LogFixture.createBatch(STREAM, sequence, 1, BODY_BYTES))
            .toList();
    fixture.log.appendBacklog(new Batches(batches), _ -> {});
    nextSequence += batchCount;
  }

  private void appendBacklog(int batchCount) {
    queueBacklog(batchCount);
    fixture.drainEvents();
    fixture.drainEvents();
  }

  /** Returns the first sequence number of each batch that one read gives. */
  private List<Long> readRange(long firstSequence, long lastSequence, int maxBytes) {
    List<List<Long>> results = new ArrayList<>();
    fixture.log.readBatches(
        new StreamRange(STREAM, firstSequence, lastSequence),
        maxBytes,
        batches ->
            results.add(
                batches.stream().map(Batch::header).map(BatchHeader::firstSequence).toList()));
    fixture.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private List<String> listBulkFiles() {
    return fixture.listFiles(".segment").stream()
        .filter(name -> FileNames.isBulk(FileNames.parseAppendedSegment(name)))
        .toList();
  }

  private static String getFileName(BatchLocation location) {
    return FileNames.formatSegment(location.segment(), 0);
  }

  private ManifestFile.Content readManifest() {
    return ManifestFile.read(fixture.disk, fixture.disk.readContent(FileNames.MANIFEST).limit());
  }
}
