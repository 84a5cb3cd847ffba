package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.CursorReport;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Claims, handovers and takeovers of client sessions, and the barrier before them. */
class ClientSessionScenarioTest {
  private static final SessionKey KEY = new SessionKey("crew", "board");

  /** One claim. {@code outcome} is the restored content, "new", or the cause of a refusal. */
  static final class Connection implements SessionLease.Listener {
    final Scenario scenario;
    final SimulatedServer server;
    final SessionLease.Request request;
    @Nullable SessionLease lease;
    String outcome = "";
    Frontier acknowledged = Frontier.EMPTY;
    boolean revoked;
    boolean finishesWhenRevoked = true;

    Connection(Scenario scenario, String serverName, SessionKey key) {
      this(scenario, serverName, new SessionLease.Request(key, true, true, false));
    }

    Connection(Scenario scenario, String serverName, SessionLease.Request request) {
      this.scenario = scenario;
      this.request = request;
      server = scenario.getServer(serverName);
      execute(() -> lease = server.getNode().getSessions().claim(request, this));
      scenario.simulation.waitUntil("the claim ends", 6 * SECOND, () -> !outcome.isEmpty());
    }

    void execute(Runnable task) {
      Objects.requireNonNull(server.getProcess()).execute(task);
    }

    /** Returns the write's version, or 0 if it is not stored within 300 ms. */
    long write(String content) {
      AtomicLong version = new AtomicLong();
      execute(() -> getLease().write(SessionStatus.ATTACHED, createContent(content), version::set));
      scenario.runFor(3 * SECOND / 10);
      return version.get();
    }

    void writeContinuously() {
      getLease()
          .write(SessionStatus.ATTACHED, createContent(""), _ -> execute(this::writeContinuously));
    }

    @Override
    public void onGranted(SessionLease.@Nullable Restored session) {
      outcome = session == null ? "new" : new String(session.content().exchanges(), UTF_8);
      acknowledged = session == null ? Frontier.EMPTY : session.acknowledged();
      execute(() -> getLease().accept());
    }

    @Override
    public void onRefused(RefusalReason reason, String detail) {
      outcome = reason.getCode();
      execute(() -> getLease().close());
    }

    @Override
    public void onOwnerUnreachable(String owner) {
      outcome = "unreachable " + owner;
      execute(() -> getLease().close());
    }

    @Override
    public void onQuotaExceeded() {
      outcome = "quota";
    }

    @Override
    public void onRevoked() {
      revoked = true;
      if (!finishesWhenRevoked) {
        return;
      }
      execute(
          () -> {
            if (request.persistent()) {
              getLease()
                  .write(
                      SessionStatus.DETACHED,
                      createContent("last at " + server.getName()),
                      _ -> {});
            }
            getLease().close();
          });
    }

    @Override
    public void onSuperseded() {
      outcome = "superseded";
    }

    @Override
    public void onWriteFailed(RefusalReason reason, String detail) {
      outcome = reason.getCode();
    }

    private SessionLease getLease() {
      return Objects.requireNonNull(lease);
    }

    private static SessionContent createContent(String content) {
      return new SessionContent(3600, new byte[1], content.getBytes(UTF_8));
    }
  }

  @Test
  void serverThatLacksAnAcknowledgedMessageRefusesTheConnection() {
    Scenario scenario = new Scenario(2, 3);
    List<SimulatedServer> site2 = scenario.simulation.getSite(2);
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) ->
                site2.contains(receiver)
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().site().equals("site1"));
    SentMessage hold =
        scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site1-1")));

    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("catching_up");
    assertThat(new Connection(scenario, "site2-2", KEY).outcome).isEqualTo("catching_up");

    restore.run();
    scenario.waitForDelivery(hold, site2, 20 * SECOND);
    assertThat(new Connection(scenario, "site2-3", new SessionKey("", "a")).outcome)
        .isEqualTo("new");
  }

  @Test
  void knownMessageThatNoReachableServerHasDoesNotBlockConnections() {
    Scenario scenario = new Scenario(1, 4);
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site1-1"));
    scenario.publishAndWait(client);
    List<SimulatedServer> side =
        scenario.simulation.getServers().stream()
            .filter(server -> !server.getStatus().roles().contains("sequencer"))
            .filter(server -> !server.getName().equals("site1-1"))
            .limit(2)
            .toList();
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) ->
                side.contains(receiver) && frame instanceof ReplicationFrame.Transfer);
    scenario.publishAndWait(client);
    scenario.runFor(SECOND / 2);
    scenario.isolate(side);
    scenario.runFor(2 * SECOND);
    restore.run();
    scenario.runFor(2 * SECOND);

    assertThat(new Connection(scenario, side.getFirst().getName(), KEY).outcome).isEqualTo("new");
  }

  @Test
  void sessionContinuesOnOneSideOfASplitOnly() {
    Scenario scenario = new Scenario(2, 3);
    new Connection(scenario, "site2-1", KEY).write("first");
    Connection moved = new Connection(scenario, "site1-1", KEY);
    assertThat(moved.outcome).isEqualTo("last at site2-1");
    moved.write("before the split");

    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(2 * SECOND);
    byte[] report = CursorReport.encode(Map.of(moved.write("in the split"), Frontier.of(7, 9)));
    moved.execute(() -> moved.server.getNode().getSessions().reportCursors(report));
    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("unreachable site1-1");

    moved.server.kill();
    Connection takenOver = new Connection(scenario, "site1-2", KEY);
    assertThat(takenOver.outcome).isEqualTo("in the split");
    assertThat(takenOver.acknowledged).isEqualTo(Frontier.of(7, 9));
    takenOver.write("after the crash");

    moved.server.start();
    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    assertThat(new Connection(scenario, "site1-1", KEY).outcome).isEqualTo("last at site1-2");
  }

  @Test
  void sessionOfAServerThatCrashedEarlierIsTakenOnlyWhereItsSiteIs() {
    Scenario scenario = new Scenario(2, 3);
    Connection first = new Connection(scenario, "site1-1", KEY);
    first.write("first");
    first.server.kill();
    scenario.runFor(3 * SECOND);
    scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(3 * SECOND);

    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("unreachable site1-1");
    assertThat(new Connection(scenario, "site1-2", KEY).outcome).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"isolated", "paused", "killed"})
  void ownerThatReturnsOnAnotherSideDoesNotResumeATakenSession(String fault) {
    Scenario scenario = new Scenario(2, 3);
    Connection first = new Connection(scenario, "site1-1", KEY);
    first.write("stale");
    first.execute(() -> first.getLease().close());
    scenario.runFor(SECOND);
    Runnable endFault =
        switch (fault) {
          case "isolated" -> scenario.isolate(List.of(first.server));
          case "paused" -> first.server.pause();
          default -> {
            first.server.kill();
            yield first.server::start;
          }
        };
    scenario.runFor(3 * SECOND);
    Runnable heal =
        scenario.isolate(List.of(scenario.getServer("site1-2"), scenario.getServer("site1-3")));
    scenario.runFor(3 * SECOND);
    Connection taken = new Connection(scenario, "site1-2", KEY);
    assertThat(taken.outcome).isEqualTo("stale");
    taken.write("current");
    endFault.run();
    scenario.runFor(5 * SECOND);

    assertThat(new Connection(scenario, "site1-1", KEY).outcome).matches("unreachable site1-[23]");
    assertThat(new Connection(scenario, "site2-1", KEY).outcome).matches("unreachable site1-[23]");
    Connection other = new Connection(scenario, "site1-1", new SessionKey("crew", "other"));
    assertThat(other.write("new on this side")).isPositive();

    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    assertThat(new Connection(scenario, "site1-1", KEY).outcome).isEqualTo("last at site1-2");
  }

  @Test
  void pausedOwnerCompletesNoWriteAfterATakeover() {
    Scenario scenario = new Scenario(1, 4);
    Connection first = new Connection(scenario, "site1-2", KEY);
    first.write("first");
    Runnable resume = first.server.pause();
    scenario.runFor(2 * SECOND);
    new Connection(scenario, "site1-3", KEY).write("second");
    AtomicLong version = new AtomicLong();
    first.execute(
        () ->
            first
                .getLease()
                .write(SessionStatus.ATTACHED, Connection.createContent("late"), version::set));
    resume.run();

    scenario.simulation.waitUntil(
        "the write ends", 10 * SECOND, () -> first.outcome.equals("superseded"));
    assertThat(version).hasValue(0);
  }

  @Test
  void mergeRefusesOnlyTheClientsThatWereOnTheOtherSide() {
    Scenario scenario = new Scenario(2, 3);
    List<SimulatedServer> site2 = scenario.simulation.getSite(2);
    connectClean(scenario, "site1-1", "before the split");
    scenario.runFor(12 * SECOND);
    Runnable heal = scenario.isolate(site2);
    scenario.runFor(3 * SECOND);
    connectClean(scenario, "site1-2", "in the split");
    connectClean(scenario, "site2-2", "local");
    scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site1-1")));
    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) ->
                site2.contains(receiver)
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().site().equals("site1"));
    heal.run();
    scenario.runFor(3 * SECOND);
    assertThat(connectClean(scenario, "site1-3", "in the merge")).isEqualTo("new");

    for (String clientId : List.of("before the split", "in the split", "in the merge")) {
      assertThat(connectClean(scenario, "site2-1", clientId)).as(clientId).isEqualTo("catching_up");
    }
    assertThat(connectClean(scenario, "site2-1", "local")).isEqualTo("new");
    assertThat(connectClean(scenario, "site2-3", "unknown")).isEqualTo("new");

    restore.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 30 * SECOND);
    assertThat(connectClean(scenario, "site2-1", "in the split")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeRefusesASessionThatTheOtherSideHasDiscarded(boolean persistent) {
    Scenario scenario = new Scenario(2, 3);
    SessionKey localKey = new SessionKey("crew", "local");
    new Connection(scenario, "site1-1", KEY).write("discarded");
    new Connection(scenario, "site2-1", localKey).write("moved");
    new Connection(scenario, "site1-1", localKey).write("local");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(3 * SECOND);
    Connection clean =
        new Connection(
            scenario, "site2-1", new SessionLease.Request(KEY, false, persistent, false));
    if (persistent) {
      clean.write("replacement");
    }
    withholdBacklog(scenario, "site2");
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(new Connection(scenario, "site1-1", KEY).outcome).isEqualTo("catching_up");
    assertThat(new Connection(scenario, "site1-2", localKey).outcome).isEqualTo("last at site1-1");
  }

  @Test
  void mergeRefusesAnIdentifierThatTheOtherSideHasAssigned() {
    Scenario scenario = new Scenario(2, 3);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(3 * SECOND);
    new Connection(scenario, "site2-1", new SessionLease.Request(KEY, false, true, true))
        .write("assigned");
    withholdBacklog(scenario, "site2");
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(new Connection(scenario, "site1-1", KEY).outcome).isEqualTo("catching_up");
    assertThat(connectClean(scenario, "site1-1", "local")).isEqualTo("new");
  }

  @Test
  void mergeRefusesWhileItLacksTheRelayedMessagesOfAnUnreachableSite() {
    Scenario scenario = new Scenario(3, 2);
    List<SimulatedServer> site1 = scenario.simulation.getSite(1);
    Runnable heal = scenario.network.cut(site1, scenario.simulation.getSite(2));
    scenario.network.cut(site1, scenario.simulation.getSite(3));
    scenario.runFor(3 * SECOND);
    connectClean(scenario, "site3-1", "traveller");
    scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site3-1")));
    scenario.runFor(SECOND);
    scenario.isolate(scenario.simulation.getSite(3));
    withholdBacklog(scenario, "site3");
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(connectClean(scenario, "site1-1", "traveller")).isEqualTo("catching_up");
  }

  @Test
  @ExpectedFailure(bug = "K36", message = "catching_up")
  void mergeAdmitsAClientFromTheOtherSide() {
    Scenario scenario = new Scenario(2, 3);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(3 * SECOND);
    connectClean(scenario, "site2-1", "traveller");
    withholdBacklog(scenario, "site2");
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(connectClean(scenario, "site1-1", "traveller")).isEqualTo("new");
  }

  /** Keeps the batches of {@code site} from the servers of site 1. */
  private static void withholdBacklog(Scenario scenario, String site) {
    scenario.network.dropFrames(
        (receiver, frame) ->
            receiver.getSiteIndex() == 0
                && frame instanceof ReplicationFrame.Transfer transfer
                && transfer.batch().header().site().equals(site));
  }

  private static String connectClean(Scenario scenario, String serverName, String clientId) {
    SessionKey key = new SessionKey("crew", clientId);
    return new Connection(scenario, serverName, new SessionLease.Request(key, false, false, false))
        .outcome;
  }

  @Test
  void sessionOutlivesTrimmingARestartAndAnEmptyDisk() {
    Scenario scenario = createSmallLogs();
    Connection connection = new Connection(scenario, "site1-1", KEY);
    connection.write("older");
    SessionContent exchangesOnly = new SessionContent(3600, new byte[0], "old".getBytes(UTF_8));
    connection.execute(
        () -> connection.getLease().write(SessionStatus.ATTACHED, exchangesOnly, _ -> {}));
    scenario.startTraffic(scenario.getServer("site1-2"), 200, 1, 4000);
    scenario.runFor(12 * SECOND);
    scenario.stopTraffic();
    SimulatedServer wiped = scenario.getServer("site1-3");
    assertThat(wiped.getStatus().log().historyStartsAfter()).isNotEmpty();
    scenario.runFor(SECOND);

    scenario.simulation.getServers().forEach(SimulatedServer::kill);
    wiped.wipeDisk();
    scenario.simulation.getServers().forEach(SimulatedServer::start);
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 30 * SECOND);
    scenario.getServer("site1-1").kill();

    assertThat(new Connection(scenario, "site1-3", KEY).outcome).isEqualTo("old");
  }

  @Test
  void writesOfOneUserFillNeitherTheLogNorTheQuotaOfOthers() {
    Scenario scenario = createSmallLogs();
    scenario.getServer("site1-3").kill();
    scenario.runFor(2 * SECOND);
    Connection reader = new Connection(scenario, "site1-1", KEY);
    int storedCount = 0;
    while (storedCount < 1000 && reader.write("x".repeat(16_000)) != 0) {
      storedCount++;
    }

    assertThat(storedCount).isBetween(15, 20);
    assertThat(new Connection(scenario, "site1-1", new SessionKey("desk", "a")).write("a"))
        .isPositive();
    scenario.publishAndWait(scenario.simulation.addClient(reader.server));
  }

  @Test
  void writeOfAReaderFailsWhenItsQuotaStaysUsedUp() {
    Scenario scenario = createSmallLogs();
    scenario.getServer("site1-3").kill();
    scenario.runFor(2 * SECOND);
    Connection reader = new Connection(scenario, "site1-1", KEY);
    for (int count = 0; count < 20; count++) {
      reader.write("x".repeat(16_000));
    }
    scenario.runFor(6 * SECOND);

    assertThat(reader.outcome).isEqualTo("budget_full");
    assertThat(new Connection(scenario, "site1-2", KEY).outcome).isEqualTo("last at site1-1");
  }

  @Test
  void writesOfAPublisherAreLimitedOnlyByTheLog() {
    Scenario scenario = createSmallLogs();
    scenario.getServer("site1-3").kill();
    scenario.runFor(2 * SECOND);
    Connection publisher =
        new Connection(
            scenario, "site1-1", new SessionLease.Request(KEY, true, true, false, true, false));
    int storedCount = 0;
    for (int count = 0; count < 400 && publisher.outcome.equals("new"); count++) {
      storedCount += publisher.write("x".repeat(16_000)) == 0 ? 0 : 1;
    }

    assertThat(storedCount).isBetween(100, 260);
    assertThat(publisher.outcome).isEqualTo("budget_full");
  }

  @Test
  void claimThatIsWithdrawnRightAfterAPauseRevokesNothing() {
    Scenario scenario = new Scenario(1, 3);
    SimulatedServer paused = scenario.getServer("site1-3");
    Runnable resume = paused.pause();
    scenario.runFor(2 * SECOND);
    Connection live = new Connection(scenario, "site1-1", KEY);
    ServerProcess process = Objects.requireNonNull(paused.getProcess());
    process.execute(
        () -> {
          SessionLease abandoned = paused.getNode().getSessions().claim(live.request, live);
          scenario.simulation.schedule(SECOND / 20, () -> process.execute(abandoned::close));
        });
    resume.run();
    scenario.runFor(5 * SECOND);

    assertThat(live.revoked).isFalse();
    assertThat(live.write("next")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2"})
  void claimThatIsWithdrawnDuringItsBarrierRevokesNothing(String serverName) {
    Scenario scenario = new Scenario(2, 3);
    Connection live = new Connection(scenario, "site1-1", KEY);
    live.write("first");
    SimulatedServer server = scenario.getServer(serverName);
    ServerProcess process = Objects.requireNonNull(server.getProcess());
    List<Runnable> resumeActions =
        scenario.simulation.getSite(2).stream().map(SimulatedServer::pause).toList();
    process.execute(
        () -> {
          SessionLease abandoned = server.getNode().getSessions().claim(live.request, live);
          scenario.simulation.schedule(SECOND / 5, () -> process.execute(abandoned::close));
        });
    scenario.runFor(SECOND / 4);
    resumeActions.forEach(Runnable::run);
    scenario.runFor(2 * SECOND);

    assertThat(live.revoked).isFalse();
    assertThat(live.write("next")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldConnectionPublishesNothingOnceALaterOneIsGranted(boolean persistent) {
    Scenario scenario = new Scenario(2, 3);
    SessionLease.Request request = new SessionLease.Request(KEY, false, persistent, false);
    Connection old = new Connection(scenario, "site1-1", request);
    new Connection(scenario, "site2-1", request);
    AtomicBoolean published = new AtomicBoolean();
    old.execute(() -> old.getLease().confirmCurrent(0, () -> published.set(true)));
    scenario.runFor(SECOND);

    assertThat(published).isFalse();
    assertThat(old.outcome).isEqualTo("superseded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseDelaysNoConnectedClientUntilAMergeEnds(boolean pausedInMerge) {
    Scenario scenario = new Scenario(2, 3);
    SessionLease.Request request = new SessionLease.Request(KEY, false, false, false);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(3 * SECOND);
    connectClean(scenario, "site2-1", KEY.clientId());
    Connection connection = new Connection(scenario, "site1-1", request);
    withholdBacklog(scenario, "site2");
    if (pausedInMerge) {
      heal.run();
      scenario.runFor(3 * SECOND);
    }
    Runnable resume = connection.server.pause();
    scenario.runFor(SECOND);
    resume.run();
    if (!pausedInMerge) {
      scenario.runFor(5 * SECOND);
      heal.run();
      scenario.runFor(3 * SECOND);
    }
    AtomicBoolean published = new AtomicBoolean();
    connection.execute(() -> connection.getLease().confirmCurrent(0, () -> published.set(true)));

    scenario.simulation.waitUntil("the message may be published", 2 * SECOND, published::get);
  }

  @Test
  void pausedServerWaitsForItsLinksBeforeItPublishes() {
    Scenario scenario = new Scenario(1, 3);
    SessionLease.Request request = new SessionLease.Request(KEY, false, false, false);
    Connection old = new Connection(scenario, "site1-1", request);
    ServerProcess process = Objects.requireNonNull(old.server.getProcess());
    assertThat(old.getLease().isCurrent(process.getMonotonicMicros())).isTrue();
    Runnable resume = old.server.pause();
    Runnable heal = scenario.isolate(List.of(old.server));
    scenario.runFor(2 * SECOND);
    new Connection(scenario, "site1-2", request);
    assertThat(old.getLease().isCurrent(process.getMonotonicMicros())).isFalse();
    AtomicBoolean published = new AtomicBoolean();
    old.execute(() -> old.getLease().confirmCurrent(0, () -> published.set(true)));
    resume.run();
    scenario.runFor(2 * SECOND);
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(published).isFalse();
    assertThat(old.outcome).isEqualTo("superseded");
  }

  /**
   * The node's time is that of its cycle's start, so only the caller's shows a pause since then.
   */
  @Test
  void pauseInsideACyclePublishesNothingInThatCycle() {
    Scenario scenario = new Scenario(1, 3);
    Connection old =
        new Connection(scenario, "site1-1", new SessionLease.Request(KEY, false, false, false));
    ServerProcess process = Objects.requireNonNull(old.server.getProcess());
    AtomicBoolean published = new AtomicBoolean();

    old.execute(
        () ->
            old.getLease()
                .confirmCurrent(
                    process.getMonotonicMicros() + 2 * SECOND, () -> published.set(true)));
    scenario.runFor(SECOND / 10);

    assertThat(published).isFalse();
  }

  @Test
  void claimThatIsRefusedInASplitRevokesNothingAtTheHeal() {
    Scenario scenario = new Scenario(2, 3);
    Connection live = new Connection(scenario, "site1-1", KEY);
    live.write("first");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("unreachable site1-1");
    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    scenario.runFor(SECOND);

    assertThat(live.revoked).isFalse();
    assertThat(live.write("next")).isPositive();
  }

  @Test
  void continuousWritesOfSessionsDoNotDelayMessages() {
    Scenario scenario = new Scenario(1, 8);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    List<Connection> connections =
        servers.stream()
            .map(
                server ->
                    new Connection(
                        scenario, server.getName(), new SessionKey("", server.getName())))
            .toList();
    List<SimulatedClient> clients = scenario.startTraffic(servers, 1000);
    Scenario.Interval quiet = scenario.runFor(SECOND / 2);
    connections.forEach(connection -> connection.execute(connection::writeContinuously));
    Scenario.Interval busy = scenario.runFor(SECOND / 2);
    scenario.stopTraffic();
    scenario.runFor(SECOND / 4);
    List<SimulatedSubscriber> subscribers = scenario.getSubscribers(servers);

    assertThat(scenario.computeLatencyMillis(clients, subscribers, busy, 0.5))
        .isLessThanOrEqualTo(2 * scenario.computeLatencyMillis(clients, subscribers, quiet, 0.5));
  }

  @Test
  void heldCountOmitsSessionRecords() {
    Scenario scenario = new Scenario(2, 3);
    Connection connection = new Connection(scenario, "site1-1", KEY);
    connection.execute(connection::writeContinuously);
    int waitingStreamCount = 0;
    for (int sample = 0; sample < 200; sample++) {
      scenario.runFor(SECOND / 1000);
      for (SimulatedServer server : scenario.simulation.getServers()) {
        waitingStreamCount += server.getStatus().held().size();
        assertThat(server.getStatus().heldCount()).isZero();
      }
    }
    assertThat(waitingStreamCount).isPositive();
  }

  @Test
  void onlyTheOwnerEndsTheSessionOfARemovedUser() {
    Scenario scenario = new Scenario(1, 3);
    SessionKey otherUser = new SessionKey("desk", "board");
    SessionKey otherOwner = new SessionKey(KEY.user(), "cab");
    for (SessionKey key : List.of(KEY, otherUser, otherOwner)) {
      Connection connection =
          new Connection(scenario, key.equals(otherOwner) ? "site1-2" : "site1-1", key);
      connection.write("stored");
      connection.execute(() -> connection.getLease().close());
    }
    SimulatedServer owner = scenario.getServer("site1-1");
    Objects.requireNonNull(owner.getProcess())
        .execute(() -> owner.getNode().getSessions().endSessionsOfRemovedUsers(KEY.user()::equals));
    scenario.runFor(SECOND);

    assertThat(new Connection(scenario, "site1-3", KEY).outcome).isEqualTo("new");
    assertThat(new Connection(scenario, "site1-3", otherUser).outcome).isEqualTo("stored");
    assertThat(new Connection(scenario, "site1-3", otherOwner).outcome).isEqualTo("stored");
  }

  private static Scenario createSmallLogs() {
    return new Scenario(Settings.createUniform(1, 3).limitBudget(4 << 20));
  }
}
