package io.meridel.server.http;

import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.status.PrometheusMetrics;
import io.meridel.server.status.StatusCollector;
import io.meridel.wire.RefusalReason;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The responses of the HTTP listener, by path. */
public final class HttpEndpoints {
  private static final Duration MAX_TIME_SINCE_CYCLE = Duration.ofSeconds(10);
  private static final long STATUS_TIMEOUT_SECONDS = 3;

  private final NodeLoop loop;
  private final StatusCollector collector;

  record Response(HttpResponseStatus status, String contentType, String body) {
    static Response createText(HttpResponseStatus status, String line) {
      return new Response(status, "text/plain; charset=utf-8", line + "\n");
    }
  }

  public HttpEndpoints(NodeLoop loop, StatusCollector collector) {
    this.loop = loop;
    this.collector = collector;
  }

  /** Probes reveal one bit, and supervisors often cannot send credentials. */
  static boolean isPublic(String path) {
    return path.equals("/health") || path.equals("/ready");
  }

  CompletableFuture<Response> respond(String path) {
    return switch (path) {
      case "/health" -> CompletableFuture.completedFuture(checkHealth());
      case "/ready" -> limitWait(loop.call(HttpEndpoints::describeReadiness));
      case "/status" ->
          limitWait(
              collector
                  .collectJson()
                  .thenApply(
                      json ->
                          new Response(HttpResponseStatus.OK, "application/json", json + "\n")));
      case "/metrics" ->
          limitWait(
              collector
                  .collect()
                  .thenApplyAsync(
                      status ->
                          new Response(
                              HttpResponseStatus.OK,
                              PrometheusMetrics.CONTENT_TYPE,
                              PrometheusMetrics.format(status))));
      case "/" -> loadResource("index.html", "text/html");
      case "/page.css" -> loadResource("page.css", "text/css");
      case "/page.js", "/dom.js", "/runbook.js" ->
          loadResource(path.substring(1), "text/javascript");
      case "/runbook" -> loadResource("runbook.html", "text/html");
      case "/operations.md" -> loadResource("operations.md", "text/markdown");
      default ->
          CompletableFuture.completedFuture(
              Response.createText(
                  HttpResponseStatus.NOT_FOUND,
                  "not found; the paths are /, /health, /ready, /metrics, /runbook and /status"));
    };
  }

  private Response checkHealth() {
    Duration stall = loop.getTimeSinceCycle();
    return stall.compareTo(MAX_TIME_SINCE_CYCLE) <= 0
        ? Response.createText(HttpResponseStatus.OK, "ok")
        : Response.createText(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "the node's thread has not run a cycle for " + stall.toSeconds() + " s");
  }

  private static Response describeReadiness(Node node) {
    NodeStatus status = node.getStatus();
    for (RefusalReason leaving : List.of(RefusalReason.DRAINING, RefusalReason.RETIRED)) {
      if (leaving.getCode().equals(status.refusalReason())) {
        return Response.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, leaving.getCode());
      }
    }
    if (!status.ready()) {
      return Response.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, "catching_up");
    }
    return node.hasAcceptedSends()
        ? Response.createText(HttpResponseStatus.OK, "ready")
        : Response.createText(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            Objects.requireNonNullElse(
                status.refusalReason(), RefusalReason.NO_SECOND_SERVER.getCode()));
  }

  private static CompletableFuture<Response> limitWait(CompletableFuture<Response> response) {
    return response.completeOnTimeout(
        Response.createText(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "the node did not answer within "
                + STATUS_TIMEOUT_SECONDS
                + " s; it may be recovering its log"),
        STATUS_TIMEOUT_SECONDS,
        TimeUnit.SECONDS);
  }

  private static CompletableFuture<Response> loadResource(String name, String mediaType) {
    try (InputStream input =
        Objects.requireNonNull(HttpEndpoints.class.getResourceAsStream(name))) {
      return CompletableFuture.completedFuture(
          new Response(
              HttpResponseStatus.OK,
              mediaType + "; charset=utf-8",
              new String(input.readAllBytes(), StandardCharsets.UTF_8)));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
