package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.link.Links;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SiteQueuesTest {
  private final LinkFixture fixture = new LinkFixture();
  private final SiteQueues queues = new SiteQueues(fixture.context, fixture.links);

  @BeforeEach
  void measureBaseRoundTrips() {
    fixture.runFor(SECOND, queues::tick);
  }

  @Test
  void stepOfQueueDelayMarksOnlyItsLinkUntilOneSecondAfterItsEnd() {
    assertThat(isFull("b-1")).isFalse();

    runWithQueueDelay(60 * MILLISECOND, 3 * Links.TICK_INTERVAL);
    assertThat(isFull("b-1")).isTrue();
    assertThat(isFull("c-1")).isFalse();

    runWithQueueDelay(60 * MILLISECOND, 20 * SECOND);
    runWithQueueDelay(0, 900 * MILLISECOND);
    assertThat(isFull("b-1")).isTrue();

    runWithQueueDelay(0, 100 * MILLISECOND);
    assertThat(isFull("b-1")).isFalse();
  }

  @Test
  void shortQueueAndSingleLatePingMarkNothing() {
    runWithQueueDelay(40 * MILLISECOND, SECOND);
    runWithQueueDelay(500 * MILLISECOND, Links.TICK_INTERVAL);
    runWithQueueDelay(0, 3 * Links.TICK_INTERVAL);

    assertThat(isFull("b-1")).isFalse();
  }

  @Test
  void delayThatOwnTaskQueueExplainsMarksNothing() {
    fixture.context.getLoad().recordDelays(50 * MILLISECOND, 0, 0, fixture.context.getNow());

    runWithQueueDelay(140 * MILLISECOND, SECOND);
    assertThat(isFull("b-1")).isFalse();

    runWithQueueDelay(160 * MILLISECOND, SECOND);
    assertThat(isFull("b-1")).isTrue();
  }

  @Test
  void lastingDelayBecomesTheBaseRoundTrip() {
    runWithQueueDelay(60 * MILLISECOND, 62 * SECOND);

    assertThat(isFull("b-1")).isFalse();
  }

  @Test
  void sitePeerIsBehindFullLinkOnlyIfItForwardsOverIt() {
    runWithQueueDelay(60 * MILLISECOND, SECOND);

    assertThat(isFull("a-2")).isFalse();
    assertThat(queues.isFull(new Source(fixture.getPeer("a-2"), fixture.getPeer("b-1").getId())))
        .isTrue();
    assertThat(queues.isFull(new Source(fixture.getPeer("a-2"), fixture.getPeer("c-1").getId())))
        .isFalse();
  }

  private void runWithQueueDelay(long queueMicros, long durationMicros) {
    fixture.setQueueDelay("b-1", queueMicros);
    fixture.runFor(durationMicros, queues::tick);
  }

  private boolean isFull(String name) {
    return queues.isFull(Source.createDirect(fixture.getPeer(name)));
  }
}
