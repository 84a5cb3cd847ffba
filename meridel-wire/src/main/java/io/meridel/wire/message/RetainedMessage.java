package io.meridel.wire.message;

import io.meridel.wire.Frontier;
import java.util.Comparator;

/**
 * One value of a subject in the retained state. Its arrays are never modified.
 *
 * @param origin the batch of the message's first copy by {@link #ACCEPTANCE_ORDER}
 * @param streamSequence the sequence number of that copy
 * @param otherCopies the first copy in each other stream, after resends
 * @param deliveryRank ascends in a causal order of the state's messages. It differs between
 *     servers.
 * @param user the authenticated publisher, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record RetainedMessage(
    String subject,
    MessageId id,
    Origin origin,
    long streamSequence,
    Frontier otherCopies,
    long deliveryRank,
    byte[] encodedHeaders,
    byte[] payload,
    String user) {
  /** A total order that depends only on stored data, so all servers agree on it. */
  public static final Comparator<RetainedMessage> ACCEPTANCE_ORDER =
      Comparator.<RetainedMessage>comparingLong(message -> message.origin.timestampMillis)
          .thenComparingLong(message -> message.origin.stream)
          .thenComparingLong(RetainedMessage::streamSequence);

  /** The heap that a message's objects and its tree node take. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int FRONTIER_ENTRY_BYTES = 2 * Long.BYTES;

  /** What the messages of one batch share. */
  public record Origin(long stream, String site, Frontier dependencies, long timestampMillis) {}

  /** Returns what a message counts against the quota, apart from its token. */
  public static long computeBytes(String subject, int headersBytes, int payloadBytes) {
    return (long) OVERHEAD_BYTES + subject.length() + headersBytes + payloadBytes;
  }

  public long computeBytes() {
    return computeBytes(subject, encodedHeaders.length, payload.length)
        + (long) FRONTIER_ENTRY_BYTES * origin.dependencies.size();
  }

  public Frontier computeToken() {
    return origin.dependencies.advance(origin.stream, streamSequence);
  }

  /** Returns this message with one more copy, which is later than any other in its stream. */
  public RetainedMessage addCopy(RetainedMessage copy) {
    if (copy.origin.stream == origin.stream || otherCopies.get(copy.origin.stream) > 0) {
      return this;
    }
    boolean earlier = ACCEPTANCE_ORDER.compare(copy, this) < 0;
    RetainedMessage first = earlier ? copy : this;
    RetainedMessage other = earlier ? this : copy;
    return new RetainedMessage(
        subject,
        id,
        first.origin,
        first.streamSequence,
        otherCopies.advance(other.origin.stream, other.streamSequence),
        deliveryRank,
        encodedHeaders,
        payload,
        user);
  }
}
