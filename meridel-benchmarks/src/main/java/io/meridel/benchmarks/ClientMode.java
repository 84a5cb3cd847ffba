package io.meridel.benchmarks;

/** How the clients of a Meridel cluster are set up. With TLS, servers always use BoringSSL. */
enum ClientMode {
  PLAIN,
  COMPRESSING,
  BORINGSSL_TLS,
  JDK_TLS;

  boolean usesTls() {
    return this == BORINGSSL_TLS || this == JDK_TLS;
  }
}
