package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.Publisher;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageDigests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The space that the digests of named producers take. */
class DigestScenarioTest {
  private static final long BUDGET_BYTES = 1 << 20;
  private static final int RUN_MESSAGE_COUNT = 100;

  /** The last 8,192 digests of a name and the spare ones, and as many again before a merge. */
  private static final long MAX_BYTES_AFTER_EXPIRY = 2 * 5 * (8192 + BUDGET_BYTES / 768 + 1024);

  @Test
  void digestsFromBeforeRestartExpire() {
    Scenario scenario = createScenario(1, 9);
    SimulatedServer absent = scenario.getServer("site1-9");
    List<SimulatedServer> running = scenario.simulation.getServersExcept(List.of(absent));
    absent.kill();
    assertThat(publishNamed(scenario, running.getFirst(), 23_000).getLast().isStored()).isTrue();
    assertThat(running).allMatch(server -> getMarkBytes(server) > MAX_BYTES_AFTER_EXPIRY);

    running.forEach(SimulatedServer::kill);
    scenario.simulation.getServers().forEach(SimulatedServer::start);
    scenario.finish();
    scenario.runFor(5 * SECOND);

    assertThat(running).allMatch(server -> getMarkBytes(server) <= MAX_BYTES_AFTER_EXPIRY);
  }

  @Test
  void heldMessageBlocksNoOtherProducersExpiryOrChecks() {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient holder = scenario.simulation.addClient(server);
    holder.includeToken(Frontier.of(12_345, 1));
    scenario.publishAndWait(holder);

    assertThat(publishNamed(scenario, server, 30_000).getLast().isStored()).isTrue();
    scenario.runFor(5 * SECOND);

    assertThat(server.getStatus().heldCount()).isOne();
    assertThat(getMarkBytes(server)).isLessThanOrEqualTo(MAX_BYTES_AFTER_EXPIRY);
    assertThat(publishWithGap(scenario, server)).containsExactly(RefusalReason.SEQUENCE_GAP);
  }

  @Test
  void sidesThatAreFullOfDigestsMerge() {
    Scenario scenario = createScenario(2, 5);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    for (int site = 1; site <= 2; site++) {
      SimulatedServer server = scenario.simulation.getSite(site).getFirst();
      assertThat(publishNamed(scenario, server, 100_000).getLast().isRefused()).isTrue();
    }

    heal.run();
    scenario.finish();

    SimulatedServer server = scenario.getServer("site1-1");
    assertThat(publishNamed(scenario, server, 1000).getLast().isStored()).isTrue();
  }

  @Test
  void digestsOfAnAbsenceStopOnlyNamedSends() {
    Scenario scenario = publishNamedDuringAbsence();
    SimulatedServer server = scenario.getServer("site1-1");

    assertThat(publishNamed(scenario, server, 1).getLast().isRefused()).isTrue();
    scenario.publishAndWait(scenario.simulation.addClient(server));

    scenario.getServer("site1-9").start();
    scenario.finish();
    assertThat(publishNamed(scenario, server, 1).getLast().isStored()).isTrue();
  }

  /** The custody of the messages would fit. */
  @Test
  @ExpectedFailure(bug = "ordering-6", message = "named sends are refused")
  void absenceRefusesNoNamedSendWhileCustodyFits() {
    Scenario scenario = publishNamedDuringAbsence();

    assertThat(scenario.simulation.getClients().getFirst().getMessages().getLast().isRefused())
        .as("named sends are refused")
        .isFalse();
  }

  /** An expiry that waits only for the present servers takes the late message for a duplicate. */
  @Test
  void messageThatOnlyAnAbsentServerSealedIsDeliveredBesideItsRival() {
    Scenario scenario = createScenario(1, 9, 2 * BUDGET_BYTES);
    scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site1-1")));
    SimulatedServer absent =
        scenario.simulation.getServers().stream()
            .filter(server -> server.getStatus().roles().contains("sequencer"))
            .findFirst()
            .orElseThrow();
    SimulatedServer present = scenario.simulation.getServersExcept(List.of(absent)).getFirst();
    List<Publisher.Stored> lateOutcomes = new ArrayList<>();
    Runnable heal = scenario.isolate(List.of(absent));
    publishNumbers(absent, 1, 1, "late", lateOutcomes);
    scenario.runFor(3 * SECOND);
    List<Publisher.Stored> outcomes = new ArrayList<>();
    for (int run = 0; run < 200; run++) {
      publishNumbers(present, 1 + run * RUN_MESSAGE_COUNT, RUN_MESSAGE_COUNT, "", outcomes);
      int runCount = run + 1;
      scenario.simulation.waitUntil(
          "the run is stored", 5 * SECOND, () -> outcomes.size() == runCount);
    }
    scenario.runFor(3 * SECOND);

    heal.run();
    scenario.runFor(20 * SECOND);

    assertThat(lateOutcomes).hasSize(1);
    assertThat(
            scenario.simulation.getServers().stream()
                .map(server -> server.getStatus().deliveredCount()))
        .containsOnly(200L * RUN_MESSAGE_COUNT + 2);
  }

  /** The digests of short names never expire. */
  @Test
  void logThatIsFullOfDigestsRefusesAndDeliversAllThatItStored() {
    Scenario scenario = createScenario(1, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    List<SentMessage> messages = new ArrayList<>();
    while (messages.stream().noneMatch(SentMessage::isRefused)) {
      messages.addAll(publishNamed(scenario, server, 8000));
    }
    scenario.runFor(5 * SECOND);

    long storedCount = messages.stream().filter(SentMessage::isStored).count();
    assertThat(scenario.simulation.getServers())
        .allMatch(other -> other.getStatus().deliveredCount() == storedCount);
  }

  private static Scenario publishNamedDuringAbsence() {
    Scenario scenario = createScenario(1, 9, 2 * BUDGET_BYTES);
    scenario.getServer("site1-9").kill();
    publishNamed(scenario, scenario.getServer("site1-1"), 48_000);
    return scenario;
  }

  private static Scenario createScenario(int siteCount, int serversPerSite) {
    return createScenario(siteCount, serversPerSite, BUDGET_BYTES);
  }

  private static Scenario createScenario(int siteCount, int serversPerSite, long budgetBytes) {
    Settings settings = Settings.createUniform(siteCount, serversPerSite).limitBudget(budgetBytes);
    settings.checkpointRecordCount = 65_536;
    // This oracle expects the space for merges to yield, which it does not to the marks themselves.
    settings.spaceCheckIntervalMicros = 3600 * SECOND;
    return new Scenario(settings, _ -> false);
  }

  /** Publishes under a new name, until {@code maxCount} messages are stored or one is refused. */
  private static List<SentMessage> publishNamed(
      Scenario scenario, SimulatedServer server, int maxCount) {
    SimulatedClient client = scenario.simulation.addClient(server);
    client.useDigests();
    List<SentMessage> messages = client.getMessages();
    while (messages.size() < maxCount && (messages.isEmpty() || !messages.getLast().isRefused())) {
      client.publish(RUN_MESSAGE_COUNT, 0);
      scenario.simulation.waitUntil(
          "the run has an outcome", 20 * SECOND, () -> !client.hasPendingMessages());
    }
    return messages;
  }

  private static void publishNumbers(
      SimulatedServer server,
      long firstSequence,
      int count,
      String payload,
      List<Publisher.Stored> outcomes) {
    ProducerId name = ProducerId.hashName("yard");
    MessageBlockBuilder builder = new MessageBlockBuilder();
    for (int index = 0; index < count; index++) {
      builder.add("t", List.of(), payload.getBytes(UTF_8));
    }
    SharedBuffer block = builder.build();
    Publisher.Listener listener =
        new Publisher.Listener() {
          @Override
          public void onStored(Publisher.Stored stored) {
            outcomes.add(stored);
          }

          @Override
          public void onRefused(long sequence, RefusalReason reason) {
            throw new AssertionError("message " + sequence + " was refused: " + reason);
          }
        };
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                server
                    .getNode()
                    .openPublisher(name, listener)
                    .publishNamed(
                        MessageDigests.computeRuns(name, firstSequence, block),
                        SendHistory.NEVER_SENT,
                        Frontier.EMPTY,
                        block));
  }

  private static List<RefusalReason> publishWithGap(Scenario scenario, SimulatedServer server) {
    List<RefusalReason> refusals = new ArrayList<>();
    Publisher.Listener listener =
        new Publisher.Listener() {
          @Override
          public void onStored(Publisher.Stored stored) {}

          @Override
          public void onRefused(long firstSequence, RefusalReason reason) {
            refusals.add(reason);
          }
        };
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                server
                    .getNode()
                    .openPublisher(new ProducerId(1, 2), listener)
                    .publish(5, 1, Frontier.EMPTY, SharedBuffer.wrap(ByteBuffer.allocate(8))));
    scenario.runFor(5 * SECOND);
    return refusals;
  }

  private static long getMarkBytes(SimulatedServer server) {
    return Objects.requireNonNull(server.getProcess()).getLog().getNewestRunBytes();
  }
}
