package io.meridel.benchmarks.merge;

import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Workload;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A cycle of compressed batch bodies, as a sequencer builds them. A backlog repeats them under
 * different headers, so writing it costs a copy and no compression. The stamps of the payloads
 * count the cycle's messages from 1. Their subjects repeat the {@link #KEY_COUNT} keys in order.
 */
final class BatchBodies {
  static final int KEY_COUNT = 10_000;

  /** Matches the live traffic and {@link #getEndBody}, and no message of the cycle. */
  static final String LIVE_FILTER = "bench/#";

  private static final String END_SUBJECT = "bench/end";
  private static final List<String> KINDS = List.of("hold", "release", "crew");
  private static final int MIN_BODY_COUNT = 256;

  private final List<ByteBuffer> bodies = new ArrayList<>();
  private final int[] firstMessageIndexes;
  private final ByteBuffer endBody;
  private final PayloadWriter writer;
  private final SenderHistory history =
      new SenderHistory(0, PayloadWriter.MAX_OBSERVATIONS, new Violations());

  /**
   * Each body but the last has about {@code batchBytes} before compression. With {@code
   * hasEvenKeys}, the cycle has each key equally often.
   */
  BatchBodies(
      Workload workload, long seed, int batchBytes, Compression compression, boolean hasEvenKeys) {
    SplittableRandom random = new SplittableRandom(seed);
    writer =
        new PayloadWriter(workload, seed, PayloadBodies.create(workload.payload(), seed), random);
    IntStream.Builder indexes = IntStream.builder().add(0);
    try (BatchAssembler assembler = new BatchAssembler(compression)) {
      int messageCount = 0;
      boolean isComplete = false;
      while (!isComplete) {
        MessageBlockBuilder block = new MessageBlockBuilder();
        while (block.size() < batchBytes && !isComplete) {
          String kind = KINDS.get(random.nextInt(KINDS.size()));
          addMessage(block, formatSubject(messageCount++ % KEY_COUNT, kind));
          isComplete =
              bodies.size() >= MIN_BODY_COUNT && (!hasEvenKeys || messageCount % KEY_COUNT == 0);
        }
        bodies.add(assembleBody(assembler, block));
        indexes.add(messageCount);
      }
      MessageBlockBuilder endBlock = new MessageBlockBuilder();
      addMessage(endBlock, END_SUBJECT);
      endBody = assembleBody(assembler, endBlock);
    }
    firstMessageIndexes = indexes.build().toArray();
  }

  /** Returns the filter that matches the messages with {@code key}. */
  static String formatFilter(int key) {
    return formatSubject(key, "+");
  }

  ByteBuffer getBody(long bodyIndex) {
    return bodies.get((int) (bodyIndex % bodies.size())).duplicate();
  }

  /** Returns the body with the one message that ends a stream. Its stamp follows the cycle's. */
  ByteBuffer getEndBody() {
    return endBody.duplicate();
  }

  /** Counts the messages before the body at {@code bodyIndex} of the endless repetition. */
  long countMessagesBefore(long bodyIndex) {
    return bodyIndex / bodies.size() * getCycleMessageCount()
        + firstMessageIndexes[(int) (bodyIndex % bodies.size())];
  }

  int getCycleMessageCount() {
    return firstMessageIndexes[bodies.size()];
  }

  double computeMeanMessageCount() {
    return (double) getCycleMessageCount() / bodies.size();
  }

  double computeMeanBodyBytes() {
    return bodies.stream().mapToInt(ByteBuffer::remaining).average().orElseThrow();
  }

  private void addMessage(MessageBlockBuilder block, String subject) {
    Stamp stamp = new Stamp();
    history.recordSend(0, stamp);
    int length = writer.writePayload(stamp);
    block.add(subject, List.of(), Arrays.copyOf(writer.getPayload(), length));
  }

  private static String formatSubject(int key, String kind) {
    return "rail/track/" + key + "/" + kind;
  }

  private static ByteBuffer assembleBody(BatchAssembler assembler, MessageBlockBuilder block) {
    return assembler.assemble(createUnusedHeader(), List.of(block.build())).getBody().getView();
  }

  private static BatchHeader createUnusedHeader() {
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), 1, 1));
    return new BatchHeader(
        1, 1, 1, "", false, 1, List.of(), 0, Frontier.EMPTY, List.of(), 0, runs, List.of());
  }
}
