package io.meridel.storage;

import static io.meridel.storage.LogFixture.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SegmentAllocatorTest {
  private final LogFixture fixture = new LogFixture(1);
  private final SegmentAllocator allocator =
      new SegmentAllocator(fixture.disk, 1, fixture.config, () -> {});

  @Test
  void fullBudgetKeepsOneFreeFileForEachWaitingSegment() {
    allocator.start(0, Map.of());
    List<OpenSegment> segments = Stream.generate(allocator::takeSpare).limit(4).toList();
    fixture.runFor(1_000_000);
    long usedBytes = fixture.disk.getUsedBytes();
    segments.forEach(segment -> allocator.releaseFile(segment.file.name(), SEGMENT_BYTES));
    for (int count = 0; count < 3; count++) {
      allocator.takeSpare();
    }

    allocator.limitFreeFiles(0);

    assertThat(allocator.getDeletingBytes()).isEqualTo(SEGMENT_BYTES);
    fixture.runFor(1_000_000);
    assertThat(fixture.disk.getUsedBytes()).isEqualTo(usedBytes - SEGMENT_BYTES);
  }
}
