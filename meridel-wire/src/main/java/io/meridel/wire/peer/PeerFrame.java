package io.meridel.wire.peer;

import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** A message between two servers. The protocol tolerates the loss of any frame. */
public sealed interface PeerFrame
    permits AdminFrame,
        CustodyFrame,
        LinkFrame,
        MembershipFrame,
        RepairFrame,
        ReplicationFrame,
        RetainedFrame,
        RetentionFrame,
        RoutedFrame,
        SequencingFrame,
        StatusReport,
        SubscriptionFrame {
  Codec<PeerFrame> CODEC = Codec.derive(PeerFrame.class);

  /** Returns the bytes that follow the encoded fields, which a queue must retain, or null. */
  default @Nullable SharedBuffer getAttachment() {
    return null;
  }

  /** Returns a key. Only frames of one lane with equal keys must share a connection. */
  default long getOrderingKey() {
    return 0;
  }
}
