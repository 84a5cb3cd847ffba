package io.meridel.audit.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.MessageKey;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  @Test
  void detectsAlteredSubjectOrPayload() {
    MessageKey key = new MessageKey(3, 17);
    byte[] payload = Payloads.createPayload("a/b", key, new SplittableRandom(1));
    assertThat(Payloads.parseKey("a/b", payload)).isEqualTo(key);
    assertThat(Payloads.parseKey("a/c", payload)).isNull();
    assertThat(Payloads.parseKey("a/b", Arrays.copyOf(payload, payload.length - 1))).isNull();
    payload[payload.length - 1] ^= 1;
    assertThat(Payloads.parseKey("a/b", payload)).isNull();
  }
}
