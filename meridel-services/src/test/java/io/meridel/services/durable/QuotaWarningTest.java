package io.meridel.services.durable;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionKey;
import org.junit.jupiter.api.Test;

class QuotaWarningTest {
  @Test
  void namesTheClientOfASession() {
    assertThat(formatWarning(new SessionKey("user", "board-7")))
        .contains("persistent sessions", "client board-7");
  }

  @Test
  void namesNoSessionForASubscriptionThatWaitsForItsCursor() {
    assertThat(formatWarning(WaitingReaders.createKey(1)))
        .contains("cursor is ahead")
        .doesNotContain("session");
  }

  private static String formatWarning(SessionKey key) {
    return SessionPins.formatQuotaWarning(SessionPins.formatName(key), 1024);
  }
}
