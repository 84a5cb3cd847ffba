package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.core.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slow processors, floods of sends and crowds of clients that fail over together. Once all faults
 * have ended, the cluster must recover while its usual traffic continues.
 */
final class OverloadFaults {
  private static final int CROWD_SIZE = 40;
  private static final int PAYLOAD_BYTES = 300;
  private static final long RECOVERY_TIMEOUT_MICROS = 10 * SECOND;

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

  /** Waits for a second with one view, one leader in each site, no refusal and no late message. */
  void checkRecovery() {
    long startMicros = simulation.getNowMicros();
    long timeoutMicros = RECOVERY_TIMEOUT_MICROS + computeTransferMicros();
    for (String problem = observeSecond(); problem != null; problem = observeSecond()) {
      if (simulation.getNowMicros() - startMicros > timeoutMicros) {
        throw new AssertionError("no recovery in " + timeoutMicros / SECOND + " s: " + problem);
      }
    }
    environment.counters().increment("recoveries from overload");
  }

  /** Returns the time in which a link carries, and a disk reads, all that has been sent. */
  private long computeTransferMicros() {
    Settings settings = simulation.getSettings();
    long pendingCount =
        simulation.getClients().stream().mapToLong(SimulatedClient::getPendingCount).sum();
    long byteCount = environment.counters().get("batch bytes") + pendingCount * PAYLOAD_BYTES;
    long readCount = byteCount > settings.cacheBytes ? environment.counters().get("batches") : 0;
    return byteCount * SECOND / settings.bytesPerSecond
        + readCount * settings.maxDiskLatencyMicros / 2;
  }

  private @Nullable String observeSecond() {
    long refusedCount = environment.counters().get("messages refused");
    long dueCount =
        simulation.getClients().stream().mapToLong(SimulatedClient::getUnrefusedCount).sum();
    simulation.runFor(SECOND);
    List<NodeStatus> statuses =
        simulation.getServers().stream().map(SimulatedServer::getStatus).toList();
    List<String> leaders =
        statuses.stream()
            .filter(status -> status.roles().contains("leader"))
            .map(NodeStatus::id)
            .toList();
    if (leaders.size() != simulation.getSettings().siteSizes.size()) {
      return "the leaders are " + leaders;
    }
    if (environment.counters().get("messages refused") > refusedCount) {
      return "sends are refused";
    }
    for (NodeStatus status : statuses) {
      if (status.deliveredCount() < dueCount) {
        return "%s has delivered %d of %d messages"
            .formatted(status.id(), status.deliveredCount(), dueCount);
      }
    }
    return FinalChecks.findViewDisagreement(simulation.getServers());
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
