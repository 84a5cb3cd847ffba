package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Slow processors, floods of sends and crowds of clients that fail over together. */
final class OverloadFaults {
  private static final int CROWD_SIZE = 40;
  static final int PAYLOAD_BYTES = 300;

  private enum Kind {
    SLOW_CPU,
    SLOW_SITE_CPUS,
    SLOW_ALL_CPUS,
    SEND_FLOOD,
    FAILOVER_CROWD
  }

  private final Simulation simulation;
  private final Environment environment;
  private final RandomFaults faults;
  private final List<SimulatedServer> crowdSite;
  private final List<SimulatedClient> crowd = new ArrayList<>();

  OverloadFaults(Simulation simulation, RandomFaults faults) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.faults = faults;
    this.crowdSite = drawSite();
  }

  /** Injects faults until the other random faults stop. */
  void start() {
    List<SimulatedServer> candidates = new ArrayList<>(crowdSite);
    while (crowd.size() < CROWD_SIZE) {
      Collections.shuffle(candidates, environment.random());
      crowd.add(simulation.addClient(candidates));
    }
    simulation.repeat(
        () -> environment.drawBetween(1, 2 * SECOND),
        () -> {
          Kind kind = Settings.choose(environment.random(), Kind.values());
          faults.inject(kind, () -> begin(kind));
        });
  }

  private Runnable begin(Kind kind) {
    return switch (kind) {
      case SLOW_CPU -> slowCpus(List.of(environment.drawElement(simulation.getServers())));
      case SLOW_SITE_CPUS -> slowCpus(drawSite());
      case SLOW_ALL_CPUS -> slowCpus(simulation.getServers());
      case SEND_FLOOD -> {
        long intervalMicros = Settings.choose(environment.random(), 500, 2000);
        yield simulation.repeat(
            () -> intervalMicros, () -> environment.drawElement(crowd).publish(1, PAYLOAD_BYTES));
      }
      case FAILOVER_CROWD -> simulation.repeat(() -> 400 * MILLISECOND, this::moveCrowd);
    };
  }

  private Runnable slowCpus(List<SimulatedServer> servers) {
    int factor = Settings.choose(environment.random(), 8, 24, 100);
    List<Runnable> restores = servers.stream().map(server -> server.slowCpu(factor)).toList();
    return () -> restores.forEach(Runnable::run);
  }

  private void moveCrowd() {
    SimulatedServer target =
        environment.drawElement(environment.drawChance(0.8) ? crowdSite : simulation.getServers());
    for (SimulatedClient client : crowd) {
      client.publish();
      client.moveTo(target);
    }
  }

  private List<SimulatedServer> drawSite() {
    return simulation.getSite(environment.drawElement(simulation.getServers()).getSiteIndex() + 1);
  }
}
