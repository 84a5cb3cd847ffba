package io.meridel.protocol.journal;

import io.meridel.wire.ProducerId;

/**
 * Where each producer's last duplicate was delivered since the start. Producers share slots, so
 * that can be overstated.
 */
final class RecentDuplicates {
  private static final int SLOT_COUNT = 4096;

  private final long[] endsBySlot = new long[SLOT_COUNT];

  void addBatch(DeliveredBatch batch, long journalIndex) {
    batch.forEachRun(
        (run, _, duplicateCount) -> {
          if (duplicateCount > 0) {
            endsBySlot[computeSlot(run.producer())] = journalIndex + 1;
          }
        });
  }

  /** Returns a journal index above that of each record with a duplicate of {@code producer}. */
  long getEnd(ProducerId producer) {
    return endsBySlot[computeSlot(producer)];
  }

  private static int computeSlot(ProducerId producer) {
    return Math.floorMod(producer.hashCode(), SLOT_COUNT);
  }
}
