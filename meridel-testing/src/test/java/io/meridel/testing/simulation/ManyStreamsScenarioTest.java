package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.MembershipFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster with many held streams has split into groups of one server, and reconnects. */
class ManyStreamsScenarioTest {
  private static final int STREAM_COUNT = 150;

  /** Visits and bytes cost as much as with thousands of streams. */
  private static final CpuModel CPU_MODEL =
      new CpuModel(110_000, 8_000, 10_000, 1_000_000, 1_000, 75_000, 3 * MILLISECOND);

  @Test
  @Tag("long")
  void leadersReceiveEachTableAboutOnceAndFormOneView() {
    Settings settings = new Settings(List.of(8, 4, 8, 2));
    settings.cpuModel = CPU_MODEL;
    settings.maxClientCount += STREAM_COUNT;
    Scenario scenario = new Scenario(settings, server -> server.getName().endsWith("-1"));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> origin = simulation.getSite(4);
    List<SimulatedServer> servers = simulation.getServersExcept(origin);
    scenario.startTraffic(List.of(servers.getFirst(), servers.getLast()), 10);
    Runnable heal = scenario.isolate(origin);
    holdProducers(scenario, origin.getFirst(), servers);
    scenario.runFor(SECOND);
    List<Runnable> reconnections =
        servers.stream().map(server -> scenario.isolate(List.of(server))).toList();
    scenario.runFor(2 * SECOND);
    AtomicLong rowCount = new AtomicLong();
    scenario.network.setArrivalObserver(
        (_, frame) -> {
          if (frame instanceof MembershipFrame.Flood flood
              && flood.announcement() instanceof Announcement.Progress progress) {
            rowCount.addAndGet(progress.delta().changes().size());
          }
        });

    reconnections.forEach(Runnable::run);
    long recoveryMicros = simulation.waitForOneView(servers, 30 * SECOND);

    System.out.printf(
        Locale.ROOT, "one view after %d ms and %s rows%n", recoveryMicros / MILLISECOND, rowCount);
    assertThat(recoveryMicros).isLessThan(5 * SECOND);
    assertThat(rowCount).hasValueLessThan(2L * servers.size() * servers.size() * STREAM_COUNT);
    heal.run();
    scenario.finish();
  }

  /** Each producer continues without a statement on its token, and so needs a stream of its own. */
  private static void holdProducers(
      Scenario scenario, SimulatedServer origin, List<SimulatedServer> servers) {
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> producers =
        Stream.generate(() -> simulation.addClient(origin)).limit(STREAM_COUNT).toList();
    List<SentMessage> causes = producers.stream().map(SimulatedClient::publish).toList();
    simulation.waitUntil(
        "the causes are stored",
        20 * SECOND,
        () -> causes.stream().allMatch(SentMessage::isStored));
    List<SentMessage> held = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      SimulatedClient producer = producers.get(index);
      producer.restartWithUndeclaredToken();
      producer.moveTo(servers.get(index % servers.size()));
      held.add(producer.publish());
    }
    simulation.waitUntil(
        "all are stored", 20 * SECOND, () -> held.stream().allMatch(SentMessage::isStored));
    assertThat(held).allMatch(SentMessage::isHeld);
  }
}
