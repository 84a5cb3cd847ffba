package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All sites are isolated, many producers in each are held for another site, and the links heal. */
class HeldCrowdScenarioTest {
  /** What the held producers of a site wait for. */
  enum Cause {
    /** Each is given the token of another message of the next site, in random order. */
    PASSED_TOKENS,
    /** Each has failed over from the next site, with the token of its previous message. */
    FAILOVER,
    /** Each has reconnected at another site as over MQTT, and so needs a side stream of its own. */
    RESTART
  }

  record Round(long convergenceMicros, long sideStreamCount, int maxCursorSize, long visitCount) {}

  @Test
  @Tag("long")
  void producersShareSideStreamsAndRepeatsCostNoMoreWhileAServerIsAbsent() {
    Scenario scenario = createScenario(new Settings(List.of(3, 2, 2)), 4 * 100);
    SimulatedServer absent = scenario.getServer("site1-3");
    absent.kill();

    List<Round> rounds =
        Stream.generate(() -> runRound(scenario, Cause.PASSED_TOKENS, 100)).limit(4).toList();

    // Each site opens at most one stream in each 200 ms in which producers arrive.
    assertThat(rounds)
        .allSatisfy(round -> assertThat(round.sideStreamCount()).isLessThanOrEqualTo(3 * 8));

    assertThat(rounds.getLast().visitCount()).isLessThan(rounds.getFirst().visitCount() * 3 / 2);
    absent.start();
    scenario.finish();
  }

  @Test
  void producersThatArriveSlowlyOpenFewSideStreams() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2), 100);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient tokenSource = simulation.addClient(scenario.getServer("site2-1"));
    List<SentMessage> causes = Stream.generate(tokenSource::publish).limit(100).toList();
    waitUntilStored(simulation, causes);

    // In descending order, no run can follow an earlier one in its stream.
    List<SentMessage> held = new ArrayList<>();
    for (SentMessage cause : causes.reversed()) {
      SimulatedClient producer = simulation.addClient(scenario.getServer("site1-1"));
      producer.observe(cause, cause.getToken());
      held.add(producer.publish());
      scenario.runFor(100 * MILLISECOND);
    }
    scenario.runFor(3 * SECOND);

    assertThat(held).allMatch(message -> message.isStored() && message.isHeld());
    assertThat(simulation.getCounters().get("side streams")).isLessThanOrEqualTo(12);
    assertThat(simulation.getCounters().get("client timeouts")).isZero();
    heal.run();
    scenario.finish();
  }

  @Test
  void producersThatFailOverShareSideStreams() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2), 100);

    assertThat(runRound(scenario, Cause.FAILOVER, 100).sideStreamCount())
        .isLessThanOrEqualTo(2 * 8);
    scenario.finish();
  }

  @Test
  @Tag("long")
  void repeatedSplitsReuseSideStreamsAndTheirTokensStayShort() {
    Scenario scenario = createScenario(new Settings(List.of(2, 2, 2)), 40);
    Simulation simulation = scenario.simulation;
    List<SentMessage> held = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      Runnable heal = scenario.isolate(simulation.getSite(1));
      SentMessage cause = scenario.publishAndWait(simulation.getClients().get(1));
      SimulatedClient producer = simulation.addClient(scenario.getServer("site1-1"));
      producer.observe(cause, cause.getToken());
      held.add(scenario.publishAndWait(producer));
      heal.run();
      scenario.waitForDelivery(held.getLast(), List.of(scenario.getServer("site1-1")), 5 * SECOND);
      // The side stream's writer misses a generation of the other site's streams.
      for (int restart = 0; restart < 2; restart++) {
        simulation.getSite(3).forEach(SimulatedServer::kill);
        simulation.getSite(3).forEach(SimulatedServer::start);
        scenario.runFor(2 * SECOND);
      }
    }

    assertThat(held).allMatch(SentMessage::isHeld);
    assertThat(simulation.getCounters().get("side streams")).isEqualTo(1);
    assertThat(held.getLast().getToken().size()).isLessThanOrEqualTo(8);
    scenario.finish();
  }

  @Test
  void cursorsShrinkAfterARestartOfManyProducersWithNoFurtherTraffic() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    List<SentMessage> held = publishHeld(simulation, Cause.RESTART, 30);
    heal.run();
    held.forEach(message -> scenario.waitForDelivery(message, simulation.getServers(), 5 * SECOND));

    simulation.waitUntil(
        "every delivered frontier is short",
        3 * SECOND,
        () ->
            simulation.getServers().stream()
                .allMatch(server -> server.getNode().getDelivered().size() < 8));
    scenario.runFor(SECOND);
    long batchCount = simulation.getCounters().get("batches");
    scenario.runFor(2 * SECOND);
    assertThat(simulation.getCounters().get("batches")).isEqualTo(batchCount);
    scenario.finish();
  }

  @Test
  void idleHeldStreamsCostNoWork() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2), 200);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    long visitsWithoutHeld = countVisitsInOneSecond(simulation);
    publishHeld(simulation, Cause.RESTART, 200);
    scenario.runFor(12 * SECOND);

    assertThat(countVisitsInOneSecond(simulation)).isLessThan(2 * visitsWithoutHeld);
    heal.run();
    scenario.finish();
  }

  /** It takes minutes and 12 GB of heap. */
  @ParameterizedTest
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  @CsvSource({"10, 2, PASSED_TOKENS", "10, 2, FAILOVER", "14, 23, PASSED_TOKENS"})
  void tenThousandProducersConverge(int siteCount, int serversPerSite, Cause cause) {
    int producersPerSite = Math.ceilDiv(10_000, siteCount);
    Settings settings = Settings.createUniform(siteCount, serversPerSite);
    settings.minRoundTripMicros = 20 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 1 << 20;
    settings.checkpointRecordCount = 1 << 16;
    Scenario scenario = createScenario(settings, producersPerSite);
    runRound(scenario, cause, producersPerSite);
    scenario.finish();
  }

  /** The first clients are the live traffic of each site, in order. */
  static Scenario createScenario(Settings settings, int producersPerSite) {
    int siteCount = settings.siteSizes.size();
    settings.cpuModel = CpuModel.CALIBRATED;
    settings.maxClientCount += siteCount * producersPerSite;
    Scenario scenario = new Scenario(settings, server -> server.getName().endsWith("-1"));
    listSites(scenario.simulation)
        .forEach(site -> scenario.startTraffic(site.getFirst(), 20, 1, 0));
    return scenario;
  }

  static Round runRound(Scenario scenario, Cause cause, int producersPerSite) {
    Simulation simulation = scenario.simulation;
    List<List<SimulatedServer>> sites = listSites(simulation);
    List<SimulatedServer> servers = sites.stream().flatMap(List::stream).toList();
    long sideStreamCount = simulation.getCounters().get("side streams");
    long startMicros = simulation.getNowMicros();
    List<Runnable> heals = sites.stream().map(scenario::isolate).toList();
    scenario.runFor(SECOND);
    List<SentMessage> held = publishHeld(simulation, cause, producersPerSite);

    long healMicros = simulation.getNowMicros();
    long visitCount = countVisits(simulation);
    heals.forEach(Runnable::run);
    List<SimulatedServer> subscribed = sites.stream().map(List::getFirst).toList();
    for (SentMessage message : held) {
      scenario.waitForDelivery(message, subscribed, 60 * SECOND);
      simulation.waitUntil(
          "all servers deliver " + message,
          60 * SECOND,
          () ->
              servers.stream()
                  .allMatch(server -> server.getNode().hasDelivered(message.getToken())));
    }
    long convergenceMicros = simulation.getNowMicros() - healMicros;
    Scenario.Interval interval =
        new Scenario.Interval(startMicros, scenario.runFor(SECOND).endMicros());
    scenario.runFor(SECOND);

    List<SimulatedSubscriber.Delivery> deliveries =
        scenario.getSubscriber(servers.getFirst()).getDeliveries();
    Round round =
        new Round(
            convergenceMicros,
            simulation.getCounters().get("side streams") - sideStreamCount,
            deliveries.stream().mapToInt(delivery -> delivery.cursor().size()).max().orElseThrow(),
            countVisits(simulation) - visitCount);
    long liveMillis =
        IntStream.range(0, sites.size())
            .mapToLong(
                index ->
                    scenario.computeLatencyMillis(
                        List.of(simulation.getClients().get(index)),
                        List.of(scenario.getSubscriber(subscribed.get(index))),
                        interval,
                        0.99))
            .max()
            .orElseThrow();
    System.out.printf(
        "%s: split of %d ms, %s, live p99 %d ms, last cursor %d%n",
        cause,
        (healMicros - startMicros) / MILLISECOND,
        round,
        liveMillis,
        deliveries.getLast().cursor().size());
    assertThat(round.convergenceMicros()).isLessThan(10 * SECOND);
    assertThat(liveMillis).isLessThan(1000);
    assertThat(deliveries.getLast().cursor().size()).isLessThan(3 * sites.size() + 8);
    return round;
  }

  private static List<SentMessage> publishHeld(
      Simulation simulation, Cause cause, int producersPerSite) {
    List<List<SimulatedServer>> sites = listSites(simulation);
    List<SentMessage> causes = new ArrayList<>();
    List<Supplier<SentMessage>> publications = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      List<SimulatedServer> site = sites.get(siteIndex);
      SimulatedServer origin = sites.get((siteIndex + 1) % sites.size()).getFirst();
      SimulatedClient tokenSource = simulation.addClient(origin);
      for (int index = 0; index < producersPerSite; index++) {
        SimulatedServer server = site.get(index % site.size());
        SimulatedClient producer = simulation.addClient(server);
        producer.moveTo(origin);
        SentMessage message = (cause == Cause.PASSED_TOKENS ? tokenSource : producer).publish();
        causes.add(message);
        publications.add(
            () -> {
              if (cause == Cause.PASSED_TOKENS) {
                producer.observe(message, message.getToken());
              } else if (cause == Cause.RESTART) {
                producer.restartWithUndeclaredToken();
              }
              producer.moveTo(server);
              return producer.publish();
            });
      }
    }
    waitUntilStored(simulation, causes);
    // The publications are spread over a second, in random order.
    List<SentMessage> held = new ArrayList<>();
    publications.forEach(
        publication ->
            simulation.schedule(
                simulation.getRandom().nextLong(SECOND), () -> held.add(publication.get())));
    simulation.runFor(SECOND);
    waitUntilStored(simulation, held);
    assertThat(held).allMatch(SentMessage::isHeld);
    return held;
  }

  private static void waitUntilStored(Simulation simulation, List<SentMessage> messages) {
    messages.forEach(
        message -> simulation.waitUntil(message + " is stored", 10 * SECOND, message::isStored));
  }

  private static List<List<SimulatedServer>> listSites(Simulation simulation) {
    return IntStream.rangeClosed(1, simulation.getSettings().siteSizes.size())
        .mapToObj(
            site -> simulation.getSite(site).stream().filter(SimulatedServer::isRunning).toList())
        .toList();
  }

  private static long countVisits(Simulation simulation) {
    return simulation.getServers().stream()
        .mapToLong(server -> server.getCpu().getVisitCount())
        .sum();
  }

  private static long countVisitsInOneSecond(Simulation simulation) {
    long visitCount = countVisits(simulation);
    simulation.runFor(SECOND);
    return countVisits(simulation) - visitCount;
  }
}
