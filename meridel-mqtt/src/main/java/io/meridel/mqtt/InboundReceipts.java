package io.meridel.mqtt;

import io.meridel.protocol.Publisher;
import io.meridel.services.session.SessionKey;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The QoS 2 messages from a client whose PUBREL has not arrived, by packet identifier.
 *
 * <p>A persistent session stores each one's message id before the message. Any server then
 * publishes a retransmission under the same id, and delivery removes the duplicate. The ids have a
 * producer of their own, whose numbers have no gaps because the client resends all that are
 * unacknowledged. Each connection starts a new producer, so no id can name two contents, whatever
 * the previous server did after the stored state.
 */
final class InboundReceipts {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One accepted message, which all its transmissions share. */
  static final class Receipt {
    final long checksum;
    final MessageId id;

    /** Whether an earlier connection received the message, and this one has not published it. */
    boolean restored;

    Publisher.@Nullable Stored stored;

    Receipt(MessageId id, long checksum) {
      this.id = id;
      this.checksum = checksum;
    }
  }

  private final Map<Integer, Receipt> unreleased = new LinkedHashMap<>();

  /** All producers of a session share {@code high}. */
  private MessageId nextId;

  /** The ids identify the client, also in its later sessions, as No Local requires. */
  InboundReceipts(SessionKey key) {
    ProducerId client = ProducerId.hashName("mqtt\0" + key.user() + "\0" + key.clientId());
    nextId = new MessageId(client, 1);
    resetProducer();
  }

  static MessageId advance(MessageId id, int count) {
    return new MessageId(id.producer(), id.sequence() + count);
  }

  long getClientHash() {
    return nextId.producer().high();
  }

  boolean isOwnProducer(ProducerId producer) {
    return producer.high() == getClientHash();
  }

  boolean hasReceipt(int packetId) {
    return unreleased.containsKey(packetId);
  }

  /** Returns the first id of a new producer of the session. */
  MessageId generateFirstId() {
    return new MessageId(new ProducerId(getClientHash(), ProducerId.generate(RANDOM).low()), 1);
  }

  /** Returns the id of a QoS 2 message that has no receipt. */
  MessageId assignId() {
    MessageId id = nextId;
    nextId = advance(id, 1);
    return id;
  }

  /** Starts a new producer, after which no id depends on a message that may not be stored. */
  void resetProducer() {
    nextId = generateFirstId();
  }

  /**
   * An unreleased identifier makes a packet a retransmission, whatever its DUP flag (MQTT 5,
   * section 4.3.3). A client that has lost its state may reuse one, so the content must match too.
   */
  @Nullable Receipt findRetransmitted(int packetId, long checksum) {
    Receipt receipt = unreleased.get(packetId);
    return receipt != null && receipt.checksum == checksum ? receipt : null;
  }

  void put(int packetId, Receipt receipt) {
    unreleased.put(packetId, receipt);
  }

  /** Handles PUBREL. Returns false if {@code packetId} is unknown. */
  boolean release(int packetId) {

    return unreleased.remove(packetId) != null;
  }

  void removeIf(Predicate<Receipt> predicate) {
    unreleased.values().removeIf(predicate);
  }

  StoredSession.Receipts capture() {
    List<StoredSession.ReceiptRun> runs = new ArrayList<>();
    unreleased.forEach(
        (packetId, receipt) -> {
          StoredSession.ReceiptRun last = runs.isEmpty() ? null : runs.getLast();
          if (last == null || !advance(last.firstId(), last.receipts().size()).equals(receipt.id)) {
            runs.add(new StoredSession.ReceiptRun(receipt.id, new ArrayList<>()));
          }
          runs.getLast().receipts().add(new StoredSession.Receipt(packetId, receipt.checksum));
        });
    return new StoredSession.Receipts(nextId, false, runs);
  }

  void restore(StoredSession.Receipts stored) {
    nextId = stored.nextId();
    resetProducer();
    for (StoredSession.ReceiptRun run : stored.runs()) {
      MessageId id = run.firstId();
      for (StoredSession.Receipt next : run.receipts()) {
        Receipt receipt = new Receipt(id, next.checksum());
        receipt.restored = true;
        unreleased.put(next.packetId(), receipt);
        id = advance(id, 1);
      }
    }
  }
}
