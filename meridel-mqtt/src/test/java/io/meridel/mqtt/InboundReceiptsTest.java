package io.meridel.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionKey;
import io.meridel.wire.message.MessageId;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundReceiptsTest {
  @Test
  void connectionsThatRestoreOneStateAssignDifferentIds() {
    InboundReceipts original = new InboundReceipts(new SessionKey("", "a"));
    MessageId recordedId = original.assignId();
    StoredSession.Receipts stored =
        new StoredSession.Receipts(InboundReceipts.advance(recordedId, 1), true, List.of());
    InboundReceipts first = new InboundReceipts(new SessionKey("", "a"));
    first.restore(stored);
    InboundReceipts second = new InboundReceipts(new SessionKey("", "a"));
    second.restore(stored);

    assertThat(List.of(original.assignId(), first.assignId(), second.assignId()))
        .doesNotHaveDuplicates()
        .allMatch(id -> original.isOwnProducer(id.producer()));
  }
}
