package io.meridel.server.mqtt;

import io.meridel.server.mqtt.InboundRun.PendingAck;
import io.meridel.server.mqtt.StoredSession.PacketIdRange;
import io.meridel.wire.Frontier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages that a session's client may send again, by packet identifier.
 *
 * <p>A resend must not replace a successor of its first copy, and must replace what that copy would
 * have if there is none. So a persistent session stores the token that fixes what a run replaces
 * before the run's first copy exists, and has one such run in flight. A resend of an earlier run
 * needs no token, since its first copy is stored. A packet with no receipt has no copy.
 */
final class RetainedReceipts {
  /**
   * No packet shows that a client has a PUBACK, so older receipts become a range of identifiers.
   */
  private static final int MAX_STORED_COUNT = 16;

  private final LinkedHashMap<Integer, Long> storedChecksums = new LinkedHashMap<>();
  private final Map<Integer, Long> pendingChecksums = new LinkedHashMap<>();

  /**
   * Accepts the identifier of a QoS 2 packet until its PUBREL. Such a receipt is never summarized.
   */
  private final IntPredicate isUnreleased;

  private Frontier pendingToken = Frontier.EMPTY;
  private PacketIdRange olderIds = PacketIdRange.EMPTY;

  /** Whether the session began with this connection, and has recorded nothing. */
  private boolean created = true;

  /** Whether the client resends messages that precede the receipts. */
  private boolean incomplete;

  RetainedReceipts(IntPredicate isUnreleased) {
    this.isUnreleased = isUnreleased;
  }

  /** Returns what the retransmission of a packet replaces, or null if it has no earlier copy. */
  @Nullable Frontier findFirstToken(int packetId, long checksum) {
    incomplete |= created;
    Long pending = pendingChecksums.get(packetId);
    if (pending != null) {
      return pending == checksum ? pendingToken : null;
    }
    Long stored = storedChecksums.get(packetId);
    boolean resent =
        stored != null
            ? stored == checksum
            : incomplete || (olderIds.contains(packetId) && !isUnreleased.test(packetId));
    return resent ? Frontier.EMPTY : null;
  }

  /** Returns whether a packet may have a copy although the session has no receipt of any kind. */
  boolean isIncomplete() {
    return created || incomplete;
  }

  /** Records a new run. All earlier ones are stored, or the client has given them up. */
  void recordRun(Frontier token, List<PendingAck> acks) {
    completeRun();
    created = false;
    incomplete = false;
    pendingToken = token;
    for (PendingAck ack : acks) {
      if (ack.packet().retained()) {
        storedChecksums.remove(ack.packet().packetId());
        pendingChecksums.put(ack.packet().packetId(), ack.receipt().checksum);
      }
    }
  }

  /** Notes that the recorded run is stored. */
  void completeRun() {
    storedChecksums.putAll(pendingChecksums);
    pendingChecksums.clear();
    pendingToken = Frontier.EMPTY;
    List<Integer> qos1Ids =
        storedChecksums.keySet().stream().filter(id -> !isUnreleased.test(id)).toList();
    for (int packetId : qos1Ids.subList(0, Math.max(0, qos1Ids.size() - MAX_STORED_COUNT))) {
      storedChecksums.remove(packetId);
      olderIds = olderIds.extendTo(packetId);
    }
  }

  /** Notes that the client no longer resends the message that had {@code packetId}. */
  void release(int packetId) {
    storedChecksums.remove(packetId);
    pendingChecksums.remove(packetId);
  }

  StoredSession.Retained capture() {
    return new StoredSession.Retained(
        incomplete,
        olderIds,
        listReceipts(storedChecksums),
        listReceipts(pendingChecksums),
        pendingToken);
  }

  void restore(StoredSession.Retained retained) {
    created = false;
    incomplete = retained.incomplete();
    olderIds = retained.olderIds();
    retained.stored().forEach(next -> storedChecksums.put(next.packetId(), next.checksum()));
    retained.pending().forEach(next -> pendingChecksums.put(next.packetId(), next.checksum()));
    pendingToken = retained.pendingToken();
  }

  private static List<StoredSession.Receipt> listReceipts(Map<Integer, Long> checksums) {
    return checksums.entrySet().stream()
        .map(entry -> new StoredSession.Receipt(entry.getKey(), entry.getValue()))
        .toList();
  }
}
