package io.meridel.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.LogFixture;
import io.meridel.wire.Batch;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReorderBufferTest {
  private static final int BATCH_BYTES = 100;

  private final ReorderBuffer buffer = new ReorderBuffer();
  private final List<CountedBuffer> allocatedBuffers = new ArrayList<>();
  private final List<Long> polledSequences = new ArrayList<>();

  @AfterEach
  void checkThatClearReleasesAllReferences() {
    buffer.clear();

    assertThat(buffer.isEmpty()).isTrue();
    assertThat(allocatedBuffers).allMatch(bytes -> bytes.referenceCount == 0);
  }

  @Test
  void anyArrivalOrderWithDuplicatesYieldsEachBatchOnceInOrder() {
    List<Long> expected = LongStream.rangeClosed(1, 200).boxed().toList();
    List<Long> arrivals = new ArrayList<>(expected);
    arrivals.addAll(expected);
    Collections.shuffle(arrivals, new Random(1));

    for (long sequence : arrivals) {
      addBatch(sequence, 200 * BATCH_BYTES);
      pollFrom(polledSequences.size() + 1);
    }

    assertThat(polledSequences).isEqualTo(expected);
    assertThat(buffer.isEmpty()).isTrue();
  }

  @Test
  void gapKeepsLaterBatchesAndDropsEarlierOnes() {
    List.of(2L, 5L, 4L).forEach(sequence -> addBatch(sequence, 10 * BATCH_BYTES));

    pollFrom(3);

    assertThat(polledSequences).isEmpty();
    assertThat(buffer.getFirstSequence()).isEqualTo(4);
  }

  @Test
  void overflowDropsTheHighestSequencesBeyondTheWindowAndOneBatch() {
    List.of(6L, 5L, 2L, 3L, 4L, 7L).forEach(sequence -> addBatch(sequence, 2 * BATCH_BYTES));

    pollFrom(2);

    assertThat(polledSequences).containsExactly(2L, 3L, 4L);
    assertThat(buffer.isEmpty()).isTrue();
  }

  @Test
  void batchLargerThanTheWindowIsKept() {
    addBatch(2, 0);

    pollFrom(2);

    assertThat(polledSequences).containsExactly(2L);
  }

  private void addBatch(long sequence, long windowBytes) {
    CountedBuffer bytes = new CountedBuffer();
    allocatedBuffers.add(bytes);
    Batch batch = new Batch(LogFixture.createBatch(1, sequence, 1, 0).header(), bytes);
    buffer.add(new ReserveGate.Arrival(batch, false), windowBytes);
    bytes.release();
  }

  private void pollFrom(long firstSequence) {
    for (long next = firstSequence; buffer.pollNext(next, this::recordPolled); next++) {}
  }

  private void recordPolled(ReserveGate.Arrival arrival) {
    assertThat(((CountedBuffer) arrival.batch().bytes()).referenceCount).isPositive();
    polledSequences.add(arrival.batch().header().firstSequence());
  }

  private static final class CountedBuffer implements SharedBuffer {
    int referenceCount = 1;

    @Override
    public int size() {
      return BATCH_BYTES;
    }

    @Override
    public ByteBuffer getView() {
      return ByteBuffer.allocate(BATCH_BYTES);
    }

    @Override
    public SharedBuffer slice(int offset, int length) {
      throw new UnsupportedOperationException("ReorderBuffer reads no bytes");
    }

    @Override
    public void retain() {
      referenceCount++;
    }

    @Override
    public void release() {
      referenceCount--;
    }
  }
}
