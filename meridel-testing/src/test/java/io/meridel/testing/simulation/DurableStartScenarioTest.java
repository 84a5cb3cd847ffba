package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static io.meridel.testing.simulation.DurableApp.listIds;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledgement covers no message that the start of its client has skipped. */
class DurableStartScenarioTest {
  private static final String NAME = "board";
  private static final DurableSubscriptions.Request AT_LATEST =
      new DurableSubscriptions.Request(
          new Subscription.Start.Latest(), List.of(DurableApp.SUBJECT), false);

  private final Scenario scenario = new Scenario(Settings.createUniform(2, 5).limitBudget(4 << 20));
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final SimulatedServer second = scenario.getServer("site2-1");
  private final DurableApp early = createApp(first);
  private final DurableApp late = createApp(second);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientWithTheLaterStartIsEndedAndThenGetsTheSkippedMessage(boolean hasConcurrentStarts) {
    // Both starts cover this message, and its stream is stable at the heal.
    publishMatch(first);
    Runnable heal = splitSites();
    List<SentMessage> skippedByEarly =
        hasConcurrentStarts ? List.of(publishMatch(first)) : List.of();
    early.attach(AT_LATEST);
    SentMessage hold = publishMatch(second);
    Frontier start = late.attach(AT_LATEST);
    SentMessage release = publishMatch(second);
    Frontier cursor = late.read(start, Integer.MAX_VALUE);
    late.acknowledge(cursor);
    healSplit(heal);

    assertThat(late.error).hasMessageContaining("was created twice");
    assertThatThrownBy(() -> late.acknowledge(cursor)).hasMessageContaining("was created twice");
    assertThat(late.moveTo(first).resume(cursor)).isNull();
    assertThat(late.error.getCode()).isEqualTo(ErrorCode.CONFLICT);
    late.received.clear();
    late.moveTo(second).readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(late.received)
        .hasSize(2 + skippedByEarly.size())
        .containsAll(listIds(skippedByEarly))
        .containsSubsequence(listIds(List.of(hold, release)));
    early.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(early.received).isEmpty();
  }

  @Test
  void completedCreationIsKnownAtTheOtherSite() {
    early.attach(AT_LATEST);

    assertThat(getSubscriptions(second).listCopies()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void creationThatNoClientWasToldOfUndoesNoAcknowledgement(boolean crashes, boolean returnsEarly) {
    publishMatch(first);
    Runnable heal = splitSites();
    DurableSubscriptions.Attachment abandoned =
        new DurableSubscriptions.Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {
            throw new AssertionError("the abandoned creation was confirmed");
          }

          @Override
          public void onEnded(AdminException cause) {}
        };
    getSubscriptions(first).attach(NAME, SimulatedDurable.CALLER, AT_LATEST, abandoned);
    getSubscriptions(first).detach(NAME, abandoned);
    publishMatch(second);
    if (crashes) {
      first.kill();
      first.start();
    }
    Frontier start = late.attach(AT_LATEST);
    publishMatch(second);
    Frontier cursor = late.read(start, Integer.MAX_VALUE);
    late.acknowledge(cursor);
    if (returnsEarly) {
      late.moveTo(first).resume(cursor);
    }
    healSplit(heal);

    assertThat(late.error).isNull();
    late.moveTo(first).readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(late.error).isNull();
    assertThat(late.received).hasSize(1);
  }

  /** With {@code startsAlone}, the pause begins before the server has joined the view again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatHasJustResumedRepeatsNoAcknowledgedMessage(boolean startsAlone) {
    if (startsAlone) {
      Runnable heal = scenario.isolate(List.of(first));
      scenario.runFor(5 * SECOND);
      heal.run();
    }
    Runnable resume = first.pause();
    scenario.runFor(3 * SECOND);
    Frontier start = late.attach(AT_LATEST);
    publishMatch(second);
    late.acknowledge(late.read(start, Integer.MAX_VALUE));
    // Its links return after 1 s, and a lone server confirms a start after 0.5 s.
    simulation.schedule(SECOND, scenario.isolate(List.of(first)));
    resume.run();
    Frontier repeatedStart = attachAfterPause(early, AT_LATEST);
    scenario.runFor(10 * SECOND);

    early.read(repeatedStart, Integer.MAX_VALUE);
    assertThat(early.received).as("messages after the acknowledgement").isEmpty();
    assertThat(early.error).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatHasJustResumedAttachesToNoDeletedSubscription(boolean hasOwnCursor) {
    early.acknowledge(early.attach(AT_LATEST));
    scenario.runFor(2 * SECOND);
    Runnable resume = first.pause();
    scenario.runFor(3 * SECOND);
    getSubscriptions(second).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(3 * SECOND);
    Frontier start = late.attach(AT_LATEST);
    late.acknowledge(start);
    resume.run();
    DurableApp restarted = createApp(first);
    attachAfterPause(
        restarted,
        hasOwnCursor
            ? new DurableSubscriptions.Request(
                new Subscription.Start.After(start), AT_LATEST.filters(), false)
            : AT_LATEST);
    scenario.runFor(10 * SECOND);

    assertThat(restarted.error).as("the error of the successor's app").isNull();
  }

  @Test
  void serverThatHasJustResumedDoesNotReportANewNameAsMissing() {
    Runnable resume = first.pause();
    scenario.runFor(3 * SECOND);
    late.attach(AT_LATEST);
    resume.run();
    scenario.runFor(MILLISECOND);

    assertThatThrownBy(() -> getSubscriptions(first).findIdentity(NAME, SimulatedDurable.CALLER))
        .hasMessageContaining("catching up");
  }

  @Test
  void serverThatResumesInASplitCreatesASubscription() {
    Runnable resume = first.pause();
    splitSites();
    resume.run();

    assertThat(attachAfterPause(early, AT_LATEST)).isNotNull();
  }

  @Test
  void serverThatHasJustResumedLimitsNoDeletedSubscription() {
    early.acknowledge(early.attach(AT_LATEST));
    scenario.runFor(2 * SECOND);
    Runnable resume = first.pause();
    scenario.runFor(3 * SECOND);
    getSubscriptions(second).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(3 * SECOND);
    late.attach(AT_LATEST);
    resume.run();
    scenario.runFor(MILLISECOND);

    assertThatThrownBy(() -> getSubscriptions(first).setLimit(NAME, 1 << 20, () -> {}))
        .hasMessageContaining("catching up");
    scenario.runFor(5 * SECOND);
    getSubscriptions(first).setLimit(NAME, 1 << 20, () -> {});
  }

  @Test
  void loneServerThatResumesInAMergeDoesNotWaitForTheBacklog() {
    Runnable heal = scenario.isolate(List.of(first));
    scenario.runFor(3 * SECOND);
    early.acknowledge(early.attach(AT_LATEST));
    SimulatedClient client = simulation.addClient(second);
    for (int count = 0; count < 60; count++) {
      client.publish(1, 20_000);
      scenario.runFor(SECOND / 40);
    }
    // The backlog of 1.2 MB takes a minute over either network.
    scenario.network.setCapacity(first, first, 20_000);
    scenario.network.setCapacity(first, second, 20_000);
    heal.run();
    scenario.runFor(3 * SECOND);
    Runnable resume = first.pause();
    scenario.runFor(SECOND);
    resume.run();

    assertThat(attachAfterPause(createApp(first), AT_LATEST)).isNotNull();
  }

  @Test
  void serverWithAStalledDiskDoesNotReportANewNameAsMissing() {
    SimulatedServer stalled = scenario.getServer("site1-3");
    Runnable endStall = stalled.stallDisk();
    scenario.publishAndWait(simulation.addClient(second));
    scenario.runFor(8 * SECOND);
    assertThat(late.attach(AT_LATEST)).isNotNull();

    assertThatThrownBy(() -> getSubscriptions(stalled).findIdentity(NAME, SimulatedDurable.CALLER))
        .hasMessageContaining("catching up");
    endStall.run();
    // A disk counts as stalled for up to 2 s after its last slow sync.
    scenario.runFor(2 * SECOND);
    assertThat(attachAfterPause(createApp(stalled), AT_LATEST)).isNotNull();
  }

  @Test
  void loneServerConfirmsNoStartBeforeItCanSeeThatTheClientIsGone() {
    scenario.isolate(List.of(first));
    scenario.runFor(3 * SECOND);
    long startMicros = simulation.getNowMicros();

    assertThat(early.attach(AT_LATEST)).isNotNull();

    assertThat(simulation.getNowMicros() - startMicros).isGreaterThan(SECOND / 4);
  }

  @Test
  void fullServerDoesNotCreateANameAgain() {
    new DurableApp(simulation, first, "abandoned", "#");
    turnOverLogs(List.of(second));
    scenario.runFor(5 * SECOND);
    late.acknowledge(late.attach(AT_LATEST));
    scenario.runFor(2 * SECOND);

    assertThat(early.attach(AT_LATEST)).isNull();

    assertThat(early.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(early.error).hasMessageContaining("log is full");
  }

  @Test
  void clientThatResumesAcrossASplitKeepsItsStart() {
    publishMatch(first);
    Runnable heal = splitSites();
    Frontier start = early.attach(AT_LATEST);
    early.moveTo(second).resume(start);
    publishMatch(second);
    Frontier cursor = early.read(start, Integer.MAX_VALUE);
    early.moveTo(scenario.getServer("site2-2")).resume(cursor);
    early.acknowledge(cursor);
    healSplit(heal);

    assertThat(early.error).isNull();
    early.moveTo(first).readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(early.received).hasSize(1);
  }

  @Test
  void cursorOfTheAppCoversEarlierMessages() {
    Runnable heal = splitSites();
    early.attach(AT_LATEST);
    publishMatch(second);
    Frontier cursor = second.getNode().getDelivered();
    late.attach(
        new DurableSubscriptions.Request(
            new Subscription.Start.After(cursor), List.of(DurableApp.SUBJECT), false));
    late.acknowledge(cursor);
    healSplit(heal);
    assertThat(late.error).isNull();

    early.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(late.error).hasMessageContaining("attached by another subscriber");
    assertThat(early.received).isEmpty();
  }

  @Test
  void serverThatHasTrimmedTheEarlierStartRedirects() {
    Runnable heal = splitSites();
    early.attach(AT_LATEST);
    SentMessage hold = publishMatch(second);
    late.acknowledge(late.attach(AT_LATEST));
    SentMessage release = publishMatch(second);
    turnOverLogs(List.of(second));
    healSplit(heal);

    assertThat(late.attach()).isNull();
    assertThat(late.error)
        .hasMessageContaining("subscribe at one of")
        .hasMessageContaining("site1-1");
    late.moveTo(first).readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(late.received).isEqualTo(listIds(List.of(hold, release)));
    scenario.runFor(2 * SECOND);
    assertThat(late.moveTo(second).attach(AT_LATEST)).isNotNull();
  }

  /** Each side has the other's hold only as a resend, which that side's start does not cover. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapBetweenTrimmedStartsIsReportedAndKeepsTheBacklog(boolean restarts) {
    SentMessage cause = publishMatch(first);
    Runnable heal = splitSites();
    publishMatch(first);
    SentMessage hold = publishMatch(second);
    SimulatedClient firstClient = publishResendableMatch(first, cause);
    SimulatedClient secondClient = publishResendableMatch(second, cause);
    early.attach(AT_LATEST);
    late.attach(AT_LATEST);
    resendMessage(firstClient, second);
    resendMessage(secondClient, first);
    List<SentMessage> backlog = List.of(publishMatch(first), publishMatch(second));
    turnOverLogs(List.of(first, second));
    healSplit(heal);
    if (restarts) {
      second.kill();
      second.start();
      scenario.runFor(10 * SECOND);
    }

    for (DurableApp app : List.of(early, late)) {
      app.read(app.attach(AT_LATEST), Integer.MAX_VALUE);
      assertThat(app.trimmed).isTrue();
      assertThat(app.received).isEmpty();
      assertThat(app.attach(AT_LATEST)).isNull();
      assertThat(app.error.getCode()).isEqualTo(ErrorCode.CURSOR_TRIMMED);
    }
    late.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(late.startedAfterGap).isTrue();
    assertThat(late.received)
        .containsAll(listIds(backlog))
        .doesNotContainAnyElementsOf(listIds(List.of(hold)));
    scenario.runFor(3 * SECOND);
    assertThat(early.attach(AT_LATEST)).isNotNull();
    assertThat(early.startedAfterGap).isFalse();
    assertThat(getSubscriptions(first).listCopies())
        .allMatch(listing -> listing.copy().skipped().isEmpty());
  }

  /** Each message precedes only the start of its own side. */
  @Test
  void concurrentStartsMissNoMessageAfterBothLogsTurnedOver() {
    Runnable heal = splitSites();
    List<SentMessage> beforeStarts = List.of(publishMatch(first), publishMatch(second));
    early.attach(AT_LATEST);
    late.attach(AT_LATEST);
    turnOverLogs(List.of(first, second));
    healSplit(heal);

    late.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(late.received)
        .as("the messages after either start")
        .containsExactlyInAnyOrderElementsOf(listIds(beforeStarts));
    assertThat(late.startedAfterGap).isFalse();
    scenario.runFor(3 * SECOND);
    early.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(early.error).isNull();
    assertThat(early.received).isEmpty();
  }

  /** The other copy has those messages in its spill files. */
  @Test
  void clientResumesInsideTheMessagesThatItsServerHasSkipped() {
    Runnable heal = splitSites();
    List<SentMessage> atFirst = publishMatches(first, 3);
    List<SentMessage> atSecond = publishMatches(second, 30);
    early.attach(AT_LATEST);
    late.attach(AT_LATEST);
    atFirst.addAll(publishMatches(first, 3));
    atSecond.addAll(publishMatches(second, 3));
    turnOverLogs(List.of(first, second));
    healSplit(heal);
    turnOverLogs(List.of(first));

    Frontier cursor = late.read(late.attach(AT_LATEST), 7);
    late.acknowledge(cursor);
    heal = splitSites();
    late.resume(cursor);
    late.read(cursor, Integer.MAX_VALUE);
    assertThat(late.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    healSplit(heal);
    late.resume(cursor);
    cursor = late.read(cursor, 25);
    late.acknowledge(cursor);
    late.resume(cursor);
    late.read(cursor, Integer.MAX_VALUE);

    assertThat(late.received)
        .hasSize(atFirst.size() + atSecond.size())
        .containsSubsequence(listIds(atFirst))
        .containsSubsequence(listIds(atSecond));
  }

  /** The first acknowledgement of a skipped hold releases what the earlier client acknowledged. */
  @Test
  void concurrentStartsWithAcknowledgementsOnBothSidesMissNoUnacknowledgedMessage() {
    Runnable heal = splitSites();
    List<SentMessage> expected = new ArrayList<>();
    for (DurableApp app : List.of(early, late)) {
      SimulatedServer server = app.equals(early) ? first : second;
      expected.add(publishMatch(server));
      Frontier start = app.attach(AT_LATEST);
      publishMatches(server, 30);
      app.acknowledge(app.read(start, Integer.MAX_VALUE));
      expected.add(publishMatch(server));
    }
    turnOverLogs(List.of(first, second));
    healSplit(heal);
    late.received.clear();

    Subscription reader = late.openReader(late.attach(AT_LATEST));
    while (!reader.isAtHead()) {
      late.readEvents(reader, 1);
      assertThat(late.error).isNull();
      assertThat(late.trimmed).isFalse();
      late.acknowledge(reader.getCursor());
    }

    assertThat(late.received).containsAll(listIds(expected)).doesNotHaveDuplicates();
  }

  /** The first side's copies fill their logs with what the second start has skipped. */
  @Test
  void skippedMessagesThatExceedTheOtherLogAreAGapAndStopNoMerge() {
    simulation.getSettings().messageDecorator =
        message -> message.randomizePadding(simulation.getRandom());
    Runnable heal = splitSites();
    publishMatch(first);
    early.attach(AT_LATEST);
    turnOverLogs(List.of(first));
    publishMatches(second, 240);
    late.attach(AT_LATEST);
    SentMessage release = publishMatch(second);
    healSplit(heal);
    assertThat(first.getNode().hasDelivered(release.getToken())).isFalse();

    late.read(late.attach(), Integer.MAX_VALUE);
    assertThat(late.trimmed).isTrue();
    late.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(late.startedAfterGap).isTrue();
    scenario.waitForDelivery(release, List.of(first), 20 * SECOND);
  }

  private SimulatedClient publishResendableMatch(SimulatedServer server, SentMessage cause) {
    SimulatedClient client = simulation.addClient(server);
    client.observe(cause, Frontier.EMPTY);
    scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    return client;
  }

  private void resendMessage(SimulatedClient client, SimulatedServer server) {
    client.moveTo(server);
    client.restartWithoutToken(1);
    scenario.runFor(SECOND);
  }

  private List<SentMessage> publishMatches(SimulatedServer server, int count) {
    SimulatedClient client = simulation.addClient(server);
    SentMessage cause = scenario.publishAndWait(simulation.addClient(server));
    List<SentMessage> messages = new ArrayList<>();
    while (messages.size() < count) {
      client.observe(cause, Frontier.EMPTY);
      messages.addAll(client.publish(1, 20_000));
      scenario.runFor(SECOND / 40);
    }
    scenario.runFor(SECOND);
    return messages;
  }

  private DurableApp createApp(SimulatedServer server) {
    return DurableApp.createDetached(simulation, server, NAME, DurableApp.SUBJECT);
  }

  /** Repeats the request after {@code UNAVAILABLE} for up to 5 s, as a client does. */
  private Frontier attachAfterPause(DurableApp app, DurableSubscriptions.Request request) {
    // A request reaches the node in a cycle, which first reads the clock.
    scenario.runFor(MILLISECOND);
    long deadlineMicros = simulation.getNowMicros() + 5 * SECOND;
    Frontier start = app.attach(request);
    while (app.error != null && app.error.getCode() == ErrorCode.UNAVAILABLE) {
      assertThat(simulation.getNowMicros()).isLessThan(deadlineMicros);
      scenario.runFor(10 * MILLISECOND);
      start = app.attach(request);
    }
    return start;
  }

  private Runnable splitSites() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    return heal;
  }

  private void healSplit(Runnable heal) {
    heal.run();
    scenario.runFor(10 * SECOND);
  }

  private void turnOverLogs(List<SimulatedServer> senders) {
    List<SimulatedClient> clients = senders.stream().map(simulation::addClient).toList();
    for (int count = 0; count < 220; count++) {
      clients.forEach(client -> client.publish(1, 20_000));
      scenario.runFor(SECOND / 40);
    }
  }

  private SentMessage publishMatch(SimulatedServer server) {
    SimulatedClient client = simulation.addClient(server);
    client.observe(scenario.publishAndWait(simulation.addClient(server)), Frontier.EMPTY);
    SentMessage message = scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    return message;
  }
}
