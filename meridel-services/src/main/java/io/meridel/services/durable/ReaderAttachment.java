package io.meridel.services.durable;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import io.meridel.wire.peer.SubscriptionFrame.MatchStatus;
import java.util.function.Consumer;

/** The attachment for which a {@link DurableReader} reads. The defaults are those of a session. */
public interface ReaderAttachment {
  /**
   * Gets the reader's cursor if later messages are missing here. Returns whether the client is sent
   * elsewhere or has another error.
   */
  default boolean redirectClient(Frontier cursor) {
    return false;
  }

  /** Returns whether another copy has the next matches after {@code cursor}, which this skipped. */
  default boolean canFetchMatches(Frontier cursor) {
    return false;
  }

  /**
   * Passes {@code callback} the next of those matches, or a failure.
   *
   * @param previousQueryId that of the page that ended at {@code cursor}, or {@link Ids#NONE}
   */
  default void fetchMatches(Frontier cursor, long previousQueryId, Consumer<MatchPage> callback) {
    callback.accept(MatchPage.createFailure(Ids.NONE, MatchStatus.UNAVAILABLE));
  }

  /** Ends the attachment with an error that its client retries. */
  default void onFetchFailed() {}

  /**
   * Returns the copy's cursor if the client needs nothing before it, and otherwise an empty
   * frontier.
   */
  default Frontier findAcknowledgedCursor() {
    return Frontier.EMPTY;
  }

  /**
   * Returns the acknowledged cursor at which the attachment started, once the reader must no longer
   * wait for its delivery, and otherwise an empty frontier. The reader then starts at the first
   * unacknowledged message, and may repeat later ones that this cursor covers.
   */
  default Frontier getBypassedCursor() {
    return Frontier.EMPTY;
  }
}
