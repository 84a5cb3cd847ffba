package io.meridel.core.sequencing;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells whose messages the undelivered batches of the side streams have, from their headers. All
 * ids of a name share their high half, which stands for the producer here.
 */
final class HeldNames {
  private static final int MAX_HEADER_READS_PER_CALL = 256;

  /**
   * The messages of one name in one stream.
   *
   * @param firstSequence the start of the first batch that has one, in the stream
   * @param lastSequence the end of the last such batch
   * @param firstNumber the lowest of the producer's numbers
   * @param undigested whether any of them has no digest
   */
  record Span(
      long stream,
      long firstSequence,
      long lastSequence,
      long firstNumber,
      long lastNumber,
      boolean undigested) {
    Span extend(Span later) {
      return new Span(
          stream,
          firstSequence,
          later.lastSequence,
          Math.min(firstNumber, later.firstNumber),
          Math.max(lastNumber, later.lastNumber),
          undigested || later.undigested);
    }
  }

  /** The headers of one stream that were read. */
  private static final class Scan {
    long lastSequence;
    final Map<Long, Span> spansByName = new HashMap<>();

    @Nullable Span findUndelivered(StreamState stream, ProducerId producer) {
      Span span = spansByName.get(producer.high());
      return span != null && span.lastSequence > stream.getDeliveryAppended() ? span : null;
    }
  }

  private final Log log;
  private final StreamTable streams;
  private final Map<StreamState, Scan> scans = new HashMap<>();
  private int remainingReadCount;

  HeldNames(Log log, StreamTable streams) {
    this.log = log;
    this.streams = streams;
  }

  /** A batch that is not received, or whose header is not read yet, may be of any producer. */
  boolean mayContain(ProducerId producer) {
    startCall();
    for (StreamState stream : streams.getUndelivered()) {
      if (isHeld(stream)) {
        Scan scan = scans.computeIfAbsent(stream, _ -> new Scan());
        if (!readHeaders(stream, scan) || scan.findUndelivered(stream, producer) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the held messages of {@code producer} that are readable here, by ascending numbers, or
   * null if another call must read further headers.
   */
  @Nullable List<Span> findSpans(ProducerId producer) {
    startCall();
    List<Span> spans = new ArrayList<>();
    for (StreamState stream : streams.getUndelivered()) {
      if (isHeld(stream)) {
        Scan scan = scans.computeIfAbsent(stream, _ -> new Scan());
        if (!readHeaders(stream, scan) && remainingReadCount <= 0) {
          return null;
        }
        Optional.ofNullable(scan.findUndelivered(stream, producer)).ifPresent(spans::add);
      }
    }
    spans.sort(Comparator.comparingLong(Span::firstNumber));
    return spans;
  }

  /** Returns the token of the end of {@code span}, which is empty if its batch is unreadable. */
  Frontier readToken(Span span) {
    BatchHeader header = readHeader(span.stream(), span.lastSequence());
    return header == null ? Frontier.EMPTY : header.getToken(span.lastSequence());
  }

  private void startCall() {
    scans.keySet().removeIf(stream -> !isHeld(stream));
    remainingReadCount = MAX_HEADER_READS_PER_CALL;
  }

  private @Nullable BatchHeader readHeader(long stream, long sequence) {
    BatchLocation location = log.findBatch(stream, sequence);
    return location == null ? null : log.readHeader(location);
  }

  /** Returns whether {@code scan} has reached the last known message. */
  private boolean readHeaders(StreamState stream, Scan scan) {
    scan.lastSequence = Math.max(scan.lastSequence, stream.getDeliveryAppended());
    while (scan.lastSequence < stream.getKnown() && remainingReadCount > 0) {
      BatchHeader header = readHeader(stream.getId(), scan.lastSequence + 1);
      if (header == null) {
        return false;
      }
      remainingReadCount--;
      scan.lastSequence = header.computeLastSequence();
      for (ProducerRun run : header.runs()) {
        scan.spansByName.merge(
            run.producer().high(),
            new Span(
                stream.getId(),
                header.firstSequence(),
                scan.lastSequence,
                run.firstSequence(),
                run.getLastSequence(),
                !NamedIds.isNamed(run.producer())),
            Span::extend);
      }
    }
    return scan.lastSequence >= stream.getKnown();
  }

  private static boolean isHeld(StreamState stream) {
    return stream.isSideStream() && stream.getDeliveryAppended() < stream.getKnown();
  }
}
