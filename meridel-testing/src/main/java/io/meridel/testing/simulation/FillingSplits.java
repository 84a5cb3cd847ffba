package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Splits into up to four sides, each of which publishes until it is refused. One split replaces the
 * next with no heal, so full servers meet backlog that cannot become stable.
 */
final class FillingSplits {
  private static final int MAX_CLIENT_COUNT = 8;
  private static final long PUBLISH_INTERVAL_MICROS = 40 * MILLISECOND;

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;
  private SimulatedServer durableServer;

  FillingSplits(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
    this.durableServer = simulation.getServers().getFirst();
  }

  /** Advances time through the splits, and then ends them and their traffic. */
  void run() {
    List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
    Collections.shuffle(servers, random);
    List<SimulatedClient> clients =
        servers.stream().limit(MAX_CLIENT_COUNT).map(simulation::addClient).toList();
    List<Runnable> stopActions = new ArrayList<>(clients.stream().map(this::startTraffic).toList());
    if (environment.drawChance(0.2)) {
      // Each move to another side opens a side stream that depends on the client's previous one.
      stopActions.add(
          simulation.repeat(
              () -> 100 * MILLISECOND,
              () -> environment.drawElement(clients).moveTo(environment.drawElement(servers))));
    }

    if (environment.drawChance(0.3)) {
      SimulatedDurable durable = new SimulatedDurable(simulation, "durable");
      simulation.repeat(() -> 100 * MILLISECOND, () -> durable.visit(durableServer));
    }
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      List<Runnable> healActions = splitNetwork();
      simulation.runFor(environment.drawBetween(0, 2 * SECOND));
      durableServer = environment.drawElement(servers);
      // A client that changes sides fills a side stream with held messages.
      for (SimulatedClient client : clients) {
        if (environment.drawChance(0.2)) {
          client.moveTo(environment.drawElement(servers));
        }
      }
      simulation.runFor(environment.drawBetween(2 * SECOND, 6 * SECOND));
      environment
          .counters()
          .add(
              "full logs at the end of a split",
              servers.stream().filter(FillingSplits::isFull).count());
      healActions.forEach(Runnable::run);
    }
    stopActions.forEach(Runnable::run);
  }

  private Runnable startTraffic(SimulatedClient client) {
    int payloadBytes = Settings.choose(random, 8000, 15_000);
    int maxPendingCount = Settings.choose(random, 8, 32);
    return simulation.repeat(
        () -> PUBLISH_INTERVAL_MICROS,
        () -> {
          List<SentMessage> messages = client.getMessages();
          boolean backingOff =
              !messages.isEmpty() && messages.getLast().isRefused() && environment.drawChance(0.9);
          for (int count = 0;
              !backingOff && count < 3 && client.getPendingCount() < maxPendingCount;
              count++) {
            client.publish(1, payloadBytes);
          }
        });
  }

  private List<Runnable> splitNetwork() {
    List<SimulatedServer> servers = simulation.getServers();
    int sideCount = random.nextInt(2, 5);
    boolean bySite = simulation.getSettings().siteSizes.size() > 1 && random.nextBoolean();
    List<Integer> sideIndexes = new ArrayList<>();
    while (sideIndexes.size() < (bySite ? simulation.getSettings().siteSizes : servers).size()) {
      sideIndexes.add(sideIndexes.size() % sideCount);
    }
    Collections.shuffle(sideIndexes, random);
    return servers.stream()
        .collect(
            Collectors.groupingBy(
                server -> sideIndexes.get(bySite ? server.getSiteIndex() : server.getIndex()),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(side -> simulation.getNetwork().cut(side, simulation.getServersExcept(side)))
        .toList();
  }

  private static boolean isFull(SimulatedServer server) {
    return server.isRunning() && "budget_full".equals(server.getStatus().refusalReason());
  }
}
