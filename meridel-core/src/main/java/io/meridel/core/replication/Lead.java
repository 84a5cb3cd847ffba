package io.meridel.core.replication;

/** Measures for how long a standby has had a batch that has not arrived here. */
final class Lead {
  private long sequence;
  private long reportedAt;
  private long awaitedSequence;
  private long awaitedSince;

  /**
   * Notes that the standby has the prefix {@code reported} while this server has {@code received}.
   */
  void recordReport(long reported, long received, long now) {
    skipArrived(received);
    sequence = reported;
    reportedAt = now;
    skipArrived(received);
  }

  long getSequence() {
    return sequence;
  }

  long getReportedAt() {
    return reportedAt;
  }

  /** Returns a lower bound of the lead in microseconds, which is 0 unless the standby is ahead. */
  long measureDuration(long received, long now) {
    skipArrived(received);
    return sequence > received ? now - awaitedSince : 0;
  }

  private void skipArrived(long received) {
    if (awaitedSequence <= received) {
      awaitedSequence = sequence;
      awaitedSince = reportedAt;
    }
  }
}
