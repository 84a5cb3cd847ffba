package io.meridel.cli.setup;

import io.meridel.server.security.CertificateAuthority;
import io.meridel.server.security.SecurityDirectory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Commands that use the cluster's CA. */
@Command(name = "certificate", description = "Issue server certificates.")
public final class CertificateCommand {
  @Spec private CommandSpec spec;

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
