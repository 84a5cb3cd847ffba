package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchPrefetcherTest {
  private static final int BATCH_COUNT = 50;

  private int minPayloadBytes = 40_000;
  private int minQueuedCount = 1;

  @Test
  void batchesKeepTheirOrderAndContentWhicheverThreadOpensThem() {
    assertAllPayloads(ForkJoinPool.commonPool());
    assertAllPayloads(Runnable::run);
    assertAllPayloads(
        task -> {
          throw new RejectedExecutionException();
        });
  }

  @Test
  void prefetchesEachBatchOnceAndDoesNotWaitForUnstartedTasks() {
    minPayloadBytes = 300_000;
    List<Runnable> tasks = new ArrayList<>();
    assertAllPayloads(tasks::add);
    assertThat(tasks).hasSize(BATCH_COUNT - 1);
  }

  @Test
  void shortQueueStartsNoTask() {
    minPayloadBytes = 300_000;
    minQueuedCount = BATCH_COUNT;
    List<Runnable> tasks = new ArrayList<>();
    assertAllPayloads(tasks::add);
    assertThat(tasks).isEmpty();
  }

  @Test
  void smallBatchesShareATask() {
    List<Runnable> tasks = new ArrayList<>();
    assertAllPayloads(tasks::add);
    assertThat(tasks).hasSizeBetween(BATCH_COUNT / 8, BATCH_COUNT / 3);
  }

  @Test
  void aDamagedBatchFailsOnlyInItsTurn() {
    minPayloadBytes = 300_000;
    BatchPrefetcher batches = new BatchPrefetcher(Runnable::run, minQueuedCount);
    batches.add(createBatch(1));
    Batch intact = createBatch(2);
    batches.add(new Batch(intact.header(), intact.bytes().slice(0, intact.bytes().size() - 1)));
    assertThat(batches.openNext().header().firstSequence()).isEqualTo(1);
    batches.removeNext();
    assertThatThrownBy(batches::openNext).isInstanceOf(MalformedDataException.class);
    batches.removeNext();
  }

  private void assertAllPayloads(Executor threads) {
    BatchPrefetcher batches = new BatchPrefetcher(threads, minQueuedCount);
    for (int sequence = 1; sequence <= BATCH_COUNT; sequence++) {
      batches.add(createBatch(sequence));
    }
    for (int sequence = 1; sequence <= BATCH_COUNT; sequence++) {
      MessageReader reader = batches.openNext().block().createReader();
      reader.advanceTo(0);
      assertThat(Arrays.mismatch(reader.copyPayload(), createPayload(sequence))).isEqualTo(-1);
      batches.removeNext();
    }
  }

  private byte[] createPayload(int sequence) {
    byte[] payload = new byte[minPayloadBytes + 1_000 * sequence];
    Arrays.fill(payload, (byte) sequence);
    return payload;
  }

  private Batch createBatch(int sequence) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add("track/1", List.of(), createPayload(sequence));
    BatchHeader header =
        new BatchHeader(
            7,
            sequence,
            1,
            "site",
            false,
            5,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(new ProducerRun(new ProducerId(1, 2), sequence, 1)),
            List.of());
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      return assembler.assemble(header, List.of(block.build()));
    }
  }
}
