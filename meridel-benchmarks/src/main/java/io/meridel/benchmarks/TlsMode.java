package io.meridel.benchmarks;

/** Whether a cluster uses TLS, and its clients' provider. Servers always use BoringSSL. */
enum TlsMode {
  OFF,
  BORINGSSL_CLIENTS,
  JDK_CLIENTS
}
