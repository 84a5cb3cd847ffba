package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionKey;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Compares each term of the sizing formula in docs/retention.md with the pinned bytes of a run. */
class SizingScenarioTest {
  private static final long BUDGET_BYTES = 16 << 20;
  private static final int PAYLOAD_BYTES = 4000;
  private static final int MESSAGE_COUNT = 200;
  private static final long SENT_BYTES = (long) MESSAGE_COUNT * PAYLOAD_BYTES;

  private final Scenario scenario =
      new Scenario(Settings.createUniform(1, 5).limitBudget(BUDGET_BYTES), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer sender = scenario.getServer("site1-1");
  private final SimulatedClient client = simulation.addClient(sender);

  @Test
  void messagesOfAnAbsencePinOnlyCustody() {
    SimulatedServer absent = scenario.getServer("site1-5");
    List<SimulatedServer> running = simulation.getServersExcept(List.of(absent));
    absent.kill();

    int messageCount = 30_000;

    publishRuns(messageCount / 100, 100, 32);

    checkPinnedBytes(running, 2 * countStoredBytes() / running.size());
  }

  @Test
  void heldMessagesPinEveryServer() {
    client.includeToken(Frontier.of(12_345, 1));

    publishRuns(MESSAGE_COUNT, 1, PAYLOAD_BYTES);

    checkPinnedBytes(simulation.getServers(), countStoredBytes());
  }

  @Test
  void durableSubscriptionPinsItsBacklogAtTwoServers() {
    new DurableApp(simulation, sender, "board", "#");

    publishRuns(MESSAGE_COUNT, 4, PAYLOAD_BYTES);

    List<SimulatedServer> holders =
        DurableApp.getSubscriptions(sender).listCopies().stream()
            .map(listing -> scenario.getServer(listing.server()))
            .toList();
    assertThat(holders).hasSize(2);
    checkPinnedBytes(holders, countStoredBytes());
    checkPinnedBytes(simulation.getServersExcept(holders), 0);
  }

  @Test
  void retainedStatePinsUpToThreeTimesItsSize() {
    AtomicInteger index = new AtomicInteger();
    simulation.getSettings().messageDecorator =
        message -> {
          message.retainedSubject = "track/" + index.getAndIncrement() % MESSAGE_COUNT;
          // The state's files are compressed.
          byte[] padding = new byte[PAYLOAD_BYTES * 9 / 10];
          simulation.getEnvironment().random().nextBytes(padding);
          System.arraycopy(
              padding, 0, message.payload, PAYLOAD_BYTES - padding.length, padding.length);
        };

    for (int round = 0; round < 4; round++) {
      publishRuns(MESSAGE_COUNT, 1, PAYLOAD_BYTES);
      checkPinnedBytes(simulation.getServers(), 3 * SENT_BYTES);
    }
  }

  @Test
  void producersPinTheirMarks() {
    Settings settings = Settings.createUniform(1, 2).limitBudget(BUDGET_BYTES);
    settings.maxClientCount = 3000;
    Scenario large = new Scenario(settings, _ -> false);
    for (int index = 0; index < settings.maxClientCount; index++) {
      large.publishAndWait(large.simulation.addClient(large.getServer("site1-1")));
    }
    large.runFor(5 * SECOND);

    checkPinnedBytes(large.simulation.getServers(), 100L * settings.maxClientCount);
  }

  @Test
  void streamsPinTheirEntries() {
    int restartCount = 100;
    for (int count = 0; count < restartCount; count++) {
      simulation.getServers().forEach(SimulatedServer::kill);
      simulation.getServers().forEach(SimulatedServer::start);
      simulation.waitForOneView(simulation.getServers(), 10 * SECOND);
      scenario.publishAndWait(client);
    }
    scenario.runFor(5 * SECOND);

    checkCheckpointBytes(100 * simulation.getCounters().get("shared streams"));
  }

  @Test
  void sessionsPinTheirRecordsInEveryCheckpoint() {
    int sessionCount = 200;
    String content = "x".repeat(100);
    for (int index = 0; index < sessionCount; index++) {
      SessionKey key = new SessionKey("crew", "board" + index);
      assertThat(
              new ClientSessionScenarioTest.Connection(scenario, sender.getName(), key)
                  .write(content))
          .isPositive();
    }
    scenario.runFor(5 * SECOND);

    checkCheckpointBytes((long) sessionCount * (350 + content.length()));
  }

  /** A server keeps the most checkpoints while the log grows during an absence. */
  private void checkCheckpointBytes(long checkpointBytes) {
    scenario.getServer("site1-5").kill();
    scenario.runFor(2 * SECOND);
    publishRuns(1000, 4, PAYLOAD_BYTES);

    long formulaBytes = Math.min(16 * checkpointBytes, 6 * checkpointBytes + BUDGET_BYTES / 16);
    assertThat(sender.getProcess().getLog().getMetadataBytes())
        .isBetween(formulaBytes / 4, formulaBytes);
  }

  private void publishRuns(int runCount, int messagesPerRun, int payloadBytes) {
    for (int run = 0; run < runCount; run++) {
      SentMessage last = client.publish(messagesPerRun, payloadBytes).getLast();
      simulation.waitUntil(last + " is stored", 5 * SECOND, last::isStored);
    }
    scenario.runFor(5 * SECOND);
  }

  private long countStoredBytes() {
    Log log = sender.getProcess().getLog();
    return log.listSegments().stream()
        .flatMap(segment -> log.listBatches(segment.id()).stream())
        .mapToLong(BatchLocation::getRecordBytes)
        .sum();
  }

  /** A term is an upper bound. The reserve covers the open segment and the checkpoints. */
  private static void checkPinnedBytes(List<SimulatedServer> servers, long formulaBytes) {
    double meanBytes =
        servers.stream()
            .mapToLong(server -> server.getStatus().log().pinnedBytes())
            .average()
            .orElseThrow();
    assertThat(meanBytes).isBetween(formulaBytes / 4.0, formulaBytes + BUDGET_BYTES / 128.0);
  }
}
