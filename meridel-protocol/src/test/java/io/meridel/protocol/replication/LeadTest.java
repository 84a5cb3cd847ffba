package io.meridel.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A stream grows by one batch in each unit of time, and the standby reports each at once. */
class LeadTest {
  private final Lead lead = new Lead();

  @Test
  void leadGrowsFromTheFirstMissingBatchAndEndsWithTheStall() {
    for (long time = 1; time <= 100; time++) {
      long received = Math.min(time, 40);
      lead.recordReport(time, received, time);
      assertThat(lead.measureDuration(received, time)).isEqualTo(Math.max(0, time - 41));
    }
    assertThat(lead.measureDuration(100, 101)).isZero();
  }

  @Test
  void constantLagIsMeasuredAndNeverOverstated() {
    long maxDuration = 0;
    for (long time = 30; time <= 300; time++) {
      lead.recordReport(time, time - 30, time);
      maxDuration = Math.max(maxDuration, lead.measureDuration(time - 30, time));
    }
    assertThat(maxDuration).isBetween(29L, 30L);
  }
}
