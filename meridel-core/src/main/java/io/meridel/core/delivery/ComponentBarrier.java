package io.meridel.core.delivery;

import io.meridel.core.query.QueryRounds;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this server has delivered what its component had acknowledged at some moment, for
 * clients that carry no token. The target comes from a {@link QueryRounds.Round} that starts after
 * that moment. The barrier fails rather than pass while any of it can still arrive.
 */
public final class ComponentBarrier {

  /** What this server knows about the servers that it can reach. */
  public interface Component {
    /** Returns false after a start or a pause, until the links to others can be up. */
    boolean isCurrent();

    boolean hasOtherServers();

    boolean isReachable(String site);

    /** Returns what reachable servers now report having. */
    Frontier getAvailable();
  }

  private static final class Waiter {
    final long startedAtMicros;
    final Predicate<String> sites;
    final Consumer<Boolean> action;
    QueryRounds.@Nullable Round round;
    @Nullable Frontier target;

    Waiter(long startedAtMicros, Predicate<String> sites, Consumer<Boolean> action) {
      this.startedAtMicros = startedAtMicros;
      this.sites = sites;
      this.action = action;
    }
  }

  private final Context context;
  private final StreamTable streams;
  private final Deliverer deliverer;
  private final Component component;
  private final QueryRounds rounds;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The block reasons by stream, computed at most once a tick. */
  private @Nullable Map<Long, DeliveryRule.BlockReason> blockReasons;

  public ComponentBarrier(
      Context context,
      StreamTable streams,
      Deliverer deliverer,
      Component component,
      QueryRounds rounds) {
    this.context = context;
    this.streams = streams;
    this.deliverer = deliverer;
    this.component = component;
    this.rounds = rounds;
  }

  /** Waits for what {@code sites} have acknowledged, and tells {@code action} whether it came. */
  public void add(Predicate<String> sites, Consumer<Boolean> action) {
    Waiter waiter = new Waiter(context.getNow(), sites, action);
    updateRound(waiter);
    waiters.add(waiter);
  }

  public void tick() {
    if (waiters.isEmpty()) {
      return;
    }
    Frontier available = component.getAvailable();
    Frontier known = streams.collectUndelivered(stream -> computeTarget(stream, available));
    blockReasons = null;
    for (int remaining = waiters.size(); remaining > 0; remaining--) {
      Waiter waiter = waiters.remove();
      updateRound(waiter);
      QueryRounds.Round round = waiter.round;
      if (waiter.target == null && round != null && round.isComplete(waiter.sites)) {
        waiter.target =
            known
                .map((id, sequence) -> isOfSites(id, waiter.sites) ? sequence : 0)
                .join(round.getFrontier(waiter.sites));
      }
      Frontier target = waiter.target;
      if (target != null && streams.covers(StreamState::getDelivered, target)) {
        waiter.action.accept(true);
      } else if (context.getAge(waiter.startedAtMicros) <= Timing.MAX_MEMBER_LAG_MICROS) {
        waiters.add(waiter);
      } else if (target == null || round == null) {
        waiter.action.accept(false);
      } else {
        Frontier obtainable = available.join(round.getFrontier(waiter.sites));
        waiter.action.accept(
            target.allMatch((id, sequence) -> isSettled(id, sequence, obtainable)));
      }
    }
  }

  /** A round skips the servers that seem unreachable, so it counts only while links are current. */
  private void updateRound(Waiter waiter) {
    if (waiter.target != null) {
      return;
    }
    if (!component.isCurrent()) {
      waiter.round = null;
    } else if (waiter.round == null) {
      waiter.round = rounds.requestRound(waiter.sites);
    }
  }

  private long computeTarget(StreamState stream, Frontier available) {
    if (stream.isSideStream()) {
      return 0;
    }
    return isOfSites(stream.getId(), component::isReachable)
        ? stream.getKnown()
        : available.get(stream.getId()) > stream.getReceived() ? available.get(stream.getId()) : 0;
  }

  private boolean isOfSites(long stream, Predicate<String> sites) {
    String site = streams.get(stream).getSite();
    return site.isEmpty() || sites.test(site);
  }

  /**
   * Returns whether {@code id} is delivered up to {@code sequence}, or as far as the component can
   * deliver it. A crash or a split can leave batches known that no reachable server has.
   */
  private boolean isSettled(long id, long sequence, Frontier available) {
    StreamState stream = streams.get(id);
    if (stream.getDelivered() >= sequence) {
      return true;
    }
    Map<Long, DeliveryRule.BlockReason> blockReasonsByStream = getBlockReasons();
    for (int depth = 0; depth <= blockReasonsByStream.size(); depth++) {
      if (stream.getDelivered() < stream.getDeliveryAppended()) {
        return false;
      }
      switch (blockReasonsByStream.get(stream.getId())) {
        case DeliveryRule.MissingDependency missing -> stream = streams.get(missing.stream());
        case DeliveryRule.NoSecondCopy _ -> {
          return !component.hasOtherServers();
        }
        case null, default -> {
          return stream.getDeliveryAppended()
              >= Math.max(stream.getReceived(), available.get(stream.getId()));
        }
      }
    }
    return false;
  }

  private Map<Long, DeliveryRule.BlockReason> getBlockReasons() {
    if (blockReasons == null) {
      blockReasons = new HashMap<>();
      for (Deliverer.HeldStream held : deliverer.listHeld()) {
        if (held.blockReason() != null) {
          blockReasons.put(held.stream().getId(), held.blockReason());
        }
      }
    }
    return blockReasons;
  }
}
