package io.meridel.core.sequencing;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ProducerId;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells whose messages the undelivered batches of the side streams have, from their headers. All
 * ids of a name share their high half, which stands for the producer here.
 */
final class HeldNames {
  private static final int MAX_HEADER_READS_PER_CALL = 256;

  /** The headers of one stream that were read. */
  private static final class Scan {
    long lastSequence;
    final Map<Long, Long> lastSequenceByName = new HashMap<>();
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
    scans.keySet().removeIf(stream -> !isHeld(stream));
    remainingReadCount = MAX_HEADER_READS_PER_CALL;
    for (StreamState stream : streams.getUndelivered()) {
      if (isHeld(stream)) {
        Scan scan = scans.computeIfAbsent(stream, _ -> new Scan());
        if (!readHeaders(stream, scan)
            || scan.lastSequenceByName.getOrDefault(producer.high(), 0L)
                > stream.getDeliveryAppended()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether {@code scan} has reached the last known message. */
  private boolean readHeaders(StreamState stream, Scan scan) {
    scan.lastSequence = Math.max(scan.lastSequence, stream.getDeliveryAppended());
    while (scan.lastSequence < stream.getKnown() && remainingReadCount-- > 0) {
      BatchLocation location = log.findBatch(stream.getId(), scan.lastSequence + 1);
      BatchHeader header = location == null ? null : log.readHeader(location);
      if (header == null) {
        return false;
      }
      scan.lastSequence = header.computeLastSequence();
      header
          .runs()
          .forEach(run -> scan.lastSequenceByName.put(run.producer().high(), scan.lastSequence));
    }
    return scan.lastSequence >= stream.getKnown();
  }

  private static boolean isHeld(StreamState stream) {
    return stream.isSideStream() && stream.getDeliveryAppended() < stream.getKnown();
  }
}
