package io.meridel.wire.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The TLS settings of a client that trusts only its cluster's CA. */
public record ClusterTrust(TrustManagerFactory trustManagers) {
  /**
   * Parses the content of {@code ca.crt}.
   *
   * @throws IllegalArgumentException if {@code caCertificate} is not a PEM certificate
   */
  public static ClusterTrust parse(String caCertificate) {
    try {
      InputStream pem = new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII));
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trusted);
      return new ClusterTrust(trustManagers);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(
          "caCertificate is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  public SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no TLS provider", e);
    }
  }
}
