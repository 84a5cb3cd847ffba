package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.meridel.server.config.JsonFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.util.HexFormat;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * A client's credentials file.
 *
 * @param caCertificate the cluster's CA in PEM form, so that a client needs this one file
 */
public record Credentials(String user, String password, String caCertificate) {
  private static final int PASSWORD_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  public Credentials {
    user = Objects.requireNonNullElse(user, "");
    password = Objects.requireNonNullElse(password, "");
    JsonFiles.requireKey("caCertificate", caCertificate);
  }

  static Credentials generate(String user, String caCertificate) {
    byte[] password = new byte[PASSWORD_BYTES];
    RANDOM.nextBytes(password);
    return new Credentials(user, HexFormat.of().formatHex(password), caCertificate);
  }

  /** Returns a JDK client context that trusts only the cluster's CA. */
  public SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers().getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no TLS provider", e);
    }
  }

  /** Returns a BoringSSL client context that trusts only the cluster's CA. */
  public SslContext createNativeSslContext() {
    try {
      return SslContextBuilder.forClient()
          .sslProvider(SslProvider.OPENSSL)
          .trustManager(createTrustManagers())
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a BoringSSL context", e);
    }
  }

  private TrustManagerFactory createTrustManagers() {
    try {
      InputStream pem = new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII));
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trusted);
      return trustManagers;
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(
          "caCertificate in the credentials of "
              + user
              + " is not a PEM certificate: "
              + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return "Credentials[user=" + user + "]";
  }
}
