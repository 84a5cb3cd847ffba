package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.Publisher;
import io.meridel.core.node.ProtocolNode;
import io.meridel.core.retained.StateScan;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageDigests;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gaps, reused numbers and messages without digests. Each message has a process of its own. */
class NamedProducerScenarioTest {
  private static final ProducerId NAME = ProducerId.hashName("yard");

  private final Scenario scenario = new Scenario(Settings.createUniform(2, 3), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer north = scenario.getServer("site1-1");
  private final SimulatedServer south = scenario.getServer("site2-1");

  private static final class Outcome implements Publisher.Listener {
    Publisher.@Nullable Stored stored;
    @Nullable RefusalReason refusal;
    Frontier requiredReplacement = Frontier.EMPTY;

    @Override
    public void onStored(Publisher.Stored outcome) {
      stored = outcome;
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason) {
      refusal = reason;
    }

    @Override
    public Frontier takeRequiredReplacement(long firstSequence) {
      return requiredReplacement;
    }

    Frontier getToken() {
      assertThat(refusal).isNull();
      Publisher.Stored run = Objects.requireNonNull(stored);
      return run.getToken(run.firstSequence());
    }
  }

  @Test
  void gapIsRefusedWhenAllServersAnswer() {
    assertThat(publishNew(south, 2, "release").refusal).isEqualTo(RefusalReason.SEQUENCE_GAP);
  }

  /** The second server's own links stay up, and its view is whole until the cut is reported. */
  @Test
  void successorOfAMessageBehindAFreshCutIsHeld() {
    SimulatedServer next = scenario.getServer("site2-3");
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1).subList(0, 2));
    publishNew(north, 1, "hold");
    assertThat(publishNew(next, 2, "release").refusal).isNull();
    heal.run();
    assertDeliveredCount(2);
  }

  @Test
  void resendOfAMessageBehindAFreshCutIsNoConflict() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    publishNew(north, 1, "north");
    publishNew(south, 1, "south");
    scenario.runFor(20 * MILLISECOND);
    assertThat(publish(south, 1, SendHistory.UNKNOWN, Frontier.EMPTY, "north").refusal).isNull();
    heal.run();
    assertDeliveredCount(2);
  }

  /** One side gets the other's value under a reused number before the release, and one after. */
  @Test
  void serversAgreeOnASubjectAfterAReusedNumberAndAHeldRelease() {
    Runnable heal = splitSites();
    Frontier cause = publishUndigested(south, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    publishRetained(south, 1, Frontier.EMPTY, "south");
    publishRetained(north, 1, Frontier.EMPTY, "north");
    healWithLateSouthValue(heal, publishRetained(north, 2, cause, ""));
    assertDeliveredCount(4);
    assertThat(readValues(south)).isEqualTo(readValues(north)).containsExactly("south");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversAgreeOnASubjectAfterAReusedNumberAndAGap(boolean restarts) {
    Runnable heal = reuseNumberInThreeWaySplit();
    Frontier release = publishRetained(scenario.getServer("site1-3"), 2, Frontier.EMPTY, "");
    healWithLateSouthValue(
        () -> {
          heal.run();
          if (restarts) {
            scenario.runFor(5 * SECOND);
            restartFromCheckpoint(north);
          }
        },
        release);
    assertDeliveredCount(3);
    assertThat(readValues(south)).as("the values at the two sites").isEqualTo(readValues(north));
    scenario.runFor(10 * SECOND);
    assertThat(simulation.getServers())
        .as("servers whose tombstones have expired")
        .allMatch(server -> server.getNode().getRetained().getLatestState().getByteCount() == 0);
  }

  @Test
  @ExpectedFailure(bug = "gaps-1", message = "records of 3 stable gaps")
  void stableGapsLeaveNoRecordsInCheckpoints() {
    for (int sequence = 1; sequence < 7; sequence += 2) {
      Runnable heal = splitSites();
      publishNew(north, sequence, "hold");
      publishNew(south, sequence + 1, "release");
      heal.run();
      assertDeliveredCount(sequence + 1);
    }
    restartFromCheckpoint(north);
    scenario.runFor(30 * SECOND);

    var parts = ((ProtocolNode) north.getNode()).getParts();
    assertThat(List.of(parts.gapStarts.listRecords().size(), parts.gaps.listRecords().size()))
        .as("start and predecessor records of 3 stable gaps")
        .containsOnly(0);
  }

  /** The deletion's token is of a message that is held for the gap after the hold. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionAfterATokenRemovesAHoldBeforeItsGap(boolean restarts) {
    Runnable heal = splitSites();
    publishRetained(north, 1, Frontier.EMPTY, "hold");
    Frontier cancellation = publishNew(south, 2, "cancellation").getToken();
    publishDeletionAfter(south, cancellation);
    Runnable forward =
        scenario.network.dropFrames(
            (_, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().sideStream()
                    && transfer.batch().header().hasRetained());
    heal.run();
    simulation.waitUntil(
        "the cancellation is delivered",
        10 * SECOND,
        () -> north.getNode().hasDelivered(cancellation));
    if (restarts) {
      restartFromCheckpoint(north);
    }
    forward.run();

    assertDeliveredCount(3);
    assertThat(simulation.getServers()).allMatch(server -> readValues(server).isEmpty());
  }

  @Test
  void serversAgreeAfterAReusedNumberAGapAndAnotherProducersHeldDeletion() {
    checkHeldDeletionAfterAGap(reuseNumberInThreeWaySplit());
    scenario.runFor(10 * SECOND);
    assertThat(simulation.getServers())
        .as("servers whose tombstones have expired")
        .allMatch(server -> server.getNode().getRetained().getLatestState().getByteCount() == 0);
  }

  @Test
  @ExpectedFailure(bug = "K12", message = "the values at the two sites")
  void serversAgreeIfOnlyOneMessageUnderTheReusedNumberIsAValue() {
    Runnable heal = splitThreeWays();
    publishNew(north, 1, "north");
    publishRetained(south, 1, Frontier.EMPTY, "south");
    checkHeldDeletionAfterAGap(heal);
  }

  private void checkHeldDeletionAfterAGap(Runnable heal) {
    SimulatedServer third = scenario.getServer("site1-3");
    Frontier cancellation = publishNew(third, 2, "cancellation").getToken();
    healWithLateSouthValue(heal, publishDeletionAfter(third, cancellation));
    assertDeliveredCount(4);
    assertThat(readValues(south)).as("the values at the two sites").isEqualTo(readValues(north));
  }

  @Test
  @ExpectedFailure(bug = "causal-4", message = "the values after the deletion")
  void deletionAfterATokenRemovesAnotherProducersHoldBeforeItsGap() {
    Runnable heal = splitSites();
    SharedBuffer hold =
        RetainedBlocks.createEnvelope(
            createBlock("hold", List.of(RetainedBlocks.MARKER)), RetainedBlocks.Context.EMPTY);
    awaitOutcome(
        north,
        ProducerId.hashName("other"),
        publisher -> publisher.publish(1, 1, Frontier.EMPTY, hold));
    publishNew(north, 1, "request");
    publishDeletionAfter(south, publishNew(south, 2, "cancellation").getToken());
    heal.run();
    assertDeliveredCount(4);
    assertThat(readValues(north)).as("the values after the deletion").isEmpty();
  }

  /** Stores two values under number 1 where the third server of each site cannot get them. */
  private Runnable reuseNumberInThreeWaySplit() {
    Runnable heal = splitThreeWays();
    publishRetained(north, 1, Frontier.EMPTY, "north");
    publishRetained(south, 1, Frontier.EMPTY, "south");
    return heal;
  }

  private Runnable splitThreeWays() {
    Runnable healPair =
        scenario.isolate(List.of(scenario.getServer("site1-3"), scenario.getServer("site2-3")));
    Runnable healSites =
        scenario.network.cut(
            simulation.getSite(1).subList(0, 2), simulation.getSite(2).subList(0, 2));
    scenario.runFor(5 * SECOND);
    return () -> {
      healPair.run();
      healSites.run();
    };
  }

  private Frontier publishDeletionAfter(SimulatedServer server, Frontier token) {
    SharedBuffer deletion =
        RetainedBlocks.createEnvelope(
            createBlock("", List.of(RetainedBlocks.MARKER)),
            RetainedBlocks.Context.createForResend(token));
    return awaitOutcome(
            server,
            ProducerId.hashName("crew"),
            publisher -> publisher.publish(1, 1, token, deletion))
        .getToken();
  }

  private void restartFromCheckpoint(SimulatedServer server) {
    ((ProtocolNode) server.getNode()).getParts().retained.rewriteFiles();
    scenario.runFor(SECOND);
    ((ProtocolNode) server.getNode()).getParts().retention.baselines.requestCheckpoint(true);
    scenario.runFor(SECOND);
    server.losePower();
    server.start();
  }

  /** In a split it cannot prove to be new, so it would stay beside the value. */
  @Test
  void possibleResendThatFitsTheQuotaOnlyAsAReplacementIsRefusedInASplit() {
    splitSites();
    Outcome outcome = new Outcome();
    outcome.requiredReplacement =
        publishUndigested(north, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    SharedBuffer block =
        RetainedBlocks.createEnvelope(
            createBlock("hold", List.of(RetainedBlocks.MARKER)), RetainedBlocks.Context.EMPTY);

    Objects.requireNonNull(north.getProcess())
        .execute(
            () ->
                north
                    .getNode()
                    .openPublisher(NAME, outcome)
                    .publishNamed(
                        MessageDigests.computeRuns(NAME, 1, block),
                        SendHistory.UNKNOWN,
                        Frontier.EMPTY,
                        block));
    scenario.runFor(SECOND);

    assertThat(outcome.refusal).isEqualTo(RefusalReason.RETAINED_QUOTA);
  }

  @Test
  void messagesOnBothSidesOfAGapCompareInCausalOrder() {
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier release = publishNew(south, 2, "release").getToken();
    Frontier secondHold = publishUndigested(south, ProducerId.hashName("crew"), 1, release);
    Frontier unrelated = publishUndigested(north, ProducerId.hashName("other"), 1, Frontier.EMPTY);
    heal.run();
    simulation.waitUntil(
        "the tokens can be compared",
        10 * SECOND,
        () -> north.getNode().compareTokens(hold, secondHold) != null);
    assertThat(north.getNode().compareTokens(hold, secondHold)).isEqualTo(CausalOrder.BEFORE);
    assertDeliveredCount(4);
    restartFromCheckpoint(north);
    scenario.runFor(5 * SECOND);
    for (SimulatedServer server : simulation.getServers()) {
      assertThat(server.getNode().compareTokens(release, hold)).isEqualTo(CausalOrder.AFTER);
      assertThat(server.getNode().compareTokens(hold, secondHold)).isEqualTo(CausalOrder.BEFORE);
      assertThat(server.getNode().compareTokens(unrelated, secondHold))
          .isEqualTo(CausalOrder.CONCURRENT);
    }
  }

  /** The publishers of the gap's record get the hold long after the other site gets the release. */
  @Test
  void comparisonWaitsForALateGapRecord() {
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier release = publishNew(south, 2, "release").getToken();
    Runnable forward = dropTransfersOfFirstSite(simulation.getSite(2));
    heal.run();
    simulation.waitUntil(
        "the release is delivered", 20 * SECOND, () -> north.getNode().hasDelivered(release));
    scenario.runFor(10 * SECOND);

    assertThat(north.getNode().compareTokens(hold, release)).isNull();

    forward.run();
    simulation.waitUntil(
        "the tokens compare in order",
        30 * SECOND,
        () -> north.getNode().compareTokens(hold, release) == CausalOrder.BEFORE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparisonAfterARestartWaitsForALateGapRecord(boolean writesCheckpoint) {
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier release = publishNew(south, 2, "release").getToken();
    dropTransfersOfFirstSite(simulation.getSite(2));
    heal.run();
    simulation.waitUntil(
        "the release is delivered", 20 * SECOND, () -> north.getNode().hasDelivered(release));
    if (writesCheckpoint) {
      restartFromCheckpoint(north);
    } else {
      north.kill();
      north.start();
    }
    scenario.runFor(10 * SECOND);

    assertThat(north.getNode().compareTokens(hold, release)).isNull();
  }

  /** To the first site, a record that is behind a backlog looks like one that a crash has lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stableGapWithoutItsRecordComparesInCausalOrder(boolean restarts) {
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier concurrent = publishUndigested(north, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    Frontier release = publishNew(south, 2, "release").getToken();
    dropGapRecordsAtFirstSite();
    heal.run();
    simulation.waitUntil(
        "the release is stable", 30 * SECOND, () -> north.getNode().isStable(release));
    if (restarts) {
      restartFromCheckpoint(north);
    }
    scenario.runFor(10 * SECOND);

    assertThat(north.getNode().compareTokens(hold, release)).isEqualTo(CausalOrder.BEFORE);
    assertThat(north.getNode().compareTokens(concurrent, release))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  /** The first site has the record of the second gap, whose token leads to the first gap. */
  @Test
  void comparisonWaitsForAGapBehindAnotherGapRecord() {
    Runnable heal = splitSites();
    Frontier secondHold = publishNew(north, 3, "second hold").getToken();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    publishNew(south, 2, "release");
    dropTransfersOfFirstSite(simulation.getSite(2));
    heal.run();
    simulation.waitUntil(
        "the second hold is delivered",
        20 * SECOND,
        () -> north.getNode().hasDelivered(secondHold));
    scenario.runFor(10 * SECOND);

    assertThat(north.getNode().compareTokens(hold, secondHold)).isNull();
  }

  private void dropGapRecordsAtFirstSite() {
    scenario.network.dropFrames(
        (receiver, frame) ->
            simulation.getSite(1).contains(receiver)
                && frame instanceof ReplicationFrame.Transfer transfer
                && transfer.batch().header().controlRecords().stream()
                    .anyMatch(ControlRecord.GapPredecessor.class::isInstance));
  }

  /** The hold reaches the release's sequencer and custodians before the release does. */
  @Test
  void gapThatClosesBeforeItsStreamOpensComparesInCausalOrder() {
    SimulatedServer accepting =
        simulation.getSite(2).stream()
            .filter(server -> !server.getStatus().roles().contains("sequencer"))
            .findFirst()
            .orElseThrow();
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    List<Runnable> delayedFrames = new ArrayList<>();
    Runnable forward =
        scenario.network.dropFrames(
            (receiver, frame) ->
                frame instanceof SequencingFrame.ForwardHeld
                    && delayedFrames.add(() -> Scenario.injectFrame(accepting, receiver, frame)));
    SharedBuffer block = createBlock("release", List.of());
    Outcome release = new Outcome();
    Objects.requireNonNull(accepting.getProcess())
        .execute(
            () ->
                accepting
                    .getNode()
                    .openPublisher(NAME, release)
                    .publishNamed(
                        MessageDigests.computeRuns(NAME, 2, block),
                        SendHistory.NEVER_SENT,
                        Frontier.EMPTY,
                        block));
    simulation.waitUntil("the release is forwarded", 5 * SECOND, () -> !delayedFrames.isEmpty());
    heal.run();
    simulation.waitUntil(
        "the hold is delivered",
        5 * SECOND,
        () ->
            simulation.getSite(2).stream().allMatch(server -> server.getNode().hasDelivered(hold)));
    forward.run();
    delayedFrames.forEach(Runnable::run);

    assertDeliveredCount(2);
    assertThat(north.getNode().compareTokens(hold, release.getToken()))
        .isEqualTo(CausalOrder.BEFORE);
  }

  private Runnable dropTransfersOfFirstSite(List<SimulatedServer> receivers) {
    return scenario.network.dropFrames(
        (receiver, frame) ->
            receivers.contains(receiver)
                && frame instanceof ReplicationFrame.Transfer transfer
                && transfer.batch().header().site().equals("site1"));
  }

  @Test
  void comparisonReadsEachGapOnce() {
    int gapCount = 200;
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier concurrentHold =
        publishUndigested(south, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    for (int index = 0; index < gapCount; index++) {
      ProducerId name = ProducerId.hashName("train" + index);
      publishUndigested(index % 2 == 0 ? north : south, name, 1, Frontier.EMPTY);
      publishUndigested(index % 2 == 0 ? south : north, name, 2, Frontier.EMPTY);
    }
    heal.run();
    assertDeliveredCount(2 + 2 * gapCount);

    WorkCounter.enable();
    long visitCountBefore = WorkCounter.getVisitCount();
    assertThat(north.getNode().compareTokens(hold, concurrentHold))
        .isEqualTo(CausalOrder.CONCURRENT);
    assertThat(WorkCounter.getVisitCount() - visitCountBefore).isLessThan(20L * gapCount);
  }

  @Test
  @ExpectedFailure(bug = "ordering-3", message = "the order of the first copy and the successor")
  void firstCopyPrecedesTheSuccessorOfItsResend() {
    Runnable heal = splitSites();
    Frontier hold = publishNew(north, 1, "hold").getToken();
    publish(south, 1, SendHistory.SENT, Frontier.EMPTY, "hold");
    Frontier release = publishNew(south, 2, "release").getToken();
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
    Frontier concurrent = publishUndigested(north, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    Frontier hold = publishNew(north, 1, "hold").getToken();
    publish(south, 1, SendHistory.SENT, Frontier.EMPTY, "hold");
    Frontier release = publishNew(south, 2, "release").getToken();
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
    Frontier hold = publishNew(north, 1, "hold").getToken();
    Frontier release = publishUndigested(north, ProducerId.hashName("crew"), 1, hold);
    Frontier resend = publish(north, 1, SendHistory.SENT, Frontier.EMPTY, "hold").getToken();

    assertThat(north.getNode().compareTokens(resend, release))
        .as("the order of the resent hold and its release")
        .isEqualTo(CausalOrder.BEFORE);
  }

  @Test
  @ExpectedFailure(bug = "orderfix-5", message = "the order during the split")
  void tokenAfterAnOpenGapComparesDuringTheSplit() {
    splitSites();
    publishNew(north, 1, "hold");
    Frontier release = publishNew(south, 2, "release").getToken();
    Frontier local = publishUndigested(south, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    scenario.runFor(10 * SECOND);
    assertThat(south.getNode().compareTokens(release, local))
        .as("the order during the split")
        .isNotNull();
  }

  @Test
  void successorWithADigestIsDeliveredAfterAnUndigestedMessageAcrossASplit() {
    publishUndigested(north, NAME, 1, Frontier.EMPTY);
    assertDeliveredCount(1);
    Runnable heal = splitSites();
    publishUndigested(north, NAME, 2, Frontier.EMPTY);
    publishNew(south, 3, "release").getToken();
    simulation.getSite(2).forEach(SimulatedServer::losePower);
    simulation.getSite(2).forEach(SimulatedServer::start);
    heal.run();
    assertDeliveredCount(3);
  }

  @Test
  void resendOfAHeldUndigestedMessageIsDeliveredOnceAndOtherContentIsKept() {
    Runnable heal = splitSites();
    Frontier cause = publishUndigested(south, ProducerId.hashName("crew"), 1, Frontier.EMPTY);
    publishUndigested(north, NAME, 2, publishUndigested(north, NAME, 1, cause));
    publish(north, 1, SendHistory.UNKNOWN, Frontier.EMPTY, "1").getToken();
    publish(north, 2, SendHistory.UNKNOWN, Frontier.EMPTY, "other content").getToken();
    heal.run();
    assertDeliveredCount(4);
  }

  @Test
  @ExpectedFailure(bug = "operator-5", message = "delivered messages")
  void resendOfAnUnreachableUndigestedMessageIsDeliveredOnce() {
    Runnable heal = splitSites();
    publishUndigested(north, NAME, 1, Frontier.EMPTY);
    publish(south, 1, SendHistory.UNKNOWN, Frontier.EMPTY, "1").getToken();
    heal.run();
    assertDeliveredCount(1);
  }

  @Test
  @ExpectedFailure(bug = "K14", message = "delivered messages")
  void undigestedResendOfAnUnreachableMessageIsDeliveredOnce() {
    Runnable heal = splitSites();
    publishNew(north, 1, "1");
    publishUndigested(south, NAME, 1, Frontier.EMPTY);
    heal.run();
    assertDeliveredCount(1);
  }

  /** The first site gets the retained value of the second only after {@code release}. */
  private void healWithLateSouthValue(Runnable heal, Frontier release) {
    Runnable forward =
        scenario.network.dropFrames(
            (receiver, frame) ->
                receiver.getSiteIndex() == 0
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().site().equals("site2")
                    && transfer.batch().header().hasRetained());
    heal.run();
    simulation.waitUntil(
        "the release is delivered", 20 * SECOND, () -> north.getNode().hasDelivered(release));
    forward.run();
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

  private Outcome publishNew(SimulatedServer server, long sequence, String payload) {
    return publish(server, sequence, SendHistory.NEVER_SENT, Frontier.EMPTY, payload);
  }

  private Outcome publish(
      SimulatedServer server, long sequence, SendHistory history, Frontier token, String payload) {
    SharedBuffer block = createBlock(payload, List.of());
    return awaitOutcome(
        server,
        NAME,
        publisher ->
            publisher.publishNamed(
                MessageDigests.computeRuns(NAME, sequence, block), history, token, block));
  }

  private Frontier publishRetained(
      SimulatedServer server, long sequence, Frontier token, String payload) {
    SharedBuffer block =
        RetainedBlocks.createEnvelope(
            createBlock(payload, List.of(RetainedBlocks.MARKER)), RetainedBlocks.Context.EMPTY);
    return awaitOutcome(
            server,
            NAME,
            publisher ->
                publisher.publishNamed(
                    MessageDigests.computeRuns(NAME, sequence, block),
                    SendHistory.NEVER_SENT,
                    token,
                    block))
        .getToken();
  }

  /** Publishes as a client of 0.1.0, with the number as the payload. */
  private Frontier publishUndigested(
      SimulatedServer server, ProducerId name, long sequence, Frontier token) {
    SharedBuffer block = createBlock(String.valueOf(sequence), List.of());
    return awaitOutcome(server, name, publisher -> publisher.publish(sequence, 1, token, block))
        .getToken();
  }

  private static SharedBuffer createBlock(String payload, List<Header> headers) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("track/7", headers, payload.getBytes(UTF_8));
    return builder.build();
  }

  private Outcome awaitOutcome(
      SimulatedServer server, ProducerId name, Consumer<Publisher> action) {
    Outcome outcome = new Outcome();
    Objects.requireNonNull(server.getProcess())
        .execute(() -> action.accept(server.getNode().openPublisher(name, outcome)));
    simulation.waitUntil(
        "the message has an outcome",
        10 * SECOND,
        () -> outcome.stored != null || outcome.refusal != null);
    return outcome;
  }
}
