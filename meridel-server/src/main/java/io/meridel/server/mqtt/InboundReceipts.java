package io.meridel.server.mqtt;

import io.meridel.core.Publisher;
import io.meridel.core.session.SessionKey;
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
    MessageId id;

    /** Whether an earlier connection received the message, and this one has not published it. */
    boolean restored;

    /** Whether the message is published under properties that may prove to be the app's own. */
    boolean inferred;

    Publisher.@Nullable Stored stored;

    Receipt(MessageId id, long checksum) {
      this.id = id;
      this.checksum = checksum;
    }
  }

  private final Map<Integer, Receipt> unreleased = new LinkedHashMap<>();

  /** The checksums of the packets that an earlier connection may have stored under a name. */
  private final Map<Integer, Long> inferredChecksums = new LinkedHashMap<>();

  /** All unnamed producers of a session share {@code high}. */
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

  boolean isOwnProducer(ProducerId producer) {
    return producer.high() == nextId.producer().high();
  }

  boolean hasReceipt(int packetId) {
    return unreleased.containsKey(packetId);
  }

  /** Returns the first id of a new unnamed producer of the session. */
  MessageId generateFirstId() {
    return new MessageId(
        new ProducerId(nextId.producer().high(), ProducerId.generate(RANDOM).low()), 1);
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

  /** Returns whether a packet without a receipt may have a copy under its inferred name. */
  boolean mayHaveInferredCopy(int packetId, long checksum) {
    Long stored = inferredChecksums.get(packetId);
    return stored != null && stored == checksum;
  }

  /** Returns whether {@link #mayHaveInferredCopy} holds for any packet that is still to come. */
  boolean awaitsInferredResend() {
    return !inferredChecksums.isEmpty();
  }

  void put(int packetId, Receipt receipt) {
    inferredChecksums.remove(packetId);
    unreleased.put(packetId, receipt);
  }

  /** Handles PUBREL. Returns false if {@code packetId} is unknown. */
  boolean release(int packetId) {
    boolean inferred = inferredChecksums.remove(packetId) != null;
    return unreleased.remove(packetId) != null || inferred;
  }

  void removeIf(Predicate<Receipt> predicate) {
    unreleased.values().removeIf(predicate);
  }

  /**
   * A named producer's message has the same id at every server, so it needs no stored receipt. An
   * inferred name can stop counting, so its message has one once it is stored.
   */
  StoredSession.Receipts capture() {
    List<StoredSession.ReceiptRun> runs = new ArrayList<>();
    unreleased.forEach(
        (packetId, receipt) -> {
          if (!(isOwnProducer(receipt.id.producer())
              || receipt.restored
              || (receipt.inferred && receipt.stored != null))) {
            return;
          }
          StoredSession.ReceiptRun last = runs.isEmpty() ? null : runs.getLast();
          if (last == null || !advance(last.firstId(), last.receipts().size()).equals(receipt.id)) {
            runs.add(new StoredSession.ReceiptRun(receipt.id, new ArrayList<>()));
          }
          runs.getLast().receipts().add(new StoredSession.Receipt(packetId, receipt.checksum));
        });
    return new StoredSession.Receipts(nextId, false, runs);
  }

  /** Lists the packets for which {@link #mayHaveInferredCopy} holds at the next connection. */
  List<StoredSession.Receipt> captureInferred() {
    List<StoredSession.Receipt> unstored = new ArrayList<>();
    inferredChecksums.forEach(
        (packetId, checksum) -> unstored.add(new StoredSession.Receipt(packetId, checksum)));
    unreleased.forEach(
        (packetId, receipt) -> {
          if (receipt.inferred && receipt.stored == null && !isOwnProducer(receipt.id.producer())) {
            unstored.add(new StoredSession.Receipt(packetId, receipt.checksum));
          }
        });
    return unstored;
  }

  void restoreInferred(List<StoredSession.Receipt> unstored) {
    unstored.forEach(receipt -> inferredChecksums.put(receipt.packetId(), receipt.checksum()));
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
