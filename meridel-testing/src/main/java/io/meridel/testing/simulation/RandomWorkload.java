package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.Publisher;
import io.meridel.protocol.Subscription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** The apps of a random run: holds, releases that react to them, failovers, moves and groups. */
final class RandomWorkload {
  /**
   * Each move costs a disk read, so moves throughout a flood's backlog would exceed the timeout.
   */
  private static final int MAX_SUBSCRIBER_MOVES_AFTER_STOP = 200;

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;
  private final RandomFaults faults;
  private final List<Runnable> stopActions = new ArrayList<>();
  private boolean losingAcknowledgements = true;
  private boolean running = true;

  RandomWorkload(Simulation simulation, RandomFaults faults) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
    this.faults = faults;
  }

  void start() {
    boolean viewsEverywhere = random.nextBoolean();
    for (SimulatedServer server : simulation.getServers()) {
      simulation.addSubscriber(server, viewsEverywhere || random.nextBoolean());
    }
    int clientCount = random.nextInt(2, 6);
    for (int index = 0; index < clientCount; index++) {
      addClient(clientCount);
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      addMovingSubscriber();
    }
    for (int count = Settings.choose(random, 0, 0, 2, 4); count > 0; count--) {
      SimulatedMember member =
          simulation.addMember(Settings.choose(random, "track", "track", "crew"), drawServer());
      repeat(2 * SECOND, () -> member.moveTo(drawServer()));
    }
    repeat(
        SECOND,
        () -> {
          SimulatedServer server = drawServer();
          if (server.isRunning()) {
            simulation.getOracle().checkStatus(server);
          }
        });
  }

  /** Ends the loss of acknowledgements, each of which makes a client resend all later runs. */
  void stopFaults() {
    losingAcknowledgements = false;
  }

  void stop() {
    running = false;
    stopActions.forEach(Runnable::run);
  }

  private void addClient(int clientCount) {
    SimulatedClient client = simulation.addClient(drawCandidates());
    int maxRunLength = Settings.choose(random, 1, 4, 4, 12);
    repeat(
        clientCount * Settings.choose(random, 40, 120, 300) * MILLISECOND,
        () -> publishBurst(client, maxRunLength));
    double lossProbability = Settings.choose(random, 0.0, 0.03, 0.2);
    client.setAcknowledgementFilter(
        stored -> filterAcknowledgement(client, stored, lossProbability));
    if (random.nextBoolean()) {
      repeat(SECOND, () -> client.moveTo(drawServer()));
    }
    // A restart loses the context of messages that have no first token yet, so this app reads
    // nothing.
    if (random.nextInt(4) == 0) {

      repeat(
          SECOND,
          () -> {
            environment.counters().increment("producer restarts");
            client.restartWithFirstTokens(random.nextInt(6));
            client.moveTo(drawServer());
          });
      return;
    }
    repeat(SECOND, client::compactContext);
    repeat(SECOND, () -> passToken(environment.drawElement(simulation.getClients()), client));
    if (random.nextInt(4) != 0) {
      addReactions(client);
    }
  }

  private void publishBurst(SimulatedClient client, int maxRunLength) {
    for (int run = Settings.choose(random, 1, 1, 1, 3); run > 0; run--) {
      int payloadBytes = random.nextInt(200) == 0 ? 20_000 : Settings.choose(random, 0, 0, 0, 300);
      client.publish(payloadBytes > 300 ? 1 : random.nextInt(maxRunLength) + 1, payloadBytes);
    }
  }

  private boolean filterAcknowledgement(
      SimulatedClient client, Publisher.Stored stored, double lossProbability) {
    if (!running) {
      return true;
    }
    faults.onAcknowledgement(stored);
    boolean lost = losingAcknowledgements && environment.drawChance(lossProbability);
    if (lost && random.nextBoolean()) {
      simulation.schedule(0, () -> client.moveTo(drawServer()));
    }
    return !lost;
  }

  private void passToken(SimulatedClient source, SimulatedClient target) {
    long counter = source.getHistory().getStoredCounter();
    if (counter > 0) {
      environment.counters().increment("tokens passed");
      target.observe(source.getMessage(counter), source.getMessage(counter).getToken());
      target.publish();
    }
  }

  private void addReactions(SimulatedClient client) {
    SimulatedSubscriber subscriber =
        simulation.addSubscriber(client.getServer(), random.nextInt(4) == 0);
    boolean usesCursor = random.nextBoolean();
    subscriber.setListener(
        delivery -> {
          client.observe(delivery.message(), usesCursor ? delivery.cursor() : delivery.token());
          if (running
              && delivery.message().client != client.getHistory().getClient()
              && environment.drawChance(0.04)) {
            environment.counters().increment("releases");
            client.publish();
          }
        });
    repeat(2 * SECOND, () -> subscriber.moveTo(client.getServer()));
  }

  private void addMovingSubscriber() {
    Subscription.Start start =
        random.nextInt(4) == 0
            ? new Subscription.Start.Latest()
            : new Subscription.Start.Earliest();
    SimulatedSubscriber subscriber =
        simulation.addSubscriber(drawServer(), start, random.nextBoolean());
    // It stays in motion through the final merge, where servers' orders differ most.
    double moveProbability = Settings.choose(random, 0.02, 0.1, 0.3);
    AtomicInteger remainingMoves = new AtomicInteger(MAX_SUBSCRIBER_MOVES_AFTER_STOP);
    subscriber.setListener(
        delivery -> {
          if (environment.drawChance(moveProbability)
              && (running || remainingMoves.getAndDecrement() > 0)) {
            subscriber.moveTo(drawServer());
          }
        });
    repeat(SECOND, () -> subscriber.moveTo(drawServer()));
  }

  /** Draws a failover list: one server, a site, or servers anywhere. */
  private List<SimulatedServer> drawCandidates() {
    List<SimulatedServer> candidates =
        new ArrayList<>(
            random.nextBoolean()
                ? simulation.getSite(drawServer().getSiteIndex() + 1)
                : simulation.getServers());
    Collections.shuffle(candidates, random);
    return candidates.subList(0, Math.min(candidates.size(), random.nextInt(1, 5)));
  }

  private SimulatedServer drawServer() {
    return environment.drawElement(simulation.getServers());
  }

  private void repeat(long meanIntervalMicros, Runnable action) {
    stopActions.add(
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * random.nextExponential()), action));
  }
}
