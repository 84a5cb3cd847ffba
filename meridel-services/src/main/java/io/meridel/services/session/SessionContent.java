package io.meridel.services.session;

/**
 * What a client protocol stores for one session. The node does not interpret the bytes.
 *
 * @param expirySeconds how long the session outlives its connection
 * @param subscriptions the part that rarely changes. In a write, empty means unchanged.
 * @param exchanges the part that every write replaces
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
public record SessionContent(long expirySeconds, byte[] subscriptions, byte[] exchanges) {
  static SessionContent createEmpty(long expirySeconds) {
    return new SessionContent(expirySeconds, new byte[0], new byte[0]);
  }

  /** Returns this content, with the subscriptions of {@code previous} if it omits its own. */
  public SessionContent mergeWith(SessionContent previous) {
    return subscriptions.length > 0
        ? this
        : new SessionContent(expirySeconds, previous.subscriptions, exchanges);
  }

  int computeBytes() {
    return subscriptions.length + exchanges.length;
  }
}
