package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.listIds;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap of spill files depends on neither the number of their readers nor of their messages. */
class SpillMemoryScenarioTest {
  private static final int FILTER_COUNT = 200;

  private final Settings settings = Settings.createUniform(1, 2).limitBudget(8 << 20);
  private final Simulation simulation = startCluster(settings);
  private final SimulatedServer server = simulation.getServer("site1-1");
  private final SimulatedClient client = simulation.addClient(server);

  @Test
  void stalledReadersShareABoundedBufferAndAllContinue() {
    DurableApp app = new DurableApp(simulation, server, "board", DurableApp.SUBJECT);
    Frontier start = app.attach();
    publishMatches(List.of(DurableApp.SUBJECT), 12, 1, 10_000);
    turnLogOver();
    long initialBytes = HeapEstimator.estimateTotalBytes(server.getNode());

    List<Subscription> readers =
        IntStream.range(0, 1000).mapToObj(_ -> app.openReader(start)).toList();
    int[] messageCounts = new int[readers.size()];
    readMessages(readers, messageCounts, 1);

    assertThat(HeapEstimator.estimateTotalBytes(List.of(server.getNode(), readers)) - initialBytes)
        .isLessThan(20 << 20);
    readMessages(readers, messageCounts, 12);
    assertThat(messageCounts).containsOnly(12);
  }

  @Test
  void indexDoesNotGrowWithTheMessagesAndServesEachFilterAfterARestart() {
    List<String> subjects =
        IntStream.range(1, FILTER_COUNT).mapToObj(index -> "crew/" + index).toList();
    DurableApp crew = new DurableApp(simulation, server, "crew", subjects.toArray(String[]::new));
    DurableApp board = new DurableApp(simulation, server, "board", DurableApp.SUBJECT);
    List<String> allSubjects = new ArrayList<>(subjects);
    allSubjects.add(DurableApp.SUBJECT);
    List<SentMessage> messages = publishMatches(allSubjects, 10, FILTER_COUNT, 0);
    turnLogOver();
    long initialBytes = estimateIndexBytes();
    messages.addAll(publishMatches(allSubjects, 50, FILTER_COUNT, 0));
    turnLogOver();

    assertThat(estimateIndexBytes()).isLessThan(initialBytes * 11 / 10);

    server.kill();
    server.start();
    simulation.waitUntil("the server is ready", 10 * SECOND, () -> server.getStatus().ready());
    long spilledBytes = getSpilledBytes();
    crew.readAndAcknowledge(Integer.MAX_VALUE);
    simulation.waitUntil(
        "the files are rewritten", 2 * SECOND, () -> getSpilledBytes() < spilledBytes / 10);
    board.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(board.received)
        .isEqualTo(
            listIds(
                messages.stream()
                    .filter(sent -> DurableApp.SUBJECT.equals(sent.subject))
                    .toList()));
    simulation.waitUntil("the files are deleted", SECOND, () -> getSpilledBytes() == 0);
  }

  private static Simulation startCluster(Settings settings) {
    Simulation simulation = new Simulation(1, settings);
    simulation.startCluster();
    return simulation;
  }

  /** Polls each reader until its entry of {@code messageCounts} reaches {@code minCount}. */
  private void readMessages(List<Subscription> readers, int[] messageCounts, int minCount) {
    long deadlineMicros = simulation.getNowMicros() + 10 * SECOND;
    while (IntStream.of(messageCounts).anyMatch(count -> count < minCount)) {
      assertThat(simulation.getNowMicros()).isLessThan(deadlineMicros);
      for (int index = 0; index < readers.size(); index++) {
        Subscription reader = readers.get(index);
        while (messageCounts[index] < minCount
            && reader.poll() instanceof Subscription.Messages messages) {
          messageCounts[index] += messages.count();
          reader.readBatch(messages, batch -> assertThat(batch).isNotNull());
        }
      }
      simulation.runFor(10 * MILLISECOND);
    }
  }

  private List<SentMessage> publishMatches(
      List<String> subjects, int runCount, int messagesPerRun, int payloadBytes) {
    List<SentMessage> messages = new ArrayList<>();
    settings.messageDecorator =
        message -> {
          message.subject = subjects.get((int) (message.counter % subjects.size()));
          message.randomizePadding(simulation.getRandom());
        };
    for (int count = 0; count < runCount; count++) {
      messages.addAll(client.publish(messagesPerRun, payloadBytes));
      simulation.runFor(10 * MILLISECOND);
    }
    settings.messageDecorator = _ -> {};
    return messages;
  }

  private void turnLogOver() {
    Runnable stop = client.startTraffic(100, 1, 40_000);
    simulation.runFor(5 * SECOND / 2);
    stop.run();
    simulation.runFor(SECOND);
    assertThat(getSpilledBytes()).isPositive();
  }

  private long estimateIndexBytes() {
    return HeapEstimator.estimateBytes(server.getNode()).entrySet().stream()
        .filter(field -> field.getKey().matches("(Spill|Chunk|Matches|Backlog\\.|Summary\\.).*"))
        .mapToLong(field -> field.getValue())
        .sum();
  }

  private long getSpilledBytes() {
    return server.getProcess().getLog().getSpillFiles().getTotalBytes();
  }
}
