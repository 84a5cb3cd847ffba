package io.meridel.services.durable;

import io.meridel.wire.Frontier;

/** The attachment for which a {@link DurableReader} reads. The defaults are those of a session. */
public interface ReaderAttachment {
  /**
   * Gets the reader's cursor if later messages are missing here. Returns whether the client is sent
   * elsewhere or has another error.
   */
  default boolean redirectClient(Frontier cursor) {
    return false;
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
