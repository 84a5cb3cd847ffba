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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link HttpEndpoints} with Basic authentication, one request for each connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in a close, whose result is moot.
public final class HttpListener {
  private static final Logger LOG = LoggerFactory.getLogger("http");
  public static final int MAX_CONNECTIONS = 512;
  private static final long CONNECTION_TIMEOUT_SECONDS = 10;
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** The start of the paths that belong to the handlers of {@link #setApiInitializer}. */
  public static final String API_PREFIX = "/v1/";

  /** The event by which those handlers take over the timeouts of a connection. */
  public static final Object KEEP_OPEN_EVENT = new Object();

  private final HttpEndpoints endpoints;
  private final Authenticator authenticator;
  private volatile Consumer<Channel> apiInitializer = _ -> {};

  public HttpListener(HttpEndpoints endpoints, Authenticator authenticator) {
    this.endpoints = endpoints;
    this.authenticator = authenticator;
  }

  /** {@code initializer} adds handlers behind the codec, which pass on the other requests. */
  public void setApiInitializer(Consumer<Channel> initializer) {
    apiInitializer = initializer;
  }

  public void initializeChannel(Channel channel) {
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    channel
        .pipeline()
        .addLast(new HttpServerCodec(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES, MAX_CHUNK_BYTES));
    apiInitializer.accept(channel);
    channel.pipeline().addLast(new RequestHandler(timeout));
  }

  private CompletableFuture<Response> respond(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return reject(HttpResponseStatus.BAD_REQUEST, "malformed or oversized HTTP request");
    }
    if (request.uri().startsWith(API_PREFIX)) {
      return reject(HttpResponseStatus.SERVICE_UNAVAILABLE, "this server is recovering its log");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return reject(HttpResponseStatus.METHOD_NOT_ALLOWED, "the method must be GET or HEAD");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    String unavailableReason = authenticator.findUnavailableReason();
    if (unavailableReason != null && !path.equals("/health")) {
      return reject(HttpResponseStatus.SERVICE_UNAVAILABLE, unavailableReason);
    }
    BasicCredentials credentials = BasicCredentials.parse(request);
    if (!HttpEndpoints.isPublic(path)
        && authenticator.authenticate(credentials.user(), credentials.password()) == null) {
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
      encoded.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, BasicCredentials.CHALLENGE);
    }
    return encoded;
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Object> {
    private final Future<?> timeout;
    private boolean answered;

    RequestHandler(Future<?> timeout) {
      this.timeout = timeout;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event.equals(KEEP_OPEN_EVENT)) {
        timeout.cancel(false);
      }
    }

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
