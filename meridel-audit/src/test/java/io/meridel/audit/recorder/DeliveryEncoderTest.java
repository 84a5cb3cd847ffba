package io.meridel.audit.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.MessageKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryEncoderTest {
  @Test
  void recordsDuplicateThatArrivesAfterSubscriptionHasEnded() {
    List<Event> events = new ArrayList<>();
    DeliveryEncoder encoder = new DeliveryEncoder("old", 2000, events::add);
    encoder.appendKey(10, new MessageKey(7, 1), "");
    encoder.appendKey(20, new MessageKey(7, 2), "");
    encoder.endSubscription(30, Closed.SESSION_LOST);
    encoder.appendKey(40, new MessageKey(7, 2), "");

    assertThat(events)
        .containsExactly(
            new Delivered(20, "old", "", List.of(7, 0, 2)),
            new Closed(30, "old", Closed.SESSION_LOST),
            new Delivered(40, "old", "", List.of(7, -1, 1)));
  }
}
