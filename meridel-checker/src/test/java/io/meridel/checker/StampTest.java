package io.meridel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;
import org.junit.jupiter.api.Test;

class StampTest {
  @Property(seed = "1", tries = 200)
  void survivesEncoding(
      @ForAll @Positive int client,
      @ForAll @Positive long counter,
      @ForAll long sendMicros,
      @ForAll @IntRange(max = 40) int observationCount) {
    Stamp sent = new Stamp();
    sent.reset(client, counter, counter / 2, sendMicros);
    for (int index = 0; index < observationCount; index++) {
      sent.addObservation(index, counter);
    }
    Stamp received = new Stamp();
    assertThat(received.parse(sent.toString())).isTrue();
    assertThat(received.getClient()).isEqualTo(client);
    assertThat(received.getPreviousCounter()).isEqualTo(counter / 2);
    assertThat(received.getSendMicros()).isEqualTo(sendMicros);
    assertThat(received.getObservationCount()).isEqualTo(observationCount);
    assertThat(received.toString()).isEqualTo(sent.toString());
  }

  @Test
  void reportsMutatedStampsWithoutThrowing() {
    SplittableRandom random = new SplittableRandom(1);
    Violations violations = new Violations();
    SubscriberHistory subscriber = SubscriberHistory.createSparse("s", 2, violations);
    Stamp stamp = new Stamp();
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = "1.ffffffff.1.3e8.0.2a.1.7;".getBytes(StandardCharsets.US_ASCII);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      if (stamp.parse(ByteBuffer.wrap(bytes), random.nextInt(3))) {
        subscriber.recordDelivery(stamp, 0);
      }
    }
    assertThat(violations.getCount()).isPositive();
    assertThat(violations.getExamples()).hasSize(Violations.MAX_EXAMPLES);
  }
}
