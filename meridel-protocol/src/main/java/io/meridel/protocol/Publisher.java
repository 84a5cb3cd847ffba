package io.meridel.protocol;

import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One producer's session at its accepting server. The first run may start at any sequence number,
 * and each later run continues the previous one. Outcomes arrive in the same order.
 */
public interface Publisher {
  /**
   * Publishes {@code count} messages. The caller bounds the bytes that have no outcome yet.
   *
   * @param token the messages' causal predecessors. In a session's first run it includes the token
   *     of the producer's last acknowledged message.
   * @param block a validated, uncompressed message block, which is opaque to the node. One with
   *     retained messages is in an envelope of {@code RetainedBlocks}.
   */
  void publish(long firstSequence, int count, Frontier token, SharedBuffer block);

  /** Ends the session. Runs without an outcome may still be delivered. */
  void close();

  /** Receives outcomes. */
  interface Listener {
    void onStored(Stored stored);

    /**
     * This session appended nothing from {@code firstSequence} on and ignores further runs. It is
     * reported at once; earlier runs still get their outcomes. Only the client knows whether
     * another session has transmitted the same messages, which makes their outcome unknown.
     */
    void onRefused(long firstSequence, RefusalReason reason);

    /**
     * The server is working on the session's runs, so its client need not fail over. It repeats
     * this several times a second while outcomes are late.
     *
     * @param windowBytes the most that should lack an outcome while runs wait for admission, else 0
     */
    default void onWaiting(int windowBytes) {}

    /**
     * Returns whether the client states that the token of the session's first run covers the
     * producer's previous message. No server can verify that while the message is unreachable.
     */
    default boolean isPredecessorInToken() {
      return false;
    }

    /**
     * Returns the servers whose deliveries the first run must follow, although its token may not.
     */
    default PreviousServers getPreviousServers() {
      return PreviousServers.NONE;
    }

    /** Returns the authenticated user that subscribers see, or an empty string. */
    default String getUser() {
      return "";
    }

    /** Returns the fence of a producer whose client resends under new ids, or null. */
    default @Nullable Fence getFence() {
      return null;
    }

    /** Returns whether a drain lets the runs pass, since no other server could take them. */
    default boolean isExemptFromDrain() {
      return false;
    }

    /** Returns the token of the client's last outcome before this session, or an empty one. */
    default Frontier getPreviousOutcomeToken() {
      return Frontier.EMPTY;
    }

    /** Returns whether the outcome of a resend waits for {@link Stored#firstCopies}. */
    default boolean needsFirstCopies() {
      return true;
    }

    /** Returns how long a run waits for admission before it is refused as overloaded. */
    default long getAdmissionTimeoutMicros() {
      return 2_000_000;
    }
  }

  /**
   * One run is on two disks. This copy of its message at index {@code i} has the token {@code
   * dependencies.advance(stream, streamSequence + i)}, which the producer's next run must follow.
   *
   * @param storedOn the names of the two servers
   * @param held whether the run waits for predecessors that are unreachable
   * @param firstCopies the delivered copies of its messages that precede this one, and follow the
   *     client's previous outcome
   */
  record Stored(
      ProducerRun run,
      long stream,
      long streamSequence,
      Frontier dependencies,
      List<String> storedOn,
      boolean held,
      List<FirstCopy> firstCopies) {
    /** Returns the token that the app gets for the message with the number {@code sequence}. */
    public Frontier getToken(long sequence) {
      return FirstCopy.selectToken(
          firstCopies,
          sequence,
          dependencies.advance(stream, streamSequence + sequence - firstSequence()));
    }

    /** Returns the token that the app gets for the run's last message. */
    public Frontier getLastToken() {
      return getToken(run.getLastSequence());
    }

    public Stored withFirstCopies(List<FirstCopy> copies) {
      return copies.equals(firstCopies)
          ? this
          : new Stored(run, stream, streamSequence, dependencies, storedOn, held, copies);
    }

    public long firstSequence() {
      return run.firstSequence();
    }

    public int count() {
      return run.count();
    }
  }

  /**
   * Keeps a producer's runs from being stored after their client has continued elsewhere. They go
   * to another server's stream where there is one, and each new route needs a confirmation.
   */
  interface Fence {
    /** Passes true to {@code onResult} in a later call, or false if the runs must be refused. */
    void confirmRoute(Consumer<Boolean> onResult);
  }
}
