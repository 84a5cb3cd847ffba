package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final int BATCH_BYTES = 1 << 20;
  private static final long TIMESTAMP_MILLIS = 5000;

  private final ReadAhead readAhead = new ReadAhead();

  @BeforeEach
  void appendBatch() {
    readAhead.recordAppend(BATCH_BYTES, TIMESTAMP_MILLIS);
  }

  @Test
  void heldBatchLeadsOnlyUntilHorizonReachesIt() {
    readAhead.update(TIMESTAMP_MILLIS - 1, BATCH_BYTES, SECOND);
    assertThat(readAhead.getLeadMillis()).isGreaterThan(ReadAhead.LONG_LEAD_MILLIS);

    readAhead.update(TIMESTAMP_MILLIS, BATCH_BYTES, SECOND);
    assertThat(readAhead.getLeadMillis()).isZero();
  }

  @Test
  void deliveredBatchWithFutureTimestampHasNoLead() {
    readAhead.update(0, 0, SECOND);

    assertThat(readAhead.getLeadMillis()).isZero();
  }
}
