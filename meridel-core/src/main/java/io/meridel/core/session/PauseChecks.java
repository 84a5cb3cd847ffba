package io.meridel.core.session;

import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the barrier of a connection without a stored session after a pause of this process. Its
 * client may have connected elsewhere, and have resent what is still in the socket. The barrier
 * delivers the outcome of that connection, which revokes this one.
 */
final class PauseChecks {
  /** Other servers wait longer than this for an answer before they accept a client. */
  private static final long MAX_TICK_AGE_MICROS = 2 * Timing.RETRY_INTERVAL_MICROS;

  private final Context context;
  private final SessionEnvironment environment;
  private final MergeBarrier barrier;
  private final Set<Check> waitingChecks = new LinkedHashSet<>();
  private volatile long pausedAtMicros = Long.MIN_VALUE;
  private volatile long tickedAtMicros;

  /** The state of one connection. */
  final class Check {
    private final SessionLease.Request request;
    private final List<Runnable> actions = new ArrayList<>(0);
    private MergeBarrier.@Nullable Check barrierCheck;
    private long startedAtMicros;
    private boolean revokedAfterPause;

    /** When the last barrier that passed had started. */
    private volatile long verifiedAtMicros = context.getNow();

    Check(SessionLease.Request request) {
      this.request = request;
    }

    /** Thread-safe. Returns whether no pause has followed the last barrier. */
    boolean isCurrent(long nowMicros) {
      return nowMicros - tickedAtMicros < MAX_TICK_AGE_MICROS && verifiedAtMicros >= pausedAtMicros;
    }

    /** Without a pause, a revoked connection still stores what it has read. */
    void markRevoked() {
      detectPause();
      revokedAfterPause = verifiedAtMicros < pausedAtMicros;
    }

    boolean wasRevokedAfterPause() {
      return revokedAfterPause;
    }

    void runWhenCurrent(Runnable action) {
      detectPause();
      actions.add(action);
      if (!tryPass()) {
        waitingChecks.add(this);
      }
    }

    void close() {
      waitingChecks.remove(this);
      endBarrier();
    }

    private boolean tryPass() {
      if (verifiedAtMicros < pausedAtMicros && !revokedAfterPause) {
        if (barrierCheck == null || startedAtMicros < pausedAtMicros) {
          endBarrier();
          startedAtMicros = context.getNow();
          barrierCheck = barrier.startCheck(request);
        }
        if (!barrierCheck.tryPass(null)) {
          return false;
        }
        endBarrier();
        verifiedAtMicros = startedAtMicros;
      }
      actions.forEach(Runnable::run);
      actions.clear();
      return true;
    }

    private void endBarrier() {
      if (barrierCheck != null) {
        barrierCheck.close();
        barrierCheck = null;
      }
    }
  }

  PauseChecks(Context context, SessionEnvironment environment, MergeBarrier barrier) {
    this.context = context;
    this.environment = environment;
    this.barrier = barrier;
  }

  Check createCheck(SessionLease.Request request) {
    return new Check(request);
  }

  void tick() {
    detectPause();
    waitingChecks.removeIf(Check::tryPass);
  }

  private void detectPause() {
    if (environment.hasRecentPause() && context.getAge(tickedAtMicros) >= MAX_TICK_AGE_MICROS) {
      pausedAtMicros = context.getNow();
    }
    tickedAtMicros = context.getNow();
  }
}
