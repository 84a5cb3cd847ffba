package io.meridel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ClonedPeerTest {
  private static final Duration SLOWEST_PING_INTERVAL = Duration.ofSeconds(1);

  /** A busy machine can only lengthen the measured silence. */
  @Test
  @Timeout(60)
  void cloneReplacesTheOriginalOnlyAfterItsSilence() throws Exception {
    try (var original = new TransportFixture("a");
        var clone = new TransportFixture("a");
        var receiver = new TransportFixture("b")) {
      original.send(receiver.info, 0);
      assertThat(receiver.takeEvent()).isEqualTo("a:0");
      long lastSendNanos = System.nanoTime();
      original.send(receiver.info, 1);
      assertThat(receiver.takeEvent()).isEqualTo("a:1");
      do {
        clone.send(receiver.info, 2);
      } while (!"a:2".equals(receiver.events.poll(50, TimeUnit.MILLISECONDS)));
      assertThat(Duration.ofNanos(System.nanoTime() - lastSendNanos))
          .isGreaterThan(SLOWEST_PING_INTERVAL);
    }
  }
}
