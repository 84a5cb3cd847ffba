package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Fourteen sites at an 80 ms round trip. Three stay connected to each other, and each of the others
 * is cut off and healed every 1 to 5 s.
 */
class FlappingScenarioTest {
  private static final int SITE_COUNT = 14;
  private static final int STEADY_SITE_COUNT = 3;

  @Test
  @Tag("long")
  void deliveryContinuesThroughOneMinuteOfFlapping() {
    runFlapping(1);
  }

  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void deliveryContinuesThroughTenMinutesOfFlapping() {
    runFlapping(10);
  }

  private static void runFlapping(int minutes) {
    Settings settings = Settings.createUniform(SITE_COUNT, 2);
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = new ArrayList<>();
    List<SimulatedSubscriber> viewers = new ArrayList<>();
    List<Runnable> stopActions = new ArrayList<>();
    for (int site = 1; site <= SITE_COUNT; site++) {
      clients.add(
          scenario.startTraffic(
              simulation.getSite(site).getFirst(), site <= STEADY_SITE_COUNT ? 10 : 2, 1, 0));
      viewers.add(simulation.addSubscriber(simulation.getSite(site).getLast(), true));
      if (site > STEADY_SITE_COUNT) {
        stopActions.add(simulation.flap(SECOND, 5 * SECOND, createIsolation(scenario, site)));
      }
    }
    long earlierViewCount = simulation.getCounters().get("views shown");
    Scenario.Interval interval = scenario.runFor(60 * SECOND * minutes);
    long viewCount = simulation.getCounters().get("views shown") - earlierViewCount;
    stopActions.forEach(Runnable::run);
    long oneViewMicros = simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    scenario.finish();

    List<SimulatedClient> steadyClients = clients.subList(0, STEADY_SITE_COUNT);
    List<SimulatedSubscriber> steadySubscribers =
        scenario.getSubscribers(simulation.getServers().subList(0, 2 * STEADY_SITE_COUNT));
    List<SimulatedSubscriber> steadyViewers = viewers.subList(0, STEADY_SITE_COUNT);
    int maxTokenSize =
        clients.stream()
            .flatMap(client -> client.getMessages().stream())
            .filter(SentMessage::isStored)
            .mapToInt(message -> message.getToken().size())
            .max()
            .orElseThrow();
    System.out.printf(
        Locale.ROOT,
        "%d min of flapping: %d views, p99 %d ms, %d ms with views, tokens up to %d entries, one view after %d ms%n",
        minutes,
        viewCount,
        scenario.computeLatencyMillis(steadyClients, steadySubscribers, interval, 0.99),
        scenario.computeLatencyMillis(steadyClients, steadyViewers, interval, 0.99),
        maxTokenSize,
        oneViewMicros / MILLISECOND);
    assertThat(viewCount).isGreaterThanOrEqualTo(30L * minutes);
    assertThat(maxTokenSize).isLessThanOrEqualTo(2 * SITE_COUNT);
    assertThat(oneViewMicros).isLessThan(5 * SECOND);
    scenario.checkLatency(steadyClients, steadySubscribers, interval, 250);
    scenario.checkLatency(steadyClients, steadyViewers, interval, 1000);
    for (int site = STEADY_SITE_COUNT + 1; site <= SITE_COUNT; site++) {
      List<SimulatedClient> local = List.of(clients.get(site - 1));
      scenario.checkLatency(
          local, scenario.getSubscribers(simulation.getSite(site)), interval, 250);
      scenario.checkLatency(local, List.of(viewers.get(site - 1)), interval, 1000);
    }
  }

  private static Supplier<Runnable> createIsolation(Scenario scenario, int site) {
    return () -> scenario.isolate(scenario.simulation.getSite(site));
  }
}
