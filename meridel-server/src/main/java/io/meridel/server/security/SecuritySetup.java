package io.meridel.server.security;

import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/** Creates the security directory of a new cluster. */
public final class SecuritySetup {
  /** The user that may publish and subscribe to all subjects. */
  public static final String APP_USER = "app";

  private SecuritySetup() {}

  /** Writes a CA, each server's certificate, and the users admin, app and monitor. */
  public static void writeFiles(ClusterConfig cluster, SecurityDirectory security)
      throws IOException, GeneralSecurityException {
    CertificateAuthority authority = CertificateAuthority.create(security, cluster.clusterId());
    for (ServerConfig server : cluster.getServers()) {
      authority.issue(server, CertificateAuthority.DEFAULT_SERVER_VALIDITY);
    }
    new UsersFile(List.of()).saveWith(security, "admin", Permissions.ALL);
    UsersFile.read(security)
        .saveWith(security, APP_USER, new Permissions(false, List.of("#"), List.of("#")));
    UsersFile.read(security)
        .saveWith(security, "monitor", new Permissions(false, List.of(), List.of()));
  }
}
