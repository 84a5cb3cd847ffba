package io.meridel.server.session;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * The memory for partly read frames. Free memory goes to the waiting user that has the least, and
 * to that user's connections in request order. A user that has none gets one frame even above the
 * limit, so no user waits for another's stalled connections. Thread-safe.
 */
public final class FrameBudget {
  /** A smaller frame needs no reservation. */
  public static final int MAX_UNRESERVED_BYTES = 16 << 10;

  /** Below this rate, a connection whose reservation makes others wait fails. */
  public static final int MIN_BYTES_PER_SECOND = 16 << 10;

  private final long limitBytes;
  private final Map<String, Share> sharesByUser = new HashMap<>();
  private long usedBytes;

  public FrameBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A share is never removed, so {@code user} must not be a name that a client can invent. */
  public synchronized Share getShare(String user) {
    return sharesByUser.computeIfAbsent(user, _ -> new Share());
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  private Optional<Share> findNextShare() {
    return sharesByUser.values().stream()
        .filter(share -> !share.waiting.isEmpty())
        .min(Comparator.comparingLong(share -> share.grantedBytes));
  }

  private void grantWaitingReservations() {
    for (Optional<Share> next = findNextShare();
        next.isPresent() && next.get().waiting.getFirst().tryGrant();
        next = findNextShare()) {
      next.get().waiting.removeFirst().onGranted.run();
    }
  }

  /** The reservations of one user. */
  public final class Share {
    private final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
    private long grantedBytes;

    /**
     * If the reservation has to wait, {@code onGranted} runs later on any thread; it must not
     * block.
     */
    public Reservation reserve(int bytes, Runnable onGranted) {
      synchronized (FrameBudget.this) {
        Reservation reservation = new Reservation(this, bytes, onGranted);
        if (hasPrecedingWaiter() || !reservation.tryGrant()) {
          waiting.add(reservation);
        }
        return reservation;
      }
    }

    private boolean hasPrecedingWaiter() {
      return findNextShare().filter(next -> next.grantedBytes <= grantedBytes).isPresent();
    }
  }

  /** The memory of one frame. */
  public final class Reservation {
    private final Share share;
    private final int bytes;
    private final Runnable onGranted;
    private volatile boolean granted;

    private Reservation(Share share, int bytes, Runnable onGranted) {
      this.share = share;
      this.bytes = bytes;
      this.onGranted = onGranted;
    }

    public boolean isGranted() {
      return granted;
    }

    /** Returns whether a connection waits whose user has no more memory than this one's. */
    public boolean isBlockingOthers() {
      synchronized (FrameBudget.this) {
        return granted && share.hasPrecedingWaiter();
      }
    }

    /** Frees the memory or ends the wait. It must be called once. */
    public void release() {
      synchronized (FrameBudget.this) {
        if (granted) {
          chargeBytes(-bytes);
        } else {
          share.waiting.remove(this);
        }
        grantWaitingReservations();
      }
    }

    private boolean tryGrant() {
      if (share.grantedBytes == 0 || usedBytes + bytes <= limitBytes) {
        chargeBytes(bytes);
        granted = true;
      }
      return granted;
    }

    private void chargeBytes(int amount) {
      share.grantedBytes += amount;
      usedBytes += amount;
    }
  }
}
