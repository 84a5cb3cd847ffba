package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** A message between two servers. The protocol tolerates the loss of any frame. */
public sealed interface PeerFrame
    permits AdminFrame,
        CustodyFrame,
        LinkFrame,
        MembershipFrame,
        RangeFrame,
        RepairFrame,
        ReplicationFrame,
        RetainedFrame,
        RetentionFrame,
        RoutedFrame,
        SequencingFrame,
        DeliveryReport,
        StatusReport,
        SubscriptionFrame {
  Codec<PeerFrame> CODEC = Codec.derive(PeerFrame.class);

  /** A frame that needs no order, so that the transport may choose any connection of its lane. */
  interface Unordered {}

  /** Returns the bytes that follow the encoded fields, or the first of several parts, or null. */
  default @Nullable SharedBuffer getAttachment() {
    return null;
  }

  /** Returns the batch of a transfer, which is the frame's attachment, or null. */
  default @Nullable Batch getLiveBatch() {
    return null;
  }

  /** Returns a key. Only frames of one lane with equal keys must share a connection. */
  default long getOrderingKey() {
    return 0;
  }
}
