package io.meridel.testing.absence;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The batches of 14 sites with 23 servers and 2 streams each, in a causal order. Every third batch
 * has the cursors of durable subscriptions, and the others have small messages that none matches.
 */
final class SyntheticTraffic {
  static final int SITE_SIZE = 23;

  private static final int SITE_COUNT = 14;
  private static final int STREAMS_PER_SITE = 2;
  private static final int PRODUCERS_PER_STREAM = 360;
  private static final int MESSAGES_PER_BATCH = 16;
  private static final int PAYLOAD_BYTES = 100;
  private static final int CURSORS_PER_BATCH = 32;

  /** A sequencer keeps its custodians for this many batches. */
  private static final int CHUNK_BATCH_COUNT = 4;

  /** A sequencer is replaced after this many batches of all streams: 2,000 times in two days. */
  private static final int BATCHES_PER_NEW_STREAM = 800;

  final List<ServerInfo> servers =
      IntStream.range(0, SITE_COUNT * SITE_SIZE).mapToObj(SyntheticTraffic::createServer).toList();

  private final long[] serverIds = servers.stream().mapToLong(ServerInfo::computeId).toArray();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Writer> writers = new ArrayList<>();
  private final int subscriptionCount;
  private final ByteBuffer body;
  private final Frontier[] skippedFrontiers;
  private Frontier head = Frontier.EMPTY;
  private long batchCount;
  private long controlRecordCount;

  /** The state of one stream's sequencer. Its producers continue in the stream that follows. */
  private static final class Writer {
    final int firstServerIndex;
    final long producerKey;
    long stream;
    long lastSequence;
    long batchCount;
    long messageCount;
    long controlRecordCount;
    Frontier dependencies = Frontier.EMPTY;

    Writer(int index, long stream) {
      firstServerIndex = index / STREAMS_PER_SITE * SITE_SIZE;
      producerKey = Ids.mix(index, 1);
      this.stream = stream;
    }
  }

  SyntheticTraffic(int subscriptionCount) {
    this.subscriptionCount = subscriptionCount;
    skippedFrontiers = new Frontier[subscriptionCount];
    for (int index = 0; index < SITE_COUNT * STREAMS_PER_SITE; index++) {
      writers.add(new Writer(index, Ids.generate(random)));
    }
    MessageBlockBuilder block = new MessageBlockBuilder();
    for (int index = 0; index < MESSAGES_PER_BATCH; index++) {
      byte[] payload = new byte[PAYLOAD_BYTES];
      random.nextBytes(payload);
      block.add("track/" + index, List.of(), payload);
    }
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), 1, MESSAGES_PER_BATCH));
    BatchHeader header =
        new BatchHeader(
            1, 1, 1, "", false, 1, List.of(), 0, Frontier.EMPTY, List.of(), 0, runs, List.of());
    try (BatchAssembler assembler = new BatchAssembler(Compression.NONE)) {
      body = assembler.assemble(header, List.of(block.build())).getBody().getView();
    }
  }

  long getControlRecordCount() {
    return controlRecordCount;
  }

  /** Returns the compact frontier of all batches so far. */
  Frontier getHead() {
    return head;
  }

  Batch createBatch() {
    Writer writer = writers.get(random.nextInt(writers.size()));
    Frontier nextHead = head;
    if (++batchCount % BATCHES_PER_NEW_STREAM == 0) {
      long closedStream = writer.stream;
      nextHead = head.map((stream, sequence) -> stream == closedStream ? 0 : sequence);
      writer.stream = Ids.generate(random);
      writer.lastSequence = 0;
      writer.dependencies = Frontier.EMPTY;
    }
    List<ControlRecord> records = batchCount % 3 == 0 ? createCursorRecords() : List.of();
    long chunkKey = Ids.mix(writer.stream, writer.batchCount++ / CHUNK_BATCH_COUNT);
    int custodianRank = Math.floorMod(chunkKey, SITE_SIZE);
    BatchHeader header =
        new BatchHeader(
            writer.stream,
            writer.lastSequence + 1,
            serverIds[writer.firstServerIndex + 1],
            servers.get(writer.firstServerIndex).site(),
            false,
            1,
            List.of(),
            System.currentTimeMillis(),
            head.subtract(writer.dependencies),
            List.of(
                serverIds[writer.firstServerIndex + custodianRank],
                serverIds[writer.firstServerIndex + (custodianRank + 1) % SITE_SIZE]),
            writer.lastSequence,
            createRuns(writer, records.size()),
            records);
    writer.lastSequence = header.computeLastSequence();
    head = nextHead.advance(writer.stream, writer.lastSequence);
    writer.dependencies = head;
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    int bodyOffset = Batch.PREFIX_BYTES + encodedHeader.length;
    int bodyBytes = records.isEmpty() ? body.remaining() : 0;
    ByteBuffer bytes =
        ByteBuffer.allocate(bodyOffset + bodyBytes).put(bodyOffset, body, 0, bodyBytes);
    Batch.writeEnvelope(bytes.duplicate(), encodedHeader);
    return Batch.parse(SharedBuffer.wrap(bytes));
  }

  private static List<ProducerRun> createRuns(Writer writer, int recordCount) {
    if (recordCount > 0) {
      writer.controlRecordCount += recordCount;
      long firstSequence = writer.controlRecordCount - recordCount + 1;
      return List.of(
          new ProducerRun(new ProducerId(writer.producerKey, 0), firstSequence, recordCount));
    }
    List<ProducerRun> runs = new ArrayList<>();
    for (; runs.size() < MESSAGES_PER_BATCH; writer.messageCount++) {
      ProducerId producer =
          new ProducerId(
              Ids.mix(writer.producerKey, writer.messageCount % PRODUCERS_PER_STREAM), 0);
      runs.add(new ProducerRun(producer, writer.messageCount / PRODUCERS_PER_STREAM + 1, 1));
    }
    return runs;
  }

  /** Each subscription has a copy at two neighbouring servers, and the copies advance in turn. */
  private List<ControlRecord> createCursorRecords() {
    List<ControlRecord> records = new ArrayList<>();
    for (; records.size() < CURSORS_PER_BATCH; controlRecordCount++) {
      int copyIndex = (int) (controlRecordCount % (2L * subscriptionCount));
      int subscription = copyIndex / 2;
      if (skippedFrontiers[subscription] == null) {
        skippedFrontiers[subscription] = head;
      }
      records.add(
          new DurableCopy(
              Ids.mix(copyIndex, 2),
              serverIds[(subscription + copyIndex % 2) % serverIds.length],
              "crew-" + subscription,
              "",
              Ids.mix(subscription, 3),
              List.of("crew/" + subscription + "/#"),
              skippedFrontiers[subscription],
              head,
              CursorOrigin.ACKNOWLEDGEMENT,
              0,
              false));
    }
    return records;
  }

  private static ServerInfo createServer(int index) {
    String site = "site" + (index / SITE_SIZE + 1);
    String name = site + "-" + (index % SITE_SIZE + 1);
    return new ServerInfo(name, site, name + ":7400");
  }
}
