package io.meridel.devcluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.StateFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.ReloadingAuthenticator;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Reads a server's status from its HTTP listener. */
final class StatusProbe {
  private static final int TIMEOUT_MILLIS = 5_000;

  private StatusProbe() {}

  /** Returns a missing node if the server does not answer. */
  static JsonNode fetchStatus(String httpAddress, @Nullable Credentials credentials) {
    try {
      URLConnection connection =
          URI.create((credentials == null ? "http://" : "https://") + httpAddress + "/status")
              .toURL()
              .openConnection(Proxy.NO_PROXY);
      if (credentials != null) {
        ((HttpsURLConnection) connection)
            .setSSLSocketFactory(credentials.createSslContext().getSocketFactory());
        byte[] userAndPassword =
            (credentials.user() + ":" + credentials.password()).getBytes(StandardCharsets.UTF_8);
        connection.setRequestProperty(
            "Authorization", "Basic " + Base64.getEncoder().encodeToString(userAndPassword));
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setRequestProperty("Accept", "application/json");
      if (isAwaitingUsers((HttpURLConnection) connection)) {
        return StateFiles.MAPPER
            .createObjectNode()
            .put("ready", false)
            .put("refusalReason", "catching_up");
      }
      try (InputStream body = connection.getInputStream()) {
        return StateFiles.MAPPER.readTree(body);
      }
    } catch (IOException serverIsUnavailable) {
      return StateFiles.MAPPER.missingNode();
    }
  }

  /** A secured server with an empty disk runs, but shows no status until it has caught up. */
  private static boolean isAwaitingUsers(HttpURLConnection connection) throws IOException {
    if (connection.getResponseCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
      return false;
    }
    try (InputStream body = connection.getErrorStream()) {
      return body != null
          && new String(body.readAllBytes(), StandardCharsets.UTF_8)
              .startsWith(ReloadingAuthenticator.CATCHING_UP_REASON);
    }
  }
}
