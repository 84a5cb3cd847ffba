package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * What a run with small budgets adds to the random faults: bulk traffic, long absences and splits,
 * and bad disks. Only one server of a run loses data, so that a copy of every message survives.
 */
final class DiskFaults {
  private enum Kind {
    ABSENCE,
    LONG_SPLIT,
    FULL_DISK,
    WIPE,
    OLD_BACKUP,
    BIT_FLIP,
    LOST_SEGMENT
  }

  private final Simulation simulation;
  private final Environment environment;
  private final RandomGenerator random;
  private final SimulatedServer faultyServer;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
  private final List<Runnable> stopActions = new ArrayList<>();
  private final Set<Runnable> pendingEnds = new LinkedHashSet<>();

  DiskFaults(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.random = environment.random();
    this.faultyServer = drawServer();
  }

  void start() {
    Collections.shuffle(kinds, random);
    kinds.subList(Settings.choose(random, 1, 2, 3, kinds.size()), kinds.size()).clear();
    long bytesPerSecond = simulation.getSettings().budgetBytes / Settings.choose(random, 2, 2, 4);
    int clientCount = random.nextInt(1, 4);
    for (int index = 0; index < clientCount; index++) {
      int payloadBytes = Settings.choose(random, 1000, 3000);
      int runsPerSecond = (int) (bytesPerSecond / clientCount / payloadBytes / 4);
      SimulatedClient client = simulation.addClient(drawServer());
      // A client library blocks when its buffer is full, which bounds the work left for the quiet
      // phase.
      long maxPendingCount = simulation.getSettings().budgetBytes / 4 / payloadBytes;
      stopActions.add(
          simulation.repeat(
              () -> SECOND / runsPerSecond,
              () -> {
                if (client.getPendingCount() < maxPendingCount) {
                  client.publish(4, payloadBytes);
                }
              }));
    }
    stopActions.add(
        simulation.repeat(
            () -> environment.drawBetween(SECOND / 2, 4 * SECOND),
            () -> inject(environment.drawElement(kinds))));
    if (environment.drawChance(0.3)) {
      stopActions.add(
          simulation.repeat(
              () -> environment.drawBetween(MILLISECOND, 200 * MILLISECOND), this::delayRead));
    }
  }

  /** Ends the traffic and every fault, which leaves all servers running. */
  void stop() {
    stopActions.forEach(Runnable::run);
    List.copyOf(pendingEnds).forEach(this::endFault);
  }

  private void delayRead() {
    environment.counters().increment("fault slow_read");
    drawServer().delayNextRead(Settings.choose(random, 5, 20, 20, 100, 700) * MILLISECOND);
  }

  private void inject(Kind kind) {
    environment.counters().increment("fault " + kind.name().toLowerCase(Locale.ROOT));
    Runnable end = begin(kind);
    pendingEnds.add(end);
    simulation.schedule(environment.drawBetween(50 * MILLISECOND, 8 * SECOND), () -> endFault(end));
  }

  private void endFault(Runnable end) {
    if (pendingEnds.remove(end)) {
      end.run();
    }
  }

  private Runnable begin(Kind kind) {
    SimulatedServer server = drawServer();
    return switch (kind) {
      case ABSENCE -> {
        server.losePower();
        yield server::start;
      }
      case LONG_SPLIT -> {
        List<SimulatedServer> side = simulation.getSite(server.getSiteIndex() + 1);
        yield simulation.getNetwork().cut(side, simulation.getServersExcept(side));
      }
      case FULL_DISK -> server.fillDisk();
      case WIPE -> {
        faultyServer.wipeDisk();
        yield faultyServer::start;
      }
      case OLD_BACKUP -> {
        Runnable restore = faultyServer.createBackup();
        yield () -> {
          restore.run();
          faultyServer.start();
        };
      }
      case BIT_FLIP -> {
        faultyServer.flipSegmentBit();
        yield () -> {};
      }
      case LOST_SEGMENT -> {
        faultyServer.loseSegment();
        yield faultyServer::start;
      }
    };
  }

  private SimulatedServer drawServer() {
    return environment.drawElement(simulation.getServers());
  }
}
