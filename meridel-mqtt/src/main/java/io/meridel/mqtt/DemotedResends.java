package io.meridel.mqtt;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The retained QoS 1 resends of one connection that are stored as ordinary messages.
 *
 * <p>A QoS 2 message is not stored again, so a second retained copy of an earlier message would
 * undo it. The client's answer for that QoS 2 message shows what the resend was. If it sends the
 * message again, the resend was a duplicate. If it sends PUBREL, it had the earlier PUBACK, and the
 * resend was an equal new message, which must still be retained.
 */
final class DemotedResends {
  /** A client that has done neither by then has lost its state, so its resends were new too. */
  static final long TIMEOUT_MILLIS = 5_000;

  /** Further resends stay retained. */
  private static final int MAX_BYTES = 128 << 10;

  private record Entry(Publication message, int successorId) {}

  private final Map<ByteBuffer, Entry> entriesBySubject = new LinkedHashMap<>();
  private long addedBytes;

  /**
   * Keeps a copy of {@code message}, whose first copy precedes the QoS 2 packet {@code
   * successorId}. Returns false if the memory for that is used up.
   */
  boolean tryAdd(Publication message, int successorId) {
    if (addedBytes + message.computeBlockBytes() > MAX_BYTES) {
      return false;
    }
    addedBytes += message.computeBlockBytes();
    entriesBySubject.put(
        ByteBuffer.wrap(message.subject()), new Entry(message.copyPayload(), successorId));
    return true;
  }

  /** Notes a later retained message for {@code subject}. */
  void removeSubject(byte[] subject) {
    entriesBySubject.remove(ByteBuffer.wrap(subject));
  }

  /** Notes that the client has resent a QoS 2 message behind all of them. */
  void clear() {
    entriesBySubject.clear();
  }

  /** Removes and returns the messages whose first copies precede {@code successorId}. */
  List<Publication> pollMessages(int successorId) {
    List<Publication> messages =
        entriesBySubject.values().stream()
            .filter(entry -> entry.successorId == successorId)
            .map(Entry::message)
            .toList();
    messages.forEach(message -> removeSubject(message.subject()));
    return messages;
  }
}
