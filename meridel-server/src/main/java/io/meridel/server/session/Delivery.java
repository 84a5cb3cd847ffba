package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageId;
import java.util.List;

/** One step of a subscription, on its way from the node to a client. */
public sealed interface Delivery {
  /** The memory that a delivery or a matched message occupies apart from its content. */
  int OVERHEAD_BYTES = 256;

  /** Returns about the memory that this delivery keeps alive. */
  default int computeBytes() {
    return OVERHEAD_BYTES;
  }

  /** Releases the buffer that this delivery retains, if any. */
  default void release() {}

  /**
   * The subscription is open and starts after {@code cursor}. Only {@link Waiting} can precede
   * this.
   */
  record Opened(Frontier cursor) implements Delivery {}

  /** The messages of {@code range}, with the retained batch that contains them. */
  record WholeBatch(Subscription.Messages range, Batch batch) implements Delivery {
    @Override
    public int computeBytes() {
      return OVERHEAD_BYTES + batch.bytes().size();
    }

    @Override
    public void release() {
      batch.bytes().release();
    }
  }

  /** The messages of {@code range} that match a subscriber's filters, in ascending order. */
  record Selection(Subscription.Messages range, BatchHeader header, List<Message> messages)
      implements Delivery {
    @Override
    public int computeBytes() {
      int bytes = OVERHEAD_BYTES;
      for (Message message : messages) {
        bytes += message.computeBytes();
      }
      return bytes;
    }

    /** Returns whether the messages are delivered outside the view that they were sent in. */
    public boolean isRecovered() {
      return header.viewId() != range.viewId() && header.viewId() != range.nextViewId();
    }
  }

  /** A view change. */
  record View(Subscription.ViewChange change) implements Delivery {}

  /** Messages that an operator declared lost. */
  record Lost(Subscription.Lost loss) implements Delivery {}

  /** The cursor passed messages that do not match. */
  record Progress(Frontier cursor) implements Delivery {}

  /**
   * The server has not delivered all of the start cursor, or has done so now if {@code reason} is
   * empty.
   */
  record Waiting(String reason) implements Delivery {}

  /** The last delivery of a subscription that cannot continue. */
  record Failure(SessionException cause) implements Delivery {
    static Failure createUndecodable(MalformedDataException error) {
      return new Failure(
          new SessionException(
              ErrorCode.INTERNAL_ERROR, "cannot decode a stored batch: " + error.getMessage()));
    }
  }

  /**
   * A matched message. It is a copy on the heap that all its subscribers share, so a slow one keeps
   * only its own messages alive and not their batches.
   *
   * @param user the authenticated publisher, or empty
   */
  @SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
  record Message(
      long streamSequence,
      MessageId id,
      String subject,
      byte[] encodedHeaders,
      byte[] payload,
      String user) {
    public int computeBytes() {
      return OVERHEAD_BYTES + subject.length() + encodedHeaders.length + payload.length;
    }
  }

  /** Returns the cursor after the last message of {@code range}. */
  static Frontier computeCursorAfter(Subscription.Messages range) {
    return range.cursorBefore().advance(range.stream(), range.firstSequence() + range.count() - 1);
  }
}
