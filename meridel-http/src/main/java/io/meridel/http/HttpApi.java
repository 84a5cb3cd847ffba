package io.meridel.http;

import io.meridel.json.JsonInput;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.http.BasicCredentials;
import io.meridel.server.session.FrameBudget;
import io.meridel.server.session.Login;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the HTTP connections of one server share. Thread-safe. */
final class HttpApi {
  final SessionServices services;
  final OriginGuard originGuard;
  final Producers producers;
  final Router router;

  /** A body keeps its reservation until the response ends, so other protocols do not share this. */
  final FrameBudget bodyBudget;

  final int maxBodyBytes;

  private final boolean secured;

  HttpApi(SessionServices services, LocalConfig config, boolean secured) {
    this.services = services;
    this.secured = secured;
    SessionConfig limits = services.getConfig();
    originGuard =
        new OriginGuard(config.settings().allowedOrigins(), config.server().http(), secured);
    producers = new Producers(limits.maxConnections());
    bodyBudget = new FrameBudget(limits.bufferBytes());
    maxBodyBytes = JsonInput.computeMaxTextBytes(limits.messageLimits());
    router =
        new Router(
            Map.of(
                "publishMessages", PublishRequest::handle,
                "subscribe", EventStream::open,
                "getRetainedState", RetainedValues::handle,
                "createProducer", TokenRequests::createProducer,
                "getCurrentToken", TokenRequests::getCurrentToken,
                "compareTokens", TokenRequests::compareTokens,
                "joinTokens", TokenRequests::joinTokens,
                "awaitStable", TokenRequests::awaitStable));
  }

  /** Without security all clients are the empty user, so that none can invent names. */
  Login authenticate(HttpRequest request) {
    BasicCredentials credentials =
        secured ? BasicCredentials.parse(request) : BasicCredentials.NONE;
    return Login.authenticate(
        services.getAuthenticator(), credentials.user(), credentials.password());
  }

  Token createToken(Frontier frontier) {
    return new Token(services.getConfig().clusterId(), frontier);
  }

  /** Returns the frontier of the client's {@code field}, which is empty for null. */
  Frontier checkToken(String field, @Nullable Token token) {
    if (token == null) {
      return Frontier.EMPTY;
    }
    SessionException.checkLimit(
        "token entries", token.frontier().size(), SessionConfig.MAX_TOKEN_ENTRIES);
    try {
      return token.requireCluster(services.getConfig().clusterId());
    } catch (IllegalArgumentException e) {
      throw new SessionException(ErrorCode.WRONG_CLUSTER, "\"" + field + "\": " + e.getMessage());
    }
  }
}
