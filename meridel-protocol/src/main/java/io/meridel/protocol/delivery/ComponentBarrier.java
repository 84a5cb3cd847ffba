package io.meridel.protocol.delivery;

import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    /** Returns what reachable servers now report having delivered. */
    Frontier getDelivered();
  }

  private static final class Waiter {
    final long startedAtMicros;
    final Predicate<String> sites;
    final boolean viewOnly;
    final Consumer<Boolean> action;
    boolean includesStored;
    QueryRounds.@Nullable Round round;
    @Nullable Frontier target;

    Waiter(
        long startedAtMicros, Predicate<String> sites, boolean viewOnly, Consumer<Boolean> action) {
      this.viewOnly = viewOnly;
      this.startedAtMicros = startedAtMicros;
      this.sites = sites;
      this.action = action;
    }

    boolean awaitsStored() {
      return includesStored && (round == null || !round.isStoredDeliveredOrBlocked());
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

  /**
   * What failed barriers of the view waited for. The next ones wait for it too, since a server that
   * is behind leaves its view, and clients repeat their requests.
   */
  private Frontier failedViewTarget = Frontier.EMPTY;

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
    addWaiter(new Waiter(context.getNow(), sites, false, action));
  }

  /**
   * Like {@link #add} for all sites. It also waits for what an absent server may have delivered,
   * and the reachable ones have only stored.
   */
  void addForStored(Consumer<Boolean> action) {
    Waiter waiter = new Waiter(context.getNow(), _ -> true, false, action);
    waiter.includesStored = true;
    addWaiter(waiter);
  }

  /**
   * Like {@link #add} for the members of the view, so it does not wait for a merge. It then waits
   * for the sites of those {@code previousMembers} that the view lacks now.
   */
  public void addForView(List<Long> previousMembers, Consumer<Boolean> action) {
    Set<String> previousSites = rounds.selectSitesOutsideView(previousMembers);
    addWaiter(
        new Waiter(
            context.getNow(),
            _ -> true,
            true,
            passed -> {
              if (passed && !previousSites.isEmpty()) {
                add(previousSites::contains, action);
              } else {
                action.accept(passed);
              }
            }));
  }

  boolean isInView(long server) {
    return rounds.isInView(server);
  }

  int countAbsentServers() {
    return rounds.countAbsentServers();
  }

  private void addWaiter(Waiter waiter) {
    updateRound(waiter);
    waiters.add(waiter);
  }

  public void tick() {
    if (waiters.isEmpty()) {
      return;
    }
    Frontier available = component.getAvailable();
    blockReasons = null;
    for (int remaining = waiters.size(); remaining > 0; remaining--) {
      Waiter waiter = waiters.remove();
      updateRound(waiter);
      QueryRounds.Round round = waiter.round;
      if (waiter.target == null && round != null && round.isComplete(waiter.sites)) {
        Frontier answered = round.getFrontier(waiter.sites);
        waiter.target =
            answered.join(
                waiter.viewOnly ? failedViewTarget : selectReported(available, waiter.sites));
      }
      Frontier target = waiter.target;
      if (target != null
          && streams.covers(StreamState::getDelivered, target)
          && !waiter.awaitsStored()) {
        finishWaiter(waiter, true);
      } else if (context.getAge(waiter.startedAtMicros) <= Timing.MAX_MEMBER_LAG_MICROS) {
        waiters.add(waiter);
      } else if (target == null || round == null || waiter.awaitsStored()) {
        waiter.action.accept(false);
      } else {
        Frontier obtainable =
            available.join(round.getFrontier(waiter.sites)).join(collectImpliedDependencies());
        finishWaiter(
            waiter, target.allMatch((id, sequence) -> isSettled(id, sequence, obtainable)));
      }
    }
  }

  private void finishWaiter(Waiter waiter, boolean passed) {
    Frontier target = Objects.requireNonNull(waiter.target);
    if (waiter.viewOnly && !passed) {
      failedViewTarget = failedViewTarget.join(target);
    } else if (waiter.viewOnly && target.covers(failedViewTarget)) {
      failedViewTarget = Frontier.EMPTY;
    }
    waiter.action.accept(passed);
  }

  /** A round skips the servers that seem unreachable, so it counts only while links are current. */
  private void updateRound(Waiter waiter) {
    if (waiter.target != null) {
      return;
    }
    if (!component.isCurrent()) {
      waiter.round = null;
    } else if (waiter.round == null) {
      waiter.round =
          waiter.viewOnly ? rounds.requestViewRound() : rounds.requestRound(waiter.sites);
      if (waiter.includesStored) {
        waiter.round.includeStored();
      }
    }
  }

  /** Reports cover the part of a site that only other sites reach, which a round may not find. */
  private Frontier selectReported(Frontier available, Predicate<String> sites) {
    return streams.collectUndelivered(
        stream ->
            !stream.isSideStream() && (stream.getSite().isEmpty() || sites.test(stream.getSite()))
                ? available.get(stream.getId())
                : 0);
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

  /** Returns the missing dependencies of batches that others have delivered. Reports omit them. */
  private Frontier collectImpliedDependencies() {
    Map<Long, Long> sequencesByStream = new HashMap<>();
    component
        .getDelivered()
        .forEach(
            (id, sequence) -> {
              if (sequence > streams.get(id).getDeliveryAppended()
                  && deliverer.findRootBlockReason(id)
                      instanceof DeliveryRule.MissingDependency missing) {
                sequencesByStream.merge(missing.stream(), missing.sequence(), Math::max);
              }
            });
    return Frontier.copyOf(sequencesByStream);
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
