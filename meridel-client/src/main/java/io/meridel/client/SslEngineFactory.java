package io.meridel.client;

import javax.net.ssl.SSLEngine;

/** Creates the TLS engine of each connection; see {@link ClientOptions#setSslEngineFactory}. */
@FunctionalInterface
public interface SslEngineFactory {
  /** Returns a new engine for a server. The client turns on host name verification in it. */
  SSLEngine createEngine(String host, int port);
}
