package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransferLeadEstimatorTest {
  private static final int BATCH_BYTES = 1 << 20;
  private static final long TIMESTAMP_MILLIS = 5000;

  private final TransferLeadEstimator leadEstimator = new TransferLeadEstimator();

  @BeforeEach
  void appendBatch() {
    leadEstimator.recordAppend(BATCH_BYTES, TIMESTAMP_MILLIS);
  }

  @Test
  void heldBatchLeadsOnlyUntilHorizonReachesIt() {
    leadEstimator.update(TIMESTAMP_MILLIS - 1, BATCH_BYTES, SECOND);
    assertThat(leadEstimator.getLeadMillis()).isGreaterThan(TransferLeadEstimator.LONG_LEAD_MILLIS);

    leadEstimator.update(TIMESTAMP_MILLIS, BATCH_BYTES, SECOND);
    assertThat(leadEstimator.getLeadMillis()).isZero();
  }

  @Test
  void deliveredBatchWithFutureTimestampHasNoLead() {
    leadEstimator.update(0, 0, SECOND);

    assertThat(leadEstimator.getLeadMillis()).isZero();
  }
}
