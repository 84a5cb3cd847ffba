package io.meridel.benchmarks.merge;

import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.loadgen.workload.Workload;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.server.net.NettyBuffer;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageId;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The batches that one side wrote during a split. Its streams seal one batch each in every round,
 * which depends on all streams' batches of {@link #DEPENDENCY_LAG} rounds earlier. A stream's
 * producers take turns, so each run has one message. The last round has one message for each
 * stream, which the subscribers to live traffic receive too.
 */
final class Backlog {
  /** Two seal intervals, in which a batch reaches the other sites. */
  static final int DEPENDENCY_LAG = 2;

  static final int MAX_STREAM_COUNT = 256;

  private static final int MAX_SAMPLED_ROUNDS = 256;
  private static final long SEAL_INTERVAL_MILLIS = 40;
  private static final long BODY_OFFSET_PER_STREAM = 37;

  private record StreamOrigin(
      long id, String site, List<Long> serverIds, List<ProducerId> producers) {
    long selectServerId(int index) {
      return serverIds.get(index % serverIds.size());
    }
  }

  private final Spec spec;
  private final BatchBodies bodies;
  private final List<LoadPlan.Server> servers;
  private final List<StreamOrigin> streams = new ArrayList<>();
  private final long viewId;
  private final int roundsPerChunk;
  private final boolean isOnlyAtCustodians;
  private final int roundCount;
  private final long startMillis;

  /** The low half of a producer's id is this plus the index of its stream. */
  private final long producerTag;

  /** All that a backlog depends on. Equal specs give the same bytes, in any process. */
  record Spec(
      Workload workload,
      long seed,
      Compression compression,
      boolean hasEvenKeys,
      MergeScenario.BacklogShape shape,
      List<LoadPlan.Server> servers,
      long endMillis) {}

  Backlog(Spec spec) {
    this.spec = spec;
    MergeScenario.BacklogShape shape = spec.shape();
    bodies =
        new BatchBodies(
            spec.workload(),
            spec.seed(),
            shape.batchBytes(),
            spec.compression(),
            spec.hasEvenKeys());
    servers = spec.servers();
    SplittableRandom random = new SplittableRandom(~spec.seed()).split();
    viewId = Ids.generate(random);
    producerTag = random.nextLong();
    roundCount =
        1
            + (int)
                Math.ceil(
                    shape.messageCount() / bodies.computeMeanMessageCount() / shape.streamCount());
    roundsPerChunk = Math.clamp(shape.custodyChunkBytes() / shape.batchBytes(), 1, roundCount);
    isOnlyAtCustodians = shape.custodyChunkBytes() > 0;
    startMillis = spec.endMillis() - roundCount * SEAL_INTERVAL_MILLIS;
    List<String> sites = servers.stream().map(LoadPlan.Server::site).distinct().toList();
    for (int index = 0; index < shape.streamCount(); index++) {
      String site = sites.get(index % sites.size());
      long low = producerTag + index;
      streams.add(
          new StreamOrigin(
              Ids.generate(random),
              site,
              servers.stream()
                  .filter(server -> server.site().equals(site))
                  .map(server -> Ids.hashName(server.id()))
                  .toList(),
              random
                  .longs((shape.producerCount() + index) / shape.streamCount())
                  .mapToObj(high -> new ProducerId(high, low))
                  .toList()));
    }
  }

  Spec getSpec() {
    return spec;
  }

  PayloadReader createPayloadReader() {
    return new PayloadReader(spec.workload(), spec.seed());
  }

  long getStreamId(int streamIndex) {
    return streams.get(streamIndex).id();
  }

  /** Returns the round of the message at {@code messageIndex}, which must exist. */
  int findRound(int streamIndex, long messageIndex) {
    int round =
        Math.clamp((long) (messageIndex / bodies.computeMeanMessageCount()), 0, roundCount - 1);
    while (countMessagesBefore(streamIndex, round) > messageIndex) {
      round--;
    }
    while (countMessagesBefore(streamIndex, round + 1) <= messageIndex) {
      round++;
    }
    return round;
  }

  /** The caller releases the batch. */
  Batch createBatch(int streamIndex, int round) {
    BatchHeader header = createHeader(streamIndex, round);
    ByteBuffer body = getBody(streamIndex, round);
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    int bodyOffset = Batch.PREFIX_BYTES + encodedHeader.length;
    int length = bodyOffset + body.remaining();
    SharedBuffer bytes =
        NettyBuffer.wrap(
            PooledByteBufAllocator.DEFAULT.directBuffer(length, length).writerIndex(length));
    Batch.writeEnvelope(bytes.getView().put(bodyOffset, body, 0, body.remaining()), encodedHeader);
    return new Batch(header, bytes);
  }

  List<LoadPlan.Server> getServers() {
    return servers;
  }

  int getStreamCount() {
    return streams.size();
  }

  boolean isOnlyAtCustodians() {
    return isOnlyAtCustodians;
  }

  int getRoundCount() {
    return roundCount;
  }

  long countMessages() {
    return IntStream.range(0, streams.size())
        .mapToLong(index -> countMessagesBefore(index, roundCount))
        .sum();
  }

  long countMessagesBefore(int streamIndex, int round) {
    int cycleRoundCount = Math.min(round, roundCount - 1);
    return bodies.countMessagesBefore(computeBodyIndex(streamIndex, cycleRoundCount))
        - countSkippedMessages(streamIndex)
        + round
        - cycleRoundCount;
  }

  /** Returns the index of the message that ends a stream. */
  long getEndIndex(int streamIndex) {
    return countMessagesBefore(streamIndex, roundCount - 1);
  }

  /**
   * Returns the index of the stream's first message with {@code key} from {@code firstIndex} on, or
   * {@link Long#MAX_VALUE}. The bodies must have even keys.
   */
  long findKeyIndex(int streamIndex, long firstIndex, int key) {
    long index =
        firstIndex
            + Math.floorMod(
                key - countSkippedMessages(streamIndex) - firstIndex, BatchBodies.KEY_COUNT);
    return index < getEndIndex(streamIndex) ? index : Long.MAX_VALUE;
  }

  /** Returns whether {@code serverId} has a batch. Each has the first, which opens the stream. */
  boolean isStoredAt(long serverId, int streamIndex, int round) {
    return !isOnlyAtCustodians
        || round == 0
        || selectCustodians(streamIndex, round).contains(serverId);
  }

  /** Returns whether a batch is in the log of {@code serverId}, and not generated on demand. */
  boolean isWrittenAt(long serverId, int streamIndex, int round) {
    return (round == 0 || !spec.shape().isGenerated()) && isStoredAt(serverId, streamIndex, round);
  }

  /** Estimates the bytes of the bodies in the log of {@code serverId}. */
  long estimateStoredBytes(long serverId) {
    long batchCount = 0;
    for (int streamIndex = 0; streamIndex < streams.size(); streamIndex++) {
      for (int round = 0; round < roundCount; round++) {
        batchCount += isWrittenAt(serverId, streamIndex, round) ? 1 : 0;
      }
    }
    return (long) (batchCount * bodies.computeMeanBodyBytes());
  }

  /** Estimates the bytes of a message in a log, with the headers of its batch and its record. */
  double estimateMessageBytes() {
    long byteCount = 0;
    long messageCount = 0;
    for (int round = 0; round < Math.min(roundCount, MAX_SAMPLED_ROUNDS); round++) {
      for (int streamIndex = 0; streamIndex < streams.size(); streamIndex++) {
        Batch batch = createBatch(streamIndex, round);
        byteCount += new BatchLocation(0, 0, 0, 0, 0, batch.bytes().size(), false).getRecordBytes();
        messageCount += batch.header().countMessages();
        batch.bytes().release();
      }
    }
    return (double) byteCount / messageCount;
  }

  /** Returns the delivery of a whole stream as one batch, which implies the same marks. */
  DeliveredBatch summarizeDelivery(int streamIndex) {
    StreamOrigin stream = streams.get(streamIndex);
    long messageCount = countMessagesBefore(streamIndex, roundCount);
    int producerCount = stream.producers().size();
    List<ProducerRun> runs =
        IntStream.range(0, (int) Math.min(producerCount, messageCount))
            .mapToObj(
                index ->
                    new ProducerRun(
                        stream.producers().get(index),
                        1,
                        Math.toIntExact(Math.ceilDiv(messageCount - index, producerCount))))
            .toList();
    return new DeliveredBatch(
        stream.id(), 1, messageCount, Frontier.EMPTY, runs, List.of(), List.of());
  }

  /** Returns the index of the stream of {@code producer}, or -1 if it is not of this backlog. */
  int findStreamIndex(ProducerId producer) {
    long index = producer.low() - producerTag;
    return index >= 0 && index < streams.size() ? (int) index : -1;
  }

  MessageId computeMessageId(int streamIndex, long messageIndex) {
    List<ProducerId> producers = streams.get(streamIndex).producers();
    return new MessageId(
        producers.get((int) (messageIndex % producers.size())),
        messageIndex / producers.size() + 1);
  }

  long computeStampCounter(int streamIndex, long messageIndex) {
    return messageIndex == getEndIndex(streamIndex)
        ? bodies.getCycleMessageCount() + 1
        : (countSkippedMessages(streamIndex) + messageIndex) % bodies.getCycleMessageCount() + 1;
  }

  BatchHeader createHeader(int streamIndex, int round) {
    StreamOrigin stream = streams.get(streamIndex);
    long firstIndex = countMessagesBefore(streamIndex, round);
    List<ProducerRun> runs =
        LongStream.range(firstIndex, countMessagesBefore(streamIndex, round + 1))
            .mapToObj(index -> computeMessageId(streamIndex, index))
            .map(id -> new ProducerRun(id.producer(), id.sequence(), 1))
            .toList();
    Map<Long, Long> dependencies = new HashMap<>();
    for (int index = 0; round >= DEPENDENCY_LAG && index < streams.size(); index++) {
      if (index != streamIndex) {
        dependencies.put(
            getStreamId(index), countMessagesBefore(index, round - DEPENDENCY_LAG + 1));
      }
    }
    return new BatchHeader(
        stream.id(),
        firstIndex + 1,
        stream.selectServerId(streamIndex),
        stream.site(),
        false,
        viewId,
        round == 0
            ? servers.stream().map(server -> Ids.hashName(server.id())).sorted().toList()
            : List.of(),
        startMillis + round * SEAL_INTERVAL_MILLIS,
        Frontier.copyOf(dependencies),
        selectCustodians(streamIndex, round),
        firstIndex,
        runs,
        List.of());
  }

  ByteBuffer getBody(int streamIndex, int round) {
    return round == roundCount - 1
        ? bodies.getEndBody()
        : bodies.getBody(computeBodyIndex(streamIndex, round));
  }

  /** Counts the messages of the cycle before the stream's first. */
  private long countSkippedMessages(int streamIndex) {
    return bodies.countMessagesBefore(computeBodyIndex(streamIndex, 0));
  }

  /**
   * Each chunk has a random pair of the stream's site. The streams' chunks end at different rounds.
   */
  private List<Long> selectCustodians(int streamIndex, int round) {
    StreamOrigin stream = streams.get(streamIndex);
    long chunkIndex =
        (round + (long) streamIndex * roundsPerChunk / streams.size()) / roundsPerChunk;
    SplittableRandom random = new SplittableRandom(Ids.mix(stream.id(), chunkIndex));
    int firstIndex = random.nextInt(stream.serverIds().size());
    return List.of(
        stream.selectServerId(firstIndex),
        stream.selectServerId(firstIndex + random.nextInt(1, stream.serverIds().size())));
  }

  private static long computeBodyIndex(int streamIndex, int round) {
    return streamIndex * BODY_OFFSET_PER_STREAM + round;
  }
}
