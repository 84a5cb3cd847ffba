package io.meridel.client;

import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.MessageReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The block and the callbacks of a run that has no final outcome. The pipeline's lock guards it
 * while it is open. After that its block is immutable and its callbacks belong to the callback
 * thread.
 */
final class PendingRun implements RunBlock {
  /** An estimate of one message's callback and index entry, for the buffer bound. */
  static final int MESSAGE_OVERHEAD_BYTES = 96;

  private ByteBuffer payloads;
  private MessageBlockBuilder block;
  private final List<Consumer<PublishOutcome>> callbacks = new ArrayList<>();
  private final long startNanos;
  private boolean hasRetained;
  private long chargedBytes;
  private int completedCount;
  private @Nullable List<CompletableFuture<PublishOutcome>> finalOutcomes;

  PendingRun(int capacity) {
    this(capacity, System.nanoTime());
  }

  private PendingRun(int capacity, long startNanos) {
    this.startNanos = startNanos;
    payloads = BufferPool.acquire(capacity);
    block = new MessageBlockBuilder(payloads);
    chargedBytes = payloads.capacity();
  }

  boolean hasFreeSpace(int subjectBytes, int contentBytes) {
    return contentBytes <= payloads.remaining()
        && block.size() + MessageBlock.computeMessageBytes(subjectBytes, 0, contentBytes)
            <= MessageLimits.MAX_RUN_BYTES;
  }

  void add(byte[] subject, byte[] headers, ByteBuffer payload, Consumer<PublishOutcome> callback) {
    block.add(subject, headers, payload);
    callbacks.add(callback);
    chargedBytes += subject.length + MESSAGE_OVERHEAD_BYTES;
  }

  /** Notes that the last added message is retained. */
  void markRetained() {
    hasRetained = true;
  }

  /** Copies each message to a run of its own. {@link #passFinalOutcomes} must follow. */
  List<PendingRun> split() {
    List<PendingRun> parts = new ArrayList<>();
    MessageReader reader = MessageBlock.parse(block.build()).createReader();
    while (reader.advance()) {
      PendingRun part =
          new PendingRun(reader.getHeadersLength() + reader.getPayloadLength(), startNanos);
      if (reader.isRetained()) {
        part.markRetained();
      }
      part.block.add(reader);
      part.callbacks.add(callbacks.get(reader.getIndex()));
      part.chargedBytes += reader.copySubject().length + MESSAGE_OVERHEAD_BYTES;
      parts.add(part);
    }
    return parts;
  }

  /** Gives the futures that an unknown outcome has carried to the results of {@link #split}. */
  void passFinalOutcomes(List<PendingRun> parts) {
    for (int index = 0; finalOutcomes != null && index < parts.size(); index++) {
      parts.get(index).finalOutcomes = List.of(finalOutcomes.get(index));
    }
  }

  int getCount() {
    return callbacks.size();
  }

  int getBlockBytes() {
    return block.size();
  }

  /** Returns the memory that the run occupies. */
  long getChargedBytes() {
    return chargedBytes;
  }

  long getStartNanos() {
    return startNanos;
  }

  @Override
  public boolean hasRetained() {
    return hasRetained;
  }

  @Override
  public List<ByteBuffer> getSections() {
    return block.getSections();
  }

  /** Requires that the writer has finished with the block, which only a stored outcome proves. */
  void recycleBuffer() {
    BufferPool.recycle(payloads);
  }

  /** Returns a copy of the block from the {@link BufferPool}, and keeps only the callbacks. */
  ByteBuffer takeBlock() {
    ByteBuffer copy = BufferPool.acquire(block.size());
    block.writeTo(copy);
    recycleBuffer();
    payloads = ByteBuffer.allocate(0);
    block = new MessageBlockBuilder();
    return copy.flip();
  }

  /** Reports the final outcome of the message at each index. */
  void complete(IntFunction<PublishOutcome> outcomes) {
    completeNext(callbacks.size(), outcomes);
  }

  /** Reports the final outcomes of the next {@code count} messages, which it indexes from 0. */
  void completeNext(int count, IntFunction<PublishOutcome> outcomes) {
    for (int index = 0; index < count; index++, completedCount++) {
      if (finalOutcomes != null) {
        finalOutcomes.get(completedCount).complete(outcomes.apply(index));
      } else {
        invokeCallback(callbacks.get(completedCount), outcomes.apply(index));
      }
    }
  }

  /** Reports unknown, once, and directs the final outcomes to the futures that it carries. */
  void reportUnknown(String reason) {
    createFinalOutcomes(reason);
  }

  /** Reports unknown for good: the final outcomes fail with {@code cause}. */
  void abandon(String reason, MeridelException cause) {
    createFinalOutcomes(reason).forEach(future -> future.completeExceptionally(cause));
  }

  private List<CompletableFuture<PublishOutcome>> createFinalOutcomes(String reason) {
    if (finalOutcomes == null) {
      finalOutcomes = new ArrayList<>();
      for (Consumer<PublishOutcome> callback : callbacks) {
        CompletableFuture<PublishOutcome> finalOutcome = new CompletableFuture<>();
        finalOutcomes.add(finalOutcome);
        if (finalOutcomes.size() > completedCount) {
          invokeCallback(callback, new PublishOutcome.Unknown(reason, finalOutcome));
        }
      }
    }
    return finalOutcomes;
  }

  static void invokeCallback(Consumer<PublishOutcome> callback, PublishOutcome outcome) {
    try {
      callback.accept(outcome);
    } catch (Throwable e) {
      SerialExecutor.logFailure(e);
    }
  }
}
