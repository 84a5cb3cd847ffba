package io.meridel.mqtt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.ReferenceCountUtil;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Runs the WebSocket handshake of a connection that starts with GET, and leaves the pipeline of any
 * other. Netty's handshaker would write its response through the MQTT handlers.
 */
final class WebSocketUpgrade extends ChannelInboundHandlerAdapter {
  /** RFC 6455, section 1.3. */
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private final OriginPolicy originPolicy;
  private @Nullable HttpRequestDecoder decoder;
  private boolean answered;

  WebSocketUpgrade(OriginPolicy originPolicy) {
    this.originPolicy = originPolicy;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (decoder == null && message instanceof ByteBuf bytes && bytes.isReadable()) {
      if (bytes.getByte(bytes.readerIndex()) == 'G') {
        WebSocketUpgrade responder = new WebSocketUpgrade(originPolicy);
        HttpRequestDecoder requestDecoder = new HttpRequestDecoder();
        responder.decoder = requestDecoder;
        context.pipeline().addAfter(context.name(), "websocket-responder", responder);
        context.pipeline().addAfter(context.name(), "websocket-request", requestDecoder);
      }
      context.fireChannelRead(message);
      if (!context.isRemoved()) {
        context.pipeline().remove(this);
      }
      return;
    }
    if (decoder != null && !answered && message instanceof HttpRequest request) {
      answered = true;
      answerRequest(context, request, decoder);
    }
    ReferenceCountUtil.release(message);
  }

  private void answerRequest(
      ChannelHandlerContext context, HttpRequest request, HttpRequestDecoder requestDecoder) {
    HttpHeaders headers = request.headers();
    String key = headers.get(HttpHeaderNames.SEC_WEBSOCKET_KEY);
    if (request.decoderResult().isFailure()
        || key == null
        || !headers.containsValue(HttpHeaderNames.UPGRADE, "websocket", true)
        || !headers.containsValue(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
        || !headers.containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, "mqtt", false)) {
      refuseRequest(
          context,
          "400 Bad Request",
          "expected a WebSocket upgrade with version 13 and the subprotocol mqtt");
      return;
    }
    if (!headers.getAll(HttpHeaderNames.ORIGIN).stream().allMatch(originPolicy::allowsOrigin)) {
      refuseRequest(
          context,
          "403 Forbidden",
          "without security.directory, Origin must be loopback or the host of the mqtt address");
      return;
    }
    String response =
        """
        HTTP/1.1 101 Switching Protocols\r
        Upgrade: websocket\r
        Connection: Upgrade\r
        Sec-WebSocket-Protocol: mqtt\r
        Sec-WebSocket-Accept: %s\r
        \r
        """
            .formatted(computeAcceptValue(key));
    var _ = context.writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII));
    context.pipeline().replace(this, "websocket", new WebSocketCodec());
    context.pipeline().remove(requestDecoder);
  }

  private static void refuseRequest(ChannelHandlerContext context, String status, String cause) {
    String response =
        """
        HTTP/1.1 %s\r
        Connection: close\r
        Content-Type: text/plain\r
        Sec-WebSocket-Version: 13\r
        \r
        %s
        """
            .formatted(status, cause);
    var _ =
        context
            .writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII))
            .addListener(ChannelFutureListener.CLOSE);
  }

  private static String computeAcceptValue(String key) {
    try {
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(US_ASCII)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform requires SHA-1", e);
    }
  }
}
