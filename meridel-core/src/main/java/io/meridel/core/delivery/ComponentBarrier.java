package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.membership.ProgressExchange;
import io.meridel.core.membership.Summaries;
import io.meridel.core.runtime.Context;
import io.meridel.core.sequencing.Sequencer;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this server has delivered what its component had acknowledged at some moment, for
 * clients that carry no token. Progress reports bring news of such a batch within a bounded time.
 */
public final class ComponentBarrier {
  private static final long MAX_WAIT = 3 * SECOND;

  private static final class Waiter {
    final long startedAt;
    final Runnable action;
    @Nullable Frontier target;

    Waiter(long startedAt, Runnable action) {
      this.startedAt = startedAt;
      this.action = action;
    }
  }

  private final Context context;

  private final StreamTable streams;
  private final Summaries summaries;
  private final ProgressExchange exchange;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  public ComponentBarrier(
      Sequencer.Services services, Summaries summaries, ProgressExchange exchange) {
    this.context = services.context();

    this.streams = services.streams();
    this.summaries = summaries;
    this.exchange = exchange;
  }

  public void add(Runnable action) {
    waiters.add(new Waiter(context.getNow(), action));
  }

  public void tick() {
    if (waiters.isEmpty()) {
      return;
    }
    long newsDelay = summaries.getQuietReportInterval() + exchange.computeNewsDelay();
    Frontier known =
        streams.collect(
            stream ->
                !stream.isSideStream()
                        && (stream.getSite().isEmpty() || exchange.isReachable(stream.getSite()))
                    ? stream.getKnown()
                    : 0);
    for (int remaining = waiters.size(); remaining > 0; remaining--) {
      Waiter waiter = waiters.remove();
      long age = context.getAge(waiter.startedAt);
      if (waiter.target == null && age >= newsDelay) {
        waiter.target = known;
      }
      if (age > MAX_WAIT
          || (waiter.target != null && streams.covers(StreamState::getDelivered, waiter.target))) {
        waiter.action.run();
      } else {
        waiters.add(waiter);
      }
    }
  }
}
