package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.retained.FakeRetainedSource;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.RetainedBlocks;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedQuotaTest {
  /** Two values of 1,000 bytes fit. */
  private final RetainedQuota quota = new RetainedQuota(() -> 3000, FakeRetainedSource::new);

  @Test
  void messagesInFlightCountOnceForEachSubject() {
    Runnable releaseFirst = reserveValue("a", 1000);
    for (int count = 0; count < 100; count++) {
      reserveValue("b", 1000);
    }
    assertThatThrownBy(() -> reserveValue("c", 1000)).isInstanceOf(InvalidMessageException.class);
    assertThatThrownBy(() -> reserveValue("b", 2000)).hasMessageContaining("quota of 3000");
    assertThatCode(() -> reserveValue("c", 0)).doesNotThrowAnyException();
    releaseFirst.run();
    assertThatCode(() -> reserveValue("c", 1000)).doesNotThrowAnyException();
  }

  private Runnable reserveValue(String subject, int payloadBytes) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add(subject, List.of(RetainedBlocks.MARKER), new byte[payloadBytes]);
    return quota.reserveGrowth(block.build(), null);
  }
}
