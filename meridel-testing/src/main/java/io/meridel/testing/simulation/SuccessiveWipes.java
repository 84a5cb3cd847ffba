package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Replaces the disks of several servers, one after another, while an absent server keeps all new
 * messages unstable. Like an operator, it goes on as soon as no status reports under-replicated
 * bytes. The final checks then find any message that was lost.
 */
final class SuccessiveWipes {
  private static final long RESTORE_TIMEOUT_MICROS = 90 * SECOND;
  private static final long POLL_INTERVAL_MICROS = SECOND / 20;
  private static final int MAX_WIPE_COUNT = 4;
  private static final int PAYLOAD_BYTES = 4000;
  private static final int FILL_SECONDS = 4;

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;

  SuccessiveWipes(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
  }

  /**
   * Waits until {@code servers} have caught up and report no under-replicated bytes. Returns false
   * if some remain because no other server has space for them.
   */
  static boolean waitForReplication(Simulation simulation, List<SimulatedServer> servers) {
    long deadlineMicros = simulation.getNowMicros() + RESTORE_TIMEOUT_MICROS;
    while (true) {
      List<NodeStatus> statuses = servers.stream().map(SimulatedServer::getStatus).toList();
      if (statuses.stream()
          .allMatch(status -> isSettled(status) && status.log().underReplicatedBytes() == 0)) {
        return true;
      }
      if (simulation.getNowMicros() > deadlineMicros) {
        statuses.forEach(status -> requireLackOfSpace(status, statuses));
        return false;
      }
      simulation.runFor(POLL_INTERVAL_MICROS);
    }
  }

  /** Needs all servers running and connected, and leaves them so. */
  void run() {
    List<SimulatedServer> present = new ArrayList<>(simulation.getServers());
    requireReplication();
    Collections.shuffle(present, random);
    if (present.size() > 2) {
      present.removeLast().losePower();
    }
    List<SimulatedServer> victims = present.subList(0, Math.min(present.size(), MAX_WIPE_COUNT));
    List<Runnable> diskFaults = new ArrayList<>();
    List<Runnable> stopActions = startTraffic(victims, present.size());
    for (SimulatedServer victim : victims) {
      diskFaults.add(random.nextBoolean() ? victim::wipeDisk : victim.createBackup());
      // Substitutes take the custody of a server with a stalled disk.
      Runnable endStall =
          random.nextBoolean() ? environment.drawElement(present).stallDisk() : () -> {};
      simulation.runFor(FILL_SECONDS * SECOND / victims.size() / 2);
      endStall.run();
      simulation.runFor(FILL_SECONDS * SECOND / victims.size() / 2);
    }
    stopActions.forEach(Runnable::run);
    for (int index = 0; index < victims.size(); index++) {
      if (!waitForReplication(simulation, present)) {
        environment.counters().increment("wipes postponed for lack of space");
        break;
      }
      environment.counters().increment("successive wipes");
      diskFaults.get(index).run();
      if (environment.drawChance(0.3)) {
        present.forEach(SimulatedServer::losePower);
      }
      simulation.runFor(environment.drawBetween(0, 2 * SECOND));
      present.forEach(SimulatedServer::start);
    }
    simulation.getServers().forEach(SimulatedServer::start);
    requireReplication();
  }

  private void requireReplication() {
    Environment.require(
        waitForReplication(simulation, simulation.getServers()),
        () -> "bytes stay under-replicated although all servers are present");
  }

  private List<Runnable> startTraffic(List<SimulatedServer> senders, int presentCount) {
    long capacityBytes = presentCount * simulation.getSettings().budgetBytes / 2;
    long totalBytes = capacityBytes * Settings.choose(random, 30, 60, 120) / 100;
    int runsPerSecond = (int) (totalBytes / FILL_SECONDS / senders.size() / PAYLOAD_BYTES);
    return senders.stream()
        .map(server -> simulation.addClient(server).startTraffic(runsPerSecond, 1, PAYLOAD_BYTES))
        .toList();
  }

  private static boolean isSettled(NodeStatus status) {
    return status.log().custodyAudited() && status.ready();
  }

  private static void requireLackOfSpace(NodeStatus status, List<NodeStatus> statuses) {
    boolean restorable =
        status.log().underReplicatedBytes() > 0
            && statuses.stream().anyMatch(other -> other.acceptingSends() && !other.equals(status));
    Environment.require(
        isSettled(status) && !restorable, () -> "custody is not restored in time: " + status);
  }
}
