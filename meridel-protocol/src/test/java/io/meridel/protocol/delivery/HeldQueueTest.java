package io.meridel.protocol.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each batch has one message. */
class HeldQueueTest {
  private static final long STREAM_ID = 7;
  private static final int BATCH_BYTES = 100;

  private final ArrayDeque<Runnable> pendingReads = new ArrayDeque<>();
  private final Log log =
      (Log)
          Proxy.newProxyInstance(
              Log.class.getClassLoader(),
              new Class<?>[] {Log.class},
              (_, method, arguments) -> invokeLog(method, arguments));
  private final StreamTable streams = new StreamTable(log);
  private final StreamState stream = streams.get(STREAM_ID);
  private final HeldQueue queue = new HeldQueue(stream, log, () -> {});
  private int readCount;

  @Test
  void deliveryFarBehindTransferWaitsForNoRead() {
    receiveBatches(5000);

    for (int count = 1; count <= 10_000; count++) {
      deliverBatch();
      receiveBatches(1);
      if (count % 100 == 0) {
        completeReads();
      }
    }

    assertThat(readCount).isLessThan(100);
    assertThat(queue.countMessages()).isEqualTo(5000);
  }

  @Test
  void readsCatchUpWithGrowingStream() {
    receiveBatches(2000);

    HeldQueue.Entry lastEntry;
    do {
      receiveBatches(1);
      completeReads();
      deliverBatch();
      lastEntry = deliverBatch();
    } while (stream.getDeliveryAppended() < stream.getReceived());

    assertThat(lastEntry.backlog()).isFalse();
    assertThat(queue.peek()).isNull();
    assertThat(queue.getByteCount()).isZero();
    assertThat(pendingReads).isEmpty();
  }

  @Test
  void deliveryContinuesAfterSkipDuringRead() {
    receiveBatches(2000);
    streams.advanceDeliveryAppended(stream, 1100);
    assertThat(queue.peek()).isNull();

    streams.advanceDeliveryAppended(stream, 1990);
    deliverBatch();
    completeReads();
    for (int count = 0; count < 9; count++) {
      deliverBatch();
    }

    assertThat(queue.peek()).isNull();
  }

  private void receiveBatches(int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      long sequence = stream.getReceived() + 1;
      streams.advanceReceived(stream, sequence);
      queue.add(
          new HeldQueue.Entry(
              createHeader(sequence), null, sequence, sequence, BATCH_BYTES, 0, 1, false));
    }
  }

  private HeldQueue.Entry deliverBatch() {
    long sequence = stream.getDeliveryAppended() + 1;
    HeldQueue.Entry entry =
        Objects.requireNonNull(queue.peek(), "the header of batch " + sequence + " is not cached");
    assertThat(entry.header().firstSequence()).isEqualTo(sequence);
    streams.advanceDeliveryAppended(stream, sequence);
    return entry;
  }

  private void completeReads() {
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
  }

  @SuppressWarnings("unchecked") // The casts repeat the parameter types of readHeaders.
  private @Nullable Object invokeLog(Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "readArchivedStream" -> new byte[0];
      case "getBacklogCacheBytes" -> 0L;
      case "findBatch" ->
          new BatchLocation(
              STREAM_ID, (long) arguments[1], (long) arguments[1], 1, 0, BATCH_BYTES, false);
      case "readHeaders" -> {
        startRead((List<BatchLocation>) arguments[0], (Consumer<List<BatchHeader>>) arguments[1]);
        yield null;
      }
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }

  private void startRead(List<BatchLocation> locations, Consumer<List<BatchHeader>> callback) {
    readCount++;
    List<BatchHeader> headers =
        locations.stream().map(location -> createHeader(location.firstSequence())).toList();
    pendingReads.add(() -> callback.accept(headers));
  }

  private static BatchHeader createHeader(long sequence) {
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), sequence, 1));
    return new BatchHeader(
        STREAM_ID,
        sequence,
        1,
        "site1",
        false,
        1,
        List.of(),
        0,
        Frontier.EMPTY,
        List.of(),
        0,
        runs,
        List.of());
  }
}
