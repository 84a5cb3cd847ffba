package io.meridel.protocol.repair;

import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.BatchCondition;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import java.util.Iterator;

/**
 * Reads the damaged batches again and again, since a failed read is no proof of damage. An intact
 * one becomes visible in the log.
 */
final class DamageRereader {
  private final Context context;
  private final Custody custody;

  /** The messages that the last complete pass has shown to be corrupt or absent. */
  private RangeSet corrupt = new RangeSet();

  private long nextPassAt;

  DamageRereader(Context context, Custody custody) {
    this.context = context;
    this.custody = custody;
  }

  /** Returns false if the disk may still have any message of {@code range}. */
  boolean isCorrupt(StreamRange range) {
    return corrupt.contains(range);
  }

  void tick(RangeSet damaged) {
    if (damaged.isEmpty()) {
      corrupt.listRanges().forEach(corrupt::remove);
    } else if (context.getNow() >= nextPassAt) {
      nextPassAt = Long.MAX_VALUE;
      continuePass(damaged.listRanges().iterator(), new RangeSet());
    }
  }

  private void continuePass(Iterator<StreamRange> ranges, RangeSet result) {
    if (!ranges.hasNext()) {
      corrupt = result;
      nextPassAt = context.getNow() + Timing.REFRESH_INTERVAL_MICROS;
      return;
    }
    StreamRange range = ranges.next();
    result.add(range);
    context
        .getLog()
        .rereadDamaged(
            range,
            (location, condition) -> {
              if (condition != BatchCondition.CORRUPT) {
                result.remove(location.getRange());
              }
              if (condition == BatchCondition.INTACT) {
                custody.onReadable(location);
              }
            },
            () -> continuePass(ranges, result));
  }
}
