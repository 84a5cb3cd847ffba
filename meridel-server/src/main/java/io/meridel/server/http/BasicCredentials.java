package io.meridel.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The user and password of a request with Basic authentication (RFC 7617). */
public record BasicCredentials(String user, String password) {
  public static final BasicCredentials NONE = new BasicCredentials("", "");

  /** The value of {@code WWW-Authenticate}. */
  public static final String CHALLENGE = "Basic realm=\"Meridel\", charset=\"UTF-8\"";

  private static final Pattern SYNTAX = Pattern.compile("(?i:Basic) +(\\S+)");

  /** Returns {@link #NONE} if the header is absent or malformed. */
  public static BasicCredentials parse(HttpRequest request) {
    Matcher basic = SYNTAX.matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
    if (!basic.matches()) {
      return NONE;
    }
    try {
      String[] fields =
          new String(Base64.getDecoder().decode(basic.group(1)), StandardCharsets.UTF_8)
              .split(":", 2);
      return fields.length == 2 ? new BasicCredentials(fields[0], fields[1]) : NONE;
    } catch (IllegalArgumentException invalidBase64) {
      return NONE;
    }
  }

  @Override
  public String toString() {
    return "BasicCredentials[user=" + user + "]";
  }
}
