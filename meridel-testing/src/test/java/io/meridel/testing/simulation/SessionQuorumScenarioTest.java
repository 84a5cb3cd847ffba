package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.simulation.ClientSessionScenarioTest.Connection;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which side of a fault may continue a session. */
class SessionQuorumScenarioTest {
  private static final SessionKey KEY = new SessionKey("crew", "board");

  @Test
  void siteWhoseViewIsStaleTakesNoSessionOver() {
    Scenario scenario = new Scenario(2, 3);
    Connection first = connect(scenario, "site1-1");
    first.write("first");
    first.server.kill();
    scenario.runFor(3 * SECOND);
    scenario.simulation.schedule(
        SECOND / 100, () -> scenario.isolate(scenario.simulation.getSite(2)));

    assertThat(connect(scenario, "site2-1").outcome).isEqualTo("unreachable site1-1");
    assertThat(connect(scenario, "site1-2").outcome).isEqualTo("first");
  }

  @Test
  void pairThatSeemsToLeaveInTwoStepsKeepsItsSession() {
    Scenario scenario = new Scenario(1, 5);
    Connection owner = connect(scenario, "site1-5");
    owner.write("first");
    List<SimulatedServer> majority = listServers(scenario, "site1-1", "site1-2", "site1-3");
    SimulatedServer partner = scenario.getServer("site1-4");
    partner.kill();
    scenario.runFor(3 * SECOND);
    // The paused server misses the partner's return, and so sees the owner leave alone.
    Runnable resume = scenario.getServer("site1-2").pause();
    partner.start();
    scenario.runFor(6 * SECOND);
    scenario.isolate(majority);
    resume.run();
    scenario.runFor(5 * SECOND);

    assertThat(owner.write("in the split")).isPositive();
    for (SimulatedServer server : majority) {
      assertThat(connect(scenario, server.getName()).outcome).isEqualTo("unreachable site1-5");
    }
    assertThat(connect(scenario, "site1-4").outcome).isEqualTo("last at site1-5");
  }

  @Test
  void ownerThatReachesOnlyAnotherSiteCompletesNoWrite() {
    Scenario scenario = new Scenario(2, 3);
    Connection owner = connect(scenario, "site1-1");
    owner.write("first");
    scenario.isolate(listServers(scenario, "site1-2", "site1-3"));
    scenario.runFor(3 * SECOND);

    assertThat(owner.write("on two disks")).isZero();
    assertThat(connect(scenario, "site1-2").outcome).isEqualTo("first");
    scenario.runFor(6 * SECOND);
    assertThat(owner.outcome).isEqualTo("no_second_server");
  }

  @Test
  void refusalNamesAWitnessWhileTheOwnerRunsWithoutAny() {
    Scenario scenario = new Scenario(2, 3);
    connect(scenario, "site1-1").write("first");
    listServers(scenario, "site1-2", "site1-3").forEach(SimulatedServer::kill);
    scenario.runFor(4 * SECOND);

    for (String server : List.of("site1-1", "site2-1")) {
      assertThat(connect(scenario, server).outcome).matches("unreachable site1-[23]");
    }
  }

  @Test
  void serversOfAnIsolatedSiteFailOneAfterAnother() {
    Scenario scenario = new Scenario(2, 5);
    scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    Connection owner = connect(scenario, "site1-1");
    owner.write("first");
    scenario.getServer("site1-5").kill();
    scenario.runFor(4 * SECOND);
    assertThat(owner.write("second")).isPositive();

    for (String successor : List.of("site1-2", "site1-3")) {
      owner.server.kill();
      owner = connect(scenario, successor);
      assertThat(owner.outcome).isEqualTo("second");
      assertThat(owner.write("second")).isPositive();
      scenario.runFor(4 * SECOND);
    }
  }

  @Test
  void remoteServerReplacesAWitnessThatIsDownUntilItReturns() {
    Scenario scenario = new Scenario(2, 3);
    SimulatedServer witness = scenario.getServer("site1-3");
    witness.kill();
    scenario.runFor(2 * SECOND);
    Connection first = connect(scenario, "site1-1");
    first.write("first");
    scenario.runFor(4 * SECOND);
    first.server.kill();
    Connection second = connect(scenario, "site1-2");
    assertThat(second.outcome).isEqualTo("first");
    second.write("second");

    witness.start();
    first.server.start();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    scenario.runFor(2 * SECOND);
    scenario.isolate(scenario.simulation.getSite(1));
    second.server.kill();
    assertThat(connect(scenario, "site1-3").outcome).isEqualTo("second");
  }

  @Test
  void sessionThatBeganWithoutWitnessesGetsThemWhenTheyReturn() {
    Scenario scenario = new Scenario(2, 3);
    Runnable heal = scenario.isolate(listServers(scenario, "site1-2", "site1-3"));
    scenario.runFor(3 * SECOND);
    Connection owner = connect(scenario, "site1-1");
    assertThat(owner.write("first")).isPositive();
    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    scenario.runFor(2 * SECOND);
    owner.server.kill();

    assertThat(connect(scenario, "site1-2").outcome).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site2-1"})
  void revokedOwnerCompletesItsWritesBeforeTheSessionMoves(String successor) {
    Scenario scenario = new Scenario(2, 3);
    Connection owner = connect(scenario, "site1-1");
    owner.write("first");
    owner.finishesWhenRevoked = false;
    SessionLease lease = Objects.requireNonNull(owner.lease);
    SessionContent last = new SessionContent(3600, new byte[1], "confirmed".getBytes(UTF_8));
    Runnable finish =
        () -> {
          lease.write(SessionStatus.DETACHED, last, _ -> {});
          lease.close();
        };
    scenario.simulation.schedule(
        SECOND, () -> owner.execute(() -> lease.confirmOwnership(Frontier.EMPTY, finish)));

    assertThat(connect(scenario, successor).outcome).isEqualTo("confirmed");
  }

  @Test
  void ownerReturnsToTheWitnessOfItsSiteAfterAStall() {
    Scenario scenario = new Scenario(2, 2);
    Connection owner = connect(scenario, "site1-1");
    owner.write("first");
    SessionLease lease = Objects.requireNonNull(owner.lease);
    AtomicInteger confirmedCount = new AtomicInteger();
    Runnable confirm =
        () -> lease.confirmOwnership(Frontier.EMPTY, confirmedCount::incrementAndGet);
    Runnable resume = scenario.getServer("site1-2").pause();
    owner.execute(confirm);
    scenario.runFor(SECOND / 4);
    resume.run();
    scenario.runFor(3 * SECOND);
    owner.execute(confirm);
    scenario.runFor(SECOND / 100);

    assertThat(confirmedCount).hasValue(2);
  }

  @Test
  void sessionIsTakenOverThroughARelay() {
    Scenario scenario = new Scenario(3, 3);
    scenario.network.cut(scenario.simulation.getSite(1), scenario.simulation.getSite(3));
    scenario.runFor(5 * SECOND);
    Connection first = connect(scenario, "site1-2");
    first.write("first");
    first.server.kill();
    scenario.runFor(3 * SECOND);

    Connection second = connect(scenario, "site3-2");
    assertThat(second.outcome).isEqualTo("first");
    second.write("second");
    scenario.runFor(SECOND);
    assertThat(second.write("third")).isPositive();
  }

  @Test
  void ownServerResumesASessionWhileAnotherSiteFlaps() {
    Scenario scenario = new Scenario(3, 2);
    scenario.startTraffic(scenario.simulation.getServers(), 50);
    connect(scenario, "site1-1").write("first");
    scenario.simulation.flap(
        SECOND / 2, 2 * SECOND, () -> scenario.isolate(scenario.simulation.getSite(3)));

    for (int count = 0; count < 20; count++) {
      Connection connection = connect(scenario, "site1-1");
      assertThat(connection.outcome).isEqualTo("last at site1-1");
      connection.write("next");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionThatVersion020StoredContinues(boolean ownerKilled) {
    // A claim, an attached state of site1-1 with "first", and exchanges with "second".
    List<byte[]> updates =
        Stream.of(
                "01046372657705626f61726480808080e8cabfde189488e0a68898e8f56b0100",
                "02046372657705626f61726480808080e8cabfde18079488e0a68898e8f56b0080d095ffbc31901c"
                    + "010005666972737400",
                "05b0ffdfb9bcbb94b0e20108067365636f6e64")
            .map(HexFormat.of()::parseHex)
            .toList();
    Scenario scenario = new Scenario(2, 3);
    SimulatedServer owner = scenario.getServer("site1-1");
    Objects.requireNonNull(owner.getProcess())
        .execute(
            () ->
                ((ProtocolNode) owner.getNode())
                    .getParts()
                    .publishing
                    .publishControl(new ControlRecord.SessionUpdates(updates), _ -> {}));
    scenario.runFor(SECOND);
    if (ownerKilled) {
      owner.kill();
    }
    scenario.isolate(scenario.simulation.getSite(2));

    assertThat(connect(scenario, "site2-1").outcome).isEqualTo("unreachable site1-1");
    assertThat(connect(scenario, "site1-2").outcome).isEqualTo("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-2", "site1-3", "site1-4"})
  void sessionOfARetiredServerToleratesAFailure(String failed) {
    Scenario scenario = createSiteWithSession(4);
    retire(scenario, "site1-1", "site1-2", false);
    scenario.getServer(failed).kill();

    assertThat(connect(scenario, failed.equals("site1-2") ? "site1-3" : "site1-2").outcome)
        .isEqualTo("first");
  }

  @Test
  void sessionOutlastsTheRetirementOfItsSuccessorsAndARestart() {
    Scenario scenario = createSiteWithSession(6);
    for (String server : List.of("site1-1", "site1-2", "site1-3")) {
      retire(scenario, server, "site1-6", false);
    }
    List<SimulatedServer> remaining = listServers(scenario, "site1-4", "site1-5", "site1-6");
    remaining.forEach(SimulatedServer::kill);
    remaining.forEach(SimulatedServer::start);
    scenario.simulation.waitForOneView(remaining, 20 * SECOND);
    scenario.runFor(2 * SECOND);
    remaining.getFirst().kill();

    assertThat(connect(scenario, "site1-5").outcome).isEqualTo("first");
  }

  @Test
  void sessionOfARetiredServerContinuesOnOneSideOfASplit() {
    Scenario scenario = createSiteWithSession(5);
    retire(scenario, "site1-1", "site1-2", false);
    scenario.isolate(listServers(scenario, "site1-2", "site1-3"));
    scenario.runFor(3 * SECOND);

    assertThat(List.of(connect(scenario, "site1-2").outcome, connect(scenario, "site1-4").outcome))
        .containsOnlyOnce("first");
  }

  @Test
  void refusalNamesTheWitnessThatFailedWithTheRetiredServer() {
    Scenario scenario = createSiteWithSession(4);
    listServers(scenario, "site1-1", "site1-2").forEach(SimulatedServer::kill);
    retire(scenario, "site1-1", "site1-3", true);
    assertThat(connect(scenario, "site1-3").outcome).isEqualTo("unreachable site1-2");

    retire(scenario, "site1-2", "site1-3", true);
    assertThat(connect(scenario, "site1-3").outcome).isEqualTo("first");
  }

  @Test
  @ExpectedFailure(bug = "K26", message = "unreachable site1-1")
  void sessionOfTwoServersThatFailTogetherIsTakenOver() {
    Scenario scenario = new Scenario(1, 5);
    connect(scenario, "site1-1").write("first");
    listServers(scenario, "site1-1", "site1-2").forEach(SimulatedServer::kill);
    scenario.runFor(10 * SECOND);

    assertThat(connect(scenario, "site1-3").outcome).isEqualTo("first");
  }

  @Test
  @ExpectedFailure(bug = "K26", message = "the send has an outcome")
  void sendWhoseOnlyOtherServerFailsGetsAnOutcome() {
    Scenario scenario = new Scenario(1, 2);
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site1-1"));
    scenario.publishAndWait(client);
    scenario.getServer("site1-2").pause();
    SentMessage message = client.publish();

    scenario.simulation.waitUntil(
        "the send has an outcome", 10 * SECOND, () -> message.isStored() || message.isRefused());
  }

  /** Returns one site, in which a session without a connection was last at site1-1. */
  private static Scenario createSiteWithSession(int serverCount) {
    Settings settings = Settings.createUniform(1, serverCount);
    settings.changesRoster = true;
    Scenario scenario = new Scenario(settings);
    Connection connection = connect(scenario, "site1-1");
    connection.write("first");
    connection.execute(() -> Objects.requireNonNull(connection.lease).close());
    scenario.runFor(SECOND);
    return scenario;
  }

  private static void retire(Scenario scenario, String name, String commandServer, boolean force) {
    List<SimulatedServer> retired = listServers(scenario, name);
    SimulatedCommand.retireServers(
            scenario.simulation, scenario.getServer(commandServer), retired, force)
        .await();
    retired.getFirst().kill();
    scenario.runFor(4 * SECOND);
  }

  private static Connection connect(Scenario scenario, String serverName) {
    return new Connection(scenario, serverName, KEY);
  }

  private static List<SimulatedServer> listServers(Scenario scenario, String... names) {
    return Stream.of(names).map(scenario::getServer).toList();
  }
}
