package io.meridel.protocol.replication;

import java.util.ArrayDeque;

/** Measures for how long a standby has had a batch that has not arrived here. */
final class Lead {
  private static final int MAX_REPORTS = 32;

  private record Report(long sequence, long reportedAt) {}

  /** The oldest reports of batches that have not arrived, and the latest report. */
  private final ArrayDeque<Report> reports = new ArrayDeque<>(1);

  private long latestSequence;
  private long latestReportedAt;

  /**
   * Notes that the standby has the prefix {@code sequence} while this server has {@code received}.
   */
  void recordReport(long sequence, long received, long now) {
    skipArrived(received);
    while (!reports.isEmpty()
        && (reports.size() >= MAX_REPORTS || reports.getLast().sequence() > sequence)) {
      reports.removeLast();
    }
    reports.add(new Report(sequence, now));
    latestSequence = sequence;
    latestReportedAt = now;
  }

  long getSequence() {
    return latestSequence;
  }

  long getReportedAt() {
    return latestReportedAt;
  }

  /** Returns a lower bound of the lead in microseconds, which is 0 unless the standby is ahead. */
  long measureDuration(long received, long now) {
    skipArrived(received);
    return getSequence() > received ? now - reports.getFirst().reportedAt() : 0;
  }

  private void skipArrived(long received) {
    while (reports.size() > 1 && reports.getFirst().sequence() <= received) {
      reports.removeFirst();
    }
  }
}
