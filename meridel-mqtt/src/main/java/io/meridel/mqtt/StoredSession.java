package io.meridel.mqtt;

import io.meridel.protocol.Subscription.Start;
import io.meridel.services.session.ReadPosition;
import io.meridel.services.session.ReadPosition.RemovedFilters;
import io.meridel.services.session.SessionLease;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.message.MessageId;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log holds of a persistent session beside its filters. It names messages and has no
 * payloads. These declarations are a disk format.
 */
record StoredSession(
    Position position,
    Window window,
    Receipts receipts,
    Frontier dependencies,
    Retained retained,
    Names names,
    long positionGeneration,
    RemovedFilters removedFilters) {
  private static final Codec<StoredSession> CODEC = Codec.derive(StoredSession.class);
  private static final Codec<Prefix> PREFIX_CODEC = Codec.derive(Prefix.class);

  /** All that 0.2.0 stored. */
  record Prefix(Position position, Window window, Receipts receipts, Frontier dependencies) {}

  static StoredSession decode(byte[] bytes) {
    WireReader reader = new WireReader(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
    Prefix prefix = PREFIX_CODEC.read(reader);
    return reader.hasRemaining()
        ? CODEC.decode(bytes)
        : new StoredSession(
            prefix.position,
            prefix.window,
            prefix.receipts,
            prefix.dependencies,
            new Retained(
                true, PacketIdRange.EMPTY, List.of(), List.of(), List.of(), Frontier.EMPTY),
            Names.NONE,
            0,
            prefix.window.subscriptionChanged ? RemovedFilters.UNKNOWN : RemovedFilters.NONE);
  }

  static StoredSession restore(SessionLease.Restored session) {
    StoredSession stored = decode(session.content().exchanges());
    return session.acknowledged().isEmpty() ? stored : stored.advanceTo(session.acknowledged());
  }

  /** See {@link ReadPosition.Decoder}. */
  static @Nullable ReadPosition decodePosition(SessionLease.Restored session) {
    StoredSession stored = restore(session);
    boolean resends =
        stored.window.exchanges.stream().anyMatch(next -> next.stage == Stage.PUBLISH);
    TopicSubscriptions subscriptions = TopicSubscriptions.decode(session.content().subscriptions());
    List<String> filters = subscriptions.listStoredFilters();
    if (!resends && (filters.isEmpty() || stored.position.origin != Origin.CURSOR)) {
      return null;
    }
    return new ReadPosition(
        stored.positionGeneration,
        filters,
        subscriptions.getStartsByFilter(),
        resends ? stored.window.resendCursor : stored.position.cursor,
        resends ? stored.removedFilters : RemovedFilters.NONE);
  }

  byte[] encode() {
    return CODEC.encode(this);
  }

  /**
   * Where the messages that have no exchange yet begin.
   *
   * @param cursor valid for {@link Origin#CURSOR}
   * @param losses the values of {@code meridel-lost} for the next message
   */
  record Position(Origin origin, Frontier cursor, List<String> losses) {
    static Position of(Start start, List<String> losses) {
      return switch (start) {
        case Start.Latest _ -> new Position(Origin.LATEST, Frontier.EMPTY, losses);
        case Start.Earliest _ -> new Position(Origin.EARLIEST, Frontier.EMPTY, losses);
        case Start.After after -> new Position(Origin.CURSOR, after.cursor(), losses);
      };
    }

    Start toStart() {
      return switch (origin) {
        case LATEST -> new Start.Latest();
        case EARLIEST -> new Start.Earliest();
        case CURSOR -> new Start.After(cursor);
      };
    }
  }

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
   * @param nextId an id whose {@code high} half all producers of the session share
   * @param inherited unused since 0.3.0
   */
  record Receipts(MessageId nextId, boolean inherited, List<ReceiptRun> runs) {}

  /** The receipts of consecutive messages of one producer. */
  record ReceiptRun(MessageId firstId, List<Receipt> receipts) {}

  record Receipt(int packetId, long checksum) {}

  /**
   * The state of {@link RetainedReceipts}.
   *
   * @param older like {@code stored}, for some or none of {@code olderIds}
   * @param stored each has the difference from the previous packet identifier, and a short checksum
   * @param pending like {@code stored}, for the packets of the run that may have no copy, which
   *     replace {@code pendingToken}
   */
  record Retained(
      boolean incomplete,
      PacketIdRange olderIds,
      List<Receipt> older,
      List<Receipt> stored,
      List<Receipt> pending,
      Frontier pendingToken) {}

  /**
   * The named messages that the session has published with release 0.3.0.
   *
   * @param unstored unused since 0.4.0, like {@code unnumbered}
   */
  record Names(
      List<ProducerId> requested,
      List<NamedRange> inferred,
      List<Receipt> unstored,
      List<ProducerId> unnumbered) {
    static final Names NONE = new Names(List.of(), List.of(), List.of(), List.of());

    boolean containsMessage(long stream, MessageId id) {
      return NamedIds.isNamed(id.producer())
          && (requested.stream().anyMatch(name -> name.high() == id.producer().high())
              || inferred.stream().anyMatch(range -> range.containsMessage(stream, id)));
    }
  }

  record NamedRange(ProducerId name, long stream, long firstSequence, long lastSequence) {
    boolean containsMessage(long messageStream, MessageId id) {
      return stream == messageStream
          && name.high() == id.producer().high()
          && id.sequence() >= firstSequence
          && id.sequence() <= lastSequence;
    }
  }

  /** Consecutive packet identifiers, which may wrap around. */
  record PacketIdRange(int first, int count) {
    static final PacketIdRange EMPTY = new PacketIdRange(0, 0);

    private static final int ID_COUNT = 1 << 16;

    /** A client that counts its identifiers up is about to use the other half. */
    private static final int MAX_COUNT = ID_COUNT / 2;

    boolean contains(int packetId) {
      return Math.floorMod(packetId - first, ID_COUNT) < count;
    }

    /** Moves the nearer end to {@code packetId}, and the other as far as the limit requires. */
    PacketIdRange extendTo(int packetId) {
      if (count == 0) {
        return new PacketIdRange(packetId, 1);
      } else if (contains(packetId)) {
        return this;
      }
      int forwardCount = Math.floorMod(packetId - first, ID_COUNT) + 1;
      int backwardCount = Math.floorMod(first - packetId, ID_COUNT) + count;
      int newCount = Math.min(MAX_COUNT, Math.min(forwardCount, backwardCount));
      return new PacketIdRange(
          forwardCount <= backwardCount
              ? Math.floorMod(packetId + 1 - newCount, ID_COUNT)
              : packetId,
          newCount);
    }
  }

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
        dependencies,
        retained,
        names,
        positionGeneration,
        RemovedFilters.NONE);
  }
}
