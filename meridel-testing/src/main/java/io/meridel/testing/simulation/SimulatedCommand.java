package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.services.admin.LossDeclaration;
import io.meridel.services.admin.Operation;
import io.meridel.services.admin.RosterChange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** One of the operator's long commands, which is polled as the command line polls it. */
public final class SimulatedCommand {
  private static final long POLL_INTERVAL_MICROS = 100 * MILLISECOND;

  private final Simulation simulation;
  private final SimulatedServer server;
  private Operation.Progress progress = new Operation.Progress(Operation.State.RUNNING, "");
  private long operationId;

  private SimulatedCommand(Simulation simulation, SimulatedServer server) {
    this.simulation = simulation;
    this.server = server;
  }

  /**
   * Starts a command at {@code server}. If that stops, the command is refused and its effect
   * unknown.
   */
  public static SimulatedCommand start(
      Simulation simulation, SimulatedServer server, ToLongFunction<Administration> starter) {
    SimulatedCommand command = new SimulatedCommand(simulation, server);
    ServerProcess process = server.getProcess();
    if (process == null) {
      command.refuse("the server is down");
    } else {
      command.call(
          process, administration -> command.operationId = starter.applyAsLong(administration));
      command.schedulePoll(process);
    }
    return command;
  }

  public static SimulatedCommand addServer(
      Simulation simulation, SimulatedServer at, SimulatedServer added) {
    return start(
        simulation,
        at,
        administration ->
            administration.startRosterChange(
                new RosterChange.Request(List.of(added.getInfo()), List.of(), false, false)));
  }

  public static SimulatedCommand retireServers(
      Simulation simulation, SimulatedServer at, List<SimulatedServer> servers, boolean force) {
    List<String> names = servers.stream().map(SimulatedServer::getName).toList();
    return start(
        simulation,
        at,
        administration ->
            administration.startRosterChange(
                new RosterChange.Request(List.of(), names, force, false)));
  }

  public static SimulatedCommand finalizeUpgrade(Simulation simulation, SimulatedServer at) {
    return start(
        simulation, at, _ -> at.getNode().getService(FeatureLevels.class).startFinalization());
  }

  /** {@code waitingFor} is as in a status. */
  public static SimulatedCommand declareLost(
      Simulation simulation, SimulatedServer at, String waitingFor) {
    LossDeclaration.Request request =
        new LossDeclaration.Request(
            waitingFor.replaceFirst(":[0-9]+$", ""),
            simulation.getServers().stream().map(SimulatedServer::getInfo).toList(),
            false);
    return start(simulation, at, administration -> administration.startLossDeclaration(request));
  }

  /** Stops polling, as the command does when its process ends. */
  public void interrupt() {
    refuse("interrupted");
  }

  public String getMessage() {
    return progress.message();
  }

  public boolean isRunning() {
    return progress.state() == Operation.State.RUNNING;
  }

  public boolean isDone() {
    return progress.state() == Operation.State.DONE;
  }

  /** Advances time until the command has ended, and returns its result. */
  public Operation.Progress await() {
    simulation.waitUntil("a command ends", 60 * SECOND, () -> !isRunning());
    return progress;
  }

  @Override
  public String toString() {
    return progress + " at " + server;
  }

  private void schedulePoll(ServerProcess process) {
    simulation.schedule(
        POLL_INTERVAL_MICROS,
        () -> {
          if (isRunning() && !process.isAlive()) {
            refuse("the server stopped");
          } else if (isRunning()) {
            call(process, administration -> update(administration.pollOperation(operationId)));
            schedulePoll(process);
          }
        });
  }

  private void call(ServerProcess process, Consumer<Administration> request) {
    process.execute(
        () -> {
          try {
            if (isRunning()) {
              request.accept(process.getNode().getAdministration());
            }
          } catch (AdminException refusal) {
            refuse(refusal.getMessage());
          }
        });
  }

  private void refuse(String reason) {
    update(new Operation.Progress(Operation.State.REFUSED, reason));
  }

  private void update(Operation.Progress next) {
    if (!next.equals(progress)) {
      simulation
          .getEnvironment()
          .trace()
          .record(Trace.Level.FAULTS, server.getName(), () -> "* operator: " + next);
    }
    progress = next;
    if (isDone()) {
      simulation
          .getCounters()
          .increment("operator " + next.message().substring(0, next.message().indexOf(' ')));
    }
  }
}
