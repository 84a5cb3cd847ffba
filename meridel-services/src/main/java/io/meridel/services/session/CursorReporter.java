package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import org.jspecify.annotations.Nullable;

/**
 * Publishes this server's newest {@link CursorReport}. Every server delivers every report, so the
 * servers that publish them share one rate.
 */
final class CursorReporter {
  private static final int MAX_REPORTS_PER_SECOND = 100;

  private final Context context;
  private final SessionWriter writer;
  private byte @Nullable [] unwrittenReport;
  private boolean inFlight;
  private long writtenPeriod = -1;

  CursorReporter(Context context, SessionWriter writer) {
    this.context = context;
    this.writer = writer;
  }

  void setReport(byte[] report) {
    unwrittenReport = report;
  }

  /** {@code reporterCount} is the number of servers that have published a report. */
  void tick(int reporterCount) {
    int periodSeconds = Math.max(1, Math.ceilDiv(reporterCount, MAX_REPORTS_PER_SECOND));
    // Periods follow the wall clock, so that the reports of a site share one batch.
    long period = context.getWallMillis() / 1000 / periodSeconds;
    if (unwrittenReport != null
        && !inFlight
        && period != writtenPeriod
        && writer.canWrite(SessionWriter.SERVER_ACCOUNT)) {
      inFlight = true;
      writtenPeriod = period;
      writer.add(
          SessionWriter.SERVER_ACCOUNT,
          new SessionUpdate.Cursors(context.getSelfId(), unwrittenReport),
          _ -> inFlight = false);
      unwrittenReport = null;
    }
  }
}
