package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.Publisher;
import io.meridel.services.retained.StateScan;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs whose previous number is not delivered at their server, and concurrent copies. Each message
 * has a session of its own, as after a reconnect of an MQTT client.
 */
class ProducerGapScenarioTest {
  private static final ProducerId PRODUCER = ProducerId.hashName("yard");

  private final Scenario scenario = new Scenario(Settings.createUniform(2, 3), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer north = scenario.getServer("site1-1");
  private final SimulatedServer south = scenario.getServer("site2-1");

  private static final class Outcome implements Publisher.Listener {
    Publisher.@Nullable Stored stored;
    @Nullable RefusalReason refusal;

    @Override
    public void onStored(Publisher.Stored outcome) {
      stored = outcome;
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason) {
      refusal = reason;
    }

    Frontier getToken() {
      assertThat(refusal).isNull();
      Publisher.Stored run = Objects.requireNonNull(stored);
      return run.getToken(run.firstSequence());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skippedNumberIsRefusedAndHoldsNothing(boolean splits) {
    if (splits) {
      splitSites();
    }
    assertThat(publish(south, 2, Frontier.EMPTY, "release").refusal)
        .isEqualTo(RefusalReason.SEQUENCE_GAP);
    publish(south, 2, publish(south, 1, Frontier.EMPTY, "hold").getToken(), "release").getToken();
    assertThat(south.getStatus().deliveredCount()).isEqualTo(2);
  }

  @Test
  void skippedNumberIsRefusedBesideAMessageThatIsHeldForEver() {
    publishOther(south, Frontier.of(12_345, 1));
    assertThat(publish(south, 2, Frontier.EMPTY, "release").refusal)
        .isEqualTo(RefusalReason.SEQUENCE_GAP);
  }

  @Test
  void runWithoutATokenWaitsForAPredecessorThatIsOnlyLate() {
    Runnable forward =
        scenario.network.dropFrames(
            (receiver, frame) ->
                receiver.equals(south) && frame instanceof ReplicationFrame.Transfer);
    publish(north, 1, Frontier.EMPTY, "hold");
    scenario.runFor(200 * MILLISECOND);
    Outcome release =
        startPublish(south, PRODUCER, 2, Frontier.EMPTY, createBlock("release", List.of()));
    scenario.runFor(SECOND);
    assertThat(release.refusal).isNull();
    forward.run();
    assertDeliveredCount(2);
  }

  /** The second server's own links stay up, and its view is whole until the cut is reported. */
  @Test
  void successorOfAMessageBehindAFreshCutIsHeld() {
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1).subList(0, 2));
    Frontier hold = publish(north, 1, Frontier.EMPTY, "hold").getToken();
    Frontier release = publish(scenario.getServer("site2-3"), 2, hold, "release").getToken();
    heal.run();
    assertDeliveredCount(2);
    assertThat(north.getNode().compareTokens(hold, release)).isEqualTo(CausalOrder.BEFORE);
  }

  /** Its delivery would make the previous number count as a duplicate. */
  @Test
  void heldRunWaitsForThePreviousNumberAlthoughItsTokenLacksThat() {
    Runnable heal = splitSites();
    Frontier cause = publishOther(north, Frontier.EMPTY);
    Frontier release = publish(south, 2, cause, "release").getToken();
    heal.run();
    assertDeliveredCount(1);
    restartFromCheckpoint(south);

    publish(north, 1, Frontier.EMPTY, "hold").getToken();

    assertDeliveredCount(3);
    assertThat(south.getNode().hasDelivered(release)).isTrue();
  }

  @Test
  void gapsLeaveNoRecordsInCheckpoints() {
    Frontier token = Frontier.EMPTY;
    for (int sequence = 1; sequence < 7; sequence += 2) {
      Runnable heal = splitSites();
      token = publish(north, sequence, token, "hold").getToken();
      token = publish(south, sequence + 1, token, "release").getToken();
      heal.run();
      assertDeliveredCount(sequence + 1);
    }
    assertThat(((ProtocolNode) north.getNode()).getParts().gapStarts.listRecords()).isEmpty();
  }

  @Test
  void tokenOfAHeldRunComparesDuringTheSplit() {
    // Directly after the start of the cluster, a follower may sequence its own runs. The hold would
    // then open another stream, and a comparison waits for a stream that it has not received.
    scenario.runFor(SECOND);
    Frontier earlier = publishOther(north, Frontier.EMPTY);
    scenario.runFor(SECOND);
    splitSites();
    Frontier hold = publish(north, 1, Frontier.EMPTY, "hold").getToken();
    assertThat(hold.hasSameStreams(earlier)).as("both runs are in one stream").isTrue();
    Frontier release = publish(south, 2, hold, "release").getToken();
    scenario.runFor(10 * SECOND);
    assertThat(south.getNode().compareTokens(earlier, release)).isEqualTo(CausalOrder.BEFORE);
  }

  @Test
  void deletionAfterAHeldTokenRemovesAnotherProducersValueBeforeIt() {
    Runnable heal = splitSites();
    publishRetained(north, "other", Frontier.EMPTY, "hold");
    Frontier request = publish(north, 1, Frontier.EMPTY, "request").getToken();
    publishRetained(south, "crew", publish(south, 2, request, "cancellation").getToken(), "");
    heal.run();
    assertDeliveredCount(4);
    assertThat(simulation.getServers()).allMatch(server -> readValues(server).isEmpty());
  }

  @Test
  @ExpectedFailure(bug = "ordering-3", message = "the order of the first copy and the successor")
  void firstCopyPrecedesTheSuccessorOfItsResend() {
    Runnable heal = splitSites();
    Frontier hold = publish(north, 1, Frontier.EMPTY, "hold").getToken();
    Frontier release =
        publish(south, 2, publish(south, 1, Frontier.EMPTY, "hold").getToken(), "release")
            .getToken();
    heal.run();
    assertDeliveredCount(2);
    assertThat(north.getNode().compareTokens(hold, release))
        .as("the order of the first copy and the successor")
        .isEqualTo(CausalOrder.BEFORE);
  }

  /** No answer is right for both uses of the token: as the hold, and as a cursor after it. */
  @Test
  void tokenOfAFirstCopyCoversAMessageThatTheSuccessorOfItsResendDoesNotFollow() {
    Runnable heal = splitSites();
    Frontier concurrent = publishOther(north, Frontier.EMPTY);
    Frontier hold = publish(north, 1, Frontier.EMPTY, "hold").getToken();
    publish(south, 1, Frontier.EMPTY, "hold");
    Frontier release = publish(south, 2, Frontier.EMPTY, "release").getToken();
    assertThat(south.getNode().hasDelivered(release)).isTrue();
    assertThat(south.getNode().hasDelivered(concurrent)).isFalse();
    heal.run();
    assertDeliveredCount(3);

    assertThat(north.getNode().compareTokens(concurrent, hold)).isEqualTo(CausalOrder.BEFORE);
    assertThat(north.getNode().compareTokens(concurrent, release))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  @Test
  void outcomeOfAResendPrecedesTheSuccessorOfItsFirstCopy() {
    Frontier hold = publish(north, 1, Frontier.EMPTY, "hold").getToken();
    Frontier release = publishOther(north, hold);
    Frontier resend = publish(north, 1, Frontier.EMPTY, "hold").getToken();

    assertThat(north.getNode().compareTokens(resend, release))
        .as("the order of the resent hold and its release")
        .isEqualTo(CausalOrder.BEFORE);
  }

  private void restartFromCheckpoint(SimulatedServer server) {
    ((ProtocolNode) server.getNode()).getParts().retained.rewriteFiles();
    scenario.runFor(SECOND);
    ((ProtocolNode) server.getNode()).getParts().retention.baselines.requestCheckpoint(true);
    scenario.runFor(SECOND);
    server.losePower();
    server.start();
  }

  private Runnable splitSites() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    return heal;
  }

  private void assertDeliveredCount(long expectedCount) {
    scenario.runFor(10 * SECOND);
    assertThat(simulation.getServers().stream().map(server -> server.getStatus().deliveredCount()))
        .as("delivered messages")
        .containsOnly(expectedCount);
  }

  private List<String> readValues(SimulatedServer server) {
    List<String> values = new ArrayList<>();
    StateScan scan =
        new StateScan(
            server.getNode().getRetained().getLatestState(), List.of(SubjectFilter.parse("#")));
    scan.readSubjects(Long.MAX_VALUE)
        .forEach(
            subject -> subject.forEach(value -> values.add(new String(value.payload(), UTF_8))));
    return values;
  }

  private static SharedBuffer createBlock(String payload, List<Header> headers) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("track/7", headers, payload.getBytes(UTF_8));
    return builder.build();
  }

  private Outcome publish(SimulatedServer server, long sequence, Frontier token, String payload) {
    return awaitOutcome(
        startPublish(server, PRODUCER, sequence, token, createBlock(payload, List.of())));
  }

  private Frontier publishOther(SimulatedServer server, Frontier token) {
    return awaitOutcome(
            startPublish(
                server, ProducerId.hashName("crew"), 1, token, createBlock("other", List.of())))
        .getToken();
  }

  private void publishRetained(
      SimulatedServer server, String producer, Frontier firstToken, String payload) {
    SharedBuffer block =
        RetainedBlocks.createEnvelope(
            createBlock(payload, List.of(RetainedBlocks.MARKER)),
            RetainedBlocks.Context.createForResend(firstToken));
    awaitOutcome(startPublish(server, ProducerId.hashName(producer), 1, firstToken, block))
        .getToken();
  }

  private static Outcome startPublish(
      SimulatedServer server,
      ProducerId producer,
      long sequence,
      Frontier token,
      SharedBuffer block) {
    Outcome outcome = new Outcome();
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                server
                    .getNode()
                    .openPublisher(producer, outcome)
                    .publish(sequence, 1, token, block));
    return outcome;
  }

  private Outcome awaitOutcome(Outcome outcome) {
    simulation.waitUntil(
        "the message has an outcome",
        10 * SECOND,
        () -> outcome.stored != null || outcome.refusal != null);
    return outcome;
  }
}
