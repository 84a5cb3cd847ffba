package io.meridel.protocol.subscription;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.NodeAssembly;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.storage.LogFixture;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which subscriptions pace a merge and hold back trimming, on a simulated disk. */
final class SubscriptionsTest {
  private final LogFixture fixture = new LogFixture(1);
  private final NodeAssembly parts;
  private final Subscriptions subscriptions;
  private final List<Consumer<Batch>> readCallbacks = new ArrayList<>();
  private long nowMicros;

  SubscriptionsTest() {
    fixture.start();
    fixture.log.appendBatch(LogFixture.createBatch(7, 1, 3, 100));
    ServerInfo server = new ServerInfo("site1-1", "site1", "site1-1:7400");
    NodeConfig config =
        new NodeConfig(server.name(), List.of(server), true, false, 2, true, Set.of());
    Context context =
        new Context(config, fixture.log, new SplittableRandom(1), new NodeListener() {}, 0);
    parts = new NodeAssembly(context, null, null);
    BatchSource stalledSource = (_, _, callback) -> readCallbacks.add(callback);
    subscriptions =
        new Subscriptions(
            context,
            parts.journal,
            parts.streams,
            parts.roster,
            parts.view,
            stalledSource,
            () -> parts.queryRounds.requestRound(_ -> true));
    appendRecord();
    measureLagAfter(0);
  }

  @Test
  void slowestOfSeveralSubscribersDoesNotPace() {
    Subscription slow = subscriptions.open(new Subscription.Start.Latest(), false);
    slow.reportLag(500 * MILLISECOND);
    assertThat(measureLagAfter(0)).isEqualTo(500 * MILLISECOND);

    Subscription shared = subscriptions.open(new Subscription.Start.Latest(), false);
    shared.reportLag(20 * MILLISECOND);
    assertThat(measureLagAfter(0)).isEqualTo(20 * MILLISECOND);

    slow.setSubscriberCount(2);
    shared.setSubscriberCount(8);
    assertThat(measureLagAfter(0)).isEqualTo(500 * MILLISECOND);
    shared.setSubscriberCount(9);
    assertThat(measureLagAfter(0)).isEqualTo(20 * MILLISECOND);
  }

  @Test
  void oldestPendingReadHoldsBackTrimming() {
    Subscription subscription = subscriptions.open(new Subscription.Start.Latest(), false);
    long firstIndex = parts.journal.getDurableEnd();
    for (long sequence = 1; sequence <= 3; sequence++) {
      appendRecord();
      subscription.poll();
      subscription.readBatch(
          new Subscription.Messages(7, sequence, 1, Frontier.EMPTY, 1, 1, 0), _ -> {});
    }

    readCallbacks.get(1).accept(null);
    assertThat(subscriptions.findProtectedIndex()).isEqualTo(firstIndex);
    readCallbacks.get(0).accept(null);
    assertThat(subscriptions.findProtectedIndex()).isEqualTo(firstIndex + 2);
    readCallbacks.get(2).accept(null);
    assertThat(subscriptions.findProtectedIndex()).isEqualTo(firstIndex + 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlySuccessfulReadCountsAsProgress(boolean successful) {
    Subscription subscription = subscriptions.open(new Subscription.Start.Latest(), false);
    subscription.poll();
    subscription.readBatch(new Subscription.Messages(7, 1, 1, Frontier.EMPTY, 1, 1, 0), _ -> {});
    appendRecord();
    measureLagAfter(0);
    measureLagAfter(2 * SECOND);
    measureLagAfter(6 * SECOND);

    readCallbacks.getFirst().accept(successful ? LogFixture.createBatch(1, 1, 1, 0) : null);

    assertThat(subscriptions.measureLiveLag(0, SECOND) != Subscriptions.NO_LIVE_SUBSCRIPTION)
        .isEqualTo(successful);
  }

  @Test
  void unusedSubscriptionKeepsItsIndexAndCountsAgainWhenItIsPolled() {
    Subscription subscription = subscriptions.open(new Subscription.Start.Latest(), false);
    long index = parts.journal.getDurableEnd();
    measureLagAfter(6 * SECOND);
    assertThat(measureLagAfter(SECOND)).isZero();

    appendRecord();
    measureLagAfter(0);
    measureLagAfter(6 * SECOND);
    assertThat(measureLagAfter(6 * SECOND)).isEqualTo(Subscriptions.NO_LIVE_SUBSCRIPTION);
    assertThat(subscriptions.countLagging()).isOne();

    subscription.poll();
    assertThat(measureLagAfter(0)).isZero();
    assertThat(subscriptions.findProtectedIndex()).isEqualTo(index + 1);
    measureLagAfter(6 * SECOND);
    subscription.close();
    assertThat(subscriptions.findProtectedIndex()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void pauseOfServerIsNotSubscriberLag() {
    subscriptions.open(new Subscription.Start.Latest(), false);
    appendRecord();
    measureLagAfter(0);
    measureLagAfter(20 * MILLISECOND);

    // The record counts as half a tick old when it is first seen.
    assertThat(measureLagAfter(SECOND)).isEqualTo(30 * MILLISECOND);
  }

  @Test
  void waitForFlushRoundIsNotSubscriberLag() {
    Subscription subscription = subscriptions.open(new Subscription.Start.Latest(), true);
    appendRecord(new JournalRecord.Flushed(5));
    appendRecord();
    assertThat(subscription.poll()).isNull();
    measureLagAfter(0);
    measureLagAfter(SECOND);
    assertThat(measureLagAfter(0)).isZero();

    appendRecord(new JournalRecord.Delivered(List.of(createBatch(1))));
    appendRecord(new JournalRecord.Abandoned());
    assertThat(subscription.poll()).isNotNull();
    measureLagAfter(0);
    measureLagAfter(300 * MILLISECOND);
    assertThat(measureLagAfter(0)).isEqualTo(300 * MILLISECOND);
  }

  /** A slow filtered subscriber leaves the live reader, and continues with a new subscription. */
  @Test
  void subscriptionBehindTheHeadCountsOnceItsClientReportsLag() {
    appendRecord(new JournalRecord.Delivered(List.of(createBatch(1))));
    Subscription subscription =
        subscriptions.open(new Subscription.Start.After(Frontier.EMPTY), false);
    assertThat(measureLagAfter(0)).isEqualTo(Subscriptions.NO_LIVE_SUBSCRIPTION);

    subscription.reportLag(200 * MILLISECOND);

    assertThat(measureLagAfter(0)).isGreaterThanOrEqualTo(200 * MILLISECOND);
  }

  @Test
  void subscriptionThatWaitsForItsCursorIsNotLive() {
    subscriptions.open(new Subscription.Start.After(Frontier.EMPTY.advance(7, 1)), false);

    assertThat(subscriptions.findProtectedIndex()).isEqualTo(Long.MAX_VALUE);

    assertThat(measureLagAfter(0)).isEqualTo(Subscriptions.NO_LIVE_SUBSCRIPTION);
  }

  /** A shared reader admits the subscribers of a journal index when a poll there returns null. */
  @Test
  void pacerStopsASubscriptionOnlyBetweenRecords() {
    JournalSubscription subscription =
        (JournalSubscription) subscriptions.open(new Subscription.Start.Latest(), false);
    appendRecord(new JournalRecord.Delivered(List.of(createBatch(1), createBatch(101))));
    appendRecord(new JournalRecord.Delivered(List.of(createBatch(201))));
    subscription.getReplayPacer().update(true, 0);

    assertThat(subscription.poll()).isNotNull();
    assertThat(subscription.getReplayPacer().isBlocked()).isTrue();
    assertThat(subscription.poll()).isNotNull();
    assertThat(subscription.poll()).isNull();
    assertThat(subscription.getCursor()).isEqualTo(Frontier.of(7, 200));
  }

  private static DeliveredBatch createBatch(long firstSequence) {
    ProducerRun run = new ProducerRun(new ProducerId(1, 1), firstSequence, 100);
    return new DeliveredBatch(
        7, firstSequence, firstSequence + 99, Frontier.EMPTY, List.of(run), List.of(), List.of());
  }

  private void appendRecord() {
    appendRecord(new JournalRecord.Established());
  }

  private void appendRecord(JournalRecord.Event event) {
    parts.journal.append(event);
    fixture.drainEvents();
    parts.syncQueue.runDue();
  }

  private long measureLagAfter(long micros) {
    nowMicros += micros;
    parts.context.setTime(nowMicros, 0);
    return subscriptions.measureLiveLag(parts.context.getNow(), SECOND);
  }
}
