package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.meridel.server.config.JsonFiles;
import io.meridel.wire.client.ClusterTrust;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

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

  public static Credentials generate(String user, String caCertificate) {
    byte[] password = new byte[PASSWORD_BYTES];
    RANDOM.nextBytes(password);
    return new Credentials(user, HexFormat.of().formatHex(password), caCertificate);
  }

  /** Writes a credentials file. A new one has mode 0600. */
  public void write(Path file) throws IOException {
    SecretFiles.write(file, JsonFiles.format(this));
  }

  /** Returns a JDK client context that trusts only the cluster's CA. */
  public SSLContext createSslContext() {
    return parseTrust().createSslContext();
  }

  /** Returns a BoringSSL client context that trusts only the cluster's CA. */
  public SslContext createNativeSslContext() {
    try {
      return SslContextBuilder.forClient()
          .sslProvider(SslProvider.OPENSSL)
          .trustManager(parseTrust().trustManagers())
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a BoringSSL context", e);
    }
  }

  private ClusterTrust parseTrust() {
    try {
      return ClusterTrust.parse(caCertificate);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("credentials of " + user + ": " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return "Credentials[user=" + user + "]";
  }
}
