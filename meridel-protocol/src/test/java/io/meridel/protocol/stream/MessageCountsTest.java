package io.meridel.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MessageCountsTest {
  @Test
  void stableCountLeavesOutDuplicatesAcrossACheckpoint() {
    MessageCounts counts = new MessageCounts();
    counts.addRun(7, 1, 3, 0);
    counts.addRun(7, 4, 5, 4);
    counts.addStable(7, 0, 5);
    assertThat(counts.getStableCount()).isEqualTo(3);

    MessageCounts restored = new MessageCounts();
    restored.restore(counts.createSnapshot());
    restored.addStable(7, 5, 8);
    assertThat(restored.getStableCount()).isEqualTo(4).isEqualTo(restored.getAppendedCount());
  }

  @Test
  void manyControlRecordsTakeFewRangesAndNeverRaiseTheStableCount() {
    MessageCounts counts = new MessageCounts();
    for (int index = 0; index < 1000; index++) {
      counts.addRun(7, 3L * index + 1, 3, 1);
    }
    assertThat(counts.createSnapshot().uncounted()).hasSizeLessThan(20);

    for (int index = 0; index < 1000; index++) {
      long previousCount = counts.getStableCount();
      counts.addStable(7, 3L * index, 3L * index + 3);
      assertThat(counts.getStableCount()).isBetween(previousCount, 2L * (index + 1));
    }
    assertThat(counts.getStableCount()).isEqualTo(2000);
  }
}
