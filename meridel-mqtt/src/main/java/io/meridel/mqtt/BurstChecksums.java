package io.meridel.mqtt;

import java.util.Arrays;
import java.util.function.BiConsumer;

/** The checksums of the latest receipts that {@link RetainedReceipts} has turned into a range. */
final class BurstChecksums {
  private static final int MAX_COUNT = 4096;
  private static final int MIN_CAPACITY = 64;

  /** A ring from the oldest. Each has a packet identifier above a checksum of 16 bits. */
  private int[] entries = new int[0];

  private int firstIndex;
  private int count;

  void addChecksum(int packetId, long checksum) {
    if (count == MAX_COUNT) {
      firstIndex = (firstIndex + 1) % MAX_COUNT;
      count--;
    } else if (count == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(MIN_CAPACITY, 2 * count));
    }
    entries[(firstIndex + count++) % MAX_COUNT] = packetId << Character.SIZE | (int) checksum;
  }

  /** Returns false if the last message under {@code packetId} is known to have another checksum. */
  boolean mayMatch(int packetId, long checksum) {
    for (int offset = count - 1; offset >= 0; offset--) {
      int entry = entries[(firstIndex + offset) % MAX_COUNT];
      if (entry >>> Character.SIZE == packetId) {
        return (char) entry == checksum;
      }
    }
    return true;
  }

  /** Passes each packet identifier and its checksum to {@code action}, from the oldest. */
  void forEachChecksum(BiConsumer<Integer, Long> action) {
    for (int offset = 0; offset < count; offset++) {
      int entry = entries[(firstIndex + offset) % MAX_COUNT];
      action.accept(entry >>> Character.SIZE, (long) (char) entry);
    }
  }
}
