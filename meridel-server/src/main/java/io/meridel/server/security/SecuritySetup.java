package io.meridel.server.security;

import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the security directory of a new cluster. */
public final class SecuritySetup {
  /** The user that may publish and subscribe to all subjects. */
  public static final String APP_USER = "app";

  private SecuritySetup() {}

  /** Writes a CA, each server's certificate, and the users admin, app and monitor. */
  public static void writeFiles(ClusterConfig cluster, SecurityDirectory security)
      throws IOException, GeneralSecurityException {
    issueCertificates(cluster, CertificateAuthority.create(security, cluster.clusterId()));
    writeUsers(security);
  }

  /**
   * As {@link #writeFiles}, with an existing CA. Without {@code caKey} it issues no certificate.
   */
  public static void writeFilesWithCa(
      ClusterConfig cluster, SecurityDirectory security, Path caCertificate, @Nullable Path caKey)
      throws IOException, GeneralSecurityException {
    CertificateAuthority.importFiles(security, caCertificate, caKey);
    if (caKey != null) {
      issueCertificates(cluster, new CertificateAuthority(security));
    }
    writeUsers(security);
  }

  private static void issueCertificates(ClusterConfig cluster, CertificateAuthority authority)
      throws IOException, GeneralSecurityException {
    for (ServerConfig server : cluster.getServers()) {
      authority.issue(server, CertificateAuthority.DEFAULT_SERVER_VALIDITY);
    }
  }

  private static void writeUsers(SecurityDirectory security) throws IOException {
    new UsersFile(List.of()).saveWith(security, "admin", Permissions.ALL);
    UsersFile.read(security)
        .saveWith(security, APP_USER, new Permissions(false, List.of("#"), List.of("#")));
    UsersFile.read(security)
        .saveWith(security, "monitor", new Permissions(false, List.of(), List.of()));
  }
}
