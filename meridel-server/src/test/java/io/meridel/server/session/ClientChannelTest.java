package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.net.IoThreads;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientChannelTest {
  @RegisterExtension final SessionFixture server = new SessionFixture();

  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

  @Test
  void pauseEndsWithoutAnErrorAfterTheClientHasClosedItsOutput() throws IOException {
    try (IoThreads io = new IoThreads(1);
        Socket socket = new Socket()) {
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      socket.connect(io.listen(address, this::pauseUntilEndOfInput).localAddress());
      socket.shutdownOutput();

      assertThat(resumed).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  private void pauseUntilEndOfInput(Channel channel) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ClientChannel client =
        new ClientChannel(channel, server.getServices(), FrameLengthParser.createMqtt());
    client.setPaused(ClientChannel.PauseReason.HANDSHAKE, true);
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof ChannelInputShutdownEvent) {
                  client.runAfterNodeRoundTrip(
                      () -> {
                        client.setPaused(ClientChannel.PauseReason.HANDSHAKE, false);
                        client.runAfterNodeRoundTrip(() -> resumed.complete(true));
                      });
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                resumed.completeExceptionally(cause);
              }
            });
  }
}
