package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

/** The step responses of the token bucket and of the rates that it feeds. */
class FairQueueTest {
  private static final long STEP_MICROS = 10 * MILLISECOND;
  private static final long FEEDBACK_MICROS = 300 * MILLISECOND;
  private static final int ITEM_BYTES = 1000;

  private final FairQueue queue = new FairQueue();
  private final ProducerRates rates = new ProducerRates();
  private final Producer first = new Producer();
  private final Producer second = new Producer();

  private final class Producer implements FairQueue.Flow {
    long itemsPerSecond;
    long queuedCount;
    long admittedBytes;

    @Override
    public int peekCostBytes() {
      return queuedCount > 0 ? ITEM_BYTES : 0;
    }

    @Override
    public void admitOldest() {
      admittedBytes += ITEM_BYTES;
      rates.addBytes(this, ITEM_BYTES);
      if (--queuedCount > 0) {
        queue.addFlow(this);
      }
    }

    void offerItems() {
      boolean wasEmpty = queuedCount == 0;
      queuedCount += itemsPerSecond * STEP_MICROS / SECOND;
      if (wasEmpty && queuedCount > 0) {
        queue.addFlow(this);
      }
    }
  }

  @Test
  void newProducerGetsItsShareAtOnceAndALightOneNeverWaits() {
    first.itemsPerSecond = 10_000;
    runSeconds(2, 2e6);

    second.itemsPerSecond = 500;
    runSeconds(1, 2e6);
    assertThat(second.admittedBytes).isEqualTo(500_000);

    second.itemsPerSecond = 10_000;
    runSeconds(1, 2e6);
    assertThat(first.admittedBytes).isCloseTo(1_000_000, withinPercentage(1));
    assertThat(second.admittedBytes).isCloseTo(1_000_000, withinPercentage(1));
  }

  @Test
  void stepUpInLoadCountsAsExcessAndACutOfTheLimitDoesNot() {
    first.itemsPerSecond = 2000;
    runSeconds(15, 4e6);
    runSeconds(2, 1e6);
    assertThat(rates.getTotalRate()).isCloseTo(1e6, withinPercentage(5));
    assertThat(rates.hasExcessLoad()).isFalse();

    first.itemsPerSecond = 20_000;
    runSeconds(1, 4e6);
    assertThat(rates.getTotalRate()).isCloseTo(4e6, withinPercentage(5));
    assertThat(rates.hasExcessLoad()).isTrue();
  }

  private void runSeconds(int seconds, double limitBytesPerSecond) {
    first.admittedBytes = 0;
    second.admittedBytes = 0;
    for (long index = 0; index < seconds * SECOND / STEP_MICROS; index++) {
      first.offerItems();
      second.offerItems();
      queue.addTokens(limitBytesPerSecond, STEP_MICROS);
      queue.admitItems(() -> true);
      rates.advanceTime(STEP_MICROS, FEEDBACK_MICROS, queue.countFlows() > 0);
    }
  }
}
