package io.meridel.mqtt;

import io.meridel.server.session.Delivery;
import io.meridel.server.session.Quota;
import io.meridel.wire.message.MessageId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Accounts for all that MQTT connections have not yet passed to their sockets. A waiting message is
 * kept and charged once, however many subscribers have read it from the log. Thread-safe.
 */
final class UnsentMemory {
  /** What each subscriber needs for a waiting message, beside the shared content. */
  private static final int REFERENCE_BYTES = 128;

  private record Shared(Delivery.Message message, int referenceCount) {}

  final Quota quota;
  private final Map<MessageId, Shared> messagesById = new ConcurrentHashMap<>();

  UnsentMemory(long limitBytes) {
    quota = new Quota("bytes that are not yet sent to MQTT clients", limitBytes);
  }

  /** Returns the shared copy of {@code message}, which the caller keeps in place of its own. */
  Delivery.Message retain(Delivery.Message message) {
    Shared shared =
        messagesById.merge(
            message.id(),
            new Shared(message, 1),
            (first, _) -> new Shared(first.message, first.referenceCount + 1));
    quota.charge(REFERENCE_BYTES + (shared.referenceCount == 1 ? message.computeBytes() : 0L));
    return shared.message;
  }

  void release(Delivery.Message message) {
    Shared remaining =
        messagesById.computeIfPresent(
            message.id(),
            (_, shared) ->
                shared.referenceCount == 1 ? null : new Shared(message, shared.referenceCount - 1));
    quota.release(REFERENCE_BYTES + (remaining == null ? message.computeBytes() : 0L));
  }
}
