package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExchangeTableTest {
  private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocate(0);

  private final List<ErrorCode> errorCodes = new ArrayList<>();
  private final ExchangeTable table = new ExchangeTable(2);
  private final long id =
      table.open(
          new Exchange() {
            @Override
            public ClientFrame createOpeningFrame(long exchangeId) {
              return new ClientFrame.Ping();
            }

            @Override
            public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
              return false;
            }

            @Override
            public void onFailure(MeridelException error) {
              errorCodes.add(error.getCode());
            }
          });

  @Test
  void aStartedSubscriptionEndsAfterFourHandshakeTimeouts() {
    table.onReply(new ServerFrame.Subscribed(id, Frontier.EMPTY), EMPTY_BUFFER);

    assertThat(countTimeoutsUntilFailure()).isEqualTo(4);
    assertThat(errorCodes).containsExactly(ErrorCode.CURSOR_TRIMMED);
  }

  @Test
  void aNewSubscriptionEndsAfterOneHandshakeTimeout() {
    assertThat(countTimeoutsUntilFailure()).isEqualTo(1);
    assertThat(errorCodes).containsExactly(ErrorCode.CURSOR_TRIMMED);
  }

  /** Alternates between a server that has trimmed the cursor and an unresponsive one. */
  private int countTimeoutsUntilFailure() {
    for (int timeoutCount = 0; timeoutCount < 100; timeoutCount++) {
      table.onReply(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"), EMPTY_BUFFER);
      if (!errorCodes.isEmpty()) {
        return timeoutCount;
      }
      table.onDisconnected();
      table.onHandshakeTimeout();
    }
    throw new AssertionError("the subscription is open after 100 handshake timeouts");
  }
}
