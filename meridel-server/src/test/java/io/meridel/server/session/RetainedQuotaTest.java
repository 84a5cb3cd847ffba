package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.services.retained.FakeRetainedSource;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedQuotaTest {
  private final FakeRetainedSource source = new FakeRetainedSource();

  /** Two values of 1,000 bytes fit. */
  private final RetainedQuota quota = new RetainedQuota(() -> 3000, () -> source);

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

  @Test
  void tokenOfTheReplacedValueIsNoCreditForGrowth() {
    source.retainValue(
        new RetainedMessage(
            "a",
            new MessageId(ProducerId.hashName("desk"), 1),
            new RetainedMessage.Origin(1, "site1", Frontier.of(2, 5), 0),
            1,
            Frontier.EMPTY,
            0,
            Header.encodeAll(List.of(RetainedBlocks.MARKER)),
            new byte[3000],
            ""));

    assertThatCode(() -> reserveValue("a", 3000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> reserveValue("a", 3016)).hasMessageContaining("16 more bytes");
  }

  private Runnable reserveValue(String subject, int payloadBytes) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add(subject, List.of(RetainedBlocks.MARKER), new byte[payloadBytes]);
    return quota.reserveGrowth(block.build(), null);
  }
}
