package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;

/** Two sites of two servers, with clients that hold and release one track. */
abstract class ResendScenarioFixture {
  static final String TRACK = "track/7";

  final Scenario scenario = new Scenario(2, 2);
  final List<SimulatedServer> north = scenario.simulation.getSite(1);
  final List<SimulatedServer> south = scenario.simulation.getSite(2);
  final RetainedOracle oracle = new RetainedOracle(scenario.simulation);

  void restartServers(List<SimulatedServer> servers) {
    servers.forEach(SimulatedServer::losePower);
    servers.forEach(SimulatedServer::start);
    scenario.runFor(5 * SECOND);
  }

  Runnable splitSites() {
    Runnable heal = scenario.isolate(north);
    scenario.runFor(2 * SECOND);
    return heal;
  }

  void assertUndelivered(SentMessage message, List<SimulatedServer> servers) {
    scenario.runFor(SECOND);
    assertThat(scenario.getSubscribers(servers))
        .as("subscribers that have the release before its hold")
        .noneMatch(subscriber -> scenario.hasReceived(subscriber, message));
  }

  Map<String, List<SentMessage>> finish() {
    scenario.finish();
    return oracle.checkFinalStates();
  }

  SimulatedClient addClient(String server) {
    return scenario.simulation.addClient(scenario.getServer(server));
  }

  SentMessage publishHold(SimulatedClient client) {
    SentMessage hold = sendRetained(client, false);
    waitForOutcomes(client);
    scenario.runFor(SECOND / 2);
    return hold;
  }

  void waitForOutcomes(SimulatedClient client) {
    scenario.simulation.waitUntil(
        "all messages have an outcome", 10 * SECOND, () -> !client.hasPendingMessages());
  }

  SentMessage sendRetained(SimulatedClient client, boolean deletion) {
    return sendRetained(client, TRACK, deletion);
  }

  SentMessage sendRetained(SimulatedClient client, String subject, boolean deletion) {
    Settings settings = scenario.simulation.getSettings();
    settings.messageDecorator =
        message -> {
          message.retainedSubject = subject;
          message.deletion = deletion;
        };
    SentMessage message = client.publish();
    settings.messageDecorator = _ -> {};
    return message;
  }
}
