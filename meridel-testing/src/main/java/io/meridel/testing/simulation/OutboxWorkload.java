package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.client.protocol.OutboxEntry;
import io.meridel.protocol.Publisher;
import io.meridel.testing.simulation.OutboxOracle.Message;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A random run in which two servers are absent, and apps publish holds, renewals and releases
 * through outboxes. These crash, move, get refusals and database errors, have two relays and
 * concurrent transactions, and are restored from backups or cloned.
 */
final class OutboxWorkload {
  static final int MIN_SERVER_COUNT = 5;
  private static final int MAX_APP_COUNT = 5;

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;
  private final RandomFaults faults;
  private final OutboxOracle oracle = new OutboxOracle();
  private final OutboxRetainedOracle retainedOracle;
  private final Map<SimulatedServer, OutboxReader> readers = new LinkedHashMap<>();
  private final List<App> apps = new ArrayList<>();
  private final List<Runnable> stopActions = new ArrayList<>();
  private List<SimulatedServer> presentServers = List.of();
  private double refusalProbability;
  private double lossProbability;
  private int processCount;
  private long pauseEndMicros;

  OutboxWorkload(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
    this.faults = new RandomFaults(simulation);
    this.retainedOracle = new OutboxRetainedOracle(simulation, oracle);
  }

  void run() {
    simulation.startCluster();
    List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
    servers.forEach(
        server -> readers.put(server, new OutboxReader(server, oracle, environment.counters())));
    Collections.shuffle(servers, random);
    presentServers = servers.subList(2, servers.size());
    List<Runnable> absences =
        servers.subList(0, 2).stream()
            .map(List::of)
            .map(absent -> simulation.getNetwork().cut(absent, simulation.getServersExcept(absent)))
            .toList();
    simulation.repeat(() -> 20 * MILLISECOND, this::advanceTime);
    refusalProbability = Settings.choose(random, 0.0, 0.02, 0.1);
    lossProbability = Settings.choose(random, 0.0, 0.02, 0.1);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      apps.add(new App(new SimulatedOutboxStore(environment, oracle)));
    }
    faults.start();
    stopActions.add(simulation.flap(SECOND / 2, 3 * SECOND, this::splitServers));
    simulation.runFor(environment.drawBetween(4 * SECOND, 9 * SECOND));

    faults.stop();
    stopActions.forEach(Runnable::run);
    refusalProbability = 0;
    lossProbability = 0;
    List<SimulatedOutboxStore> stores = apps.stream().map(app -> app.store).toList();
    stores.forEach(store -> store.setErrorProbability(0));
    // A paused process still has published messages that no store has.
    simulation.runFor(SECOND + Math.max(0, pauseEndMicros - simulation.getNowMicros()));
    simulation.waitUntil(
        "the outboxes are empty while two servers are absent",
        60 * SECOND,
        () ->
            stores.stream().allMatch(SimulatedOutboxStore::isDrained)
                && apps.stream()
                    .flatMap(app -> app.relays.stream())
                    .allMatch(SimulatedRelay::isDrained));
    absences.forEach(Runnable::run);
    checkConvergence(stores);
  }

  Simulation getSimulation() {
    return simulation;
  }

  OutboxOracle getOracle() {
    return oracle;
  }

  SimulatedServer drawServer() {
    return environment.drawElement(presentServers);
  }

  boolean drawRefusal() {
    return environment.drawChance(refusalProbability);
  }

  boolean drawAcknowledgementLoss(Publisher.Stored stored) {
    faults.onAcknowledgement(stored);
    return environment.drawChance(lossProbability);
  }

  private void checkConvergence(List<SimulatedOutboxStore> stores) {
    simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    List<OutboxReader> all = List.copyOf(readers.values());
    for (int second = 0; second < 30 && !hasConverged(all, stores); second++) {
      simulation.runFor(SECOND);
    }
    simulation.runFor(SECOND);
    Environment.require(
        hasConverged(all, stores),
        () -> "no convergence in 30 s: " + oracle.findMissingMessage(all, stores));
    readers.forEach(
        (server, reader) -> {
          List<List<RetainedMessage>> states = new ArrayList<>();
          simulation.waitUntil(
              server + " has the retained state",
              30 * SECOND,
              () -> {
                RetainedOracle.requestValues(server, states::add);
                return !states.isEmpty();
              });
          retainedOracle.checkState(reader, states.getFirst());
        });
  }

  private boolean hasConverged(List<OutboxReader> all, List<SimulatedOutboxStore> stores) {
    return oracle.findMissingMessage(all, stores) == null
        && simulation.getServers().stream().allMatch(server -> server.getStatus().heldCount() == 0);
  }

  private Runnable splitServers() {
    int siteIndex = drawServer().getSiteIndex();
    boolean splitsSites = random.nextInt(4) > 0;
    List<SimulatedServer> side =
        presentServers.stream()
            .filter(
                server -> splitsSites ? server.getSiteIndex() == siteIndex : random.nextBoolean())
            .toList();
    return simulation.getNetwork().cut(side, simulation.getServersExcept(side));
  }

  private void advanceTime() {
    readers.values().forEach(OutboxReader::pollServer);
    apps.forEach(app -> app.relays.forEach(SimulatedRelay::advanceTime));
  }

  private void repeat(long meanIntervalMicros, Runnable action) {
    stopActions.add(
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * random.nextExponential()), action));
  }

  /** One database, and the processes that share it. */
  private final class App {
    final SimulatedOutboxStore store;
    final List<SimulatedRelay> relays = new ArrayList<>();

    App(SimulatedOutboxStore store) {
      this.store = store;
      store.setErrorProbability(Settings.choose(random, 0.0, 0.0, 0.002, 0.01));
      for (int count = Settings.choose(random, 1, 1, 2); count > 0; count--) {
        relays.add(startProcess());
      }
      repeat(Settings.choose(random, 40, 120, 300) * MILLISECOND, this::sendMessages);
      repeatInSomeRuns("crashes", this::crashProcess);
      repeatInSomeRuns("moves", () -> environment.drawElement(relays).moveTo(drawServer()));
      repeatInSomeRuns("pauses", this::pauseProcess);
      if (random.nextInt(3) == 0) {
        repeat(3 * SECOND, this::scheduleRestore);
      }
    }

    private void repeatInSomeRuns(String fault, Runnable action) {
      if (random.nextInt(3) > 0) {
        repeat(
            Settings.choose(random, 400, 1500, 4000) * MILLISECOND,
            () -> {
              environment.counters().increment("outbox " + fault);
              action.run();
            });
      }
    }

    private SimulatedRelay startProcess() {
      return new SimulatedRelay(OutboxWorkload.this, store, drawServer(), "relay" + processCount++);
    }

    private void pauseProcess() {
      SimulatedRelay relay = environment.drawElement(relays);
      long durationMicros = environment.drawBetween(0, 4 * SECOND);
      relay.pause(durationMicros);
      pauseEndMicros = Math.max(pauseEndMicros, simulation.getNowMicros() + durationMicros);
    }

    private void crashProcess() {
      int index = random.nextInt(relays.size());
      relays.get(index).crash();
      relays.set(index, startProcess());
    }

    /** Takes a backup, which later replaces this database under its processes or starts a clone. */
    private void scheduleRestore() {
      SimulatedOutboxStore backup = new SimulatedOutboxStore(environment, oracle);
      backup.copyFrom(store);
      AtomicBoolean stopped = new AtomicBoolean();
      stopActions.add(() -> stopped.set(true));
      simulation.schedule(
          Settings.choose(random, 5, 100, 2000) * environment.drawBetween(0, MILLISECOND),
          () -> {
            if (stopped.get()) {
              return;
            }
            backup.markRepeatableMessages();
            if (apps.size() < MAX_APP_COUNT && random.nextBoolean()) {
              environment.counters().increment("outbox clones");
              apps.add(new App(backup));
            } else {
              environment.counters().increment("outbox restores");
              store.copyFrom(backup);
            }
          });
    }

    private void sendMessages() {
      SimulatedRelay relay = environment.drawElement(relays);
      boolean inTransaction = random.nextInt(relays.size() > 1 ? 8 : 2) > 0;
      List<Message> run = new ArrayList<>();
      for (int count = inTransaction ? 1 : random.nextInt(1, 6); count > 0; count--) {
        run.add(createMessage(relay));
      }
      Frontier token = relay.getContext().getFrontier();
      if (!inTransaction) {
        relay.submitEntry(OutboxOracle.createEntry(run, token));
        return;
      }
      OutboxEntry entry = OutboxOracle.createEntry(run, token.join(store.getContext().frontier()));
      relay.onEnqueued();
      // Transactions overlap, commit in another order than they start, and may roll back.
      if (random.nextInt(10) > 0) {
        simulation.schedule(
            Settings.choose(random, 1, 20, 300) * environment.drawBetween(0, MILLISECOND),
            () -> relay.commitEntry(entry));
      }
    }

    private @Nullable Message drawRecentHold(List<Message> messages) {
      List<Message> holds =
          messages.reversed().stream().limit(4).filter(message -> message.hold).toList();
      return holds.isEmpty() ? null : environment.drawElement(holds);
    }

    private Message createMessage(SimulatedRelay relay) {
      Message released = null;
      List<OutboxReader.Delivery> deliveries =
          Objects.requireNonNull(readers.get(relay.getServer())).getDeliveries();
      List<Message> own = store.getMessages();
      OutboxReader.Delivery received = deliveries.isEmpty() ? null : deliveries.getLast();
      int choice = random.nextInt(4);
      if (choice == 0 && received != null && received.message().hold) {
        relay.getContext().include(received.token());
        released = received.message();
      } else if (choice == 1) {
        released = drawRecentHold(own);
      }
      boolean hold = released == null && random.nextBoolean();
      Message renewed =
          hold && choice == 2
              ? drawRecentHold(random.nextBoolean() ? own : oracle.getMessages())
              : null;
      Message message = oracle.createMessage(relay.getName(), hold, hold ? renewed : released);
      message.forbidden = !message.isRetained() && random.nextInt(25) == 0;
      if (released != null) {
        environment.counters().increment("outbox releases");
      }
      if (choice == 0 && released != null) {
        message.causes.add(released);
      }
      if (received != null && relays.size() == 1) {
        relay.addServerCause(message, received.message());
      }
      return message;
    }
  }
}
