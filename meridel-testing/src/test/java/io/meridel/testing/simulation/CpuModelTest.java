package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuModelTest {
  @Test
  void aSlowProcessorSaturatesAndDelaysDelivery() {
    Settings settings = Settings.createUniform(1, 3);
    settings.cpuModel = CpuModel.CALIBRATED;
    Scenario scenario = new Scenario(settings);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    List<SimulatedClient> clients = scenario.startTraffic(servers, 50);
    SimulatedCpu cpu = servers.getFirst().getCpu();

    long initialBusyMicros = cpu.getBusyMicros();
    Scenario.Interval normal = scenario.runFor(SECOND);
    long normalBusyMicros = cpu.getBusyMicros() - initialBusyMicros;
    List<Runnable> restores = servers.stream().map(server -> server.slowCpu(200)).toList();
    Scenario.Interval slow = scenario.runFor(SECOND);
    long slowBusyMicros = cpu.getBusyMicros() - initialBusyMicros - normalBusyMicros;
    restores.forEach(Runnable::run);
    scenario.finish();

    assertThat(normalBusyMicros).isBetween(SECOND / 200, SECOND / 4);
    assertThat(slowBusyMicros).isBetween(9 * SECOND / 10, 5 * SECOND / 4);
    assertThat(cpu.getVisitCount()).isPositive();
    List<SimulatedSubscriber> subscribers = scenario.getSubscribers(servers);
    assertThat(scenario.computeLatencyMillis(clients, subscribers, slow, 0.5))
        .isGreaterThan(5 * scenario.computeLatencyMillis(clients, subscribers, normal, 0.5));
  }
}
