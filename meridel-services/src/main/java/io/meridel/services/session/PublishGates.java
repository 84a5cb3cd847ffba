package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Delays a connection's messages while its client may have another connection: during a later
 * attempt, and after a pause. The client may have resent them there, and have sent their
 * successors.
 */
final class PublishGates {
  private record Waiter(long requestedAtMicros, Runnable action) {}

  private final Context context;
  private final ConnectAttempts attempts;
  private final PauseBarrier pauseBarrier;
  private final Set<Gate> activeGates = new LinkedHashSet<>();

  /** The state of one connection. */
  final class Gate {
    private final SessionLease.Request request;
    private final long epoch;
    private final Runnable onSuperseded;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
    private volatile boolean contested;
    private boolean handingOver;
    private boolean superseded;

    private Gate(SessionLease.Request request, long epoch, Runnable onSuperseded) {
      this.request = request;
      this.epoch = epoch;
      this.onSuperseded = onSuperseded;
    }

    /** Thread-safe. */
    boolean isOpen(long nowMicros) {
      return !contested && hasPassedPause(nowMicros);
    }

    void runWhenOpen(long requestedAtMicros, Runnable action) {
      pauseBarrier.tick();
      waiters.add(new Waiter(Math.max(context.getNow(), requestedAtMicros), action));
      update();
    }

    /** Notes that a later connection waits until this one has stored what it has read. */
    void startHandover() {
      handingOver = true;
      update();
    }

    /** Notes that a later connection proceeds without waiting for this one. */
    void supersede() {
      superseded = true;
      update();
    }

    /** Must follow each new attempt of the client. */
    void update() {
      if (!tryDeactivate()) {
        activeGates.add(this);
      }
    }

    void close() {
      waiters.clear();
      activeGates.remove(this);
    }

    /** A persistent session has its witnesses, and a generated identifier no later connection. */
    private boolean hasPassedPause(long nowMicros) {
      return request.persistent() || request.keyGenerated() || pauseBarrier.hasPassed(nowMicros);
    }

    private boolean awaitsAttempt(long maxStartMicros) {
      return !handingOver && attempts.hasAttemptAbove(request.key(), epoch, maxStartMicros);
    }

    /** Returns whether only a new event can change the gate. */
    private boolean tryDeactivate() {
      if (superseded && !waiters.isEmpty()) {
        waiters.clear();
        onSuperseded.run();
      }
      while (!waiters.isEmpty()
          && hasPassedPause(Math.max(context.getNow(), waiters.getFirst().requestedAtMicros))
          && !awaitsAttempt(waiters.getFirst().requestedAtMicros)) {
        waiters.remove().action.run();
      }
      contested = superseded || awaitsAttempt(Long.MAX_VALUE);
      return superseded || (!contested && waiters.isEmpty());
    }
  }

  PublishGates(Context context, ConnectAttempts attempts, PauseBarrier pauseBarrier) {
    this.context = context;
    this.attempts = attempts;
    this.pauseBarrier = pauseBarrier;
  }

  Gate createGate(SessionLease.Request request, long epoch, Runnable onSuperseded) {
    return new Gate(request, epoch, onSuperseded);
  }

  void tick() {
    pauseBarrier.tick();
    activeGates.removeIf(Gate::tryDeactivate);
  }
}
