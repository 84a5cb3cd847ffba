package io.meridel.storage;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads a whole data directory without changing it. The server must be stopped, or files that it
 * frees meanwhile are reported as missing.
 */
public final class LogInspector {
  private final DiskReader reader;
  private final Visitor visitor;
  private final Map<String, Long> files;
  private final Manifest manifest;
  private final Collection<SegmentSummary> segments;
  private final BlockFiles blocks;
  private final IndexFiles indexFiles;

  /** The committed end of each bulk segment that is not compacted. */
  private final Map<Long, Integer> bulkEndOffsets = new TreeMap<>();

  /** Receives the directory's content. The main and then the bulk segments come in append order. */
  public interface Visitor {
    default void onOwner(long clusterId, String serverName, long diskId) {}

    /** The checkpoints come oldest first. */
    default void onCheckpoint(long id, byte[] state) {}

    /** The newest checkpoint covers the journal records before {@code journalIndex}. */
    default void onReplayStart(long journalIndex) {}

    /**
     * Returns the spill and retained files that the visited checkpoints and records have in use,
     * each with the offset of a block that it must contain.
     */
    default Map<String, Long> listReferencedFiles() {
      return Map.of();
    }

    default void onSegment(String fileName, long sizeBytes) {}

    /** A batch whose header and body are both intact. */
    default void onBatch(BatchLocation location, BatchHeader header) {}

    default void onJournal(long index, byte[] record) {}

    /** The last write was interrupted before it was synced. This is not damage. */
    default void onTornTail(String fileName, long offset) {}

    /** {@code description} names the file and what is wrong with it. */
    void onDamage(String description);
  }

  private LogInspector(DiskReader reader, Visitor visitor) {
    this.reader = reader;
    this.visitor = visitor;
    files = reader.listFiles();
    ManifestFile.Content content =
        ManifestFile.read(reader, files.getOrDefault(FileNames.MANIFEST, 0L));
    manifest = content.manifest();
    segments = content.segmentsById().values();
    blocks = new BlockFiles(reader, manifest.owner().diskId());
    indexFiles = new IndexFiles(blocks, Ids.hashName(manifest.owner().serverName()));
  }

  /**
   * Verifies every checksum of every file that the log uses.
   *
   * @throws DiskException if the manifest is missing or damaged, or a file cannot be read
   */
  public static void inspect(DiskReader reader, Visitor visitor) {
    LogInspector inspector = new LogInspector(reader, visitor);
    Manifest.Owner owner = inspector.manifest.owner();
    visitor.onOwner(owner.clusterId(), owner.serverName(), owner.diskId());
    inspector.inspectCheckpoints();
    visitor.onReplayStart(inspector.manifest.replayStart().journalIndex());
    inspector.inspectSegments();
    inspector.inspectSpillFiles();
  }

  private void inspectSpillFiles() {
    Map<String, Long> offsetsByName = new TreeMap<>(visitor.listReferencedFiles());
    files.keySet().stream()
        .filter(name -> SpillFiles.hasSuffix(name, SpillFiles.BASELINE_SUFFIX))
        .forEach(name -> offsetsByName.put(name, 0L));
    offsetsByName.forEach(
        (name, requiredOffset) ->
            reportFailure(
                () ->
                    SpillFiles.verifyBlocks(
                        blocks, name, Math.max(requiredOffset + 1, files.getOrDefault(name, 0L)))));
  }

  private void inspectCheckpoints() {
    Set<Manifest.Run> runs = new LinkedHashSet<>();
    for (Manifest.Checkpoint checkpoint : manifest.checkpoints()) {
      reportFailure(() -> visitor.onCheckpoint(checkpoint.id(), checkpoint.readState(blocks)));
      runs.addAll(checkpoint.runs());
    }
    runs.forEach(run -> reportFailure(() -> FileVerifier.verifyRun(blocks, run)));
  }

  private void inspectSegments() {
    long replaySegment = manifest.replayStart().segment();
    for (SegmentSummary summary : segments) {
      if (!indexFiles.load(summary).indexIntact()) {
        visitor.onDamage(
            blocks.describeFile(summary.formatIndexName())
                + " is missing, truncated or corrupt; the server rebuilds it");
      }
      if (FileNames.isBulk(summary.id()) && summary.compactionId() == 0) {
        bulkEndOffsets.put(summary.id(), summary.endOffset());
      } else if (summary.id() < replaySegment || summary.compactionId() != 0) {
        inspectSegment(
            SegmentFile.of(blocks.diskId(), summary.id(), summary.compactionId()), 0, true);
      }
    }
    long lastUsed = Recovery.findLastUsedSegment(blocks, files, replaySegment);
    boolean more = replaySegment != 0;
    for (long id = replaySegment; more; id++) {
      int checkpointedOffset = id == replaySegment ? manifest.replayStart().offset() : 0;
      SegmentFile file = SegmentFile.of(blocks.diskId(), id, 0);
      more = inspectSegment(file, checkpointedOffset, id < lastUsed).isSealed() || id < lastUsed;
    }
    bulkEndOffsets.forEach(this::inspectBulkSegment);
  }

  private void inspectBulkSegment(long segment, int endOffset) {
    SegmentFile file = SegmentFile.of(blocks.diskId(), segment, 0);
    visitor.onSegment(file.name(), files.getOrDefault(file.name(), 0L));
    BulkScan scan = BulkScan.read(reader, file, RecordHeader.BYTES, endOffset);
    inspectRecords(file, scan.records());
    scan.unidentifiedDamage().forEach(visitor::onDamage);
  }

  /** An earlier commit record may name a bulk segment that is freed. */
  private boolean isReplayed(SegmentFile file, ScannedRecord record) {
    Manifest.ReplayStart start = manifest.replayStart();
    return file.segment() > start.segment()
        || (file.segment() == start.segment() && record.offset() >= start.offset());
  }

  private SegmentScan inspectSegment(SegmentFile file, int checkpointedOffset, boolean followed) {
    long fileBytes = files.getOrDefault(file.name(), 0L);
    visitor.onSegment(file.name(), fileBytes);
    SegmentScan scan =
        new SegmentScan(reader, file, fileBytes, RecordHeader.BYTES, checkpointedOffset, followed);
    inspectRecords(file, scan.getRecords());
    scan.getUnidentifiedDamage().forEach(visitor::onDamage);
    if (!scan.getTornRecords().isEmpty()) {
      visitor.onTornTail(file.name(), scan.getEndOffset());
    }
    return scan;
  }

  private void inspectRecords(SegmentFile file, List<ScannedRecord> records) {
    for (ScannedRecord record : records) {
      if (!record.intact()) {
        visitor.onDamage(
            blocks.describeFile(file.name())
                + " has a corrupt "
                + describeRecord(record.header())
                + " at offset "
                + record.offset());
      } else if (record.batchHeader() != null) {
        visitor.onBatch(
            record.toLocation(file.segment(), indexFiles.serverId()), record.batchHeader());
      } else if (record.journalRecord() != null) {
        visitor.onJournal(record.journalRecord().index(), record.journalRecord().bytes());
      } else if (record.header().type() == RecordHeader.BULK_COMMIT && isReplayed(file, record)) {
        bulkEndOffsets.merge(record.header().stream(), record.header().count(), Math::max);
      }
    }
  }

  private void reportFailure(Runnable check) {
    try {
      check.run();
    } catch (DiskException e) {
      visitor.onDamage(String.valueOf(e.getMessage()));
    }
  }

  private static String describeRecord(RecordHeader header) {
    return header.type() == RecordHeader.BATCH
        ? "batch " + Ids.format(header.stream()) + ":" + header.firstSequence()
        : "journal record " + header.journalIndex();
  }
}
