package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber reads on one side of a split, and waits on the other side for its cursor. */
class CursorAheadScenarioTest {
  private static final int PAYLOAD_BYTES = 10_000;

  private final Scenario scenario =
      new Scenario(Settings.createUniform(3, 2).limitBudget(4 << 20), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer north = scenario.getServer("site1-1");
  private final SimulatedServer south = scenario.getServer("site2-1");
  private final SimulatedSubscriber subscriber = simulation.addSubscriber(north, false);
  private final Runnable heal = scenario.isolate(simulation.getSite(2));

  @Test
  void subscriberGetsItsUnreadMessageAfterASmallBacklog() {
    checkUnreadMessage(20);
  }

  @Test
  void subscriberGetsItsUnreadMessageAfterABacklogAboveTheBudget() {
    checkUnreadMessage(220);
  }

  /** Until the merge, nothing on the second side shows that the cursor covers the first copy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 220})
  void subscriberDoesNotGetTheSecondCopyOfAMessageThatItsCursorCovers(int messagesPerSite) {
    scenario.runFor(2 * SECOND);
    SimulatedClient client = simulation.addClient(north);
    client.setAcknowledgementFilter(_ -> false);
    SentMessage resent = client.publish();
    waitForMessage(resent);
    client.setAcknowledgementFilter(_ -> true);
    client.moveTo(south);
    simulation.waitUntil("the resend is stored", 5 * SECOND, resent::isStored);
    SentMessage unread = scenario.publishAndWait(simulation.addClient(south));
    publishBacklog(messagesPerSite);

    moveSubscriberAndHeal();

    assertThat(subscriber.getDeliveries())
        .map(SimulatedSubscriber.Delivery::message)
        .containsOnlyOnce(resent, unread)
        .hasSize(2 * messagesPerSite + 2);
  }

  @Test
  void subscriberGetsTheLiveMessagesOfALongMergeAndThenKeepsNoSpillFiles() {
    scenario.runFor(2 * SECOND);
    publishBacklog(220);
    SimulatedClient client = scenario.startTraffic(south, 100, 1, 100);

    moveSubscriberAndHeal();

    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
    assertThat(subscriber.getDeliveries()).hasSize(2 * 220 + client.getMessages().size());
    assertThat(south.getProcess().getLog().getSpillFiles().getTotalBytes()).isZero();
  }

  private void publishBacklog(int messagesPerSite) {
    for (SimulatedServer server : List.of(north, scenario.getServer("site3-1"))) {
      SimulatedClient client = simulation.addClient(server);
      for (int count = 0; count < messagesPerSite; count++) {
        waitForMessage(client.publish(1, PAYLOAD_BYTES).getFirst());
      }
    }
  }

  private void checkUnreadMessage(int messagesPerSite) {
    scenario.runFor(2 * SECOND);
    publishBacklog(messagesPerSite);
    SentMessage unread = scenario.publishAndWait(simulation.addClient(south));

    moveSubscriberAndHeal();

    assertThat(south.getStatus().deliveredCount())
        .as("messages that the merge has delivered")
        .isEqualTo(2L * messagesPerSite + 1);
    assertThat(subscriber.getTrimCount()).as("trimmed subscriptions").isZero();
    waitForMessage(unread);
  }

  private void moveSubscriberAndHeal() {
    subscriber.moveTo(south);
    scenario.runFor(2 * SECOND);
    heal.run();
    scenario.runFor(20 * SECOND);
  }

  private void waitForMessage(SentMessage message) {
    simulation.waitUntil(
        "the subscriber gets " + message,
        5 * SECOND,
        () -> scenario.hasReceived(subscriber, message));
  }
}
