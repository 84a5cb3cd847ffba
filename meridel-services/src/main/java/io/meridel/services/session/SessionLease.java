package io.meridel.services.session;

import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One connection's exclusive use of a client identifier, and its right to write that session. */
public interface SessionLease {
  /**
   * Stores the session on two servers, and then passes the write's version to {@code onStored}. An
   * attached session's write is {@linkplain #confirmOwnership confirmed} first. The first write of
   * a lease must have subscriptions.
   *
   * @return false, with no write, if {@code content} is larger than before and the user's sessions
   *     are at their quota
   */
  boolean write(SessionStatus status, SessionContent content, LongConsumer onStored);

  /**
   * Runs {@code action} once each later owner of the session is certain to have delivered {@code
   * token} and all that this server has delivered by now. Only for a lease that has completed a
   * write. Actions run in order.
   */
  void confirmOwnership(Frontier token, Runnable action);

  /**
   * Like {@link #confirmOwnership} with no token, for a message to the client. While this server
   * waits for a subscriber, it does not first catch up with the witness, and so can miss a later
   * claim. The witness still has the message before any claim that follows its receipt.
   */
  void confirmDeliveries(Runnable action);

  /**
   * Passes to {@code onResult} whether the connection's messages may still be stored, which they
   * may not after a later claim. A server that can store them and reaches no witness gets true.
   */
  void confirmRoute(Consumer<Boolean> onResult);

  /**
   * Thread-safe. Returns whether {@link #confirmCurrent} would not wait, at a time of the caller's
   * clock.
   */
  boolean isCurrent(long monotonicMicros);

  /**
   * Runs {@code action} once the client is known to have no later connection, or that waits for
   * this one. Actions run in order, and {@link Listener#onSuperseded} replaces them otherwise.
   *
   * @param monotonicMicros the time of the caller, which is ahead of the node's after a pause in a
   *     cycle
   */
  void confirmCurrent(long monotonicMicros, Runnable action);

  /** Reports that the client has been told of the grant, which ends its earlier connections. */
  void accept();

  /** Lets the next connection have the session. The listener still hears of a revocation. */
  void release();

  /** Sets a will, which is stored before the grant. It must directly follow the claim. */
  void setWill(byte[] content);

  /**
   * Returns the will of a granted lease once, or null. {@link #close} removes one that is not
   * taken.
   */
  Wills.@Nullable Will takeWill();

  /** Releases the lease, or withdraws its claim. The listener hears no more. */
  void close();

  /**
   * What a connection asks for.
   *
   * @param mayPublish whether the user may publish, which exempts its records from their quota
   * @param seeks whether the client replaces the session's cursor
   */
  record Request(
      SessionKey key,
      boolean resume,
      boolean persistent,
      boolean keyGenerated,
      boolean mayPublish,
      boolean seeks) {
    public Request(SessionKey key, boolean resume, boolean persistent, boolean keyGenerated) {
      this(key, resume, persistent, keyGenerated, false, false);
    }
  }

  /**
   * A stored session.
   *
   * @param interrupted whether its last server stopped before the final write
   * @param acknowledged a reported cursor that supersedes the one in {@code content}, or empty
   */
  record Restored(SessionContent content, boolean interrupted, Frontier acknowledged) {}

  /** Gets one outcome of the claim, and after a grant at most one revocation. */
  interface Listener {
    /** {@code session} is null if the session is new. */
    void onGranted(@Nullable Restored session);

    /** Also ends a granted lease, if its server is being retired. A last write is allowed. */
    void onRefused(RefusalReason reason, String detail);

    /**
     * The session may be in use at {@code owner}, on another side of a split. In place of an owner
     * that is retired or in reach, this is one of its witnesses.
     */
    void onOwnerUnreachable(String owner);

    /** This server lacks messages that the session needs, and another may have them. */
    default void onHistoryMissing(HolderQueries.Result others) {
      onRefused(RefusalReason.CATCHING_UP, others.describeRemedy());
    }

    /** The history of another server begins after the stored cursor of this granted lease. */
    default void onCursorOutdated() {}

    /** The user's sessions are at their quota. */
    void onQuotaExceeded();

    /** A later connection has claimed the client identifier, and waits for {@link #release}. */
    void onRevoked();

    /**
     * Replaces the outcomes of all confirmations once a later lease may proceed. A last write is
     * allowed.
     */
    void onSuperseded();

    /**
     * Replaces the outcome of a write or confirmation for which the log has no space, or no witness
     * is in reach. A last write is allowed.
     */
    void onWriteFailed(RefusalReason reason, String detail);
  }
}
