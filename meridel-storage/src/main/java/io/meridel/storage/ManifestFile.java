package io.meridel.storage;

import io.meridel.wire.Codec;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Blocking access to the manifest's file: a header with the committed length, an edit that adds all
 * segments, and later edits. An edit is synced before the header includes it, so invalid bytes
 * below that length are damage and never a torn write.
 *
 * @param baseBytes the offset after the first edit
 * @param committedBytes the offset after the last edit
 * @param fileBytes the size of the file, which an interrupted append has left above {@code
 *     committedBytes}
 */
record ManifestFile(int version, int baseBytes, int committedBytes, int fileBytes) {
  private static final int MAGIC = 0x4D52444C;

  /** Version 1 has one block with all segments. Its readers would ignore bulk segments. */
  private static final int FORMAT_VERSION = 2;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int LENGTH_BLOCK_BYTES = BlockFiles.CHECKSUM_BYTES + Integer.BYTES;
  private static final int HEADER_BYTES = PREFIX_BYTES + LENGTH_BLOCK_BYTES;
  private static final Codec<Edit> EDIT_CODEC = Codec.derive(Edit.class);
  private static final Codec<Version1> VERSION_1_CODEC = Codec.derive(Version1.class);

  /** One commit. {@code segments} are added, or replace the summaries with the same ids. */
  record Edit(Manifest manifest, List<SegmentSummary> segments, List<Long> removedSegmentIds) {
    void applyTo(NavigableMap<Long, SegmentSummary> segmentsById) {
      removedSegmentIds.forEach(segmentsById::remove);
      segments.forEach(summary -> segmentsById.put(summary.id(), summary));
    }
  }

  record Version1(
      Manifest.Owner owner,
      Manifest.ReplayStart replayStart,
      long journalStart,
      List<SegmentSummary> segments,
      List<Manifest.Checkpoint> checkpoints) {}

  /** The result of all committed edits of {@code file}. */
  record Content(
      ManifestFile file, Manifest manifest, NavigableMap<Long, SegmentSummary> segmentsById) {}

  static Content read(DiskReader reader, long fileBytes) {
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
    try {
      return version == 1
          ? readVersion1(blocks, (int) fileBytes)
          : readEdits(blocks, (int) fileBytes);
    } catch (MalformedDataException e) {
      throw new DiskException(path + " is malformed: " + e.getMessage(), e);
    }
  }

  /** Replaces the file durably. The files that the arguments name are synced. */
  static ManifestFile create(Disk disk, Manifest manifest, Collection<SegmentSummary> segments) {
    ByteBuffer edit =
        encodeEdit(disk, HEADER_BYTES, new Edit(manifest, List.copyOf(segments), List.of()));
    int fileBytes = HEADER_BYTES + edit.remaining();
    ByteBuffer bytes = ByteBuffer.allocate(fileBytes).put(encodeHeader(disk, fileBytes)).put(edit);
    BlockFiles.writeFile(disk, FileNames.NEW_MANIFEST, bytes.flip());
    // The names of new files must be durable before a manifest that refers to them can be.
    disk.syncDirectory();
    disk.rename(FileNames.NEW_MANIFEST, FileNames.MANIFEST);
    disk.syncDirectory();
    return new ManifestFile(FORMAT_VERSION, fileBytes, fileBytes, fileBytes);
  }

  boolean isOutdated() {
    return version < FORMAT_VERSION;
  }

  /**
   * Commits {@code edit}, whose files are synced. It replaces the file instead if the later edits
   * would exceed the first, so a commit writes twice its own size on average.
   *
   * @param segmentsById the segments before {@code edit}, which this method does not modify
   */
  ManifestFile commit(Disk disk, Edit edit, NavigableMap<Long, SegmentSummary> segmentsById) {
    ByteBuffer bytes = encodeEdit(disk, committedBytes, edit);
    int endOffset = committedBytes + bytes.remaining();
    if (isOutdated() || endOffset - baseBytes > baseBytes) {
      NavigableMap<Long, SegmentSummary> edited = new TreeMap<>(segmentsById);
      edit.applyTo(edited);
      return create(disk, edit.manifest(), edited.values());
    }
    try (Disk.Output output = disk.open(FileNames.MANIFEST)) {
      output.allocate(endOffset);
      output.write(committedBytes, bytes);
      output.sync();
      disk.syncDirectory();
      output.write(0, encodeHeader(disk, endOffset));
      output.sync();
    }
    return new ManifestFile(version, baseBytes, endOffset, Math.max(fileBytes, endOffset));
  }

  /**
   * Makes the header durable, which a killed process may not have synced. It is written again,
   * because after a failed sync Linux marks pages clean that never reached the disk.
   */
  void syncHeader(Disk disk) {
    if (!isOutdated()) {
      try (Disk.Output output = disk.open(FileNames.MANIFEST)) {
        output.write(0, encodeHeader(disk, committedBytes));
        output.sync();
      }
    }
  }

  private static Content readVersion1(BlockFiles blocks, int fileBytes) {
    Version1 old =
        VERSION_1_CODEC.decode(
            blocks.requireBytes(FileNames.MANIFEST, PREFIX_BYTES, fileBytes - PREFIX_BYTES));
    NavigableMap<Long, SegmentSummary> segmentsById = new TreeMap<>();
    old.segments().forEach(summary -> segmentsById.put(summary.id(), summary));
    return new Content(
        new ManifestFile(1, fileBytes, fileBytes, fileBytes),
        new Manifest(old.owner(), old.replayStart(), old.journalStart(), old.checkpoints()),
        segmentsById);
  }

  private static Content readEdits(BlockFiles blocks, int fileBytes) {
    int committedBytes = readLength(blocks, PREFIX_BYTES);
    NavigableMap<Long, SegmentSummary> segmentsById = new TreeMap<>();
    int baseBytes = 0;
    int offset = HEADER_BYTES;
    Edit edit;
    do {
      int length = readLength(blocks, offset);
      offset += LENGTH_BLOCK_BYTES;
      edit =
          EDIT_CODEC.decode(
              SharedBuffer.wrap(blocks.requireBlock(FileNames.MANIFEST, offset, length)));
      edit.applyTo(segmentsById);
      offset += length;
      baseBytes = baseBytes == 0 ? offset : baseBytes;
    } while (offset < committedBytes);
    return new Content(
        new ManifestFile(FORMAT_VERSION, baseBytes, committedBytes, fileBytes),
        edit.manifest(),
        segmentsById);
  }

  private static int readLength(BlockFiles blocks, int offset) {
    return blocks.requireBlock(FileNames.MANIFEST, offset, LENGTH_BLOCK_BYTES).getInt();
  }

  private static ByteBuffer encodeHeader(Disk disk, int committedBytes) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(MAGIC)
        .putInt(FORMAT_VERSION)
        .put(encodeLength(disk, PREFIX_BYTES, committedBytes))
        .flip();
  }

  private static ByteBuffer encodeEdit(Disk disk, int offset, Edit edit) {
    ByteBuffer block =
        encodeBlock(disk, offset + LENGTH_BLOCK_BYTES, ByteBuffer.wrap(EDIT_CODEC.encode(edit)));
    return ByteBuffer.allocate(LENGTH_BLOCK_BYTES + block.remaining())
        .put(encodeLength(disk, offset, block.remaining()))
        .put(block)
        .flip();
  }

  private static ByteBuffer encodeLength(Disk disk, int offset, int length) {
    return encodeBlock(disk, offset, ByteBuffer.allocate(Integer.BYTES).putInt(0, length));
  }

  private static ByteBuffer encodeBlock(Disk disk, int offset, ByteBuffer payload) {
    return new BlockFiles(disk, Ids.NONE).encodeBlock(FileNames.MANIFEST, offset, payload);
  }
}
