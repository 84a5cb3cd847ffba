package io.meridel.wire.peer;

import io.meridel.wire.Tag;

/** A frame that opens or monitors a link. */
public sealed interface LinkFrame extends PeerFrame {
  /**
   * A heartbeat.
   *
   * @param echoMicros the receiver's last {@code sentMicros} plus the time since it arrived, or 0
   * @param queueDelayMillis the delay of the sender's task queue when the echoed ping arrived
   * @param required whether the sender needs this link, so that the receiver must keep answering
   * @param hearing whether the sender gets the receiver's pings
   * @param listed whether the sender's roster has or has had the receiver
   */
  @Tag(2)
  record Ping(
      long sentMicros,
      long echoMicros,
      int intervalMillis,
      int queueDelayMillis,
      boolean required,
      boolean hearing,
      boolean listed,
      ServerState state)
      implements LinkFrame {}

  /**
   * Confirms the next {@code byteCount} bytes of its connection's large {@link
   * PeerFrame#getLiveBatch live batches}. It ends at the transport.
   */
  @Tag(25)
  record Receipt(int byteCount) implements LinkFrame {}

  /** Has no effect but to open the connection for {@code key} before it is needed. */
  @Tag(24)
  record Preconnect(long key) implements LinkFrame {
    @Override
    public long getOrderingKey() {
      return key;
    }
  }
}
