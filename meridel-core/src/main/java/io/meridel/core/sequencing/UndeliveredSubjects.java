package io.meridel.core.sequencing;

import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedBlocks;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The retained values that this server has stored in side streams and not delivered, by subject.
 *
 * <p>Only a deletion follows them: it would leave no trace otherwise, while a value stays beside
 * them like one from the other side of a split. So a held value delays only the producers that
 * delete it.
 */
final class UndeliveredSubjects {
  /** Bounds the heap to about 6 MiB. Further held subjects share the bits of a filter. */
  private static final int MAX_ENTRIES = 1 << 16;

  private static final int FILTER_BITS = 1 << 24;

  private final class StreamValues {
    /** In ascending order of the sequence numbers. */
    final LinkedHashMap<Long, Long> sequencesBySubject = new LinkedHashMap<>();

    long lastUnlistedSequence;

    /** What the stream waited for at the start of {@link #orphanCheck}. */
    DeliveryRule.@Nullable BlockReason missingMessage;

    HistoryChecks.@Nullable Check orphanCheck;

    long findLastSequence(long subjectHash) {
      return !RetainedBlocks.isDeletion(subjectHash)
          ? 0
          : Math.max(
              unlistedSubjects.get(computeFilterIndex(subjectHash)) ? lastUnlistedSequence : 0,
              sequencesBySubject.getOrDefault(RetainedBlocks.toValueHash(subjectHash), 0L));
    }
  }

  private final Log log;
  private final StreamTable streams;
  private final Map<Long, StreamValues> valuesByStream = new LinkedHashMap<>();
  private final HistoryChecks historyChecks;
  private final PredecessorAvailability availability;
  private BitSet unlistedSubjects = new BitSet(0);
  private int entryCount;

  UndeliveredSubjects(
      Log log,
      StreamTable streams,
      HistoryChecks historyChecks,
      PredecessorAvailability availability) {
    this.historyChecks = historyChecks;
    this.availability = availability;
    this.log = log;
    this.streams = streams;
  }

  /** Adds the retained messages of a run that ends at {@code lastSequence} of {@code stream}. */
  void addRun(long stream, long lastSequence, List<Long> subjectHashes) {
    StreamValues values = valuesByStream.computeIfAbsent(stream, _ -> new StreamValues());
    for (long hash : subjectHashes) {
      if (RetainedBlocks.isDeletion(hash)) {
        continue;
      }
      Long previous = values.sequencesBySubject.get(hash);
      if (previous != null) {
        values.sequencesBySubject.putLast(hash, Math.max(previous, lastSequence));
      } else if (entryCount < MAX_ENTRIES) {
        values.sequencesBySubject.putLast(hash, lastSequence);
        entryCount++;
      } else {
        unlistedSubjects.set(computeFilterIndex(hash));
        values.lastUnlistedSequence = Math.max(values.lastUnlistedSequence, lastSequence);
      }
    }
  }

  /**
   * Returns what {@code known} lacks of the values that messages with {@code subjectHashes} follow.
   */
  Frontier findTokens(Collection<Long> subjectHashes, Frontier known) {
    Frontier tokens = Frontier.EMPTY;
    if (subjectHashes.isEmpty()) {
      return tokens;
    }
    for (Map.Entry<Long, StreamValues> entry : valuesByStream.entrySet()) {
      long sequence =
          subjectHashes.stream().mapToLong(entry.getValue()::findLastSequence).max().orElse(0);
      if (sequence > Math.max(known.get(entry.getKey()), streams.get(entry.getKey()).getDelivered())
          && !isOrphaned(entry.getKey(), entry.getValue())) {
        tokens = tokens.join(readToken(entry.getKey(), sequence));
      }
    }
    return tokens;
  }

  void tick() {
    valuesByStream.entrySet().removeIf(entry -> removeDelivered(entry.getKey(), entry.getValue()));
    if (valuesByStream.isEmpty() && !unlistedSubjects.isEmpty()) {
      unlistedSubjects = new BitSet(0);
    }
    if (!valuesByStream.isEmpty()
        && historyChecks.countAbsent() <= HistoryChecks.MAX_SILENT_SERVERS) {
      valuesByStream.forEach(this::updateOrphanCheck);
    }
  }

  /**
   * Returns whether all servers have answered without the message that {@code stream} waits for.
   */
  private boolean isOrphaned(long stream, StreamValues values) {
    return values.orphanCheck != null
        && values.orphanCheck.hasPassed(HistoryChecks.MAX_SILENT_SERVERS)
        && Objects.equals(values.missingMessage, availability.findMissingMessage(stream));
  }

  private void updateOrphanCheck(long stream, StreamValues values) {
    if ((values.orphanCheck != null && !values.orphanCheck.isDone())
        || isOrphaned(stream, values)) {
      return;
    }
    values.missingMessage = availability.findMissingMessage(stream);
    values.orphanCheck =
        values.missingMessage == null
            ? null
            : historyChecks.startCheck(HistoryChecks.MAX_SILENT_SERVERS, () -> {});
  }

  private static int computeFilterIndex(long subjectHash) {
    return (int) ((subjectHash >>> 1) % FILTER_BITS);
  }

  /** Returns whether nothing of {@code stream} remains. */
  private boolean removeDelivered(long stream, StreamValues values) {
    long delivered = streams.get(stream).getDelivered();
    LinkedHashMap<Long, Long> sequences = values.sequencesBySubject;
    while (!sequences.isEmpty() && sequences.firstEntry().getValue() <= delivered) {
      sequences.pollFirstEntry();
      entryCount--;
    }
    return sequences.isEmpty() && values.lastUnlistedSequence <= delivered;
  }

  /** The position alone orders the delivery while the batch has not arrived. */
  private Frontier readToken(long stream, long sequence) {
    BatchLocation location = log.findBatch(stream, sequence);
    BatchHeader header = location == null ? null : log.readHeader(location);
    return header == null ? Frontier.of(stream, sequence) : header.getToken(sequence);
  }
}
