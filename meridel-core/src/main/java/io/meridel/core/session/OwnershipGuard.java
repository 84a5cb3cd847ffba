package io.meridel.core.session;

import io.meridel.core.runtime.Context;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The owner's half of {@link TakeoverRule}. A server that was stopped, paused or alone may have
 * lost its sessions to a takeover. It uses them again only once it has caught up in a view that
 * overlaps every view which could have taken them.
 */
final class OwnershipGuard {
  private final Context context;
  private final SessionEnvironment environment;
  private final TakeoverRule takeoverRule;
  private final MergeBarrier barrier;

  /** The servers that have stayed with this one since its view last precluded a takeover. */
  private final Set<Long> companions = new HashSet<>();

  private final List<Runnable> waitingActions = new ArrayList<>();
  private List<Long> members = List.of();
  private boolean takeoverPrecluded;

  /** The sessions up to this epoch may have another owner. 0 if none may. */
  private long suspectEpoch;

  private long suspectedAtMicros;
  private boolean verifying;

  OwnershipGuard(
      Context context,
      SessionEnvironment environment,
      TakeoverRule takeoverRule,
      MergeBarrier barrier) {
    this.environment = environment;
    this.takeoverRule = takeoverRule;
    this.barrier = barrier;
    this.context = context;
  }

  /** Returns whether the table would show a takeover of this server's session of {@code epoch}. */
  boolean isTrusted(long epoch) {
    return (suspectEpoch == 0 || epoch > suspectEpoch) && environment.isCurrent();
  }

  /** Runs {@code action} once {@link #isTrusted}. */
  void runWhenTrusted(long epoch, Runnable action) {
    if (isTrusted(epoch)) {
      action.run();
    } else {
      waitingActions.add(action);
    }
  }

  /** {@code latestEpoch} is at least that of every session so far. */
  void tick(LongSupplier latestEpoch, boolean rosterChanged) {
    if (rosterChanged || !members.equals(environment.getViewMembers())) {
      members = environment.getViewMembers();
      takeoverPrecluded =
          takeoverRule.precludesTakeover(context.getSelfId(), takeoverRule::isAbsent);
      companions.removeIf(takeoverRule::isAbsent);
      if (takeoverPrecluded) {
        addCompanions();
      }
    }
    if (!environment.isCurrent() || (companions.isEmpty() && !takeoverPrecluded)) {
      suspectEpoch = latestEpoch.getAsLong();
      suspectedAtMicros = context.getNow();
      addCompanions();
    } else if (suspectEpoch != 0 && takeoverPrecluded && !verifying && isViewConfirmed()) {
      verifying = true;
      long suspicionMicros = suspectedAtMicros;
      barrier.awaitOwnSide(
          passed -> finishVerification(passed && suspicionMicros == suspectedAtMicros));
    }
  }

  /** After a pause, the view still lists servers that have long since excluded this one. */
  private boolean isViewConfirmed() {
    return takeoverRule.precludesTakeover(
        context.getSelfId(),
        server ->
            takeoverRule.isAbsent(server) || environment.isLinkSilent(server, suspectedAtMicros));
  }

  private void addCompanions() {
    companions.addAll(members);
    companions.remove(context.getSelfId());
  }

  private void finishVerification(boolean passed) {
    verifying = false;
    if (passed && takeoverPrecluded && environment.isCurrent()) {
      suspectEpoch = 0;
      List<Runnable> actions = List.copyOf(waitingActions);
      waitingActions.clear();
      actions.forEach(Runnable::run);
    }
  }
}
