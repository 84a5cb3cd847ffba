package io.meridel.storage;

import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed blocks, of which every file except a segment consists. A block is a CRC32C and then
 * its payload. The checksum also covers the disk id, file name and offset, so a block is valid only
 * where it was written.
 */
record BlockFiles(DiskReader reader, long diskId) {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Creates a synced file whose content is {@code bytes}. */
  static void writeFile(Disk disk, String name, ByteBuffer bytes) {
    try (Disk.Output output = disk.open(name)) {
      output.allocate(bytes.remaining());
      output.write(0, bytes);
      output.sync();
    }
  }

  /** Reads into the heap. The result is shorter than {@code length} at the end of the file. */
  static ByteBuffer readBytes(DiskReader reader, String name, long offset, int length) {
    SharedBuffer bytes = reader.read(name, offset, length);
    try {
      return ByteBuffer.allocate(bytes.size()).put(bytes.getView()).flip();
    } finally {
      bytes.release();
    }
  }

  ByteBuffer encodeBlock(String name, long offset, ByteBuffer payload) {
    return ByteBuffer.allocate(CHECKSUM_BYTES + payload.remaining())
        .putInt(computeChecksum(name, offset, payload))
        .put(payload.duplicate())
        .flip();
  }

  /** Returns the payload of a block of {@code length} bytes, or null if it is damaged. */
  @Nullable ByteBuffer readBlock(String name, long offset, int length) {
    ByteBuffer block = readBytes(reader, name, offset, length);
    if (length < CHECKSUM_BYTES || block.limit() != length) {
      return null;
    }
    ByteBuffer payload = block.slice(CHECKSUM_BYTES, length - CHECKSUM_BYTES);
    return block.getInt(0) == computeChecksum(name, offset, payload) ? payload : null;
  }

  /** Returns the payload of a block that cannot be rebuilt. */
  ByteBuffer requireBlock(String name, long offset, int length) {
    ByteBuffer payload = readBlock(name, offset, length);
    if (payload == null) {
      throw new DiskException(
          describeFile(name) + " is missing, too short or corrupt at offset " + offset);
    }
    return payload;
  }

  /** Like {@link #requireBlock}, with the payload as an array. */
  byte[] requireBytes(String name, long offset, int length) {
    ByteBuffer payload = requireBlock(name, offset, length);
    byte[] bytes = new byte[payload.remaining()];
    payload.get(bytes);
    return bytes;
  }

  String describeFile(String name) {
    return reader.getLocation() + "/" + name;
  }

  private int computeChecksum(String name, long offset, ByteBuffer payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(diskId).putLong(offset).flip());
    checksum.update(name.getBytes(StandardCharsets.US_ASCII));
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }
}
