package io.meridel.storage;

import io.meridel.wire.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Writes the file and the index of a compacted segment. It blocks, and runs on any thread. */
record SegmentCopier(Disk disk, IndexFiles indexFiles) {
  /**
   * A synced segment that no manifest names yet.
   *
   * @param damaged the batches that it lacks because they could not be read
   */
  record Result(SegmentSummary summary, List<BatchLocation> batches, List<BatchLocation> damaged) {}

  /**
   * Copies {@code batches} from {@code sources} to a file that takes the id of the last source. It
   * verifies each batch on the way, so that damage is not copied.
   */
  Result copyBatches(List<SegmentSummary> sources, List<BatchLocation> batches, long fileId) {
    return disk.readRepeatedly(reader -> copyBatches(reader, sources, batches, fileId));
  }

  private Result copyBatches(
      DiskReader reader, List<SegmentSummary> sources, List<BatchLocation> batches, long fileId) {
    long segment = sources.getLast().id();
    long journalEnd = sources.getLast().journalEnd();
    Map<Long, String> fileNamesById =
        sources.stream()
            .collect(Collectors.toMap(SegmentSummary::id, SegmentSummary::formatFileName));
    SegmentFile file = SegmentFile.of(indexFiles.blocks().diskId(), segment, fileId);
    int fileBytes =
        2 * RecordHeader.BYTES + batches.stream().mapToInt(BatchLocation::getRecordBytes).sum();
    SegmentContent content = SegmentContent.createEmpty();
    List<BatchLocation> damaged = new ArrayList<>();
    int offset = RecordHeader.BYTES;
    try (Disk.Output output = disk.open(file.name())) {
      output.allocate(fileBytes);
      output.write(0, RecordHeader.createOpen(fileBytes).encode(file, 0));
      for (BatchLocation location : batches) {
        String source = Objects.requireNonNull(fileNamesById.get(location.segment()));
        Batch batch = StoredBatches.readBatch(reader, source, location);
        if (batch == null) {
          damaged.add(location);
          continue;
        }
        output.write(offset, RecordHeader.createBatch(batch, 0, journalEnd).encode(file, offset));
        output.write(offset + RecordHeader.BYTES, batch.bytes().getView());
        batch.bytes().release();
        content.batches().add(moveLocation(location, segment, offset + RecordHeader.BYTES));
        offset += location.getRecordBytes();
      }
      RecordHeader seal = RecordHeader.createTrailer(RecordHeader.SEAL, 0, journalEnd);
      output.write(offset, seal.encode(file, offset));
      output.sync();
    }
    SegmentSummary.Index index = indexFiles.create(disk, segment, fileId, content);
    return new Result(
        new SegmentSummary(segment, fileId, fileBytes, offset, journalEnd, journalEnd, index),
        content.batches(),
        damaged);
  }

  private static BatchLocation moveLocation(BatchLocation old, long segment, long offset) {
    return new BatchLocation(
        old.stream(),
        old.firstSequence(),
        old.lastSequence(),
        segment,
        offset,
        old.length(),
        old.custodian());
  }
}
