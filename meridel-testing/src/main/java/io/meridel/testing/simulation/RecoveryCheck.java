package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Once all faults have ended, the cluster must recover while its usual traffic continues. */
final class RecoveryCheck {
  private static final long RECOVERY_TIMEOUT_MICROS = 10 * SECOND;

  private final Simulation simulation;
  private final Environment environment;

  RecoveryCheck(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
  }

  /** Waits for a second with one view, one leader in each site, no refusal and no late message. */
  void run() {
    long startMicros = simulation.getNowMicros();
    long timeoutMicros = RECOVERY_TIMEOUT_MICROS + computeTransferMicros();
    for (String problem = observeSecond(); problem != null; problem = observeSecond()) {
      if (simulation.getNowMicros() - startMicros > timeoutMicros) {
        throw new AssertionError("no recovery in " + timeoutMicros / SECOND + " s: " + problem);
      }
    }
    environment.counters().increment("recoveries under traffic");
    environment
        .counters()
        .add("recovery ms", (simulation.getNowMicros() - startMicros) / MILLISECOND);
    environment.counters().add("recovery timeout ms", timeoutMicros / MILLISECOND);
  }

  /** Returns the time in which a link carries, and a disk reads, all that has been sent. */
  private long computeTransferMicros() {
    Settings settings = simulation.getSettings();
    long pendingCount =
        simulation.getClients().stream().mapToLong(SimulatedClient::getPendingCount).sum();
    long byteCount =
        environment.counters().get("batch bytes") + pendingCount * OverloadFaults.PAYLOAD_BYTES;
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
}
