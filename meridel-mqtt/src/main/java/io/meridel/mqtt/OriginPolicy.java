package io.meridel.mqtt;

import io.meridel.server.config.Address;
import java.net.URI;
import java.net.URISyntaxException;

/**
 * Decides which web pages may open a WebSocket. A browser lets any page connect to any address, and
 * names the page in the Origin header. Some other clients send the server's own address there.
 */
public interface OriginPolicy {
  /** For a listener with authentication: a page gains nothing without the password in CONNECT. */
  OriginPolicy ANY = _ -> true;

  boolean allowsOrigin(String origin);

  /**
   * Returns the policy of a listener without authentication. It ignores the Host header, which
   * equals the origin of a page whose DNS name was rebound to this server.
   */
  static OriginPolicy createLocal(Address listener) {
    return origin -> {
      try {
        String host = new URI(origin).getHost();
        if (host == null) {
          return false;
        }
        Address page = new Address(host.replaceAll("[\\[\\]]", ""), listener.port());
        return page.isLoopback() || page.host().equalsIgnoreCase(listener.host());
      } catch (URISyntaxException e) {
        return false;
      }
    };
  }
}
