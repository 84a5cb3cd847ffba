package io.meridel.storage.simulated;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The content of one file, with every version that each sector has had since the last sync. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  private final Map<Integer, List<byte[]>> earlierSectorVersions = new TreeMap<>();

  /** Whole sectors up to the highest write. The rest of the file reads as zeros. */
  private byte[] content = new byte[0];

  private int size;
  private int syncedSize;

  int getSize() {
    return size;
  }

  void extend(int newSize) {
    size = Math.max(size, newSize);
  }

  byte[] read(int offset, int length) {
    byte[] bytes = new byte[Math.clamp(size - offset, 0, length)];
    if (offset < content.length) {
      System.arraycopy(content, offset, bytes, 0, Math.min(bytes.length, content.length - offset));
    }
    return bytes;
  }

  void write(int offset, ByteBuffer bytes) {
    int end = offset + bytes.remaining();
    if (end > size) {
      throw new IllegalStateException("write up to " + end + " exceeds allocated size " + size);
    }
    ensureContent(end);
    for (int start = offset & -SECTOR_BYTES; start < end; start += SECTOR_BYTES) {
      earlierSectorVersions
          .computeIfAbsent(start, _ -> new ArrayList<>())
          .add(Arrays.copyOfRange(content, start, start + SECTOR_BYTES));
    }
    bytes.get(bytes.position(), content, offset, bytes.remaining());
  }

  void sync() {
    earlierSectorVersions.clear();
    syncedSize = size;
  }

  /** Reverts each unsynced sector, with probability {@code lossRate}, to an earlier version. */
  void losePower(RandomGenerator random, double lossRate) {
    earlierSectorVersions.forEach(
        (start, versions) -> {
          if (random.nextDouble() < lossRate) {
            int version = lossRate == 1 ? 0 : random.nextInt(versions.size());
            System.arraycopy(versions.get(version), 0, content, start, SECTOR_BYTES);
          }
        });
    truncate(size != syncedSize && random.nextDouble() < lossRate ? syncedSize : size);
  }

  void flipBit(int offset, int bit) {
    ensureContent(offset + 1);
    content[offset] ^= (byte) (1 << bit);
    for (byte[] version : earlierSectorVersions.getOrDefault(offset & -SECTOR_BYTES, List.of())) {
      version[offset % SECTOR_BYTES] ^= (byte) (1 << bit);
    }
  }

  void truncate(int newSize) {
    size = Math.min(size, newSize);
    Arrays.fill(content, Math.min(size, content.length), content.length, (byte) 0);
    sync();
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.content = content.clone();
    copy.size = size;
    copy.sync();
    return copy;
  }

  private void ensureContent(int end) {
    if (end > content.length) {
      int length = Math.max(end, Math.min(size, 2 * content.length));
      content = Arrays.copyOf(content, Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES);
    }
  }
}
