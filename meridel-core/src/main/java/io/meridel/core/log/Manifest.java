package io.meridel.core.log;

import io.meridel.wire.Codec;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The root of a data directory. Replacing it is the commit point of every checkpoint, compaction
 * and merge, and any file of the log that it does not account for is garbage.
 *
 * @param replayStart where the newest checkpoint ends. Its segment is 0 until the first one exists.
 * @param journalStart the index after the last journal record that compaction removed
 * @param segments ascending: the main ones up to that of {@code replayStart}, and bulk ones
 * @param checkpoints ascending
 */
record Manifest(
    Owner owner,
    ReplayStart replayStart,
    long journalStart,
    List<SegmentSummary> segments,
    List<Checkpoint> checkpoints) {
  private static final int MAGIC = 0x4D52444C;

  /** Version 1 has the same manifest. Its readers would ignore bulk segments. */
  private static final int FORMAT_VERSION = 2;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final Codec<Manifest> CODEC = Codec.derive(Manifest.class);

  record Owner(long clusterId, String serverName, long diskId) {}

  record ReplayStart(long segment, int offset, long journalIndex) {}

  /** {@code runs} are oldest first, and a later run of a table overrides an earlier one. */
  record Checkpoint(long id, int fileBytes, boolean retained, List<Run> runs) {
    byte[] readState(BlockFiles blocks) {
      return blocks.requireBytes(FileNames.formatCheckpoint(id), 0, fileBytes);
    }
  }

  enum Table {
    MARKS,
    STREAMS
  }

  record Run(Table table, long id, long entryCount, long fileBytes) {
    String formatFileName() {
      return FileNames.formatRun(table, id);
    }
  }

  static Manifest read(DiskReader reader, long fileBytes) {
    BlockFiles blocks = new BlockFiles(reader, Ids.NONE);
    String path = blocks.describeFile(FileNames.MANIFEST);
    ByteBuffer prefix = BlockFiles.readBytes(reader, FileNames.MANIFEST, 0, PREFIX_BYTES);
    if (prefix.limit() < PREFIX_BYTES
        || prefix.getInt() != MAGIC
        || fileBytes > Integer.MAX_VALUE) {
      throw new DiskException(path + " is missing, empty, corrupt or not a Meridel manifest");
    }
    int version = prefix.getInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new DiskException(
          path + " has format version " + version + "; this server reads 1 to " + FORMAT_VERSION);
    }
    ByteBuffer payload =
        blocks.requireBlock(FileNames.MANIFEST, PREFIX_BYTES, (int) fileBytes - PREFIX_BYTES);
    try {
      return CODEC.decode(SharedBuffer.wrap(payload));
    } catch (MalformedDataException e) {
      throw new DiskException(path + " is malformed: " + e.getMessage(), e);
    }
  }

  /** Returns whether the manifest, which {@link #read} has accepted, is of an earlier version. */
  static boolean isOutdated(DiskReader reader) {
    return BlockFiles.readBytes(reader, FileNames.MANIFEST, 0, PREFIX_BYTES).getInt(Integer.BYTES)
        < FORMAT_VERSION;
  }

  /** Replaces the manifest durably and returns its size. The files that it names are synced. */
  int write(Disk disk) {
    ByteBuffer block =
        new BlockFiles(disk, Ids.NONE)
            .encodeBlock(FileNames.MANIFEST, PREFIX_BYTES, ByteBuffer.wrap(CODEC.encode(this)));
    ByteBuffer bytes = ByteBuffer.allocate(PREFIX_BYTES + block.remaining());
    bytes.putInt(MAGIC).putInt(FORMAT_VERSION).put(block).flip();
    BlockFiles.writeFile(disk, FileNames.NEW_MANIFEST, bytes);
    // The names of new files must be durable before a manifest that refers to them can be.
    disk.syncDirectory();
    disk.rename(FileNames.NEW_MANIFEST, FileNames.MANIFEST);
    disk.syncDirectory();
    return bytes.limit();
  }

  /** Returns the size of each file that this manifest refers to. */
  Map<String, Long> listFiles() {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (SegmentSummary segment : segments) {
      sizes.put(segment.formatFileName(), (long) segment.fileBytes());
      sizes.put(segment.formatIndexName(), segment.index().fileBytes());
    }
    for (Checkpoint checkpoint : checkpoints) {
      sizes.put(FileNames.formatCheckpoint(checkpoint.id()), (long) checkpoint.fileBytes());
      for (Run run : checkpoint.runs()) {
        sizes.put(run.formatFileName(), run.fileBytes());
      }
    }
    return sizes;
  }

  long findHighestFileId() {
    long highest = 0;
    for (SegmentSummary segment : segments) {
      highest = Math.max(highest, Math.max(segment.compactionId(), segment.index().id()));
    }
    for (Checkpoint checkpoint : checkpoints) {
      highest = checkpoint.runs().stream().mapToLong(Run::id).reduce(highest, Math::max);
      highest = Math.max(highest, checkpoint.id());
    }
    return highest;
  }

  Checkpoint getCheckpoint(long id) {
    return checkpoints.stream()
        .filter(checkpoint -> checkpoint.id() == id)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("checkpoint " + id + " is not retained"));
  }

  List<Run> getNewestRuns() {
    return checkpoints.isEmpty() ? List.of() : checkpoints.getLast().runs();
  }

  static long sumRunBytes(List<Run> runs) {
    return runs.stream().mapToLong(Run::fileBytes).sum();
  }

  Manifest withReplayStart(ReplayStart start) {
    return new Manifest(owner, start, journalStart, segments, checkpoints);
  }

  /** Replaces or removes the entry of {@code segment}, or adds it as the last one. */
  Manifest withSegment(long segment, @Nullable SegmentSummary summary) {
    List<SegmentSummary> changed = new ArrayList<>(segments);
    changed.removeIf(other -> other.id() == segment);
    if (summary != null) {
      changed.add(summary);
      changed.sort(Comparator.comparingLong(SegmentSummary::id));
    }
    return new Manifest(owner, replayStart, journalStart, changed, checkpoints);
  }

  Manifest advanceJournalStart(long index) {
    return new Manifest(owner, replayStart, Math.max(journalStart, index), segments, checkpoints);
  }

  /** Keeps the last of {@code candidates} and the retained ones. */
  Manifest withCheckpoints(List<Checkpoint> candidates) {
    List<Checkpoint> kept =
        candidates.stream()
            .filter(
                candidate -> candidate.retained() || candidate.id() == candidates.getLast().id())
            .toList();
    return new Manifest(owner, replayStart, journalStart, segments, kept);
  }

  Manifest mapCheckpoints(UnaryOperator<Checkpoint> change) {
    return withCheckpoints(checkpoints.stream().map(change).toList());
  }
}
