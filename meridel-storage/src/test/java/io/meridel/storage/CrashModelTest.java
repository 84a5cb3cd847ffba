package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random operations, kills and power failures against a list of everything appended. After each
 * crash the log must hold a prefix of that list which includes all that was durable. Set {@code
 * -Dmeridel.log.seeds} for a longer run.
 */
final class CrashModelTest {
  private static final int STEP_COUNT = 1_500;
  private static final int PRODUCER_COUNT = 300;

  private final List<Appended> appended = new ArrayList<>();
  private final Deque<Batch> queuedBacklog = new ArrayDeque<>();
  private final Set<Long> droppableBatches = new HashSet<>();
  private final Set<Long> droppedBatches = new HashSet<>();
  private final Set<Long> mergingSegments = new HashSet<>();
  private final Map<ProducerId, Long> marks = new HashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();

  private LogFixture fixture;
  private SplittableRandom random;
  private int durableCount;
  private int durableSnapshot = -1;
  private long retainedCheckpoint;
  private int retainRequestCount;
  private long journalStart;
  private long nextSequence = 1;

  /** A batch, or a journal record at {@code journalIndex}. */
  private record Appended(Batch batch, ByteBuffer journal, long journalIndex, long position) {}

  private record Snapshot(int appendedCount, Map<ProducerId, Long> marks) {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("meridel.log.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryDurableRecordThroughCrashes(long seed) {
    fixture = new LogFixture(seed);
    random = fixture.random;
    // The smaller budget runs out, after which backlog goes to the main segments.
    long budgetBytes = seed % 4 == 0 ? 1 << 20 : 1 << 26;
    fixture.config =
        new LogConfig(7, LogFixture.SERVER_NAME, budgetBytes, LogFixture.SEGMENT_BYTES, 8192, 40);
    fixture.disk.setLatency(10, 10 + random.nextInt(2_000));
    recoverAndVerify();
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep();
    }
    fixture.disk.setCapacity(Long.MAX_VALUE);
    fixture.drainEvents();
    fixture.drainEvents();
    assertThat(queuedBacklog).isEmpty();
    assertThat(fixture.log.getQueuedBacklogBytes()).isZero();
    assertThat(fixture.log.isDiskFull()).isFalse();
    assertThat(fixture.log.getDurablePosition()).isEqualTo(fixture.log.getAppendedPosition());
    crash();
    assertThat(fixture.inspectDamage()).isEmpty();
  }

  private void runRandomStep() {
    int choice = random.nextInt(200);
    if (choice < 30) {
      appendBatch();
    } else if (choice < 50) {
      appendBacklog();
    } else if (choice < 75) {
      appendJournal();
    } else if (choice < 100) {
      raiseMark();
    } else if (choice < 125) {
      fixture.log.commit();
    } else if (choice < 165) {
      fixture.runFor(random.nextInt(choice == 164 ? 300_000 : 3_000));
    } else if (choice < 185 && !appended.isEmpty()) {
      verifyRecord(appended.get(random.nextInt(appended.size())));
    } else if (choice < 192) {
      compactSegments();
    } else if (choice < 195) {
      boolean full = random.nextInt(6) == 0;
      fixture.disk.setCapacity(full ? fixture.disk.getUsedBytes() + 2_000 : Long.MAX_VALUE);
    } else if (choice < 196) {
      retainCheckpoint();
    } else if (choice < 198) {
      crash();
    } else if (choice < 199 && random.nextInt(3) == 0) {
      crashDuringBurst();
    }
    if (fixture.log.isCheckpointDue() || choice == 199) {
      writeCheckpoint();
    }
  }

  /** Commits enough at once that writes and syncs are pipelined. */
  private void crashDuringBurst() {
    while (fixture.log.getAppendedPosition() - fixture.log.getDurablePosition() < 400_000) {
      appendBatch();
    }
    fixture.log.commit();
    fixture.runFor(random.nextInt(10_000));
    crash();
  }

  private void appendBatch() {
    Batch batch = createBatch(1 + random.nextInt(3));
    appended.add(new Appended(batch, null, 0, fixture.log.appendBatch(batch)));
  }

  /** Some bursts are large enough for parallel writes. */
  private void appendBacklog() {
    for (int remaining = random.nextInt(10) == 0 ? 30 : 1; remaining > 0; ) {
      long stream = 1L + random.nextInt(3);
      List<Batch> batches = new ArrayList<>();
      for (int count = 1 + random.nextInt(remaining); count > 0; count--) {
        batches.add(createBatch(stream));
      }
      remaining -= batches.size();
      queuedBacklog.addAll(batches);
      fixture.log.appendBacklog(
          new Batches(batches), part -> part.toList().forEach(this::onBacklogAppended));
    }
  }

  private void onBacklogAppended(Batch batch) {
    assertThat(queuedBacklog.remove()).isSameAs(batch);
    appended.add(new Appended(batch, null, 0, fixture.log.getAppendedPosition()));
  }

  private Batch createBatch(long stream) {
    // Equal sizes put new record headers over old batches of reused files.
    int bodyBytes =
        switch (random.nextInt(40)) {
          case 0 -> 2 * LogFixture.SEGMENT_BYTES;
          case 1, 2, 3, 4 -> random.nextInt(3_000);
          default -> 1_000;
        };
    int count = 1 + random.nextInt(3);
    Batch batch = LogFixture.createBatch(stream, nextSequence, count, bodyBytes);
    nextSequence += count;
    return batch;
  }

  private void appendJournal() {
    byte[] record = fixture.createBytes(random.nextInt(600));
    long index = fixture.log.getJournalEnd();
    appended.add(
        new Appended(null, ByteBuffer.wrap(record), index, fixture.log.appendJournal(record)));
  }

  private void raiseMark() {
    ProducerId producer = new ProducerId(random.nextInt(PRODUCER_COUNT) - 100, 1);
    assertThat(fixture.log.getProducerMark(producer)).isEqualTo(marks.getOrDefault(producer, 0L));
    long sequence = 1L + random.nextInt(1_000);
    fixture.log.setProducerMark(producer, sequence);
    marks.merge(producer, sequence, Math::max);
  }

  private void writeCheckpoint() {
    int index = snapshots.size();
    snapshots.add(new Snapshot(appended.size(), Map.copyOf(marks)));
    fixture.log.writeCheckpoint(
        () -> ByteBuffer.allocate(Integer.BYTES).putInt(index).array(),
        _ -> durableSnapshot = index);
  }

  private void retainCheckpoint() {
    List<Long> ids = fixture.log.listCheckpoints();
    if (!ids.isEmpty()) {
      long id = ids.getLast();
      retainedCheckpoint = 0;
      int request = ++retainRequestCount;
      fixture.log.retainCheckpoints(
          Set.of(id),
          () -> {
            // A checkpoint that was in progress may have replaced this one.
            if (request == retainRequestCount && fixture.log.listCheckpoints().contains(id)) {
              retainedCheckpoint = id;
            }
          });
    }
  }

  /** Compacts one segment, or merges up to four neighbours. */
  private void compactSegments() {
    List<SegmentInfo> segments =
        fixture.log.listSegments().stream()
            .filter(segment -> segment.checkpointed() && !mergingSegments.contains(segment.id()))
            .toList();
    if (segments.isEmpty()) {
      return;
    }
    int first = random.nextInt(segments.size());
    int count = random.nextInt(3) == 0 ? 2 + random.nextInt(3) : 1;
    List<SegmentInfo> inputs = segments.subList(first, Math.min(segments.size(), first + count));
    List<Long> ids = inputs.stream().map(SegmentInfo::id).toList();
    boolean free = random.nextBoolean();
    Set<Long> dropped = new HashSet<>();
    for (long id : ids) {
      for (BatchLocation location : fixture.log.listBatches(id)) {
        assertThat(location.custodian()).isEqualTo(location.firstSequence() % 2 == 0);
        if (free || random.nextBoolean()) {
          dropped.add(location.firstSequence());
        }
      }
    }
    droppableBatches.addAll(dropped);
    List<Long> mergedIds = ids.size() > 1 ? ids : List.of();
    mergingSegments.addAll(mergedIds);
    fixture.log.compactSegments(
        ids,
        location -> !dropped.contains(location.firstSequence()),
        _ -> {
          mergedIds.forEach(mergingSegments::remove);
          droppedBatches.addAll(dropped);
          journalStart = Math.max(journalStart, inputs.getLast().journalEnd());
        });
  }

  private void crash() {
    while (durableCount < appended.size()
        && appended.get(durableCount).position() <= fixture.log.getDurablePosition()) {
      durableCount++;
    }
    assertThat(fixture.damagedRanges).isEmpty();
    stopProcess();
    fixture.disk.setCapacity(Long.MAX_VALUE);
    recoverAndVerify();
  }

  private void stopProcess() {
    if (random.nextInt(3) == 0) {
      fixture.disk.killProcess();
    } else {
      fixture.disk.losePower();
    }
  }

  private void recoverAndVerify() {
    while (random.nextInt(3) == 0) {
      fixture.disk.crashAfter(random.nextInt(25));
      try {
        fixture.start();
        durableCount = countRecovered();
      } catch (SimulatedDisk.CrashException _) {
        // The next start must cope with an interrupted recovery.
      }
      stopProcess();
    }
    fixture.start();
    assertThat(fixture.damagedRanges).isEmpty();
    assertThat(fixture.unidentifiedDamage).isEmpty();
    durableCount = countRecovered();
    List<Appended> lost = appended.subList(durableCount, appended.size());
    for (Appended record : lost) {
      if (record.batch() != null) {
        BatchHeader header = record.batch().header();
        assertThat(fixture.log.findBatch(header.stream(), header.firstSequence())).isNull();
      }
    }
    lost.clear();
    for (Batch batch : queuedBacklog) {
      assertThat(fixture.log.findBatch(batch.header().stream(), batch.header().firstSequence()))
          .isNull();
    }
    queuedBacklog.clear();
    mergingSegments.clear();
    marks.clear();
    marks.putAll(getRecoveredSnapshot().marks());
    verifyCheckpoints();
    assertThat(fixture.log.getJournalStart()).isGreaterThanOrEqualTo(journalStart);
    appended.forEach(this::verifyRecord);
  }

  private Snapshot getRecoveredSnapshot() {
    int index =
        fixture.replayedState == null ? -1 : ByteBuffer.wrap(fixture.replayedState).getInt();
    assertThat(index).isGreaterThanOrEqualTo(durableSnapshot);
    durableSnapshot = index;
    return index < 0 ? new Snapshot(0, Map.of()) : snapshots.get(index);
  }

  /** Checks that the replay is exactly a run of the appended records, and returns where it ends. */
  private int countRecovered() {
    int start = getRecoveredSnapshot().appendedCount();
    int end = start + fixture.replayedBatches.size() + fixture.replayedJournal.size();
    assertThat(end).isBetween(durableCount, appended.size());
    Iterator<BatchHeader> headers = fixture.replayedBatches.iterator();
    for (Appended record : appended.subList(start, end)) {
      if (record.batch() != null) {
        assertThat(headers.next()).isEqualTo(record.batch().header());
      } else {
        assertThat(fixture.replayedJournal.get(record.journalIndex()))
            .isEqualTo(record.journal().array());
      }
    }
    return end;
  }

  private void verifyCheckpoints() {
    List<Long> ids = fixture.log.listCheckpoints();
    if (retainedCheckpoint != 0) {
      assertThat(ids).contains(retainedCheckpoint);
    }
    assertThat(ids.size()).isLessThanOrEqualTo(2);
    for (long id : ids) {
      Snapshot snapshot = snapshots.get(ByteBuffer.wrap(fixture.log.readCheckpoint(id)).getInt());
      List<ProducerMark> actual = new ArrayList<>();
      List<ProducerMark> page = fixture.log.readProducerMarks(id, null, 70);
      while (actual.addAll(page)) {
        page = fixture.log.readProducerMarks(id, page.getLast().producer(), 70);
      }
      assertThat(actual)
          .isEqualTo(
              new TreeMap<>(snapshot.marks())
                  .entrySet().stream()
                      .map(entry -> new ProducerMark(entry.getKey(), entry.getValue()))
                      .toList());
    }
  }

  private void verifyRecord(Appended record) {
    if (record.batch() == null) {
      byte[] actual = fixture.log.readJournal(record.journalIndex());
      if (actual != null || record.journalIndex() >= fixture.log.getJournalStart()) {
        assertThat(actual).isEqualTo(record.journal().array());
      }
      return;
    }
    BatchHeader header = record.batch().header();
    BatchLocation location = fixture.log.findBatch(header.stream(), header.computeLastSequence());
    if (droppedBatches.contains(header.firstSequence())) {
      assertThat(location).isNull();
      return;
    }
    if (location != null) {
      assertThat(fixture.log.readHeader(location)).isEqualTo(header);
    }
    ByteBuffer actual = location == null ? null : fixture.readBatchBytes(location);
    if (actual != null || !droppableBatches.contains(header.firstSequence())) {
      assertThat(actual).isEqualTo(record.batch().bytes().getView());
    }
  }
}
