package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.FlushResult;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Flush rounds whose frames the test writes, in orders that random seeds rarely produce. */
class FlushScenarioTest {
  private static final long FIRST_ROUND = 100L << Integer.SIZE;
  private static final long SECOND_ROUND = 101L << Integer.SIZE;

  private final Scenario scenario = new Scenario(1, 2);
  private final SimulatedServer member = scenario.getServer("site1-1");
  private final SimulatedServer leader = scenario.getServer("site1-2");
  private final SimulatedSubscriber viewer = scenario.simulation.addSubscriber(member, true);
  private final SimulatedClient client = scenario.simulation.addClient(member);

  /**
   * A member that changes cells can get one request from two leaders. The decision then has only
   * its first report, and the member has shown more than that cut in the old view.
   */
  @Test
  void cutFromEarlierReportIsNotInstalled() {
    deliverMessage();
    FlushResult staleDecision = createDecision();
    requestFlush(FIRST_ROUND);
    requestFlush(SECOND_ROUND);
    deliverMessage();
    requestFlush(FIRST_ROUND);

    sendToMember(new MembershipFrame.FlushDecision(staleDecision));

    assertThat(viewer.getViews()).noneMatch(view -> view.viewId() == FIRST_ROUND);
    scenario.finish();
  }

  @Test
  void messageAfterCutIsShownInNextView() {
    deliverMessage();
    FlushResult decision = createDecision();
    requestFlush(FIRST_ROUND);
    deliverMessage();
    assertThat(viewer.getDeliveries()).hasSize(1);

    sendToMember(new MembershipFrame.FlushDecision(decision));

    assertThat(viewer.getViews().getLast().viewId()).isEqualTo(FIRST_ROUND);
    assertThat(viewer.getViews().getLast().cursor()).isEqualTo(decision.cut());
    assertThat(viewer.getDeliveries()).hasSize(2);
  }

  @Test
  void restartAbandonsOpenRound() {
    deliverMessage();
    FlushResult decision = createDecision();
    requestFlush(FIRST_ROUND);
    deliverMessage();
    member.losePower();
    member.start();
    scenario.simulation.waitUntil(
        "the viewer has both messages", SECOND, () -> viewer.getDeliveries().size() == 2);

    sendToMember(new MembershipFrame.FlushDecision(decision));

    assertThat(viewer.getViews()).noneMatch(view -> view.viewId() == FIRST_ROUND);
    scenario.finish();
  }

  private void deliverMessage() {
    scenario.waitForDelivery(client.publish(), List.of(member), SECOND);
  }

  /** Returns the decision of a round in which both servers report now. */
  private FlushResult createDecision() {
    long viewId = viewer.getViews().getLast().viewId();
    List<Long> members =
        Stream.of(member, leader).map(server -> server.getInfo().computeId()).sorted().toList();
    return new FlushResult(
        FIRST_ROUND,
        member.getNode().getDelivered(),
        List.of(new FlushResult.TransitionalSet(viewId, members)));
  }

  private void requestFlush(long viewId) {
    sendToMember(new MembershipFrame.FlushRequest(viewId, SECOND));
  }

  private void sendToMember(PeerFrame frame) {
    Objects.requireNonNull(member.getProcess())
        .execute(
            () ->
                member
                    .getNode()
                    .onFrame(leader.getInfo(), leader.getNode().getIncarnation(), frame));
    scenario.runFor(10 * MILLISECOND);
  }
}
