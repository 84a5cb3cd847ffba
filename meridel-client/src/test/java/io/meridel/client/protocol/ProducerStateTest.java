package io.meridel.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.protocol.ProducerState.Retry;
import io.meridel.client.protocol.ProducerState.Run;
import io.meridel.client.protocol.ProducerState.Transmission;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ProducerStateTest {
  private static final int WINDOW_BYTES = 1000;
  private static final long STREAM = 77;

  private final CausalContext context = new CausalContext();
  private final List<String> stored = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();

  @Test
  void aResendKeepsItsTokenAndAddsTheLastAcknowledgedOne() {
    ProducerState<String> state = createState(1);
    context.include(Frontier.of(1, 5));
    Transmission<String> first = transmitRun(state, "first");
    transmitRun(state, "second");
    state.onStored(createStored(first));
    context.include(Frontier.of(2, 9));
    state.startSession();
    assertThat(pollTransmission(state).token()).isEqualTo(Frontier.of(1, 5).advance(STREAM, 1));
  }

  @Test
  void anAnswerFixesOnlyTheRunsThatPrecedeItsQuery() {
    ProducerState<String> state = createState(1);
    state.enqueue(1, 100, "refused");
    ClientFrame.GetFrontier query = state.pollFrontierQuery();
    state.refuseUnsent(ProducerState.Refusal.createFromServer(RefusalReason.OVERLOADED));
    state.resume();
    state.enqueue(1, 100, "later");
    assertThat(state.pollFrontierQuery()).isNull();
    answerQuery(state, query, Frontier.of(1, 5));
    assertThat(state.pollTransmission(WINDOW_BYTES)).isNull();
    answerQuery(state, state.pollFrontierQuery(), Frontier.of(1, 6));
    assertThat(state.pollTransmission(WINDOW_BYTES).firstToken()).isEqualTo(Frontier.of(1, 6));
  }

  @Test
  void aRefusedRunFollowsBothServers() {
    ProducerState<String> state = createState(2);
    state.enqueue(1, 100, "release");
    answerQuery(state, state.pollFrontierQuery(), Frontier.of(1, 5));
    state.onRefused(createRefused(state.pollTransmission(WINDOW_BYTES), RefusalReason.CATCHING_UP));
    state.startSession();
    answerQuery(state, state.pollFrontierQuery(), Frontier.of(2, 9));
    assertThat(state.pollTransmission(WINDOW_BYTES).firstToken())
        .isEqualTo(Frontier.of(1, 5).advance(2, 9));
  }

  @Test
  void anAcknowledgementReplacesOnlyTheEntriesThatTheRunCarried() {
    ProducerState<String> state = createState(1);
    context.include(Frontier.of(1, 5).advance(2, 5));
    Transmission<String> transmission = transmitRun(state, "first");
    context.include(Frontier.of(2, 6));
    state.onStored(createStored(transmission));
    assertThat(context.getFrontier()).isEqualTo(Frontier.of(2, 6).advance(STREAM, 1));
  }

  @Test
  void aRefusalEndsItsSuccessorsAndFreesTheirNumbers() {
    ProducerState<String> state = createState(3);
    Transmission<String> earlier = transmitRun(state, "earlier");
    Transmission<String> hold = transmitRun(state, "hold");
    state.enqueue(1, 100, "release");
    assertThat(state.onRefused(createRefused(hold, RefusalReason.BUDGET_FULL)))
        .isEqualTo(Retry.NONE);
    state.onStored(createStored(earlier));
    assertThat(refused).containsExactly("hold", "release");
    assertThat(stored).containsExactly("earlier");
    assertThatThrownBy(() -> state.enqueue(1, 100, "late"))
        .isInstanceOf(IllegalStateException.class);
    state.resume();
    assertThat(state.getNextSequence()).isEqualTo(2);
  }

  @Test
  void aResendIsNeverRefused() {
    ProducerState<String> state = createState(1);
    transmitRun(state, "resent");
    state.startSession();
    state.enqueue(1, 100, "new");
    assertThat(state.onRefused(createRefused(pollTransmission(state), RefusalReason.CATCHING_UP)))
        .isEqualTo(Retry.AFTER_DELAY);
    assertThat(refused).isEmpty();
    state.startSession();
    assertThat(state.onRefused(createRefused(pollTransmission(state), RefusalReason.BUDGET_FULL)))
        .isEqualTo(Retry.AFTER_DELAY);
    assertThat(refused).containsExactly("new");
  }

  @Test
  void aMessageThatAnEarlierProcessMayHaveSentIsNeverRefused() {
    ProducerState<String> state = createState(1);
    state.enqueueFixed(1, 100, Frontier.EMPTY, Frontier.EMPTY, "outbox");
    Transmission<String> outbox = pollTransmission(state);
    transmitRun(state, "new");
    assertThat(state.onRefused(createRefused(outbox, RefusalReason.BUDGET_FULL)))
        .isEqualTo(Retry.AFTER_DELAY);
    assertThat(refused).containsExactly("new");
  }

  @Test
  void aServerLocalRefusalIsFinalOnlyAfterEveryServerWasTried() {
    ProducerState<String> state = createState(2);
    assertThat(state.onRefused(createRefused(transmitRun(state, "hold"), RefusalReason.DRAINING)))
        .isEqualTo(Retry.AT_NEXT_SERVER);
    state.startSession();
    assertThat(state.onRefused(createRefused(pollTransmission(state), RefusalReason.DRAINING)))
        .isEqualTo(Retry.NONE);
    assertThat(refused).containsExactly("hold");
  }

  @Test
  void secondRefusalIsNotFinalAfterASessionThatWasOnlySlow() {
    ProducerState<String> state = createState(2);
    state.onRefused(createRefused(transmitRun(state, "hold"), RefusalReason.DRAINING));
    state.startSession();
    state.endSession();
    state.startSession();
    assertThat(state.onRefused(createRefused(pollTransmission(state), RefusalReason.DRAINING)))
        .isEqualTo(Retry.AT_NEXT_SERVER);
    assertThat(refused).isEmpty();
  }

  /** The model's server appends what it does not refuse, and its outcomes may be lost. */
  @Property(seed = "1", tries = 500)
  void nothingRefusedWasAppendedAndNoNumberNamesTwoMessages(@ForAll long seed) {
    stored.clear();
    refused.clear();
    Random random = new Random(seed);
    ProducerState<String> state = createState(random.nextInt(1, 4));
    Map<Long, String> appended = new TreeMap<>();
    Deque<ServerFrame> outcomes = new ArrayDeque<>();
    long refusingSession = 0;
    int messageCount = 0;
    for (int step = 0; step < 2000; step++) {
      boolean faultsEnabled = step < 300;
      int choice = random.nextInt(10);
      if (choice < 3 && faultsEnabled && state.getRefusal() == null) {
        state.enqueue(1, random.nextInt(600), "message" + messageCount++);
      } else if (choice < 6) {
        Transmission<String> next = pollTransmission(state);
        if (next == null || next.session() == refusingSession) {
          continue;
        }
        if (faultsEnabled && random.nextInt(8) == 0) {
          refusingSession = next.session();
          outcomes.addFirst(
              createRefused(next, List.of(RefusalReason.values()).get(random.nextInt(4))));
        } else {
          assertThat(appended.put(next.run().firstSequence(), next.run().messages()))
              .isIn(null, next.run().messages());
          outcomes.addLast(createStored(next));
        }
      } else if (choice < 9) {
        ServerFrame outcome = outcomes.poll();
        if (outcome instanceof ServerFrame.Stored frame) {
          state.onStored(frame);
        } else if (outcome instanceof ServerFrame.Refused frame) {
          state.onRefused(frame);
        }
      } else if (faultsEnabled || !state.isSessionOpen()) {
        state.resume();
        state.startSession();
      }
    }
    assertThat(stored).containsExactlyElementsOf(appended.values()).noneMatch(refused::contains);
    assertThat(stored.size() + refused.size()).isEqualTo(messageCount);
    assertThat(state.getNextSequence()).isEqualTo(appended.size() + 1);
  }

  @Test
  void aFullQuotaRefusesNoEarlierMessageOfItsRun() {
    RefusalReason reason = RefusalReason.RETAINED_QUOTA;
    ProducerState<String> state = createState(1);
    state.enqueue(3, 3, "abc");
    Transmission<String> whole = pollTransmission(state);
    assertThat(state.onRefused(createRefused(whole, reason)))
        .isEqualTo(ProducerState.Retry.AFTER_SPLIT);
    assertThat(refused).isEmpty();

    state.startSession();
    Transmission<String> resend = pollTransmission(state);
    Transmission<String> conflicting = pollTransmission(state);
    state.onRefused(createRefused(conflicting, reason));
    state.onStored(createStored(resend));
    assertThat(stored).containsExactly("a");
    assertThat(refused).containsExactly("b", "c");
    assertThat(state.getNextSequence()).isEqualTo(2);
  }

  private ProducerState<String> createState(int serverCount) {
    ProducerState<String> state =
        new ProducerState<>(
            serverCount,
            context,
            new ProducerState.Listener<>() {
              @Override
              public List<String> splitMessages(String messages) {
                return List.of(messages.split(""));
              }

              @Override
              public int getBlockBytes(String messages) {
                return messages.length();
              }

              @Override
              public void onStored(Run<String> run, ServerFrame.Stored frame) {
                stored.add(run.messages());
              }

              @Override
              public void onRefused(Run<String> run, ProducerState.Refusal refusal) {
                refused.add(run.messages());
              }
            });
    state.startSession();
    return state;
  }

  private static Transmission<String> transmitRun(ProducerState<String> state, String name) {
    state.enqueue(1, 100, name);
    return pollTransmission(state);
  }

  /** Answers any due query with the empty frontier first. */
  private static Transmission<String> pollTransmission(ProducerState<String> state) {
    answerQuery(state, state.pollFrontierQuery(), Frontier.EMPTY);
    return state.pollTransmission(WINDOW_BYTES);
  }

  private static void answerQuery(
      ProducerState<String> state, ClientFrame.GetFrontier query, Frontier frontier) {
    if (query != null) {
      state.onFrontier(
          new ServerFrame.SessionFrontier(
              query.session(), frontier, query.previousServers().isEmpty()));
    }
  }

  private static ServerFrame.Stored createStored(Transmission<String> transmission) {
    long sequence = transmission.run().firstSequence();
    return new ServerFrame.Stored(
        transmission.session(),
        sequence,
        1,
        STREAM,
        sequence,
        Frontier.EMPTY,
        List.of("a", "b"),
        false);
  }

  private static ServerFrame.Refused createRefused(
      Transmission<String> transmission, RefusalReason reason) {
    return new ServerFrame.Refused(
        transmission.session(), transmission.run().firstSequence(), reason);
  }
}
