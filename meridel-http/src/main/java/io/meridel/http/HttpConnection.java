package io.meridel.http;

import io.meridel.server.http.HttpListener;
import io.meridel.server.session.ClientChannel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's requests for the API to an {@link Exchange}, one at a time. A request for
 * another path goes to the next handler, which closes the connection after its response.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private final HttpApi api;

  /** Null until the first request for the API, so that a probe is no client connection. */
  private @Nullable ApiClient apiClient;

  private @Nullable Exchange exchange;
  private boolean lastRequestRead;

  HttpConnection(HttpApi api) {
    this.api = api;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (message instanceof HttpRequest request && !lastRequestRead) {
        handleRequest(context, request);
      }
      if (message instanceof HttpContent content && exchange != null && !lastRequestRead) {
        exchange.addContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (exchange != null && context.channel().isWritable()) {
      exchange.resume();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.end();
    }
    if (apiClient != null) {
      apiClient.publisher.close();
    }
  }

  private void handleRequest(ChannelHandlerContext context, HttpRequest request) {
    if (exchange != null && !exchange.allowsNextRequest()) {
      // RFC 9112 lets a server close instead of answering pipelined requests.
      lastRequestRead = true;
      exchange.disableKeepAlive();
      exchange.client.setPaused(ClientChannel.PauseReason.HANDSHAKE, true);
    } else if (request.uri().startsWith(HttpListener.API_PREFIX)
        || request.decoderResult().isFailure()) {
      if (apiClient == null) {
        context.fireUserEventTriggered(HttpListener.KEEP_OPEN_EVENT);
        apiClient = new ApiClient(api, context.channel());
      }
      exchange = new Exchange(api, apiClient, request);
      exchange.begin();
    } else {
      lastRequestRead = true;
      context.fireChannelRead(ReferenceCountUtil.retain(request));
    }
  }
}
