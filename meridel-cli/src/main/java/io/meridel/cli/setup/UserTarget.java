package io.meridel.cli.setup;

import io.meridel.cli.admin.AdminClient;
import io.meridel.client.ClientOptions;
import io.meridel.command.CommandException;
import io.meridel.command.CredentialsOption;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Whether a user command works on a running cluster or on a users file. */
final class UserTarget {
  @Option(
      names = "--server",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use the running cluster, through any of these servers.")
  private @Nullable List<String> servers;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Use the users file of this cluster file instead.")
  private @Nullable Path clusterFile;

  @Mixin private CredentialsOption credentials;

  /** Returns null if the target is a running cluster. */
  @Nullable SecurityDirectory findSecurityDirectory() {
    if ((servers == null) == (clusterFile == null)) {
      throw new CommandException("give either --server or --config");
    }
    return clusterFile == null ? null : ClusterFileOption.readSecurityDirectory(clusterFile);
  }

  Credentials readCredentials() {
    Credentials administrator = credentials.readCredentials();
    if (administrator == null) {
      throw new CommandException(
          "--server needs an administrator's --credentials; a cluster without security has no users");
    }
    return administrator;
  }

  AdminClient connect() {
    return new AdminClient(
        CredentialsOption.apply(
            readCredentials(), new ClientOptions(Objects.requireNonNull(servers))));
  }
}
