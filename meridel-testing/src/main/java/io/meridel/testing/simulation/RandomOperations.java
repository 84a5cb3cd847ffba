package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.services.admin.Administration;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What an operator does during the faults of a random run: roster changes on both sides of a split,
 * drains, and declarations of whatever some server waits for. The only messages that are truly lost
 * are those of streams that a client's token invents, so any other loss is a violation.
 */
final class RandomOperations {
  private static final int MAX_CHANGES = 2;
  private static final long SETTLE_TIMEOUT_MICROS = 60 * SECOND;

  private final Simulation simulation;
  private final Environment environment;
  private final List<SimulatedServer> added = new ArrayList<>();
  private final List<SimulatedServer> retirable;
  private final List<SimulatedCommand> commands = new ArrayList<>();
  private final List<SimulatedDurable> durables = new ArrayList<>();
  private final List<Runnable> stopActions = new ArrayList<>();
  private final Map<SimulatedServer, SimulatedCommand> retirements = new LinkedHashMap<>();
  private int inventedStreamCount;

  RandomOperations(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    List<SimulatedServer> shuffled = new ArrayList<>(simulation.getServers());
    Collections.shuffle(shuffled, environment.random());
    retirable = shuffled.subList(0, Math.min(MAX_CHANGES, shuffled.size() - 2));
  }

  void start() {
    if (environment.drawChance(0.6)) {
      simulation.schedule(environment.drawBetween(0, 2 * SECOND), this::changeRosterOnBothSides);
    }
    repeat(3 * SECOND, () -> addServer(drawServer()));
    repeat(2 * SECOND, () -> retireServer(drawServer(), drawServer()));
    repeat(
        8 * SECOND,
        () ->
            commands.add(
                SimulatedCommand.start(simulation, drawServer(), Administration::startDrain)));
    repeat(2 * SECOND, () -> cancelDrain(drawServer()));
    repeat(6 * SECOND, this::inventPredecessor);
    repeat(SECOND / 2, () -> declareAwaited(drawServer(), _ -> true));
    repeat(
        SECOND,
        () ->
            retirements.forEach(
                (server, command) -> {
                  if (command.isDone()) {
                    simulation.removeServer(server);
                  }
                }));
    for (int index = environment.random().nextInt(3); index > 0; index--) {
      SimulatedDurable durable = new SimulatedDurable(simulation, "durable" + index);
      durables.add(durable);
      repeat(SECOND / 3, () -> durable.visit(drawServer()));
    }
  }

  /** Starts nothing more, and ends the split. */
  void stop() {
    stopActions.forEach(Runnable::run);
  }

  /** Completes what the faults interrupted. The faults and the traffic must have ended. */
  void finish() {
    waitFor(
        "the commands end",
        () -> {
          simulation.getServers().stream()
              .filter(server -> !retirements.containsKey(server))
              .forEach(this::cancelDrain);
          return commands.stream().noneMatch(SimulatedCommand::isRunning);
        });
    for (SimulatedServer server : added) {
      complete(at -> SimulatedCommand.addServer(simulation, at, server));
    }
    for (SimulatedServer server : List.copyOf(retirements.keySet())) {
      complete(
          at ->
              SimulatedCommand.retireServers(
                  simulation, at, List.copyOf(retirements.keySet()), false));
      simulation.removeServer(server);
    }
    simulation.getServers().forEach(this::cancelDrain);
    waitFor(
        "every message is stored and nothing is held",
        () -> {
          declareAwaited(drawServer(), _ -> true);
          declareAwaited(drawServer(), held -> held.reason().equals("lost"));
          return simulation.getClients().stream().noneMatch(SimulatedClient::hasPendingMessages)
              && simulation.getServers().stream()
                  .allMatch(server -> server.getStatus().heldCount() == 0);
        });
    durables.forEach(SimulatedDurable::deleteEverywhere);
  }

  private void changeRosterOnBothSides() {
    List<SimulatedServer> servers = simulation.getServers();
    List<SimulatedServer> first = servers.subList(0, servers.size() / 2);
    List<SimulatedServer> second = simulation.getServersExcept(first);
    stopActions.add(simulation.getNetwork().cut(first, second));
    for (List<SimulatedServer> side : List.of(first, second)) {
      addServer(environment.drawElement(side));
      side.stream()
          .filter(retirable::contains)
          .forEach(server -> retireServer(environment.drawElement(side), server));
    }
  }

  private void addServer(SimulatedServer at) {
    if (added.size() < MAX_CHANGES) {
      SimulatedServer server = simulation.addServer(at);
      added.add(server);
      simulation.schedule(environment.drawBetween(0, SECOND), server::start);
      stopActions.add(server::start);
      commands.add(SimulatedCommand.addServer(simulation, at, server));
    }
  }

  private void retireServer(SimulatedServer at, SimulatedServer server) {
    SimulatedCommand previous = retirements.get(server);
    if (retirable.contains(server)
        && (previous == null || !(previous.isRunning() || previous.isDone()))) {
      commands.add(SimulatedCommand.retireServers(simulation, at, List.of(server), false));
      retirements.put(server, commands.getLast());
    }
  }

  private void cancelDrain(SimulatedServer server) {
    ServerProcess process = server.getProcess();
    if (process != null && !retirements.containsKey(server)) {
      process.execute(() -> process.getNode().getAdministration().drain.cancel(() -> {}));
    }
  }

  private void inventPredecessor() {
    if (inventedStreamCount++ < MAX_CHANGES) {
      SimulatedClient client = environment.drawElement(simulation.getClients());
      client.includeToken(
          Frontier.of(Ids.generate(environment.random()), environment.drawBetween(1, 1000)));
      client.publish();
    }
  }

  private void declareAwaited(SimulatedServer server, Predicate<NodeStatus.HeldStatus> filter) {
    if (server.isRunning()) {
      // With the reason previous_site, waitingFor is a site and no range.
      List<NodeStatus.HeldStatus> held =
          server.getStatus().held().stream()
              .filter(status -> !status.reason().equals("previous_site"))
              .filter(filter)
              .toList();
      if (!held.isEmpty()) {
        commands.add(
            SimulatedCommand.declareLost(
                simulation, server, environment.drawElement(held).waitingFor()));
      }
    }
  }

  /** Repeats a command, which a server that is still catching up may refuse, until it succeeds. */
  private void complete(Function<SimulatedServer, SimulatedCommand> command) {
    long deadlineMicros = simulation.getNowMicros() + SETTLE_TIMEOUT_MICROS;
    SimulatedCommand attempt;
    Set<String> results = new TreeSet<>();
    do {
      attempt = command.apply(drawServer());
      attempt.await();
      results.add(attempt.toString());
      Environment.require(
          attempt.isDone() || simulation.getNowMicros() < deadlineMicros,
          () -> "a roster change fails without faults: " + results);
      simulation.runFor(attempt.isDone() ? 0 : 200 * MILLISECOND);
    } while (!attempt.isDone());
  }

  private void waitFor(String description, BooleanSupplier condition) {
    long deadlineMicros = simulation.getNowMicros() + SETTLE_TIMEOUT_MICROS;
    while (!condition.getAsBoolean()) {
      Environment.require(
          simulation.getNowMicros() < deadlineMicros,
          () ->
              "timeout waiting until "
                  + description
                  + ": "
                  + commands.stream().filter(SimulatedCommand::isRunning).toList());
      simulation.runFor(300 * MILLISECOND);
    }
  }

  private SimulatedServer drawServer() {
    return environment.drawElement(simulation.getServers());
  }

  private void repeat(long meanIntervalMicros, Runnable action) {
    stopActions.add(
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * environment.random().nextExponential()),
            action));
  }
}
