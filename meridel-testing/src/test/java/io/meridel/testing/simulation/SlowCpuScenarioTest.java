package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All processors are 24 times slower for 8 s, while clients publish and fail over. */
class SlowCpuScenarioTest {
  private static final int SLOWDOWN_FACTOR = 24;
  private static final int SLOWDOWN_SECONDS = 8;
  private static final int MAX_RECOVERY_SECONDS = 10;
  private static final int CONFIRMATION_SECONDS = 3;

  /** One second of a run. A message is late if some server lacks it 1 s after its send. */
  private record Sample(
      long busyPercent,
      long leaderCount,
      long sequencerCount,
      long viewCount,
      long minDeliveryRate,
      long lateCount,
      long refusedCount) {}

  @Test
  @Tag("long")
  void smallClusterRecovers() {
    checkRecovery(3, 12, 25);
  }

  @ParameterizedTest
  @CsvSource({"140,25", "320,10", "1000,1"})
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void largeClusterRecovers(int serverCount, int ratePerClient) {
    checkRecovery(14, serverCount, ratePerClient);
  }

  static void checkRecovery(int siteCount, int serverCount, int ratePerClient) {
    Run run = new Run(siteCount, serverCount, ratePerClient);
    assertThat(run.runSeconds(3).getLast()).matches(run::isNormal, "is normal");
    List<Runnable> restores =
        run.simulation.getServers().stream()
            .map(server -> server.slowCpu(SLOWDOWN_FACTOR))
            .toList();
    run.runSeconds(SLOWDOWN_SECONDS);
    restores.forEach(Runnable::run);

    int recoverySeconds = 1;
    for (int second = 1; second <= recoverySeconds + CONFIRMATION_SECONDS; second++) {
      recoverySeconds = run.isNormal(run.runSecond()) ? recoverySeconds : second + 1;
      assertThat(recoverySeconds)
          .as("seconds until recovery")
          .isLessThanOrEqualTo(MAX_RECOVERY_SECONDS);
    }
    System.out.printf(Locale.ROOT, "%d servers recovered in %d s%n", serverCount, recoverySeconds);
    run.stopActions.forEach(Runnable::run);
    run.simulation.converge();
  }

  private static final class Run {
    final Simulation simulation;
    final List<Runnable> stopActions = new ArrayList<>();
    private final int siteCount;
    private long deliveredCount;

    Run(int siteCount, int serverCount, int ratePerClient) {
      this.siteCount = siteCount;
      Settings settings = Settings.createWideArea(siteCount, serverCount);
      settings.cpuModel =
          CpuModel.CALIBRATED.multiplyCosts(5).withMinCycleInterval(3 * MILLISECOND);
      settings.maxClientCount = serverCount;
      simulation = new Simulation(Long.getLong("meridel.seed", 1), settings);
      simulation.startCluster();
      for (int number = 1; number <= siteCount; number++) {
        List<SimulatedServer> site = new ArrayList<>(simulation.getSite(number));
        simulation.addSubscriber(site.getFirst(), true);
        for (int index = 0; index < site.size(); index++) {
          Collections.rotate(site, 1);
          stopActions.add(simulation.addClient(site).startTraffic(ratePerClient, 1, 0));
        }
      }
    }

    boolean isNormal(Sample sample) {
      return sample.leaderCount == siteCount
          && sample.viewCount == 1
          && sample.lateCount == 0
          && sample.refusedCount == 0;
    }

    List<Sample> runSeconds(int count) {
      return IntStream.range(0, count).mapToObj(_ -> runSecond()).toList();
    }

    Sample runSecond() {
      long initialBusyMicros = sumBusyMicros();
      long initialRefusedCount = countRefused();
      long dueCount =
          simulation.getClients().stream().mapToLong(SimulatedClient::getUnrefusedCount).sum();
      simulation.runFor(SECOND);
      List<NodeStatus> statuses =
          simulation.getServers().stream().map(SimulatedServer::getStatus).toList();
      long initialDeliveredCount = deliveredCount;
      deliveredCount = statuses.stream().mapToLong(NodeStatus::deliveredCount).min().orElseThrow();
      Sample sample =
          new Sample(
              100 * (sumBusyMicros() - initialBusyMicros) / statuses.size() / SECOND,
              statuses.stream().filter(status -> status.roles().contains("leader")).count(),
              statuses.stream().filter(status -> status.roles().contains("sequencer")).count(),
              statuses.stream().map(status -> status.view().id()).distinct().count(),
              deliveredCount - initialDeliveredCount,
              Math.max(0, dueCount - deliveredCount),
              countRefused() - initialRefusedCount);
      System.out.printf(Locale.ROOT, "%5.1f s: %s%n", simulation.getNowMicros() / 1e6, sample);
      return sample;
    }

    private long countRefused() {
      return simulation.getCounters().get("messages refused");
    }

    private long sumBusyMicros() {
      return simulation.getServers().stream()
          .mapToLong(server -> server.getCpu().getBusyMicros())
          .sum();
    }
  }
}
