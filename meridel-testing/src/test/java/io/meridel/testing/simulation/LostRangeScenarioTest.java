package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.stream.Stripes;
import io.meridel.services.admin.LossDeclaration;
import io.meridel.storage.Log;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.peer.ReplicationFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Declarations of lost messages under scripted faults. */
class LostRangeScenarioTest extends OperationsScenarioFixture {

  /**
   * A server was away while the others released a range, and then both custodians are destroyed.
   */
  @Test
  void serverThatMissedDestroyedBatchesPassesOverOnlyThose() {
    Settings settings = Settings.createUniform(1, 7);
    settings.limitBudget(4 << 20);
    Scenario scenario = createScenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer absent = scenario.getServer("site1-7");
    absent.kill();
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 1, 20_000);
    scenario.runFor(6 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    SentMessage lost =
        client.getMessages().stream()
            .filter(message -> message.isStored() && countCopies(simulation, message) == 2)
            .findFirst()
            .orElseThrow();
    List<SimulatedServer> custodians =
        lost.getStoredOn().stream().map(simulation::getServer).toList();
    custodians.forEach(SimulatedServer::destroy);
    SimulatedServer survivor = simulation.getServersExcept(custodians).getFirst();
    SimulatedCommand.retireServers(simulation, survivor, custodians, true).await();
    // The history checker treats any gap as a violation, so the returning server is read directly.
    scenario.getSubscriber(absent).moveTo(survivor);
    absent.start();
    long survivingCount =
        client.getMessages().stream()
            .filter(message -> message.isStored() && countCopies(simulation, message) > 0)
            .count();

    List<String> results = new ArrayList<>();
    for (int second = 0;
        second < 200 && !absent.getNode().hasDelivered(survivor.getNode().getDelivered());
        second++) {
      scenario.runFor(SECOND);
      for (NodeStatus.HeldStatus held : absent.getStatus().held()) {
        results.add(
            SimulatedCommand.declareLost(simulation, absent, held.waitingFor()).await().message());
      }
    }
    assertThat(absent.getNode().hasDelivered(survivor.getNode().getDelivered()))
        .as("%s", results)
        .isTrue();
    assertThat(results).anyMatch(result -> result.startsWith("declared"));
    assertThat(absent.getStatus().deliveredCount())
        .isEqualTo(survivingCount)
        .isLessThan(survivor.getStatus().deliveredCount());
  }

  /** The side that forces the retirement cannot know of the second custodian. */
  @Test
  void declarationNeedsAnswerOfServerThatRetiredOneAdded() {
    Scenario scenario = createScenario(new Settings(List.of(2, 1)));
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedServer retired = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(List.of(retired));
    SimulatedServer added = simulation.addServer(retired);
    added.start();
    scenario.runFor(2 * SECOND);
    SimulatedCommand.addServer(simulation, retired, added).await();
    SimulatedClient client = simulation.addClient(retired);
    scenario.publishAndWait(client);
    client.moveTo(server);
    scenario.publishAndWait(client);
    assertThat(
            SimulatedCommand.retireServers(simulation, server, List.of(retired), false)
                .await()
                .message())
        .contains("No reachable server offers");
    SimulatedCommand.retireServers(simulation, server, List.of(retired), true).await();
    String waitingFor = server.getStatus().held().getFirst().waitingFor();

    assertThat(declareWithFile(simulation, server, waitingFor, List.of(server)))
        .contains("the cluster file lacks site1-2");
    assertThat(SimulatedCommand.declareLost(simulation, server, waitingFor).await().message())
        .contains(added + " did not answer");
    simulation.removeServer(retired);
    heal.run();
    scenario.finish();
  }

  /** The added server is connected again, and its messages have not arrived yet. */
  @Test
  void declarationAsksAConnectedServerThatTheClusterFileLacks() {
    Scenario scenario = createScenario(new Settings(List.of(2, 1)));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> oldFile = simulation.getServers();
    SimulatedServer server = scenario.getServer("site1-1");
    Runnable heal = scenario.isolate(simulation.getSite(2));
    String waitingFor = storeAtAddedServerAndRetire(scenario);
    scenario.getServer("site2-1").destroy();
    scenario.network.dropFrames((_, frame) -> frame instanceof ReplicationFrame.Transfer);
    heal.run();
    scenario.runFor(5 * SECOND);

    assertThat(declareWithFile(simulation, server, waitingFor, oldFile))
        .contains("is not lost: " + simulation.getServers().getLast());
  }

  /** The servers' files were updated after their start, and the operator's was not. */
  @Test
  void declarationAsksAServerThatOnlyTheFilesOfTheServersList() {
    Settings settings = new Settings(List.of(2, 1));
    List<ServerInfo> configuredServers = new ArrayList<>();
    settings.host =
        new NodeConfig.Host(false, () -> Long.MAX_VALUE, false, 64 << 20, () -> configuredServers);
    Scenario scenario = createScenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> oldFile = simulation.getServers();
    scenario.isolate(simulation.getSite(2));
    String waitingFor = storeAtAddedServerAndRetire(scenario);
    simulation.getServers().forEach(server -> configuredServers.add(server.getInfo()));
    SimulatedServer added = simulation.getServers().getLast();

    assertThat(declareWithFile(simulation, scenario.getServer("site1-1"), waitingFor, oldFile))
        .startsWith(added + " did not answer")
        .contains("the given cluster file lacks " + added);
  }

  /** No reachable server can know of the server that the retired one added. */
  @Test
  @ExpectedFailure(bug = "K4", message = "would declare")
  void declarationWithAnOldClusterFileIsRefused() {
    Scenario scenario = createScenario(new Settings(List.of(2, 1)));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> oldFile = simulation.getServers();
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.isolate(simulation.getSite(2));
    String waitingFor = storeAtAddedServerAndRetire(scenario);

    assertThat(declareWithFile(simulation, server, waitingFor, oldFile))
        .doesNotContain("would declare");
  }

  /** Only the opening frontier of the later lost stream says that the hold precedes the release. */
  @Test
  void declarationWaitsForHeldMessagesThatTheLostStreamMayFollow() {
    Scenario scenario = createScenario(Settings.createUniform(1, 2));
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    List<SentMessage> messages = new ArrayList<>();
    // The order of the ids is the opposite of that of the messages.
    for (long lostStream : List.of(2L, 1L)) {
      SimulatedClient client = simulation.addClient(server);
      client.includeToken(Frontier.of(lostStream, 5));
      messages.add(scenario.publishAndWait(client));
      scenario.runFor(SECOND);
    }
    String earlier = Ids.format(2);
    String later = Ids.format(1);

    assertThat(SimulatedCommand.declareLost(simulation, server, later + ":5").await().message())
        .contains("declare " + earlier + " first");
    for (String stream : List.of(earlier, later)) {
      assertThat(SimulatedCommand.declareLost(simulation, server, stream + ":5").await().message())
          .startsWith("declared");
      scenario.runFor(SECOND);
    }

    assertThat(scenario.getSubscriber(server).getDeliveries())
        .extracting(SimulatedSubscriber.Delivery::message)
        .isEqualTo(messages);
  }

  @Test
  void cursorThatCoversLostMessagesGetsTheNotice() {
    Scenario scenario = createScenario(Settings.createUniform(1, 2));
    SimulatedServer server = scenario.getServer("site1-1");
    Frontier lost = Frontier.of(1, 5);
    Frontier cursor = server.getNode().getDelivered().join(lost);
    SimulatedClient client = scenario.simulation.addClient(server);
    client.includeToken(lost);
    scenario.publishAndWait(client);
    SimulatedCommand.declareLost(scenario.simulation, server, Ids.format(1) + ":5").await();
    scenario.runFor(SECOND);

    Subscription.Event notice =
        server.getNode().openSubscription(new Subscription.Start.After(cursor), false).poll();

    assertThat(notice)
        .isInstanceOfSatisfying(
            Subscription.Lost.class,
            loss -> {
              assertThat(loss.range())
                  .isEqualTo(new LostRange(LostRange.Kind.STREAM, Ids.format(1), 1, 5));
              assertThat(
                      server
                          .getNode()
                          .openSubscription(new Subscription.Start.After(loss.cursor()), false)
                          .poll())
                  .isInstanceOf(Subscription.Messages.class);
            });
  }

  /** The operator takes a site for destroyed that is only cut off. */
  @Test
  void lostRangeThatReturnsIsNeitherDeliveredLateNorStable() {
    Simulation simulation = new Simulation(1, Settings.createUniform(2, 2));
    simulation.getSettings().changesRoster = true;
    simulation.startCluster();
    SimulatedServer server = simulation.getServer("site1-1");
    List<SimulatedServer> retired = simulation.getSite(2);
    Runnable heal = simulation.getNetwork().cut(simulation.getSite(1), retired);
    simulation.runFor(2 * SECOND);
    SimulatedClient remoteClient = simulation.addClient(retired.getFirst());
    SentMessage hold = remoteClient.publish();
    simulation.runFor(SECOND);
    SentMessage undeclared = remoteClient.publish();
    SimulatedClient client = simulation.addClient(server);
    client.observe(hold, hold.getToken());
    SentMessage release = client.publish();
    SimulatedCommand.retireServers(simulation, server, retired, true).await();
    SimulatedCommand.declareLost(
            simulation, server, server.getStatus().held().getFirst().waitingFor())
        .await();
    simulation.runFor(SECOND);
    SentMessage later = client.publish();
    heal.run();
    simulation.runFor(15 * SECOND);

    List<String> events = new ArrayList<>();
    Subscription subscription =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
    for (Subscription.Event event = subscription.poll();
        event != null;
        event = subscription.poll()) {
      events.add(
          event instanceof Subscription.Messages messages
              ? messages.stream() + ":" + messages.firstSequence()
              : event.getClass().getSimpleName());
    }
    assertThat(events)
        .containsExactly(
            "Lost", formatPosition(release), formatPosition(later), formatPosition(undeclared));
    assertThat(server.getNode().coversLostMessage(hold.getToken())).isTrue();
    assertThat(server.getNode().isStable(later.getToken())).isTrue();
    assertThat(server.getNode().coversLostMessage(later.getToken())).isFalse();
    assertThat(retired).allMatch(each -> "retired".equals(each.getStatus().refusalReason()));
  }

  @Test
  void declaredProducerGapReleasesItsSuccessorAndRefusesLateMessages() {
    Scenario scenario = createScenario(Settings.createUniform(1, 3));
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    simulation
        .getSubscribers()
        .forEach(subscriber -> subscriber.moveTo(scenario.getServer("site1-3")));
    scenario.getServer("site1-3").destroy();
    scenario.runFor(2 * SECOND);
    List<Object> outcomes = new ArrayList<>();
    holdBehindGap(simulation, server, outcomes);
    simulation.waitUntil(
        "the message is held",
        5 * SECOND,
        () -> server.getStatus().heldCount() == 1 && !outcomes.isEmpty());
    String waitingFor = server.getStatus().held().getFirst().waitingFor();
    assertThat(SimulatedCommand.declareLost(simulation, server, waitingFor).await().message())
        .contains("site1-3 did not answer");

    SimulatedCommand.retireServers(
            simulation, server, List.of(scenario.getServer("site1-3")), false)
        .await();
    assertThat(SimulatedCommand.declareLost(simulation, server, waitingFor).await().message())
        .contains(":1..4 lost");
    scenario.runFor(SECOND);
    publishRaw(server, 1, Frontier.EMPTY, outcomes);
    scenario.runFor(SECOND);
    assertThat(outcomes.getLast()).isEqualTo(RefusalReason.SEQUENCE_GAP);
    assertThat(
            scenario.getServer("site1-2").getNode().hasDelivered(server.getNode().getDelivered()))
        .isTrue();
    assertThat(server.getStatus().deliveredCount()).isEqualTo(1);
  }

  @Test
  void producerGapIsDeclaredBesideThousandsOfHeldSharedBatches() {
    Scenario scenario = createScenario(Settings.createUniform(1, 2));
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient client = simulation.addClient(server);
    client.includeToken(Frontier.of(1, 5));
    SentMessage first = scenario.publishAndWait(client);
    for (int count = 0; count < 4200; count++) {
      scenario.publishAndWait(client);
    }
    Log log = Objects.requireNonNull(server.getProcess()).getLog();
    assertThat(
            Stripes.hasSingleProducer(
                log.readHeader(log.findBatch(first.stream, first.streamSequence))))
        .isFalse();
    holdBehindGap(simulation, server, new ArrayList<>());
    scenario.runFor(3 * SECOND);
    String waitingFor =
        server.getStatus().held().stream()
            .filter(held -> held.reason().equals("producer_gap"))
            .findFirst()
            .orElseThrow()
            .waitingFor();
    var request =
        new LossDeclaration.Request(
            waitingFor.substring(0, waitingFor.indexOf(':')),
            simulation.getServers().stream().map(SimulatedServer::getInfo).toList(),
            true);
    assertThat(
            SimulatedCommand.start(simulation, server, admin -> admin.startLossDeclaration(request))
                .await()
                .message())
        .contains(":1..4 lost");
  }

  @Test
  void adoptedBaselineCountsNoLostMessage() {
    Simulation simulation = new Simulation(1, Settings.createUniform(1, 3).limitBudget(2 << 20));
    simulation.startCluster();
    SimulatedServer server = simulation.getServer("site1-1");
    SimulatedServer wiped = simulation.getServer("site1-3");
    wiped.kill();
    simulation.runFor(2 * SECOND);
    holdBehindGap(simulation, server, new ArrayList<>());
    simulation.runFor(2 * SECOND);
    wiped.start();
    simulation.runFor(2 * SECOND);
    SimulatedCommand.declareLost(
            simulation, server, server.getStatus().held().getFirst().waitingFor())
        .await();
    Runnable stopTraffic = simulation.addClient(server).startTraffic(300, 1, 4000);
    simulation.runFor(4 * SECOND);
    stopTraffic.run();

    wiped.wipeDisk();
    wiped.start();
    simulation.runFor(10 * SECOND);
    assertThat(simulation.getCounters().get("baselines adopted")).isPositive();
    long expectedCount = simulation.getClients().getFirst().getUnrefusedCount() + 1L;
    assertThat(simulation.getServers())
        .extracting(
            each -> each.getStatus().deliveredCount(), each -> each.getStatus().stableCount())
        .containsOnly(tuple(expectedCount, expectedCount));
  }

  private static String declareWithFile(
      Simulation simulation,
      SimulatedServer server,
      String waitingFor,
      List<SimulatedServer> file) {
    var request =
        new LossDeclaration.Request(
            waitingFor.substring(0, 16),
            file.stream().map(SimulatedServer::getInfo).toList(),
            true);
    return SimulatedCommand.start(simulation, server, admin -> admin.startLossDeclaration(request))
        .await()
        .message();
  }

  /**
   * Returns what site1 waits for: a message of the isolated site2-1 and of a server that it added.
   */
  private static String storeAtAddedServerAndRetire(Scenario scenario) {
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedServer retired = scenario.getServer("site2-1");
    SimulatedServer added = simulation.addServer(retired);
    added.start();
    scenario.runFor(2 * SECOND);
    SimulatedCommand.addServer(simulation, retired, added).await();
    SimulatedClient client = simulation.addClient(retired);
    scenario.publishAndWait(client);
    client.moveTo(server);
    scenario.publishAndWait(client);
    SimulatedCommand.retireServers(simulation, server, List.of(retired), true).await();
    return server.getStatus().held().getFirst().waitingFor();
  }

  private static String formatPosition(SentMessage message) {
    return message.stream + ":" + message.streamSequence;
  }

  private static long countCopies(Simulation simulation, SentMessage message) {
    return simulation.getServers().stream()
        .map(SimulatedServer::getProcess)
        .filter(
            process ->
                process != null
                    && process.getLog().findBatch(message.stream, message.streamSequence) != null)
        .count();
  }

  /** Holds number 5 of a new producer for a token, and then lets the cluster reach that token. */
  private static void holdBehindGap(
      Simulation simulation, SimulatedServer server, List<Object> outcomes) {
    Frontier first = publishNoOp(simulation, server);
    Frontier next =
        publishNoOp(simulation, server).subtract(first).map((_, sequence) -> sequence + 1);
    publishRaw(server, 5, next, outcomes);
    simulation.waitUntil("the message is held", 5 * SECOND, () -> !outcomes.isEmpty());
    publishNoOp(simulation, server);
  }

  private static Frontier publishNoOp(Simulation simulation, SimulatedServer server) {
    List<Frontier> tokens = new ArrayList<>();
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                ((ProtocolNode) server.getNode())
                    .getParts()
                    .publishing
                    .publishControl(new ControlRecord.NoOp(), tokens::add));
    simulation.waitUntil("the record is stored", 5 * SECOND, () -> !tokens.isEmpty());
    simulation.runFor(SECOND / 10);
    return tokens.getFirst();
  }

  /** Publishes one message of a producer that has sent no other, and records the outcome. */
  private static void publishRaw(
      SimulatedServer server, long sequence, Frontier token, List<Object> outcomes) {
    Publisher.Listener listener =
        new Publisher.Listener() {
          @Override
          public void onStored(Publisher.Stored stored) {
            outcomes.add(stored);
          }

          @Override
          public void onRefused(long firstSequence, RefusalReason reason) {
            outcomes.add(reason);
          }
        };
    SharedBuffer block =
        SharedBuffer.wrap(
            ByteBuffer.allocate(13)
                .putInt(9)
                .putShort((short) 1)
                .putShort((short) 0)
                .putInt(0)
                .put((byte) 'a')
                .flip());
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                server
                    .getNode()
                    .openPublisher(ProducerId.hashName("outbox"), listener)
                    .publish(sequence, 1, token, block));
  }
}
