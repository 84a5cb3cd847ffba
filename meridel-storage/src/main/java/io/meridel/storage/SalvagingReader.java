package io.meridel.storage;

import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Reads one file around isolated unreadable sectors, which read as zeros. A sector is isolated if
 * it fails again between successful reads of its neighbours. Any other read error may be an outage
 * of the device, which says nothing about the data, and is raised.
 */
final class SalvagingReader implements DiskReader {
  static final int SECTOR_BYTES = 4096;
  private static final int MAX_UNREADABLE_SECTORS = 16;

  private final DiskReader reader;
  private final Set<Long> skippedOffsets = new HashSet<>();

  SalvagingReader(DiskReader reader) {
    this.reader = reader;
  }

  boolean hasSkippedSectors() {
    return !skippedOffsets.isEmpty();
  }

  /** Returns whether the sector that contains {@code offset} was replaced by zeros. */
  boolean isSkipped(long offset) {
    return skippedOffsets.contains(offset & -SECTOR_BYTES);
  }

  @Override
  public String getLocation() {
    return reader.getLocation();
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    return reader.listFiles();
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    try {
      return reader.read(name, offset, length);
    } catch (DiskException failure) {
      return salvageRange(name, offset, length, failure);
    }
  }

  private SharedBuffer salvageRange(String name, long offset, int length, DiskException failure) {
    long fileBytes = reader.listFiles().getOrDefault(name, 0L);
    long start = Math.max(0, (offset & -SECTOR_BYTES) - SECTOR_BYTES);
    long end =
        Math.clamp(
            fileBytes, start, offset + length + (long) MAX_UNREADABLE_SECTORS * SECTOR_BYTES);
    ByteBuffer bytes = ByteBuffer.allocate((int) (end - start));
    List<Long> failedOffsets = new ArrayList<>();
    long readableOffset = -1;
    for (long sector = start; sector < end; sector += SECTOR_BYTES) {
      if (copySector(name, sector, bytes, start)) {
        readableOffset = sector;
      } else if (failedOffsets.size() == MAX_UNREADABLE_SECTORS) {
        throw failure;
      } else {
        failedOffsets.add(sector);
      }
    }
    failedOffsets.removeIf(sector -> copySector(name, sector, bytes, start));
    if (readableOffset < 0 || !copySector(name, readableOffset, bytes, start)) {
      throw failure;
    }
    skippedOffsets.addAll(failedOffsets);
    int index = (int) Math.min(offset - start, bytes.limit());
    return SharedBuffer.wrap(bytes.slice(index, Math.min(length, bytes.limit() - index)));
  }

  /** {@code target} starts at {@code targetOffset} of the file. Returns false after an error. */
  private boolean copySector(String name, long sector, ByteBuffer target, long targetOffset) {
    int index = (int) (sector - targetOffset);
    try {
      ByteBuffer bytes =
          BlockFiles.readBytes(
              reader, name, sector, Math.min(SECTOR_BYTES, target.limit() - index));
      target.put(index, bytes, 0, bytes.limit());
      return true;
    } catch (DiskException _) {
      return false;
    }
  }
}
