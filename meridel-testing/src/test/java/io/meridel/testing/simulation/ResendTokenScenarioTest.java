package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Publisher;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlockBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tokens in the outcomes of resends. Each call of {@code startRuns} opens a session. */
class ResendTokenScenarioTest {
  private static final ProducerId PRODUCER = ProducerId.hashName("yard");
  private static final ProducerId OTHER_PRODUCER = ProducerId.hashName("crew");

  private final Scenario scenario = new Scenario(Settings.createUniform(2, 3), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer north = scenario.getServer("site1-1");
  private final SimulatedServer south = scenario.getServer("site2-1");

  private Frontier previousOutcomeToken = Frontier.EMPTY;

  private static final class TokenCollector implements Publisher.Listener {
    final List<Frontier> tokens = new ArrayList<>();
    private final Frontier previousOutcomeToken;

    TokenCollector(Frontier previousOutcomeToken) {
      this.previousOutcomeToken = previousOutcomeToken;
    }

    @Override
    public Frontier getPreviousOutcomeToken() {
      return previousOutcomeToken;
    }

    @Override
    public void onStored(Publisher.Stored stored) {
      LongStream.range(0, stored.count())
          .forEach(index -> tokens.add(stored.getToken(stored.firstSequence() + index)));
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason) {
      throw new AssertionError("the run at " + firstSequence + " was refused: " + reason);
    }
  }

  @Test
  void runHasTheTokensOfFirstCopiesInSeveralBatches() {
    List<Frontier> expected = new ArrayList<>(publishRun(north, 1, 3, Frontier.EMPTY));
    expected.addAll(publishRun(south, 4, 2, expected.getLast()));
    Frontier release = publishRelease(north, expected.getLast());

    List<Frontier> tokens = publishRun(north, 2, 5, Frontier.EMPTY);

    assertThat(tokens.subList(0, 4)).isEqualTo(expected.subList(1, 5));
    assertThat(north.getNode().compareTokens(release, tokens.getLast()))
        .as("the order of the release and the new message of the run")
        .isEqualTo(CausalOrder.BEFORE);
  }

  @Test
  void firstCopyIsFoundOnDiskAfterARestart() {
    List<Frontier> expected = publishRun(north, 1, 1, Frontier.EMPTY);
    scenario.startTraffic(List.of(north, south), 500);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    south.kill();
    south.start();
    scenario.runFor(5 * SECOND);

    assertThat(publishRun(south, 1, 1, Frontier.EMPTY)).isEqualTo(expected);
  }

  @Test
  void concurrentResendsEachFindTheirFirstCopy() {
    int messageCount = 20;
    List<Frontier> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= messageCount; sequence++) {
      expected.addAll(publishRun(north, sequence, 1, Frontier.EMPTY));
    }
    List<TokenCollector> collectors = new ArrayList<>();
    for (int sequence = 1; sequence <= messageCount; sequence++) {
      collectors.add(startRun(north, PRODUCER, sequence, 1, Frontier.EMPTY));
      scenario.runFor(EventQueue.MILLISECOND);
    }

    assertThat(collectors.stream().flatMap(collector -> awaitTokens(collector).stream()))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void overlappingResendsEachFindTheirFirstCopies() {

    List<Frontier> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 4; sequence++) {
      expected.addAll(publishRun(north, sequence, 1, Frontier.EMPTY));
    }
    // Several pairs, since only requests that start in one cycle share a scan.
    List<TokenCollector> shortRuns = new ArrayList<>();
    List<TokenCollector> longRuns = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      shortRuns.add(startRun(north, PRODUCER, 3, 1, Frontier.EMPTY));
      longRuns.add(startRun(north, PRODUCER, 1, 4, Frontier.EMPTY));
    }

    shortRuns.forEach(run -> assertThat(awaitTokens(run)).containsExactly(expected.get(2)));
    longRuns.forEach(run -> assertThat(awaitTokens(run)).isEqualTo(expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void outcomeFollowsThePreviousOneIfTheirFirstCopiesAreConcurrent(int runLength) {

    Runnable heal = splitSites();
    publishRun(north, 1, 2, Frontier.EMPTY);
    Frontier southCopy = publishRun(south, 1, 1, Frontier.EMPTY).getFirst();
    heal.run();
    scenario.runFor(10 * SECOND);

    TokenCollector collector =
        startRuns(south, PRODUCER, 1, 2 / runLength, runLength, Frontier.EMPTY);
    List<Frontier> tokens = collector.tokens;
    simulation.waitUntil("both messages are stored", 10 * SECOND, () -> tokens.size() == 2);

    assertThat(tokens.getFirst()).isEqualTo(southCopy);
    assertThat(south.getNode().compareTokens(tokens.getFirst(), tokens.getLast()))
        .isEqualTo(CausalOrder.BEFORE);
  }

  @Test
  void firstCopyIsReportedIfItFollowsTheOutcomeOfAnEarlierSession() {
    previousOutcomeToken = publishRun(south, 1, 1, Frontier.EMPTY).getFirst();
    Runnable heal = splitSites();
    heal.run();
    scenario.runFor(10 * SECOND);
    List<Frontier> expected = publishRun(north, 2, 1, Frontier.EMPTY);

    assertThat(publishRun(north, 2, 1, Frontier.EMPTY)).isEqualTo(expected);
  }

  @Test
  void outcomeFollowsTheResendOfAnEarlierSession() {
    previousOutcomeToken = resendHoldDuringAStalledRead();

    assertResentReleaseFollows(previousOutcomeToken);
  }

  /** A new MQTT connection declares no previous outcome. */
  @Test
  @ExpectedFailure(bug = "trace-2", message = "the order of the two outcomes")
  void outcomeFollowsAnUndeclaredResendOfAnEarlierSession() {
    assertResentReleaseFollows(resendHoldDuringAStalledRead());
  }

  @Test
  void heldResendHasTheTokenOfItsDeliveredCopy() {
    List<Frontier> expected = publishRun(north, 1, 2, Frontier.EMPTY);
    splitSites();
    Frontier unreachable = publishRelease(south, Frontier.EMPTY);

    assertThat(publishRun(north, 1, 3, unreachable))
        .hasSize(3)
        .startsWith(expected.toArray(Frontier[]::new));
  }

  @Test
  void outcomeDoesNotWaitForAStalledRead() {
    List<Frontier> first = publishRun(north, 1, 1, Frontier.EMPTY);
    north.delayNextRead(60 * SECOND);

    assertThat(publishRun(north, 1, 1, Frontier.EMPTY)).hasSize(1).isNotEqualTo(first);
  }

  @Test
  @ExpectedFailure(bug = "trace-2", message = "the order of the resend and its successor")
  void resendOfAHeldMessagePrecedesTheSuccessorOfItsFirstCopy() {
    Runnable heal = splitSites();
    Frontier unreachable = publishRelease(south, Frontier.EMPTY);
    Frontier successor = publishRun(north, 1, 2, unreachable).getLast();
    Frontier resend = publishRun(north, 1, 2, unreachable).getFirst();
    heal.run();
    scenario.runFor(10 * SECOND);

    assertThat(north.getNode().compareTokens(resend, successor))
        .as("the order of the resend and its successor")
        .isEqualTo(CausalOrder.BEFORE);
  }

  @Test
  @ExpectedFailure(bug = "ordering-3", message = "the order of the hold and the release")
  void messageFollowsTheDeliveriesOfAServerThatFailedInASplit() {
    Runnable heal = splitSites();
    SimulatedClient client = simulation.addClient(north);
    Frontier hold = publishRun(north, 1, 1, Frontier.EMPTY).getFirst();
    north.kill();
    SentMessage release = client.publish();
    client.moveTo(south);
    simulation.waitUntil("the release is stored", 10 * SECOND, release::isStored);
    north.start();
    heal.run();
    scenario.runFor(10 * SECOND);

    assertThat(south.getNode().compareTokens(hold, release.getToken()))
        .as("the order of the hold and the release")
        .isEqualTo(CausalOrder.BEFORE);
  }

  /** Publishes a hold and its release, and returns the position of a resend of the hold. */
  private Frontier resendHoldDuringAStalledRead() {
    publishRun(north, 1, 2, Frontier.EMPTY);
    north.delayNextRead(3 * SECOND);
    Frontier hold = publishRun(north, 1, 1, Frontier.EMPTY).getFirst();
    scenario.runFor(5 * SECOND);
    return hold;
  }

  private void assertResentReleaseFollows(Frontier hold) {
    Frontier release = publishRun(north, 2, 1, hold).getFirst();
    assertThat(north.getNode().compareTokens(hold, release))
        .as("the order of the two outcomes")
        .isEqualTo(CausalOrder.BEFORE);
  }

  private Runnable splitSites() {
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    return heal;
  }

  private Frontier publishRelease(SimulatedServer server, Frontier token) {
    return awaitTokens(startRun(server, OTHER_PRODUCER, 1, 1, token)).getFirst();
  }

  private List<Frontier> publishRun(
      SimulatedServer server, long firstSequence, int count, Frontier token) {
    return awaitTokens(startRun(server, PRODUCER, firstSequence, count, token));
  }

  private TokenCollector startRun(
      SimulatedServer server, ProducerId producer, long firstSequence, int count, Frontier token) {
    return startRuns(server, producer, firstSequence, 1, count, token);
  }

  private TokenCollector startRuns(
      SimulatedServer server,
      ProducerId producer,
      long firstSequence,
      int runCount,
      int runLength,
      Frontier token) {
    TokenCollector collector = new TokenCollector(previousOutcomeToken);
    Objects.requireNonNull(server.getProcess())
        .execute(
            () -> {
              Publisher publisher = server.getNode().openPublisher(producer, collector);
              for (long index = 0; index < runCount; index++) {
                long runStart = firstSequence + index * runLength;
                SharedBuffer block = createBlock(runStart, runLength);
                publisher.publish(runStart, runLength, token, block);
              }
            });
    return collector;
  }

  private static SharedBuffer createBlock(long firstSequence, int count) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    LongStream.range(firstSequence, firstSequence + count)
        .forEach(
            sequence -> builder.add("track/7", List.of(), Long.toString(sequence).getBytes(UTF_8)));
    return builder.build();
  }

  private List<Frontier> awaitTokens(TokenCollector collector) {
    simulation.waitUntil("the run is stored", 10 * SECOND, () -> !collector.tokens.isEmpty());
    return collector.tokens;
  }
}
