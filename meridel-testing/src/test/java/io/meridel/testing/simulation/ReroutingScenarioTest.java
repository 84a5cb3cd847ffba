package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.checker.LatencyHistory;
import io.meridel.testing.FlappingSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fourteen sites at an 80 ms round trip, with the changing cuts of {@link FlappingSchedule}. */
class ReroutingScenarioTest {
  private static final int SITE_COUNT = 14;

  @Test
  void sitesThatKeepSomePathKeepTheirLatency() {
    Settings settings = Settings.createUniform(SITE_COUNT, 2);
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.cacheBytes = 16 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<String> sites = new ArrayList<>();
    for (int site = 1; site <= SITE_COUNT; site++) {
      SimulatedServer server = simulation.getSite(site).getFirst();
      sites.add(server.getInfo().site());
      scenario.startTraffic(server, 10, 1, 0);
    }
    long startMicros = scenario.runFor(SECOND).endMicros();

    FlappingSchedule schedule = new FlappingSchedule(sites, simulation.getRandom().nextLong());
    while (simulation.getNowMicros() - startMicros < 20 * SECOND) {
      List<Runnable> healActions = new ArrayList<>();
      schedule.drawCuts(
          (first, second) ->
              healActions.add(
                  scenario.network.cut(
                      simulation.getSite(sites.indexOf(first) + 1),
                      simulation.getSite(sites.indexOf(second) + 1))),
          simulation.getNowMicros());
      scenario.runFor(schedule.drawInterval().toMillis() * MILLISECOND);
      healActions.forEach(Runnable::run);
    }
    schedule.recordHeal(simulation.getNowMicros());
    scenario.finish();

    for (SimulatedServer server : simulation.getServers()) {
      LatencyHistory history = new LatencyHistory(server.getName(), Duration.ofMillis(250));
      for (SimulatedSubscriber.Delivery delivery : scenario.getSubscriber(server).getDeliveries()) {
        SentMessage message = delivery.message();
        long offsetMicros = message.sendMicros - startMicros;
        if (offsetMicros >= 0
            && offsetMicros < 20 * SECOND
            && schedule.hasOverlappingPaths(
                sites.get(message.client),
                server.getInfo().site(),
                message.sendMicros,
                delivery.arrivalMicros())) {
          history.recordLatency(offsetMicros, delivery.arrivalMicros() - message.sendMicros);
        }
      }
      history.checkLatency(Environment.FAIL);
    }
  }
}
