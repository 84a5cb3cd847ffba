package io.meridel.mqtt;

import io.meridel.mqtt.InboundRun.PendingAck;
import io.meridel.mqtt.StoredSession.PacketIdRange;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages that a session's client may send again, by packet identifier.
 *
 * <p>A resend must not replace a successor of its first copy, and must replace what that copy would
 * have if there is none. So a persistent session stores the token that fixes what a run replaces
 * before the run's first copy exists, and has one such run in flight. A resend of an earlier run
 * needs no token, since its first copy is stored. A packet with no receipt has no copy.
 *
 * <p>No packet shows that a client has a PUBACK. A QoS 1 receipt ends once the client has sent
 * {@link #MIN_STORED_COUNT} later messages, and has kept sending new ones for a minute.
 */
final class RetainedReceipts {
  /** Exceeds the window of the stock clients that have one. */
  private static final int MIN_STORED_COUNT = 64;

  /** Older receipts become a range of identifiers, which bounds the size of a session. */
  private static final int MAX_STORED_COUNT = 256;

  /** Only a new message starts a generation, so a stall of any length counts as one. */
  private static final long GENERATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int GENERATION_COUNT = 3;

  /** A stored checksum takes two bytes. */
  private static final long CHECKSUM_MASK = (1 << 14) - 1;

  private record Entry(long checksum, int generation) {}

  /** From the oldest, like {@link #pending}. */
  private final LinkedHashMap<Integer, Entry> stored = new LinkedHashMap<>();

  private final Map<Integer, Entry> pending = new LinkedHashMap<>();

  /** For each generation from the oldest, the identifiers that were summarized since its start. */
  private final List<PacketIdRange> olderIds =
      new ArrayList<>(Collections.nCopies(GENERATION_COUNT, PacketIdRange.EMPTY));

  /** Only a connection's last write has these, so a crash leaves just the range. */
  private final BurstChecksums olderChecksums = new BurstChecksums();

  /** The restored receipts, from the oldest, that follow the last QoS 2 resend. */
  private final LinkedHashSet<Integer> restoredIds = new LinkedHashSet<>();

  /**
   * Accepts the identifier of a QoS 2 packet until its PUBREL. Such a receipt is never summarized.
   */
  private final IntPredicate isUnreleased;

  private Frontier pendingToken = Frontier.EMPTY;
  private int generation;
  private long generationStartNanos;
  private boolean qos2Resent;

  /** Whether the session began with this connection, and has recorded nothing. */
  private boolean created = true;

  /** Whether the client resends messages that precede the receipts. */
  private boolean incomplete;

  RetainedReceipts(IntPredicate isUnreleased, long nowNanos) {
    this.isUnreleased = isUnreleased;
    generationStartNanos = nowNanos;
  }

  /** Returns what the retransmission of a packet replaces, or null if it has no earlier copy. */
  @Nullable Frontier findFirstToken(int packetId, long checksum) {
    incomplete |= created;
    Entry entry = pending.get(packetId);
    if (entry != null) {
      return entry.checksum == (checksum & CHECKSUM_MASK) ? pendingToken : null;
    }
    entry = stored.get(packetId);
    boolean resent =
        entry != null
            ? entry.checksum == (checksum & CHECKSUM_MASK)
            : incomplete
                || (olderIds.getFirst().contains(packetId)
                    && !isUnreleased.test(packetId)
                    && olderChecksums.mayMatch(packetId, checksum & CHECKSUM_MASK));
    return resent ? Frontier.EMPTY : null;
  }

  /**
   * Returns the first QoS 2 packet that follows the stored copy of the resend {@code packetId}, and
   * that the client has neither resent nor released, or null.
   */
  @Nullable Integer findQos2Successor(int packetId) {
    if (pending.containsKey(packetId)) {
      return null;
    }
    boolean follows =
        !qos2Resent && !stored.containsKey(packetId) && olderIds.getFirst().contains(packetId);
    for (int id : restoredIds) {
      if (follows && isUnreleased.test(id)) {
        return id;
      }
      follows |= id == packetId;
    }
    return null;
  }

  /** Notes a QoS 2 resend. A client keeps the order, so it resends no earlier packet after that. */
  void markResent(int packetId) {
    while (restoredIds.contains(packetId)) {
      qos2Resent = true;
      restoredIds.removeFirst();
    }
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
        release(ack.packet().packetId());
        pending.put(
            ack.packet().packetId(), new Entry(ack.receipt().checksum & CHECKSUM_MASK, generation));
      }
    }
  }

  /** Notes that the recorded run is stored. */
  void completeRun() {
    stored.putAll(pending);
    pending.clear();
    pendingToken = Frontier.EMPTY;
    for (int packetId : listQos1IdsBeyond(MAX_STORED_COUNT)) {
      olderChecksums.addChecksum(
          packetId, Objects.requireNonNull(stored.remove(packetId)).checksum);
      olderIds.replaceAll(range -> range.extendTo(packetId));
    }
  }

  /** Notes that the client has sent a new message. */
  void expireReceipts(long nowNanos) {
    if (nowNanos - generationStartNanos < GENERATION_NANOS) {
      return;
    }
    generationStartNanos = nowNanos;
    generation++;
    olderIds.removeFirst();
    olderIds.add(PacketIdRange.EMPTY);
    for (int packetId : listQos1IdsBeyond(MIN_STORED_COUNT)) {
      if (generation - Objects.requireNonNull(stored.get(packetId)).generation
          >= GENERATION_COUNT) {
        release(packetId);
      }
    }
  }

  /** Notes that the client no longer resends the message that had {@code packetId}. */
  void release(int packetId) {
    stored.remove(packetId);
    pending.remove(packetId);
    restoredIds.remove(packetId);
  }

  StoredSession.Retained capture(boolean lastWrite) {
    Map<Integer, Entry> older = new LinkedHashMap<>();
    if (lastWrite) {
      olderChecksums.forEachChecksum(
          (packetId, checksum) -> older.put(packetId, new Entry(checksum, generation)));
      older.keySet().removeIf(packetId -> !olderIds.getFirst().contains(packetId));
    }
    return new StoredSession.Retained(
        incomplete,
        olderIds.getFirst(),
        encodeReceipts(older),
        encodeReceipts(stored),
        encodeReceipts(pending),
        pendingToken);
  }

  void restore(StoredSession.Retained retained) {
    created = false;
    incomplete = retained.incomplete();
    Collections.fill(olderIds, retained.olderIds());
    Map<Integer, Entry> older = new LinkedHashMap<>();
    decodeReceipts(retained.older(), older);
    older.forEach((packetId, entry) -> olderChecksums.addChecksum(packetId, entry.checksum));
    decodeReceipts(retained.stored(), stored);
    decodeReceipts(retained.pending(), pending);
    Stream.of(stored, pending).forEach(entries -> restoredIds.addAll(entries.keySet()));
    pendingToken = retained.pendingToken();
  }

  /** Lists the stored QoS 1 receipts, except for the last {@code count}. */
  private List<Integer> listQos1IdsBeyond(int count) {
    if (stored.size() <= count) {
      return List.of();
    }
    List<Integer> ids = stored.keySet().stream().filter(id -> !isUnreleased.test(id)).toList();
    return ids.subList(0, Math.max(0, ids.size() - count));
  }

  private static List<StoredSession.Receipt> encodeReceipts(Map<Integer, Entry> entries) {
    List<StoredSession.Receipt> receipts = new ArrayList<>(entries.size());
    int previousId = 0;
    for (Map.Entry<Integer, Entry> entry : entries.entrySet()) {
      int difference = Short.toUnsignedInt((short) (entry.getKey() - previousId));
      receipts.add(new StoredSession.Receipt(difference, entry.getValue().checksum));
      previousId = entry.getKey();
    }
    return receipts;
  }

  private void decodeReceipts(List<StoredSession.Receipt> receipts, Map<Integer, Entry> entries) {
    int packetId = 0;
    for (StoredSession.Receipt receipt : receipts) {
      packetId = Short.toUnsignedInt((short) (packetId + receipt.packetId()));
      entries.put(packetId, new Entry(receipt.checksum(), generation));
    }
  }
}
