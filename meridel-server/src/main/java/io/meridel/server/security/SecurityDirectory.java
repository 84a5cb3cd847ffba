package io.meridel.server.security;

import java.nio.file.Path;

/**
 * The layout of a cluster's security directory. A server's host needs {@code ca.crt}, {@code
 * users.json} and its own certificate and key, and none of the other files.
 */
public record SecurityDirectory(Path root) {
  public Path getCaCertificate() {
    return root.resolve("ca.crt");
  }

  public Path getCaKey() {
    return root.resolve("ca.key");
  }

  public Path getUsersFile() {
    return root.resolve("users.json");
  }

  public Path getServerCertificate(String serverId) {
    return root.resolve("servers").resolve(serverId + ".crt");
  }

  public Path getServerKey(String serverId) {
    return root.resolve("servers").resolve(serverId + ".key");
  }

  public Path getCredentialsFile(String user) {
    return root.resolve("credentials").resolve(user + ".json");
  }
}
