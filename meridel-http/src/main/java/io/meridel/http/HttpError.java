package io.meridel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.meridel.json.InvalidInputException;
import io.meridel.server.session.SessionException;
import io.meridel.services.admin.AdminException;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.InvalidMessageException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a request with an error object. Its reason is a code that native clients get too. */
final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger("http");

  /** A detail can quote the client's input. */
  private static final int MAX_DETAIL_LENGTH = 2048;

  private final int statusCode;
  private final String reason;

  HttpError(HttpResponseStatus status, String reason, String detail) {
    super(
        detail.length() > MAX_DETAIL_LENGTH ? detail.substring(0, MAX_DETAIL_LENGTH) : detail,
        null,
        false,
        false);
    this.statusCode = status.code();
    this.reason = reason;
  }

  HttpError(ErrorCode code, String detail) {
    this(getStatus(code), code.getCode(), detail);
  }

  static HttpError createTooLarge(String detail) {
    return new HttpError(
        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RefusalReason.TOO_LARGE.getCode(), detail);
  }

  static HttpError convert(Throwable cause) {
    String detail = String.valueOf(cause.getMessage());
    return switch (cause) {
      case HttpError error -> error;
      case CompletionException _ when cause.getCause() != null -> convert(cause.getCause());
      case SessionException failure -> new HttpError(failure.getCode(), detail);
      case AdminException refusal -> new HttpError(refusal.getCode(), detail);
      case InvalidInputException input ->
          new HttpError(HttpResponseStatus.BAD_REQUEST, input.getReason(), detail);
      case JsonProcessingException syntax ->
          convert(new InvalidInputException("invalid JSON: " + syntax.getOriginalMessage()));
      case InvalidMessageException invalid ->
          new HttpError(getStatus(invalid.getReason()), invalid.getReason().getCode(), detail);
      default -> {
        LOG.error("a request failed", cause);
        yield new HttpError(ErrorCode.INTERNAL_ERROR, "the server's log has the cause");
      }
    };
  }

  HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }

  HttpError withPrefix(String prefix) {
    return new HttpError(getStatus(), reason, prefix + getMessage());
  }

  void writeFields(JsonGenerator json) throws IOException {
    json.writeStringField("type", "error");
    json.writeStringField("reason", reason);
    json.writeStringField("detail", getMessage());
  }

  private static HttpResponseStatus getStatus(RefusalReason reason) {
    return switch (reason) {
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case NOT_AUTHORIZED -> HttpResponseStatus.FORBIDDEN;
      default -> HttpResponseStatus.BAD_REQUEST;
    };
  }

  private static HttpResponseStatus getStatus(ErrorCode code) {
    return switch (code) {
      case AUTHENTICATION_FAILED -> HttpResponseStatus.UNAUTHORIZED;
      case NOT_AUTHORIZED -> HttpResponseStatus.FORBIDDEN;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case CURSOR_TRIMMED, MESSAGE_LOST -> HttpResponseStatus.GONE;
      case LIMIT_EXCEEDED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case INTERNAL_ERROR -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
      default -> HttpResponseStatus.BAD_REQUEST;
    };
  }
}
