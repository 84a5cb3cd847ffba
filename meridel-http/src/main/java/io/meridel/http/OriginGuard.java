package io.meridel.http;

import io.meridel.server.config.Address;
import io.meridel.wire.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which web pages may use the API. A browser sends a page's POST to any address, with the
 * password that its user has entered for the status page, so this applies with security too.
 */
final class OriginGuard {
  private final Set<String> allowedOrigins;
  private final Set<String> hostNames = new HashSet<>(List.of("localhost"));
  private final boolean secured;

  OriginGuard(List<String> allowedOrigins, @Nullable Address listener, boolean secured) {
    this.allowedOrigins = Set.copyOf(allowedOrigins);
    this.secured = secured;
    allowedOrigins.forEach(origin -> hostNames.add(parseHost(removeScheme(origin))));
    if (listener != null) {
      hostNames.add(listener.host().toLowerCase(Locale.ROOT));
    }
  }

  /** Throws unless the request may proceed, and otherwise adds its CORS headers. */
  void checkRequest(HttpRequest request, HttpHeaders responseHeaders) {
    String authority = request.headers().get(HttpHeaderNames.HOST, "localhost");
    String host = parseHost(authority);
    // A page whose DNS name was rebound to this server is same-origin. With TLS, it does not match
    // the certificate.
    if (!secured
        && !hostNames.contains(host)
        && NetUtil.createByteArrayFromIpAddressString(host) == null) {
      throw new HttpError(
          ErrorCode.NOT_AUTHORIZED,
          "Host \"%s\" is refused; without security.directory it must be an IP address, localhost, or the host of the http address or of allowedOrigins"
              .formatted(host));
    }
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null && allowedOrigins.contains(origin)) {
      responseHeaders
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
    } else if (origin != null) {
      throw new HttpError(
          ErrorCode.NOT_AUTHORIZED,
          "Origin \"" + origin + "\" is not in the setting allowedOrigins of the cluster file");
    }
  }

  /** Adds the headers that answer a preflight request. */
  static void allowPreflight(HttpHeaders responseHeaders) {
    responseHeaders
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "Authorization, Content-Type, Last-Event-ID")
        .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 7200);
  }

  private static String removeScheme(String origin) {
    return origin.substring(origin.indexOf("://") + "://".length());
  }

  private static String parseHost(String authority) {
    int portIndex = authority.lastIndexOf(':');
    return (portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority)
        .toLowerCase(Locale.ROOT);
  }
}
