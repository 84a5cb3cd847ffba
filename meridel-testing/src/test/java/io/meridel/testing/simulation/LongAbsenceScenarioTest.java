package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.command.Units;
import io.meridel.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * One server is absent, so nothing becomes stable, while sites are cut off for 1 to 5 s at a time
 * and servers restart. Each restart adds a stream.
 */
class LongAbsenceScenarioTest {
  private static final int PERIOD_COUNT = 8;
  private static final Duration DURATION =
      Units.parseDuration(System.getProperty("meridel.duration", "48h"));

  private record Period(
      long streamCount,
      long visitsPerSecond,
      long meanCycleMicros,
      long maxCycleMicros,
      long maxHeapBytes) {}

  @Test
  @Tag("long")
  @ExpectedFailure(bug = "K28", message = "growth of the heap")
  void heapStaysFlatThroughManyRestarts() {
    List<Period> periods = runAbsence(8, 1);

    assertThat(periods.getLast().maxHeapBytes)
        .as("growth of the heap")
        .isLessThan(11 * periods.get(3).maxHeapBytes / 10);
  }

  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void cycleTimeAndHeapStayFlatForTwoDays() {
    List<Period> periods = runAbsence((int) DURATION.toMinutes(), 10);
    Period early = periods.get(1);
    Period last = periods.getLast();
    assertThat(last.meanCycleMicros).isLessThan(11 * early.meanCycleMicros / 10);
    assertThat(last.maxCycleMicros).isLessThan(2 * early.maxCycleMicros);
    assertThat(last.maxHeapBytes).isLessThan(3 * early.maxHeapBytes / 2);
  }

  private static List<Period> runAbsence(int minutes, int restartIntervalSeconds) {
    Settings settings = Settings.createWideArea(3, 7);
    settings.cpuModel = CpuModel.CALIBRATED;
    settings.streamPerServer = true;
    settings.limitBudget(256 << 20);
    settings.spaceCheckIntervalMicros = 60 * SECOND;
    Simulation simulation = new Simulation(Long.getLong("meridel.seed", 1), settings);
    simulation.startCluster();
    SimulatedServer absent = simulation.getServers().getLast();
    List<SimulatedServer> present = simulation.getServersExcept(List.of(absent));
    simulation.addSubscriber(present.getFirst(), false);
    absent.kill();
    List<Runnable> stopActions = new ArrayList<>();
    for (SimulatedServer server : present) {
      SimulatedClient client = simulation.addClient(server);
      stopActions.add(simulation.repeat(() -> 3 * SECOND, client::publish));
      stopActions.add(simulation.repeat(() -> 10 * SECOND, client::compactContext));
    }
    stopActions.add(simulation.flap(SECOND, 5 * SECOND, () -> isolateRandomSite(simulation)));
    stopActions.add(
        simulation.repeat(
            () -> restartIntervalSeconds * SECOND,
            () -> {
              SimulatedServer server = simulation.getEnvironment().drawElement(present);
              server.kill();
              server.start();
            }));

    long periodMicros = TimeUnit.MINUTES.toMicros(minutes) / PERIOD_COUNT;
    List<Period> periods =
        IntStream.range(0, PERIOD_COUNT)
            .mapToObj(_ -> runPeriod(simulation, present, periodMicros))
            .toList();
    System.out.println(
        "largest fields: "
            + HeapEstimator.estimateBytes(present.getFirst().getNode()).entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(16)
                .toList());
    stopActions.forEach(Runnable::run);
    absent.start();
    long catchUpMicros =
        simulation.waitUntil(
            "the absent server has caught up",
            600 * SECOND,
            () -> absent.getNode().hasDelivered(present.getFirst().getNode().getDelivered()));
    System.out.printf(Locale.ROOT, "caught up in %d ms%n", catchUpMicros / MILLISECOND);
    simulation.converge();
    return periods;
  }

  private static Runnable isolateRandomSite(Simulation simulation) {
    List<SimulatedServer> site = simulation.getSite(simulation.getRandom().nextInt(1, 4));
    return simulation.getNetwork().cut(site, simulation.getServersExcept(site));
  }

  private static Period runPeriod(
      Simulation simulation, List<SimulatedServer> servers, long micros) {
    List<SimulatedCpu> cpus = servers.stream().map(SimulatedServer::getCpu).toList();
    long initialVisitCount = sum(cpus, SimulatedCpu::getVisitCount);
    long initialBusyMicros = sum(cpus, SimulatedCpu::getBusyMicros);
    long initialCycleCount = sum(cpus, SimulatedCpu::getCycleCount);
    simulation.runFor(micros);
    Period period =
        new Period(
            simulation.getCounters().get("shared streams")
                + simulation.getCounters().get("side streams"),
            (sum(cpus, SimulatedCpu::getVisitCount) - initialVisitCount)
                / cpus.size()
                / (micros / SECOND),
            (sum(cpus, SimulatedCpu::getBusyMicros) - initialBusyMicros)
                / (sum(cpus, SimulatedCpu::getCycleCount) - initialCycleCount),
            cpus.stream().mapToLong(SimulatedCpu::takeMaxCycleMicros).max().orElseThrow(),
            servers.stream()
                .mapToLong(
                    server ->
                        sum(
                            HeapEstimator.estimateBytes(server.getNode()).values(),
                            Long::longValue))
                .max()
                .orElseThrow());
    System.out.printf(Locale.ROOT, "%6d s: %s%n", simulation.getNowMicros() / SECOND, period);
    return period;
  }

  private static <T> long sum(Collection<T> elements, ToLongFunction<T> value) {
    return elements.stream().mapToLong(value).sum();
  }
}
