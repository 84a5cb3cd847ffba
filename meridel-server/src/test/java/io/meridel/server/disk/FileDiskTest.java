package io.meridel.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.meridel.storage.BatchLocation;
import io.meridel.storage.Disk;
import io.meridel.storage.DiskException;
import io.meridel.storage.DiskFullException;
import io.meridel.storage.LogConfig;
import io.meridel.storage.LogInspector;
import io.meridel.storage.SegmentInfo;
import io.meridel.wire.Batch;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileDiskTest {
  private static final LogConfig CONFIG =
      LogConfig.createDefault(1, "site1-1", 64 << 20).withCacheBytes(1 << 20);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsBackEveryBatchAcrossRestartsAndFileReuse(boolean directIo) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Long, Batch> expected = new TreeMap<>();
    long sequence = 0;
    for (int start = 0; start < 4; start++) {
      try (FileLogFixture fixture = new FileLogFixture(directory, directIo, CONFIG)) {
        verifyBatches(fixture, expected.values());
        for (int index = 0; index < 120; index++) {
          int size =
              index == 30 ? 5_000_001 : 200 + random.nextInt(index % 3 == 0 ? 200_000 : 3_000);
          expected.put(++sequence, createBatch(sequence, size, random));
          fixture.log.appendBatch(expected.get(sequence));
          fixture.log.appendJournal(new byte[random.nextInt(500)]);
          if (random.nextInt(4) == 0) {
            fixture.commitAndWait();
          }
          if (index == 60) {
            fixture.writeCheckpoint();
            compactSegments(fixture, expected);
          }
        }
        fixture.commitAndWait();
        verifyBatches(fixture, expected.values());
        assertThat(fixture.log.getJournalEnd()).isEqualTo(sequence);
      }
    }
    List<String> damage = new ArrayList<>();
    LogInspector.inspect(new DirectoryReader(directory), damage::add);
    assertThat(damage).isEmpty();
  }

  @Test
  void locksTheDirectoryUntilItIsClosed() {
    Path nested = directory.resolve("new/data");
    try (FileDisk _ = openDisk(nested)) {
      assertThatThrownBy(() -> openDisk(nested))
          .isInstanceOf(DiskException.class)
          .hasMessageContainingAll(nested.toString(), "in use");
    }
    openDisk(nested).close();
  }

  @Test
  void countsTheBytesOfAllFiles() throws Exception {
    Files.write(directory.resolve("notes.txt"), new byte[10]);
    try (FileDisk disk = openDisk(directory)) {
      for (String name : List.of("first", "second", "third")) {
        try (Disk.Output output = disk.open(name)) {
          output.allocate(100);
          output.allocate(5_000);
          output.allocate(200);
        }
      }
      disk.rename("first", "second");
      disk.delete("third");
      disk.delete("absent");

      assertThat(disk.getUsedBytes()).isEqualTo(5_010);
      assertThat(disk.listFiles())
          .isEqualTo(Map.of("lock", 0L, "notes.txt", 10L, "second", 5_000L));
      assertThat(readSize(disk, "second")).isEqualTo(1_000);
      assertThat(readSize(disk, "absent")).isZero();
    }
  }

  /** The file system has free blocks, as a full XFS has when it refuses to create a file. */
  @Test
  void reportsAFailedCreationAsAFullDisk() throws Exception {
    String path = directory.toString();
    assumeTrue(
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=8m,nr_inodes=2", "tmpfs", path)
                .start()
                .waitFor()
            == 0,
        "mounting needs root");
    try (FileDisk disk = new FileDisk(directory, false, Runnable::run, _ -> {})) {
      assertThatThrownBy(() -> disk.open("manifest.tmp")).isInstanceOf(DiskFullException.class);
    } finally {
      new ProcessBuilder("umount", "--lazy", path).start().waitFor();
    }
  }

  @Test
  void refusesDirectIoOnLargeBlocksByName() {
    DirectAppender.checkBlockSize(directory, 4096);
    assertThatThrownBy(() -> DirectAppender.checkBlockSize(directory, 16_384))
        .hasMessageContainingAll("directIo", "16384");
  }

  @Test
  void runsNoTaskAfterAFailure() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    AtomicBoolean continued = new AtomicBoolean();
    try (FileDisk disk = new FileDisk(directory, false, Runnable::run, failure::complete)) {
      Disk.Output output = disk.open("file");
      output.close();
      disk.execute(Disk.Queue.SYNC, output::sync, () -> continued.set(true));
      disk.execute(Disk.Queue.SYNC, () -> continued.set(true), () -> {});

      assertThat(failure.get(60, TimeUnit.SECONDS)).hasMessageContainingAll("cannot sync", "file");
    }
    assertThat(continued).isFalse();
  }

  private static FileDisk openDisk(Path path) {
    return new FileDisk(path, false, Runnable::run, _ -> {});
  }

  private static int readSize(Disk disk, String name) {
    SharedBuffer bytes = disk.read(name, 4_000, 2_000);
    int size = bytes.size();
    bytes.release();
    return size;
  }

  private static Batch createBatch(long sequence, int size, SplittableRandom random) {
    byte[] content = new byte[size];
    random.nextBytes(content);
    ByteBuffer bytes =
        random.nextBoolean() ? ByteBuffer.allocateDirect(size) : ByteBuffer.allocate(size);
    return FileLogFixture.createBatch(1, sequence, bytes.put(content).flip());
  }

  private static void compactSegments(FileLogFixture fixture, Map<Long, Batch> expected)
      throws InterruptedException {
    for (SegmentInfo segment : fixture.log.listSegments()) {
      if (segment.checkpointed()) {
        AtomicBoolean done = new AtomicBoolean();
        fixture.log.compactSegment(
            segment.id(), batch -> batch.firstSequence() % 9 == 0, _ -> done.set(true));
        fixture.log.listBatches(segment.id()).stream()
            .map(BatchLocation::firstSequence)
            .filter(sequence -> sequence % 9 != 0)
            .forEach(expected::remove);
        fixture.runUntil(done::get);
      }
    }
  }

  private static void verifyBatches(FileLogFixture fixture, Collection<Batch> batches)
      throws InterruptedException {
    List<Boolean> matches = new ArrayList<>();
    for (Batch expected : batches) {
      fixture.log.readBatch(
          fixture.log.findBatch(1, expected.header().firstSequence()),
          actual ->
              matches.add(
                  actual != null && actual.bytes().getView().equals(expected.bytes().getView())));
    }
    fixture.runUntil(() -> matches.size() == batches.size());
    assertThat(matches).doesNotContain(false);
    assertThat(fixture.damage).isEmpty();
  }
}
