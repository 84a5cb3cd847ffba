package io.meridel.benchmarks.merge;

import io.meridel.loadgen.load.LoadPlan;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.MessageId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The batches that one side wrote during a split. Its streams seal one batch each in every round,
 * which depends on all streams' batches of {@link #DEPENDENCY_LAG} rounds earlier. A stream's
 * producers take turns, so each run has one message.
 */
final class Backlog {
  /** Two seal intervals, in which a batch reaches the other sites. */
  static final int DEPENDENCY_LAG = 2;

  static final int MAX_STREAM_COUNT = 256;

  private static final long SEAL_INTERVAL_MILLIS = 40;
  private static final long BODY_OFFSET_PER_STREAM = 37;

  private record StreamOrigin(long id, List<LoadPlan.Server> site, List<ProducerId> producers) {}

  private final BatchBodies bodies;
  private final List<LoadPlan.Server> servers;
  private final List<StreamOrigin> streams = new ArrayList<>();
  private final long viewId;
  private final int roundCount;
  private final long startMillis;

  /** The low half of a producer's id is this plus the index of its stream. */
  private final long producerTag;

  Backlog(
      BatchBodies bodies,
      List<LoadPlan.Server> servers,
      MergeScenario.BacklogShape shape,
      RandomGenerator random) {
    this.bodies = bodies;
    this.servers = servers;
    viewId = Ids.generate(random);
    producerTag = random.nextLong();
    roundCount =
        (int)
            Math.ceil(
                shape.messageCount() / bodies.computeMeanMessageCount() / shape.streamCount());
    startMillis = System.currentTimeMillis() - roundCount * SEAL_INTERVAL_MILLIS;
    List<String> sites = servers.stream().map(LoadPlan.Server::site).distinct().toList();
    for (int index = 0; index < shape.streamCount(); index++) {
      String site = sites.get(index % sites.size());
      long low = producerTag + index;
      streams.add(
          new StreamOrigin(
              Ids.generate(random),
              servers.stream().filter(server -> server.site().equals(site)).toList(),
              random
                  .longs((shape.producerCount() + index) / shape.streamCount())
                  .mapToObj(high -> new ProducerId(high, low))
                  .toList()));
    }
  }

  List<LoadPlan.Server> getServers() {
    return servers;
  }

  int getStreamCount() {
    return streams.size();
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
    return bodies.countMessagesBefore(computeBodyIndex(streamIndex, round))
        - bodies.countMessagesBefore(computeBodyIndex(streamIndex, 0));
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
    long firstIndex = bodies.countMessagesBefore(computeBodyIndex(streamIndex, 0));
    return (firstIndex + messageIndex) % bodies.getCycleMessageCount() + 1;
  }

  BatchHeader createHeader(int streamIndex, int round) {
    StreamOrigin stream = streams.get(streamIndex);
    long firstIndex = countMessagesBefore(streamIndex, round);
    List<ProducerRun> runs =
        LongStream.range(firstIndex, countMessagesBefore(streamIndex, round + 1))
            .mapToObj(index -> computeMessageId(streamIndex, index))
            .map(id -> new ProducerRun(id.producer(), id.sequence(), 1))
            .toList();
    Frontier dependencies = Frontier.EMPTY;
    for (int index = 0; round >= DEPENDENCY_LAG && index < streams.size(); index++) {
      if (index != streamIndex) {
        dependencies =
            dependencies.advance(
                streams.get(index).id(), countMessagesBefore(index, round - DEPENDENCY_LAG + 1));
      }
    }
    return new BatchHeader(
        stream.id(),
        firstIndex + 1,
        selectServerId(stream.site(), streamIndex),
        stream.site().getFirst().site(),
        false,
        viewId,
        round == 0
            ? servers.stream().map(server -> Ids.hashName(server.id())).sorted().toList()
            : List.of(),
        startMillis + round * SEAL_INTERVAL_MILLIS,
        dependencies,
        List.of(selectServerId(stream.site(), round), selectServerId(stream.site(), round + 1)),
        firstIndex,
        runs,
        List.of());
  }

  ByteBuffer getBody(int streamIndex, int round) {
    return bodies.getBody(computeBodyIndex(streamIndex, round));
  }

  private static long computeBodyIndex(int streamIndex, int round) {
    return streamIndex * BODY_OFFSET_PER_STREAM + round;
  }

  private static long selectServerId(List<LoadPlan.Server> site, int index) {
    return Ids.hashName(site.get(index % site.size()).id());
  }
}
