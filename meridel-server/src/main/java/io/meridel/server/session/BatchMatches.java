package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RunnableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The messages of one batch that match, by their recipients. A matcher collects them from the
 * subjects alone. Any thread may then copy them, which decompresses the batch.
 */
final class BatchMatches<T> {
  /** {@code indexes} are into {@code streamSequences}. */
  private record Recipient(Subscription.Messages range, List<Integer> indexes) {}

  private final Delivery.WholeBatch batch;
  private final List<Long> streamSequences = new ArrayList<>(2);
  private final Map<T, Recipient> recipients = new LinkedHashMap<>();
  private final FutureTask<List<Delivery.Message>> copyTask = new FutureTask<>(this::copyMessages);
  private long byteCount;

  BatchMatches(Delivery.WholeBatch batch) {
    this.batch = batch;
    byteCount = batch.computeBytes();
  }

  /**
   * Adds the scanner's message. {@code ranges} gives the batch's range with a recipient's cursor.
   */
  void addMessage(BatchScanner scanner, List<T> keys, Function<T, Subscription.Messages> ranges) {
    Integer index = streamSequences.size();
    streamSequences.add(scanner.getStreamSequence());
    for (T key : keys) {
      List<Integer> indexes =
          recipients
              .computeIfAbsent(key, _ -> new Recipient(ranges.apply(key), new ArrayList<>(2)))
              .indexes();
      if (indexes.isEmpty() || !indexes.getLast().equals(index)) {
        indexes.add(index);
        byteCount += scanner.estimateMessageBytes();
      }
    }
  }

  /** Keeps the batch for the copy task, which releases it. No message may be added afterwards. */
  void retainBatch() {
    batch.batch().bytes().retain();
  }

  Subscription.Messages getRange() {
    return batch.range();
  }

  /** Returns the bytes of the batch and of all selections. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the task that copies the messages. Only its first run has an effect. */
  RunnableFuture<?> getCopyTask() {
    return copyTask;
  }

  /**
   * Runs or awaits the copy task, and passes each recipient with its selection to {@code consumer}.
   *
   * @throws MalformedDataException if the batch cannot be decoded
   */
  void forEachSelection(BiConsumer<T, Delivery.Selection> consumer) {
    List<Delivery.Message> messages = awaitMessages();
    recipients.forEach(
        (key, recipient) -> {
          List<Delivery.Message> selected = new ArrayList<>(recipient.indexes().size());
          recipient.indexes().forEach(index -> selected.add(messages.get(index)));
          consumer.accept(
              key, new Delivery.Selection(recipient.range(), batch.batch().header(), selected));
        });
  }

  private List<Delivery.Message> awaitMessages() {
    copyTask.run();
    try {
      return copyTask.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof MalformedDataException cause
          ? cause
          : new IllegalStateException("cannot copy the matches in " + batch.range(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while " + batch.range() + " is copied", e);
    }
  }

  private List<Delivery.Message> copyMessages() {
    try {
      BatchScanner scanner = new BatchScanner(batch);
      List<Delivery.Message> messages = new ArrayList<>(streamSequences.size());
      for (long streamSequence : streamSequences) {
        scanner.advanceTo(streamSequence);
        messages.add(scanner.copyMessage());
      }
      return messages;
    } finally {
      batch.release();
    }
  }
}
