package io.meridel.http;

import io.meridel.json.InvalidInputException;
import io.meridel.server.http.BasicCredentials;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.Login;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.Tasks;
import io.meridel.wire.client.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request and its response. All calls and callbacks are on the connection's event loop. */
final class Exchange {
  /** Applies between requests, and while a body makes no progress in either direction. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  final HttpApi api;
  final ApiClient apiClient;
  final ClientChannel client;
  final HttpRequest request;

  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private final List<Runnable> endActions = new ArrayList<>(2);
  private @Nullable Login login;
  private @Nullable Query query;
  private @Nullable RequestBody requestBody;
  private @Nullable ByteBuffer body;
  private Runnable onWritable = () -> {};
  private boolean keepAlive;
  private boolean responding;
  private boolean headSent;
  private boolean ended;

  /** A part of a request's work. */
  interface Step {
    void run() throws IOException, InvalidInputException;
  }

  Exchange(HttpApi api, ApiClient apiClient, HttpRequest request) {
    this.api = api;
    this.apiClient = apiClient;
    this.client = apiClient.channel;
    this.request = request;
    keepAlive =
        request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
  }

  /** Checks all that needs no body, so that a refused request takes no memory. */
  void begin() {
    runStep(
        () -> {
          checkDecoded(request.decoderResult());
          api.originGuard.checkRequest(request, responseHeaders);
          if (request.method().equals(HttpMethod.OPTIONS)) {
            OriginGuard.allowPreflight(responseHeaders);
            respond(HttpResponseStatus.OK, JsonBody.createRaw(""));
            return;
          }
          login = api.authenticate(request);
          apiClient.admit(login.getUser());
          client.setIdleTimeout(IDLE_TIMEOUT_MILLIS, client::abort);
          query = new Query(request.uri());
          Router.Handler handler = api.router.findHandler(request.method(), query, responseHeaders);
          requestBody = new RequestBody(this, request, bytes -> runHandler(handler, bytes));
        });
  }

  void addContent(HttpContent content) {
    runStep(
        () -> {
          checkDecoded(content.decoderResult());
          client.recordPacket();
          Objects.requireNonNull(requestBody).addContent(content);
        });
  }

  Login getLogin() {
    return Objects.requireNonNull(login);
  }

  Query getQuery() {
    return Objects.requireNonNull(query);
  }

  /** Is valid only during the call of the handler. */
  ByteBuffer getBody() {
    return Objects.requireNonNull(body);
  }

  boolean allowsNextRequest() {
    return ended && keepAlive && !client.isClosing();
  }

  void disableKeepAlive() {
    keepAlive = false;
  }

  /** Runs {@code step} unless the response has begun. Its exception becomes the response. */
  void runStep(Step step) {
    if (responding || ended) {
      return;
    }
    try {
      step.run();
    } catch (IOException | InvalidInputException | RuntimeException e) {
      HttpError error = HttpError.convert(e);
      if (responding) {
        client.abort();
        return;
      }
      if (error.getStatus().equals(HttpResponseStatus.UNAUTHORIZED)) {
        responseHeaders.set(HttpHeaderNames.WWW_AUTHENTICATE, BasicCredentials.CHALLENGE);
      }
      respond(error.getStatus(), JsonBody.createObject(error::writeFields));
    }
  }

  /** Runs {@code action} when the response is written or the connection has closed. */
  void addEndAction(Runnable action) {
    endActions.add(action);
  }

  /** Runs {@code step} if the response has not begun within the request's timeout. */
  void setTimeoutStep(Step step) {
    Future<?> timer =
        client
            .getChannel()
            .eventLoop()
            .schedule(() -> runStep(step), getQuery().getTimeoutMillis(), TimeUnit.MILLISECONDS);
    addEndAction(() -> timer.cancel(false));
  }

  /** Fails the request at its timeout. {@code cause} names what the server waits for. */
  void failAtTimeout(String cause) {
    setTimeoutStep(
        () -> {
          throw new HttpError(
              ErrorCode.UNAVAILABLE,
              "timeout after " + getQuery().getTimeoutMillis() + " ms: " + cause);
        });
  }

  /** Continues with the value of {@code result}, which is cancelled if the exchange ends first. */
  <T> void awaitResult(CompletableFuture<T> result, Consumer<T> action) {
    addEndAction(() -> result.cancel(false));
    var _ =
        result.whenComplete(
            (_, _) ->
                Tasks.post(
                    client.getChannel().eventLoop(),
                    () -> runStep(() -> action.accept(result.join()))));
  }

  void respond(JsonBody.Fields fields) {
    respond(HttpResponseStatus.OK, JsonBody.createObject(fields));
  }

  void respond(HttpResponseStatus status, JsonBody responseBody) {
    responding = true;
    keepAlive &= requestBody != null && requestBody.isComplete();
    if (requestBody != null) {
      client.setIdleTimeout(IDLE_TIMEOUT_MILLIS, client::abort);
    }
    apiClient.writer.startBody(
        responseBody,
        0,
        (page, last) -> {
          if (!headSent) {
            writeHead(status, HttpHeaderValues.APPLICATION_JSON, last ? page.readableBytes() : -1);
          }
          writeContent(page, last);
        });
  }

  /** Starts a response without an end. {@code action} runs whenever the socket takes more. */
  void beginEventStream(Runnable action) {
    responding = true;
    keepAlive = false;
    onWritable = action;
    // Proxies that know this header pass each event on at once.
    responseHeaders.set("x-accel-buffering", "no");
    writeHead(HttpResponseStatus.OK, HttpHeaderValues.TEXT_EVENT_STREAM, -1);
  }

  /** Takes ownership of {@code page}. The {@code last} one ends the exchange. */
  void writeContent(ByteBuf page, boolean last) {
    apiClient.writer.write(
        last ? new DefaultLastHttpContent(page) : new DefaultHttpContent(page),
        page.readableBytes());
    if (last) {
      end();
      if (!keepAlive) {
        closeAfterResponse();
      }
    }
  }

  void resume() {
    apiClient.writer.resume();
    onWritable.run();
  }

  void end() {
    ended = true;
    endActions.forEach(Runnable::run);
    endActions.clear();
  }

  /** A close lingers only briefly, so it starts when the socket has taken the response. */
  private void closeAfterResponse() {
    client
        .getChannel()
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> client.closeAfterWrites());
  }

  private void runHandler(Router.Handler handler, ByteBuffer bytes) {
    client.setIdleTimeout(0, client::abort);
    // A body can take long to arrive.
    SessionException revocation = getLogin().findRevocation();
    if (revocation != null) {
      throw revocation;
    }
    body = bytes;
    runStep(() -> handler.handle(this));
    body = null;
  }

  private void writeHead(HttpResponseStatus status, CharSequence contentType, int contentLength) {
    headSent = true;
    responseHeaders
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
    if (contentLength >= 0) {
      responseHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, contentLength);
    } else if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      responseHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    if (!keepAlive) {
      responseHeaders.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    client.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, responseHeaders));
  }

  private void checkDecoded(DecoderResult result) {
    if (result.isFailure()) {
      keepAlive = false;
      String detail = String.valueOf(result.cause().getMessage());
      throw result.cause() instanceof TooLongFrameException
          ? HttpError.createTooLarge(detail)
          : new HttpError(ErrorCode.INVALID_REQUEST, "malformed HTTP request: " + detail);
    }
  }
}
