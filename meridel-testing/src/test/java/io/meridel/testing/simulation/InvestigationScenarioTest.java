package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.services.investigation.Investigation;
import io.meridel.services.investigation.Position;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The searches of a server's log, against the headers of all batches that were ever sealed. */
class InvestigationScenarioTest {
  private final List<BatchHeader> headers = new ArrayList<>();
  private final VectorClocks clocks = new VectorClocks();
  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(longs = {0, 700, -3_600_000})
  void aCursorCoversOnlyEarlierMessagesAndIsCausallyClosed(long clockErrorMillis) {
    startCluster(Settings.createUniform(2, 2));
    simulation.getSite(2).forEach(server -> server.jumpWallClock(clockErrorMillis));
    SimulatedServer server = simulation.getServer("site1-2");
    long startMillis = server.getWallMillis();
    runSplitAndRestarts();
    simulation.converge();

    Frontier delivered = clocks.computeClock(server.getNode().getDelivered());
    long endMillis = server.getWallMillis() + 1_000;
    for (long time = startMillis - 5_000; time < endMillis; time += 700) {
      Frontier covered = clocks.computeClock(findCursor(server, time));
      for (BatchHeader header : headers) {
        boolean isCovered = covered.get(header.stream()) >= header.firstSequence();
        if (header.timestampMillis() >= time) {
          assertThat(isCovered).as("%s at %d", header, time).isFalse();
        } else if (clockErrorMillis == 0) {
          assertThat(isCovered)
              .as("%s at %d", header, time)
              .isEqualTo(delivered.get(header.stream()) >= header.firstSequence());
        }
      }
    }
  }

  @Test
  void aTimeBeforeTheHistoryIsTrimmedAndALaterOneIsNot() {
    startCluster(Settings.createUniform(1, 3).limitBudget(2 << 20));
    SimulatedServer server = simulation.getServer("site1-1");
    Runnable stopTraffic = simulation.addClient(server).startTraffic(100, 1, 4000);
    simulation.runFor(SECOND);
    long earlyMillis = server.getWallMillis();
    simulation.runFor(10 * SECOND);
    stopTraffic.run();

    assertThat(readFirstEvent(server, earlyMillis)).isInstanceOf(Subscription.Trimmed.class);
    assertThat(readFirstEvent(server, server.getWallMillis() - 300))
        .isInstanceOf(Subscription.Messages.class);
  }

  @Test
  void findsEveryMessageByItsIdAndNoneThatWasNeverSent() {
    startCluster(Settings.createUniform(2, 2));
    runSplitAndRestarts();
    simulation.converge();
    SimulatedServer server = simulation.getServer("site2-2");
    Frontier delivered = clocks.computeClock(server.getNode().getDelivered());
    Map<MessageId, List<Position>> copiesById = new LinkedHashMap<>();
    for (BatchHeader header : headers) {
      MessageIdResolver ids = new MessageIdResolver(header.runs());
      for (int index = 0; index < header.countMessages(); index++) {
        if (delivered.get(header.stream()) >= header.firstSequence()) {
          copiesById
              .computeIfAbsent(ids.resolveId(index), _ -> new ArrayList<>())
              .add(new Position(header.stream(), header.firstSequence() + index));
        }
      }
    }
    assertThat(copiesById).hasSizeGreaterThan(500);
    copiesById.forEach(
        (id, copies) -> assertThat(findMessage(server, id).position()).as("%s", id).isIn(copies));
    MessageId unsent = new MessageId(copiesById.keySet().iterator().next().producer(), 1 << 30);
    assertThat(findMessage(server, unsent)).isEqualTo(new Investigation.SearchResult(null, false));
  }

  private Investigation.SearchResult findMessage(SimulatedServer server, MessageId id) {
    return runSearch(
        server,
        (investigation, callback) ->
            investigation.findMessage(
                id,
                SECOND,
                task -> simulation.schedule(MILLISECOND, () -> server.getProcess().execute(task)),
                callback));
  }

  private void startCluster(Settings settings) {
    simulation = new Simulation(1, settings);
    simulation
        .getCatalog()
        .addListener(
            batch -> {
              headers.add(batch.header());
              clocks.addBatch(batch.header());
            });
    simulation.startCluster();
  }

  /** Leaves backlog, a side stream and several streams for each site. */
  private void runSplitAndRestarts() {
    List<Runnable> stopActions = new ArrayList<>();
    for (int site = 1; site <= 2; site++) {
      stopActions.add(simulation.addClient(simulation.getSite(site)).startTraffic(20, 2, 0));
    }
    simulation.runFor(SECOND);
    Runnable heal = simulation.getNetwork().cut(simulation.getSite(1), simulation.getSite(2));
    simulation.runFor(2 * SECOND);
    SimulatedClient roaming = simulation.addClient(simulation.getServer("site2-1"));
    simulation.waitUntil("a message is stored", 5 * SECOND, roaming.publish()::isStored);
    roaming.moveTo(simulation.getServer("site1-1"));
    simulation.waitUntil("a message is held", 5 * SECOND, roaming.publish()::isStored);
    heal.run();
    for (SimulatedServer server : simulation.getServers()) {
      server.kill();
      server.start();
      simulation.runFor(1500 * MILLISECOND);
    }
    stopActions.forEach(Runnable::run);
  }

  private Subscription.Event readFirstEvent(SimulatedServer server, long timeMillis) {
    Subscription subscription =
        server
            .getNode()
            .openSubscription(new Subscription.Start.After(findCursor(server, timeMillis)), false);
    List<Subscription.Event> events = new ArrayList<>();
    simulation.waitUntil(
        "an event",
        SECOND,
        () -> {
          Subscription.Event event = subscription.poll();
          return event != null && events.add(event);
        });
    subscription.close();
    return events.getFirst();
  }

  private Frontier findCursor(SimulatedServer server, long timeMillis) {
    return runSearch(
        server, (investigation, callback) -> investigation.findCursorAt(timeMillis, callback));
  }

  private <T> T runSearch(SimulatedServer server, BiConsumer<Investigation, Consumer<T>> search) {
    List<T> results = new ArrayList<>();
    server
        .getProcess()
        .execute(() -> search.accept(server.getNode().getInvestigation(), results::add));
    simulation.waitUntil("the search ends", 5 * SECOND, () -> !results.isEmpty());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }
}
