package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.Subscription;
import io.meridel.core.admin.AdminException;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filtered durable subscriptions whose messages outlive the history floor. */
class SpillScenarioTest {
  private static final long BUDGET_BYTES = 4 << 20;

  private final List<SentMessage> releases = new ArrayList<>();
  private Simulation simulation;
  private SimulatedServer server;
  private SimulatedClient releaser;
  private SentMessage hold;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  @Tag("long")
  void readersGetEachMatchOnceAcrossPowerLossesAndTheFilesAreFreed(long seed) {
    startCluster(seed, 1, 3);
    Random random = new Random(seed);
    List<App> apps =
        new ArrayList<>(
            List.of(new App("absent", "track/release"), new App("slow", "+/release", "crew/#")));
    SimulatedClient bulk = simulation.addClient(simulation.getServer("site1-2"));

    releaser.moveTo(simulation.getServer("site1-3"));
    Runnable stopReleases =
        simulation.repeat(() -> 50 * MILLISECOND, () -> publishRelease(random.nextInt(2000)));
    for (int round = 0; round < 16; round++) {
      // Bulk traffic during a restart would fill the other logs with custody.
      Runnable stopBulk = bulk.startTraffic(60, 1, 20_000);
      simulation.runFor(SECOND / 4 + random.nextLong(SECOND));
      stopBulk.run();
      switch (random.nextInt(4)) {
        case 0 -> {
          server.losePower();
          server.start();
          simulation.waitUntil(
              "the server is ready", 10 * SECOND, () -> server.getStatus().acceptingSends());
          simulation.runFor(SECOND);
        }
        case 1 -> apps.add(new App("late" + round, "track/release/#"));
        default -> apps.get(random.nextInt(1, apps.size())).readAndAcknowledge(random.nextInt(10));
      }
    }
    stopReleases.run();

    simulation.runFor(SECOND);

    assertThat(bulk.getMessages())
        .hasSizeGreaterThan((int) (2 * BUDGET_BYTES / 20_000))
        .allMatch(SentMessage::isStored);
    assertThat(releases).allMatch(SentMessage::isStored);
    assertThat(getSpilledBytes()).isBetween(1L, BUDGET_BYTES / 4);
    for (App app : apps) {
      app.readAndAcknowledge(Integer.MAX_VALUE);
      int firstIndex = app.name.startsWith("late") ? releases.size() - app.received.size() : 0;
      assertThat(app.received)
          .isNotEmpty()
          .isEqualTo(listIds(releases.subList(firstIndex, releases.size())));
    }
    simulation.waitUntil("the spill files are deleted", SECOND, () -> getSpilledBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2"})
  void logThatFillsBehindASlowScanRefusesNothingAndRecovers(String sender) {
    startCluster(1, 1, 4);
    App app = new App("absent", "track/release");
    releaser.moveTo(simulation.getServer("site1-3"));
    Runnable stopReleases = simulation.repeat(() -> 100 * MILLISECOND, () -> publishRelease(0));
    server.delayNextRead(4 * SECOND);
    publishPastBudget(simulation.getServer(sender));
    stopReleases.run();
    simulation.waitUntil(
        "all is delivered",
        10 * SECOND,
        () ->
            !releaser.hasPendingMessages()
                && server
                    .getNode()
                    .hasDelivered(simulation.getServer("site1-2").getNode().getDelivered()));
    simulation.runFor(SECOND);

    assertThat(simulation.getCounters().get("refusals budget_full")).isZero();
    app.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @Test
  void idleCopyCanMoveAtAnyTimeWhileAnotherCopyDelaysTheScan() {
    startCluster(1, 1, 3);
    App absent = new App("absent", "track/release");
    List<App> idleApps =
        IntStream.range(0, 40).mapToObj(index -> new App("idle" + index, "crew/#")).toList();
    simulation.repeat(() -> 100 * MILLISECOND, () -> publishRelease(0));
    simulation.addClient(server).startTraffic(60, 1, 20_000);
    simulation.runFor(5 * SECOND);
    assertThat(getSpilledBytes()).as(absent.name).isPositive();

    server = simulation.getServer("site1-2");
    for (App app : idleApps) {
      simulation.runFor(50 * MILLISECOND);
      Frontier cursor = app.attach();
      Subscription earliest =
          server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
      assertThat(server.getNode().compareTokens(earliest.getCursor(), cursor))
          .as(app.name)
          .isEqualTo(CausalOrder.BEFORE);
      earliest.close();
      getSubscriptions().delete(app.name, SimulatedDurable.CALLER, () -> {});
    }
  }

  @Test
  void retiredServerKeepsItsCursorWhenASuccessorTakesOver() {
    startCluster(1, 1, 3);
    App app = new App("billing", "track/release");
    long copyId = getSubscriptions().listCopies().getFirst().copy().id();
    simulation.runFor(SECOND);
    SimulatedCommand.retireServers(
            simulation, simulation.getServer("site1-2"), List.of(server), false)
        .await();
    Frontier cursor = server.getNode().getDelivered();
    app.acknowledge(cursor);
    simulation.runFor(2 * SECOND);

    assertThat(getSubscriptions().listCopies())
        .hasSize(2)
        .anyMatch(listing -> listing.copy().id() == copyId);
    assertThat(app.attach()).isEqualTo(cursor);
  }

  @Test
  void cursorThatCoversADuplicateCoversTheSpilledMessage() {
    startCluster(1, 2, 2);
    App app = new App("moved", "track/release");
    SimulatedServer remote = simulation.getServer("site2-1");
    Runnable heal =
        simulation
            .getNetwork()
            .cut(simulation.getSite(1), simulation.getServersExcept(simulation.getSite(1)));
    releaser.setAcknowledgementFilter(_ -> false);
    publishRelease(0);
    simulation.runFor(200 * MILLISECOND);
    releaser.setAcknowledgementFilter(_ -> true);
    releaser.moveTo(remote);
    simulation.runFor(2 * SECOND);
    Frontier remoteCursor = remote.getNode().getDelivered();
    heal.run();
    simulation.runFor(3 * SECOND);
    publishRelease(0);
    publishPastBudget(server);

    app.acknowledge(remoteCursor);
    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases.subList(1, 2)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingSpillFileIsAnError(boolean restarts) {
    startCluster(1, 1, 2);
    App app = new App("absent", "track/release");
    publishRelease(0);
    publishPastBudget(server);
    ObservedDisk disk = server.getObservedDisk();
    disk.listFiles().keySet().stream()
        .filter(name -> name.endsWith(".spill"))
        .toList()
        .forEach(disk::delete);
    if (restarts) {
      server.kill();
      server.start();
      simulation.waitUntil(
          "the server is ready", 10 * SECOND, () -> server.getStatus().acceptingSends());
    }

    app.readAndAcknowledge(1);

    assertThat(app.trimmed).isTrue();
  }

  @Test
  void scanKeepsUpWithSmallBatchesOnASlowDisk() {
    Settings settings = Settings.createUniform(1, 4).limitBudget(2 * BUDGET_BYTES);
    settings.cacheBytes = 16 * BUDGET_BYTES;
    simulation = new Simulation(1, settings);
    simulation.startCluster();
    server = simulation.getServer("site1-4");
    new App("idle", "none/#");
    server.slowDisk(200 * MILLISECOND);
    simulation.addClient(simulation.getServer("site1-1")).startTraffic(500, 1, 20);

    for (int second = 0; second < 30; second++) {
      simulation.runFor(SECOND);
      assertThat(server.getStatus().log().pinnedBytes()).isLessThan(settings.budgetBytes / 4);
    }
  }

  private void startCluster(long seed, int siteCount, int serversPerSite) {
    simulation =
        new Simulation(
            seed, Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES));
    simulation.startCluster();
    server = simulation.getServer("site1-1");
    releaser = simulation.addClient(server);
    hold = simulation.addClient(server).publish();
    simulation.runFor(SECOND);
  }

  private void publishRelease(int payloadBytes) {
    releaser.observe(hold, Frontier.EMPTY);
    releases.addAll(releaser.publish(1, payloadBytes));
  }

  private void publishPastBudget(SimulatedServer sender) {
    Runnable stop = simulation.addClient(sender).startTraffic(60, 1, 20_000);
    simulation.runFor(6 * SECOND);
    stop.run();
    simulation.runFor(SECOND);
    assertThat(getSpilledBytes()).isPositive();
  }

  private DurableSubscriptions getSubscriptions() {
    return server.getNode().getAdministration().durableSubscriptions;
  }

  private long getSpilledBytes() {
    return server.getProcess().getLog().getSpillFiles().getTotalBytes();
  }

  private static List<MessageId> listIds(List<SentMessage> messages) {
    return messages.stream()
        .map(message -> new MessageId(message.producer, message.producerSequence))
        .toList();
  }

  /** Attaches for each read, as an app that restarts. */
  private final class App {
    final String name;
    final List<MessageId> received = new ArrayList<>();
    boolean trimmed;
    private final List<String> filters;

    App(String name, String... filters) {
      this.name = name;
      this.filters = List.of(filters);
      attach();
    }

    void readAndAcknowledge(int maxCount) {
      Subscription subscription =
          getSubscriptions()
              .openReader(
                  name,
                  attach(),
                  cursor ->
                      server
                          .getNode()
                          .openSubscription(new Subscription.Start.After(cursor), false));
      long endCount = (long) received.size() + maxCount;
      long deadlineMicros = simulation.getEnvironment().getNowMicros() + 10 * SECOND;
      while (received.size() < endCount && !trimmed && !subscription.isAtHead()) {
        assertThat(simulation.getEnvironment().getNowMicros()).isLessThan(deadlineMicros);
        switch (subscription.poll()) {
          case Subscription.Messages messages -> readMessages(subscription, messages);
          case Subscription.Trimmed _ -> trimmed = true;
          case null, default -> simulation.runFor(MILLISECOND);
        }
      }
      Frontier cursor = subscription.getCursor();
      subscription.close();
      acknowledge(cursor);
    }

    void acknowledge(Frontier cursor) {
      AtomicBoolean confirmed = new AtomicBoolean();
      getSubscriptions()
          .acknowledge(name, SimulatedDurable.CALLER, cursor, () -> confirmed.set(true));
      simulation.waitUntil("the cursor is confirmed", SECOND, confirmed::get);
    }

    private void readMessages(Subscription subscription, Subscription.Messages messages) {
      AtomicBoolean done = new AtomicBoolean();
      subscription.readBatch(
          messages,
          batch -> {
            MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
            MessageIdResolver ids = new MessageIdResolver(batch.header().runs());
            for (int offset = 0; offset < messages.count(); offset++) {
              reader.advanceTo(
                  (int) (messages.firstSequence() - batch.header().firstSequence()) + offset);
              if (reader.getSubject().equals("track/release")) {
                MessageId id = ids.resolveId(reader.getIndex());
                assertThat(reader.copyPayload())
                    .isEqualTo(releases.get((int) id.sequence() - 1).payload);
                received.add(id);
              }
            }
            done.set(true);
          });
      simulation.waitUntil("the batch is read", SECOND, done::get);
    }

    private Frontier attach() {
      AtomicReference<Frontier> start = new AtomicReference<>();
      getSubscriptions()
          .attach(
              name,
              SimulatedDurable.CALLER,
              new DurableSubscriptions.Request(new Subscription.Start.Earliest(), filters, true),
              new DurableSubscriptions.Attachment() {
                @Override
                public void onAttached(Frontier cursor, boolean afterGap) {
                  start.set(cursor);
                }

                @Override
                public void onEnded(AdminException cause) {}
              });
      simulation.waitUntil(name + " is attached", SECOND, () -> start.get() != null);
      return start.get();
    }
  }
}
