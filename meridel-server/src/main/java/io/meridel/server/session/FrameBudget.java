package io.meridel.server.session;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The memory for partly read frames, which connections get in request order. Thread-safe. */
final class FrameBudget {
  private final long limitBytes;
  private final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
  private long usedBytes;

  FrameBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * If the reservation has to wait, {@code onGranted} runs later on any thread; it must not block.
   */
  synchronized Reservation reserve(int bytes, Runnable onGranted) {
    Reservation reservation = new Reservation(bytes, onGranted);
    if (!waiting.isEmpty() || !reservation.tryGrant()) {
      waiting.add(reservation);
    }
    return reservation;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** The memory of one frame. */
  final class Reservation {
    private final int bytes;
    private final Runnable onGranted;
    private volatile boolean granted;

    private Reservation(int bytes, Runnable onGranted) {
      this.bytes = bytes;
      this.onGranted = onGranted;
    }

    boolean isGranted() {
      return granted;
    }

    boolean isBlockingOthers() {
      synchronized (FrameBudget.this) {
        return granted && !waiting.isEmpty();
      }
    }

    /** Frees the memory or ends the wait. It must be called once. */
    void release() {
      synchronized (FrameBudget.this) {
        if (granted) {
          usedBytes -= bytes;
        } else {
          waiting.remove(this);
        }
        while (!waiting.isEmpty() && waiting.getFirst().tryGrant()) {
          waiting.removeFirst().onGranted.run();
        }
      }
    }

    private boolean tryGrant() {
      if (usedBytes == 0 || usedBytes + bytes <= limitBytes) {
        usedBytes += bytes;
        granted = true;
      }
      return granted;
    }
  }
}
