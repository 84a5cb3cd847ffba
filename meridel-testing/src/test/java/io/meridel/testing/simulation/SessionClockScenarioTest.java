package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.testing.simulation.ClientSessionScenarioTest.Connection;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions expire by the time without a connection, and neither clocks nor views end them. */
class SessionClockScenarioTest {
  private static final SessionKey KEY = new SessionKey("crew", "board");
  private static final long TWO_HOURS_MILLIS = 2 * 3600 * 1000;

  @ParameterizedTest
  @CsvSource({"site1-1, -1", "site1-1, 1", "site1-2, 1"})
  void wrongWallClockEndsNoSession(String serverName, int sign) {
    Scenario scenario = new Scenario(1, 3);
    SimulatedServer server = scenario.getServer(serverName);
    server.jumpWallClock(Math.min(0, sign * TWO_HOURS_MILLIS));
    store(scenario, "site1-1", SessionStatus.DETACHED, 3600);
    server.jumpWallClock(Math.max(0, sign * TWO_HOURS_MILLIS));
    scenario.runFor(SECOND);

    assertThat(new Connection(scenario, "site1-2", KEY).outcome).isEqualTo("stored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionOutlivesASplitThatIsLongerThanItsExpiry(boolean connectedAtSplit) {
    Scenario scenario = new Scenario(2, 2);
    store(
        scenario, "site1-1", connectedAtSplit ? SessionStatus.ATTACHED : SessionStatus.DETACHED, 5);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    if (!connectedAtSplit) {
      store(scenario, "site1-1", SessionStatus.ATTACHED, 5);
    }
    scenario.runFor(8 * SECOND);
    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("unreachable site1-1");

    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);
    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("last at site1-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredSessionLeavesEveryTable(boolean ownerKilled) {
    Scenario scenario = new Scenario(2, 3);
    store(scenario, "site1-1", SessionStatus.DETACHED, 5);
    if (ownerKilled) {
      scenario.getServer("site1-1").kill();
    }
    scenario.runFor((ownerKilled ? 130 : 6) * SECOND);
    scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(2 * SECOND);

    assertThat(new Connection(scenario, "site2-1", KEY).outcome).isEqualTo("new");
  }

  @Test
  void checkpointKeepsTheTimeWithoutAConnection() {
    Scenario scenario = createWithFrequentCheckpoints();
    store(scenario, "site1-1", SessionStatus.DETACHED, 12);
    publishFor(scenario, 8 * SECOND);
    restartAll(scenario);
    scenario.runFor(7 * SECOND);

    assertThat(new Connection(scenario, "site1-2", KEY).outcome).isEqualTo("new");
  }

  @Test
  void serverThatRestartsWithASlowClockRevokesAnOlderConnection() {
    Scenario scenario = createWithFrequentCheckpoints();
    SessionLease.Request clean = new SessionLease.Request(KEY, false, false, false);
    Connection older = new Connection(scenario, "site1-2", clean);
    publishFor(scenario, 2 * SECOND);
    SimulatedServer server = scenario.getServer("site1-1");
    server.kill();
    server.jumpWallClock(-TWO_HOURS_MILLIS);
    server.start();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 20 * SECOND);

    assertThat(new Connection(scenario, "site1-1", clean).outcome).isEqualTo("new");
    scenario.runFor(SECOND);
    assertThat(older.revoked).isTrue();
  }

  private static Scenario createWithFrequentCheckpoints() {
    Settings settings = Settings.createUniform(1, 3);
    settings.checkpointRecordCount = 30;
    return new Scenario(settings);
  }

  private static void publishFor(Scenario scenario, long durationMicros) {
    scenario.startTraffic(scenario.getServer("site1-3"), 200, 1, 1000);
    scenario.runFor(durationMicros);
    scenario.stopTraffic();
  }

  private static void restartAll(Scenario scenario) {
    scenario.simulation.getServers().forEach(SimulatedServer::kill);
    scenario.simulation.getServers().forEach(SimulatedServer::start);
  }

  private static void store(
      Scenario scenario, String serverName, SessionStatus status, long expirySeconds) {
    Connection connection = new Connection(scenario, serverName, KEY);
    SessionLease lease = Objects.requireNonNull(connection.lease);
    SessionContent content =
        new SessionContent(expirySeconds, new byte[1], "stored".getBytes(UTF_8));
    connection.execute(
        () -> {
          lease.write(status, content, _ -> {});
          if (status == SessionStatus.DETACHED) {
            lease.close();
          }
        });
    scenario.runFor(SECOND / 2);
  }
}
