package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Updates of the manifest, under a crash at each disk operation and under damage. */
final class ManifestTest {
  private static final long STREAM = 5;
  private static final int BODY_BYTES = 3_000;
  private static final int BATCH_COUNT = 60;
  private static final int POWER_LOSS_COUNT = 6;

  private final LogFixture original = createFixture(BATCH_COUNT);

  @Test
  void crashAtEachStepOfACheckpointLosesNothing() {
    repeatUntilReplaced(
        round ->
            crashAtEachStep(
                (fixture, callback) ->
                    fixture.log.writeCheckpoint(() -> new byte[] {2}, _ -> callback.run()),
                (fixture, completed) -> {
                  assertThat(fixture.replayedState[0]).isIn((byte) (completed ? 2 : 1), (byte) 2);
                  verifyBatches(fixture, 1);
                }));
  }

  @Test
  void crashAtEachStepOfACompactionLosesNothing() {
    repeatUntilReplaced(
        round -> {
          long segment = original.log.listSegments().get(round).id();
          crashAtEachStep(
              (fixture, callback) ->
                  fixture.log.compactSegment(
                      segment, batch -> batch.firstSequence() % 2 == 1, _ -> callback.run()),
              (fixture, completed) -> {
                assertThat(!completed || fixture.log.listSegments().get(round).compacted())
                    .isTrue();
                verifyBatches(fixture, 2);
              });
        });
  }

  @Test
  void crashAtEachStepOfAMergeLosesNothing() {
    List<Long> ids = compactFirstSegments(4);
    int segmentCount = original.log.listSegments().size();
    repeatUntilReplaced(
        _ ->
            crashAtEachStep(
                (fixture, callback) ->
                    fixture.log.compactSegments(ids, _ -> true, _ -> callback.run()),
                (fixture, completed) -> {
                  assertThat(fixture.log.listSegments().size())
                      .isIn(segmentCount - 3, completed ? segmentCount - 3 : segmentCount);
                  assertThat(fixture.listFiles(".index")).hasSameSizeAs(fixture.log.listSegments());
                  verifyBatches(fixture, 2);
                }));
  }

  @Test
  void mergeKeepsItsInputsIfABatchIsUnreadable() {
    List<Long> ids = compactFirstSegments(3);
    BatchLocation damaged = original.log.listBatches(ids.get(1)).getFirst();
    String prefix = Ids.format(ids.get(1));
    String name =
        original.listFiles(".segment").stream()
            .filter(file -> file.startsWith(prefix))
            .findFirst()
            .orElseThrow();
    Set<String> files = Set.copyOf(original.disk.listFiles().keySet());
    original.disk.flipBit(name, damaged.offset() + 500, 0);
    List<Boolean> results = new ArrayList<>();

    original.log.compactSegments(ids, _ -> true, results::add);
    original.drainEvents();

    assertThat(results).containsExactly(false);
    assertThat(original.damagedRanges).containsExactly(damaged.getRange());
    assertThat(original.disk.listFiles().keySet()).isEqualTo(files);
  }

  /** The hand-over of custody lists the segments once, and reads them one after another. */
  @Test
  void earlierListingFindsTheBatchesThatAMergeHasMoved() {
    List<Long> ids = compactFirstSegments(3);
    SegmentInfo listed = original.log.listSegments().getFirst();
    List<BatchLocation> batches = original.log.listBatches(listed);

    original.log.compactSegments(ids, _ -> true, _ -> {});
    original.drainEvents();

    assertThat(original.log.listBatches(listed))
        .allMatch(batch -> batch.segment() == ids.getLast())
        .map(BatchLocation::getRange)
        .containsExactlyInAnyOrderElementsOf(
            batches.stream().map(BatchLocation::getRange).toList());
  }

  @Test
  void updateAppendsOnlyTheChangedSegments() {
    LogFixture fixture = createFixture(100 * BATCH_COUNT);
    long baseBytes = getManifestBytes(fixture);
    assertThat(baseBytes).isGreaterThan(20_000);
    long maxBytes = 0;
    int replacementCount = 0;
    for (int count = 0; count < 1_000; count++) {
      long previousBytes = getManifestBytes(fixture);
      fixture.writeCheckpoint(new byte[1]);
      assertThat(getManifestBytes(fixture) - previousBytes).isLessThan(150);
      replacementCount += getManifestBytes(fixture) < previousBytes ? 1 : 0;
      maxBytes = Math.max(maxBytes, getManifestBytes(fixture));
    }
    assertThat(replacementCount).isBetween(1, 5);
    assertThat(maxBytes).isLessThan(2 * baseBytes + 150);
  }

  /** An earlier state of the manifest would name deleted files, and make the newer ones garbage. */
  @Test
  void anyDamageOrTruncationRefusesTheStart() {
    long baseBytes = getManifestBytes(original);
    original.writeCheckpoint(new byte[1]);
    assertThat(getManifestBytes(original)).isGreaterThan(baseBytes);
    for (int offset = 0; offset < getManifestBytes(original); offset++) {
      LogFixture flipped = new LogFixture(original);
      flipped.disk.flipBit(FileNames.MANIFEST, offset, offset % Byte.SIZE);
      LogFixture truncated = new LogFixture(original);
      truncated.disk.truncateFile(FileNames.MANIFEST, offset);
      for (LogFixture fixture : List.of(flipped, truncated)) {
        assertThatThrownBy(fixture::start)
            .isInstanceOf(DiskException.class)
            .hasMessageContaining(FileNames.MANIFEST);
        assertThat(fixture.disk.listFiles().keySet()).isEqualTo(original.disk.listFiles().keySet());
      }
    }
  }

  @Test
  void onlyTheNewestAndTheCachedStatesStayInMemory() {
    List<Long> ids = new ArrayList<>();
    for (byte state = 0; state < 4; state++) {
      ids.add(original.writeCheckpoint(new byte[] {state}));
      original.log.retainCheckpoints(Set.copyOf(ids), () -> {});
    }
    List<Boolean> results = new ArrayList<>();
    original.log.cacheCheckpoint(ids.get(0), results::add);
    original.drainEvents();
    original.listFiles(".checkpoint").forEach(name -> original.disk.flipBit(name, 4, 0));
    original.log.cacheCheckpoint(ids.get(1), results::add);
    original.drainEvents();

    assertThat(results).containsExactly(true, false);
    assertThat(original.log.readCheckpoint(ids.get(0))).containsExactly(0);
    assertThatThrownBy(() -> original.log.readCheckpoint(ids.get(2)))
        .isInstanceOf(DiskException.class);
    assertThat(original.log.readCheckpoint(ids.get(3))).containsExactly(3);
  }

  /** Keeps the batches with odd sequence numbers, and returns the ids of the segments. */
  private List<Long> compactFirstSegments(int count) {
    List<Long> ids =
        original.log.listSegments().stream().limit(count).map(SegmentInfo::id).toList();
    for (long id : ids) {
      original.log.compactSegment(id, batch -> batch.firstSequence() % 2 == 1, _ -> {});
    }
    original.drainEvents();
    return ids;
  }

  /** Covers appends at each length of the manifest, and the update that replaces its file. */
  private void repeatUntilReplaced(Consumer<Integer> test) {
    long previousBytes = 0;
    while (getManifestBytes(original) > previousBytes) {
      previousBytes = getManifestBytes(original);
      original.writeCheckpoint(new byte[] {1});
    }
    previousBytes = 0;
    int round = 0;
    for (; getManifestBytes(original) > previousBytes; round++) {
      test.accept(round);
      previousBytes = getManifestBytes(original);
      original.writeCheckpoint(new byte[] {1});
    }
    assertThat(round).isGreaterThan(2);
  }

  /**
   * Runs {@code job} on copies of the log, and stops each at a later disk operation. {@code
   * verifier} gets each restarted log, and whether the job had called back.
   */
  private void crashAtEachStep(
      BiConsumer<LogFixture, Runnable> job, BiConsumer<LogFixture, Boolean> verifier) {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      crashed = false;
      for (int attempt = 0; attempt <= POWER_LOSS_COUNT; attempt++) {
        LogFixture fixture = new LogFixture(original);
        fixture.start();
        fixture.drainEvents();
        boolean[] completed = {false};
        fixture.disk.crashAfter(operationCount);
        try {
          job.accept(fixture, () -> completed[0] = true);
          fixture.drainEvents();
          assertThat(completed[0]).isTrue();
        } catch (SimulatedDisk.CrashException _) {
          crashed = true;
        }
        if (attempt == 0) {
          // A start after a kill sees unsynced writes, and deletes files on their evidence.
          fixture.disk.killProcess();
          fixture.start();
        }
        fixture.restart();
        verifier.accept(fixture, completed[0]);
        assertThat(fixture.inspectDamage()).isEmpty();
      }
    }
  }

  private static void verifyBatches(LogFixture fixture, int sequenceStep) {
    for (long sequence = 1; sequence <= BATCH_COUNT; sequence += sequenceStep) {
      assertThat(fixture.readBatchBytes(STREAM, sequence))
          .isEqualTo(LogFixture.createBatch(STREAM, sequence, 1, BODY_BYTES).bytes().getView());
    }
    assertThat(fixture.damagedRanges).isEmpty();
    assertThat(fixture.unidentifiedDamage).isEmpty();
  }

  private static long getManifestBytes(LogFixture fixture) {
    return fixture.disk.readContent(FileNames.MANIFEST).limit();
  }

  private static LogFixture createFixture(int batchCount) {
    LogFixture fixture = new LogFixture(1);
    fixture.config =
        new LogConfig(7, LogFixture.SERVER_NAME, 1 << 26, LogFixture.SEGMENT_BYTES, 8192, 40);
    fixture.start();
    for (long sequence = 1; sequence <= batchCount; sequence++) {
      fixture.log.appendBatch(LogFixture.createBatch(STREAM, sequence, 1, BODY_BYTES));
    }
    fixture.writeCheckpoint(new byte[] {1});
    return fixture;
  }
}
