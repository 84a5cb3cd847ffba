package io.meridel.http;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Timestamps;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The path and the parameters of a request. An invalid value is an {@link HttpError}. */
final class Query {
  private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
  private static final long MAX_TIMEOUT_MILLIS = 300_000;

  /** In a query {@code +} is a space, but as a whole level it is meant as the wildcard. */
  private static final Pattern WILDCARD_LEVEL = Pattern.compile("(?<=[=/])\\+(?=[/&]|$)");

  /** What remains of {@code subject=a/#}, since a client takes {@code #} as a fragment's start. */
  private static final Pattern TRUNCATED_FILTER = Pattern.compile("[?&]subject=([^&]*/)?$|#");

  private final String path;
  private final Map<String, List<String>> parameters;

  Query(String uri) {
    if (uri.indexOf('?') < 0) {
      path = uri;
      parameters = Map.of();
      return;
    }
    if (TRUNCATED_FILTER.matcher(uri).find()) {
      throw createError("in a URL, write a filter's # as %23, and a final / as %2F");
    }
    // Netty reads the request line as ISO 8859-1, and curl sends UTF-8 without escapes.
    String text = new String(uri.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    QueryStringDecoder decoder =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .maxParams(Integer.MAX_VALUE)
            .build(WILDCARD_LEVEL.matcher(text).replaceAll("%2B"));
    path = decoder.rawPath();
    try {
      parameters = decoder.parameters();
    } catch (IllegalArgumentException e) {
      throw createError("malformed query: " + e.getMessage());
    }
  }

  /** {@code source} names where {@code text} comes from, and what it should be. */
  static Token parseToken(String source, String text) {
    try {
      return Token.parse(text);
    } catch (MalformedDataException e) {
      throw new HttpError(
          HttpResponseStatus.BAD_REQUEST, "invalid_token", source + ": " + e.getMessage());
    }
  }

  /**
   * Returns milliseconds since the epoch. The plus of an offset may have been decoded as a space.
   */
  static long parseTime(String name, String text) {
    try {
      return Timestamps.parse(text.replace(' ', '+')).toEpochMilli();
    } catch (IllegalArgumentException e) {
      throw createError("parameter \"" + name + "\": " + e.getMessage());
    }
  }

  String getPath() {
    return path;
  }

  Set<String> getNames() {
    return parameters.keySet();
  }

  List<String> getValues(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  String getValue(String name, String defaultValue) {
    List<String> values = getValues(name);
    if (values.size() > 1) {
      throw createError("parameter \"" + name + "\" occurs more than once");
    }
    return values.isEmpty() ? defaultValue : values.getFirst();
  }

  boolean getFlag(String name) {
    String value = getValue(name, "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw createError(
          "parameter \"%s\" must be true or false, not \"%s\"".formatted(name, value));
    }
    return value.equals("true");
  }

  long getTimeoutMillis() {
    if (!parameters.containsKey("timeoutMillis")) {
      return DEFAULT_TIMEOUT_MILLIS;
    }
    String value = getValue("timeoutMillis", "");
    if (!value.matches("[1-9][0-9]{0,8}") || Long.parseLong(value) > MAX_TIMEOUT_MILLIS) {
      throw createError(
          "parameter \"timeoutMillis\" must be in 1..%d, not \"%s\""
              .formatted(MAX_TIMEOUT_MILLIS, value));
    }
    return Long.parseLong(value);
  }

  private static HttpError createError(String detail) {
    return new HttpError(ErrorCode.INVALID_REQUEST, detail);
  }
}
