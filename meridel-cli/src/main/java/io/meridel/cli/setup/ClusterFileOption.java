package io.meridel.cli.setup;

import io.meridel.command.CommandException;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.security.SecurityDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The cluster file of a command that changes the security directory. */
final class ClusterFileOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path file;

  /** Selects {@code serverId}, which must be in the file. */
  ServerConfig readServer(String serverId) {
    return LocalConfig.read(file, serverId).server();
  }

  SecurityDirectory readSecurityDirectory() {
    return readSecurityDirectory(file);
  }

  static SecurityDirectory readSecurityDirectory(Path file) {
    String directory = ClusterConfig.read(file).security().directory();
    if (directory == null) {
      throw new CommandException(
          file + " has no security.directory, so the cluster has no certificates or users");
    }
    return new SecurityDirectory(file.resolveSibling(directory));
  }
}
