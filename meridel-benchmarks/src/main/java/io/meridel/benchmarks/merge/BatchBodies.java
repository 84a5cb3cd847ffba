package io.meridel.benchmarks.merge;

import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Workload;
import io.meridel.loadgen.workload.ZipfSubjects;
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

/**
 * A cycle of compressed batch bodies, as a sequencer builds them. A backlog repeats them under
 * different headers, so writing it costs a copy and no compression. The stamps of the payloads
 * count the cycle's messages from 1.
 */
final class BatchBodies {
  /** Together they exceed a processor's cache. */
  private static final int BODY_COUNT = 256;

  private final List<ByteBuffer> bodies = new ArrayList<>();
  private final int[] firstMessageIndexes = new int[BODY_COUNT + 1];

  /** Each body has about {@code batchBytes} before compression. */
  BatchBodies(Workload workload, long seed, int batchBytes, Compression compression) {
    SplittableRandom random = new SplittableRandom(seed);
    PayloadWriter writer =
        new PayloadWriter(workload, seed, PayloadBodies.create(workload.payload(), seed), random);
    ZipfSubjects subjects = new ZipfSubjects(workload.keyCount());
    SenderHistory history = new SenderHistory(0, PayloadWriter.MAX_OBSERVATIONS, new Violations());
    Stamp stamp = new Stamp();
    try (BatchAssembler assembler = new BatchAssembler(compression)) {
      for (int index = 0; index < BODY_COUNT; index++) {
        MessageBlockBuilder block = new MessageBlockBuilder();
        while (block.size() < batchBytes) {
          history.recordSend(0, stamp);
          int length = writer.writePayload(stamp);
          block.add(
              subjects.drawHoldOrCrewChange(random),
              List.of(),
              Arrays.copyOf(writer.getPayload(), length));
        }
        bodies.add(
            assembler.assemble(createUnusedHeader(), List.of(block.build())).getBody().getView());
        firstMessageIndexes[index + 1] = firstMessageIndexes[index] + block.getCount();
      }
    }
  }

  ByteBuffer getBody(long bodyIndex) {
    return bodies.get((int) (bodyIndex % BODY_COUNT)).duplicate();
  }

  /** Counts the messages before the body at {@code bodyIndex} of the endless repetition. */
  long countMessagesBefore(long bodyIndex) {
    return bodyIndex / BODY_COUNT * getCycleMessageCount()
        + firstMessageIndexes[(int) (bodyIndex % BODY_COUNT)];
  }

  int getCycleMessageCount() {
    return firstMessageIndexes[BODY_COUNT];
  }

  double computeMeanMessageCount() {
    return (double) getCycleMessageCount() / BODY_COUNT;
  }

  private static BatchHeader createUnusedHeader() {
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), 1, 1));
    return new BatchHeader(
        1, 1, 1, "", false, 1, List.of(), 0, Frontier.EMPTY, List.of(), 0, runs, List.of());
  }
}
