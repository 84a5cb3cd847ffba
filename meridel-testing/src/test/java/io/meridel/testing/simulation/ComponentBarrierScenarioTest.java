package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.RoutedFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The barrier covers every acknowledged message, however late the reports about it are. */
class ComponentBarrierScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void barrierWaitsForMessageThatNoReportHasAnnounced(boolean relayed, boolean queriesLost) {
    Scenario scenario = new Scenario(3, 2);
    List<SimulatedServer> readers = scenario.simulation.getSite(3);
    if (relayed) {
      scenario.network.cut(scenario.simulation.getSite(1), readers);
      scenario.runFor(5 * SECOND);
      scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    }
    Predicate<PeerFrame> isCarried =
        frame -> frame instanceof LinkFrame || (frame instanceof RoutedFrame && !queriesLost);
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) -> readers.contains(receiver) && !isCarried.test(frame));
    SimulatedServer writer = scenario.getServer("site1-2");
    SentMessage hold = scenario.publishAndWait(scenario.simulation.addClient(writer));
    scenario.waitForDelivery(hold, List.of(writer), SECOND);
    Frontier token = writer.getNode().getDelivered();
    List<Boolean> results = new ArrayList<>();
    for (SimulatedServer reader : readers) {
      Objects.requireNonNull(reader.getProcess())
          .execute(
              () ->
                  reader
                      .getNode()
                      .awaitViewSites(
                          List.of(),
                          passed -> results.add(passed && reader.getNode().hasDelivered(token))));
    }
    scenario.runFor(SECOND / 2);
    restore.run();
    scenario.runFor(3 * SECOND);

    assertThat(results).containsExactly(true, true);
  }

  @Test
  void barrierOfTheViewPassesWhileASiteMergesWithItsOtherHalf() {
    Scenario scenario = new Scenario(2, 4);
    List<SimulatedServer> half = scenario.simulation.getSite(1).subList(0, 2);
    List<SimulatedServer> others = scenario.simulation.getServersExcept(half);
    Runnable heal = scenario.isolate(half);
    scenario.runFor(3 * SECOND);
    scenario.publishAndWait(scenario.simulation.addClient(half.getFirst()));
    scenario.network.dropFrames(
        (receiver, frame) ->
            others.contains(receiver) && frame instanceof ReplicationFrame.Transfer);
    heal.run();
    scenario.runFor(3 * SECOND);
    List<Boolean> results = new ArrayList<>();
    for (SimulatedServer reader : others) {
      Objects.requireNonNull(reader.getProcess())
          .execute(() -> reader.getNode().awaitViewSites(List.of(), results::add));
    }
    scenario.runFor(SECOND);

    assertThat(results).hasSameSizeAs(others).containsOnly(true);
  }

  /** The reader stays connected, and leaves the view because it gets no batches. */
  @ParameterizedTest
  @CsvSource({"site1-2, false", "site1-2, true", "site2-1, false", "site2-1, true"})
  void repeatedBarrierCoversTheViewOfTheFirstRequest(String writerName, boolean queriesLost) {
    Scenario scenario = new Scenario(2, 3);
    SimulatedServer reader = scenario.getServer("site2-2");
    SimulatedServer writer = scenario.getServer(writerName);
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) ->
                receiver == reader
                    && (frame instanceof ReplicationFrame.Transfer
                        || (queriesLost
                            && frame instanceof RoutedFrame
                            && isInView(reader, writer))));
    SentMessage hold = scenario.publishAndWait(scenario.simulation.addClient(writer));
    scenario.waitForDelivery(hold, List.of(writer), SECOND);
    Frontier token = writer.getNode().getDelivered();
    scenario.startTraffic(List.of(writer), 50);
    scenario.runFor(queriesLost ? 2 * SECOND : 0);
    assertThat(isInView(reader, writer)).isTrue();
    List<Boolean> results = new ArrayList<>();
    repeatBarrier(reader, List.of(), () -> results.add(reader.getNode().hasDelivered(token)));
    scenario.runFor(8 * SECOND);
    assertThat(isInView(reader, writer)).isFalse();
    restore.run();
    scenario.simulation.waitUntil("the barrier passes", 20 * SECOND, () -> !results.isEmpty());

    assertThat(results).containsExactly(true);
  }

  /** The client repeats its request at a server that has left the first server's view since. */
  @ParameterizedTest
  @CsvSource({"site1-2, false", "site1-2, true", "site2-1, false"})
  void barrierAtTheNextServerCoversTheViewOfTheFirstServer(String writerName, boolean cut) {
    Scenario scenario = new Scenario(2, 3);
    SimulatedServer reader = scenario.getServer("site2-2");
    SimulatedServer writer = scenario.getServer(writerName);
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) -> receiver == reader && frame instanceof ReplicationFrame.Transfer);
    scenario.publishAndWait(scenario.simulation.addClient(writer));
    Frontier token = writer.getNode().getDelivered();
    List<Long> firstView = scenario.getServer("site2-3").getNode().getViewMembers();
    scenario.startTraffic(List.of(writer), 50);
    scenario.runFor(8 * SECOND);
    assertThat(isInView(reader, writer)).isFalse();
    if (cut) {
      scenario.isolate(List.of(reader));
    }
    List<Boolean> results = new ArrayList<>();
    repeatBarrier(reader, firstView, () -> results.add(reader.getNode().hasDelivered(token)));
    scenario.runFor(8 * SECOND);
    restore.run();
    // The reader has backed off its requests while their transfers were dropped.
    scenario.simulation.waitUntil("the barrier passes", 60 * SECOND, () -> !results.isEmpty());

    assertThat(results).as("whether the state has the hold").containsExactly(!cut);
  }

  private static boolean isInView(SimulatedServer reader, SimulatedServer member) {
    return reader.getStatus().view().members().contains(member.getName());
  }

  /** Repeats a failed request, as the client does. */
  private static void repeatBarrier(
      SimulatedServer reader, List<Long> previousMembers, Runnable onPassed) {
    Objects.requireNonNull(reader.getProcess())
        .execute(
            () ->
                reader
                    .getNode()
                    .awaitViewSites(
                        previousMembers,
                        passed -> {
                          if (passed) {
                            onPassed.run();
                          } else {
                            repeatBarrier(reader, previousMembers, onPassed);
                          }
                        }));
  }
}
