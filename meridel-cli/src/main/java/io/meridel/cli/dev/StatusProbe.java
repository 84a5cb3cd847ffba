package io.meridel.cli.dev;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;

/** Reads a server's status from its HTTP listener. */
final class StatusProbe {
  private static final int TIMEOUT_MILLIS = 5_000;

  private StatusProbe() {}

  /** Returns a missing node if the server does not answer. */
  static JsonNode fetchStatus(String httpAddress) {
    try {
      URLConnection connection =
          URI.create("http://" + httpAddress + "/status").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setRequestProperty("Accept", "application/json");
      try (InputStream body = connection.getInputStream()) {
        return StateFiles.MAPPER.readTree(body);
      }
    } catch (IOException serverIsUnavailable) {
      return StateFiles.MAPPER.missingNode();
    }
  }
}
