package io.meridel.server.security;

import io.meridel.server.config.JsonFiles;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * A client's credentials file.
 *
 * @param caCertificate the cluster's CA in PEM form, so that a client needs this one file
 */
public record Credentials(String user, String password, String caCertificate) {
  private static final int PASSWORD_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  public Credentials {
    JsonFiles.requireKey("user", user);
    JsonFiles.requireKey("password", password);
    JsonFiles.requireKey("caCertificate", caCertificate);
  }

  static Credentials generate(String user, String caCertificate) {
    byte[] password = new byte[PASSWORD_BYTES];
    RANDOM.nextBytes(password);
    return new Credentials(user, HexFormat.of().formatHex(password), caCertificate);
  }

  @Override
  public String toString() {
    return "Credentials[user=" + user + "]";
  }
}
