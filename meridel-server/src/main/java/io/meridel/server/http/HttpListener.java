package io.meridel.server.http;

import io.meridel.server.http.HttpEndpoints.Response;
import io.meridel.server.security.Authenticator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link HttpEndpoints} with Basic authentication, one request for each connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in a close, whose result is moot.
public final class HttpListener {
  private static final Logger LOG = LoggerFactory.getLogger("http");
  public static final int MAX_CONNECTIONS = 512;
  private static final long CONNECTION_TIMEOUT_SECONDS = 10;
  private static final Pattern BASIC_CREDENTIALS = Pattern.compile("(?i:Basic) +(\\S+)");

  private final HttpEndpoints endpoints;
  private final Authenticator authenticator;

  public HttpListener(HttpEndpoints endpoints, Authenticator authenticator) {
    this.endpoints = endpoints;
    this.authenticator = authenticator;
  }

  public void initializeChannel(Channel channel) {
    var timeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
  }

  private CompletableFuture<Response> respond(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return reject(HttpResponseStatus.BAD_REQUEST, "malformed or oversized HTTP request");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return reject(HttpResponseStatus.METHOD_NOT_ALLOWED, "the method must be GET or HEAD");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    String unavailableReason = authenticator.findUnavailableReason();
    if (unavailableReason != null && !path.equals("/health")) {
      return reject(HttpResponseStatus.SERVICE_UNAVAILABLE, unavailableReason);
    }
    if (!HttpEndpoints.isPublic(path)
        && !isAuthenticated(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""))) {
      return reject(
          HttpResponseStatus.UNAUTHORIZED,
          "a valid user and password of this cluster are required");
    }
    return endpoints
        .respond(path)
        .exceptionally(
            error -> {
              LOG.error("cannot serve {}", path, error);
              return Response.createText(
                  HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; see the server's log");
            });
  }

  private boolean isAuthenticated(String authorization) {
    Matcher basic = BASIC_CREDENTIALS.matcher(authorization);
    String[] fields;
    try {
      fields =
          (basic.matches()
                  ? new String(Base64.getDecoder().decode(basic.group(1)), StandardCharsets.UTF_8)
                  : ":")
              .split(":", 2);
    } catch (IllegalArgumentException invalidBase64) {
      return false;
    }
    return fields.length == 2 && authenticator.authenticate(fields[0], fields[1]) != null;
  }

  private static CompletableFuture<Response> reject(HttpResponseStatus status, String reason) {
    return CompletableFuture.completedFuture(Response.createText(status, reason));
  }

  private static FullHttpResponse encode(Response response) {
    ByteBuf body = Unpooled.wrappedBuffer(response.body().getBytes(StandardCharsets.UTF_8));
    FullHttpResponse encoded =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, response.status(), body);
    encoded
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .set(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.ALLOW, "GET, HEAD")
        .set(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      encoded
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Meridel\", charset=\"UTF-8\"");
    }
    return encoded;
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Object> {
    private boolean answered;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request && !answered) {
        answered = true;
        respond(request)
            .thenAccept(
                response ->
                    context
                        .writeAndFlush(encode(response))
                        .addListener(ChannelFutureListener.CLOSE));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      LOG.debug(
          "closed the connection from {}: {}", context.channel().remoteAddress(), error.toString());
      context.close();
    }
  }
}
