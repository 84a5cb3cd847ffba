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
  void aStartedSubscriptionWaitsThirtySecondsForAnUnreachableServer() {
    table.onReply(new ServerFrame.Subscribed(id, Frontier.EMPTY), EMPTY_BUFFER);
    trimTwiceAtOneServer();

    table.advanceTime(29_999);
    assertThat(errorCodes).isEmpty();
    assertThat(table.getUnavailableReason()).as("the reason for a reconnection").isNull();

    table.advanceTime(1);
    assertThat(errorCodes).containsExactly(ErrorCode.CURSOR_TRIMMED);
  }

  @Test
  void aNewSubscriptionDoesNotWaitForAnUnreachableServer() {
    trimTwiceAtOneServer();

    assertThat(errorCodes).containsExactly(ErrorCode.CURSOR_TRIMMED);
  }

  private void trimTwiceAtOneServer() {
    ServerFrame.Failure failure = new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed");
    table.onReply(failure, EMPTY_BUFFER);
    assertThat(errorCodes).isEmpty();
    table.onDisconnected();
    table.onReply(failure, EMPTY_BUFFER);
  }
}
