package io.meridel.server.mqtt;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import java.util.List;

/**
 * What the log holds of a persistent session beside its filters. It names messages and has no
 * payloads. These declarations are a disk format.
 */
record StoredSession(Position position, Window window, Receipts receipts, Frontier dependencies) {
  static final Codec<StoredSession> CODEC = Codec.derive(StoredSession.class);

  /**
   * Where the messages that have no exchange yet begin.
   *
   * @param cursor valid for {@link Origin#CURSOR}
   * @param losses the values of {@code lost} for the next message
   */
  record Position(Origin origin, Frontier cursor, List<String> losses) {}

  /** A session has no cursor while it has no filter. */
  enum Origin {
    LATEST,
    EARLIEST,
    CURSOR
  }

  /**
   * The exchanges of the messages to the client, from the oldest unfinished one.
   *
   * @param resendCursor precedes every message that must be sent again
   * @param subscriptionChanged whether the session's filters may no longer match such a message
   */
  record Window(
      int lastPacketId,
      Frontier resendCursor,
      boolean subscriptionChanged,
      List<Exchange> exchanges) {}

  record Exchange(int packetId, int qos, Stage stage, MessageId id, List<String> losses) {}

  /** What the next connection sends for an exchange. */
  enum Stage {
    PUBLISH,
    RELEASE,
    NOTHING
  }

  /**
   * The QoS 2 messages from the client whose PUBREL has not arrived.
   *
   * @param nextId an id whose {@code high} half all unnamed producers of the session share
   * @param inherited unused since 0.3.0
   */
  record Receipts(MessageId nextId, boolean inherited, List<ReceiptRun> runs) {}

  /** The receipts of consecutive messages of one producer. */
  record ReceiptRun(MessageId firstId, List<Receipt> receipts) {}

  record Receipt(int packetId, long checksum) {}

  /** Applies a later report that the client has acknowledged all up to {@code cursor}. */
  StoredSession advanceTo(Frontier cursor) {
    return new StoredSession(
        new Position(Origin.CURSOR, cursor, position.losses),
        new Window(
            window.lastPacketId,
            Frontier.EMPTY,
            false,
            window.exchanges.stream().filter(next -> next.stage == Stage.RELEASE).toList()),
        receipts,
        dependencies);
  }
}
