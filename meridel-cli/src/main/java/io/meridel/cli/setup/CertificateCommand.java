package io.meridel.cli.setup;

import io.meridel.cli.admin.AdminClient;
import io.meridel.command.ConnectionOptions;
import io.meridel.server.security.CertificateAuthority;
import io.meridel.server.security.RevokedKeys;
import io.meridel.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commands about the servers' certificates. */
@Command(name = "certificate", description = "Issue and revoke server certificates.")
public final class CertificateCommand {
  @Spec private CommandSpec spec;

  @Command(name = "revoke", description = "Make all servers refuse the key of a certificate.")
  void revokeKey(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "FILE", description = "The certificate of the leaked key.")
          Path certificateFile) {
    Map<String, String> request =
        Map.of("fingerprint", RevokedKeys.readFingerprint(certificateFile));
    try (AdminClient client = new AdminClient(connection)) {
      client.runOperation(spec.commandLine(), "revoke-key", request);
    }
  }

  @Command(
      name = "issue",
      description =
          "Write a new key and certificate for a server in the cluster file. Needs ca.key.")
  void issueCertificate(
      @Mixin ClusterFileOption clusterFile,
      @Option(names = "--id", required = true, paramLabel = "ID", description = "The server.")
          String serverId,
      @Option(
              names = "--validity",
              paramLabel = "DURATION",
              description = "The lifetime, such as 90d. Default: 1825d.")
          @Nullable Duration validity)
      throws IOException, GeneralSecurityException {
    SecurityDirectory security = clusterFile.readSecurityDirectory();
    new CertificateAuthority(security)
        .issue(
            clusterFile.readServer(serverId),
            validity == null ? CertificateAuthority.DEFAULT_SERVER_VALIDITY : validity);
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %s and %s. A running server loads them within 2 s.%n",
            security.getServerCertificate(serverId), security.getServerKey(serverId));
  }
}
