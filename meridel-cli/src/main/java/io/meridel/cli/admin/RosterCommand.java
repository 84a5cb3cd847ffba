package io.meridel.cli.admin;

import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.server.config.LocalConfig;
import io.meridel.wire.ServerInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel roster}. */
@Command(name = "roster", description = "Add, retire and replace servers.")
public final class RosterCommand {
  private static final String DRY_RUN = "Run the checks and change nothing.";
  private static final String FORCE =
      "Retire unreachable servers even if acknowledged messages may exist only on them.";

  @Spec private CommandSpec spec;

  /** Where a new server is. */
  static final class NewServerOptions {
    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "A cluster file that lists the new server.")
    private @Nullable Path clusterFile;

    @Option(names = "--site", paramLabel = "SITE", description = "Without --config: its site.")
    private @Nullable String site;

    @Option(
        names = "--peer",
        paramLabel = "HOST:PORT",
        description = "Without --config: its address for other servers.")
    private @Nullable String peerAddress;

    ServerInfo resolve(String id) {
      if (clusterFile != null && site == null && peerAddress == null) {
        return LocalConfig.read(clusterFile, id).getServerInfo();
      }
      if (clusterFile == null && site != null && peerAddress != null) {
        return new ServerInfo(id, site, peerAddress);
      }
      throw new CommandException(
          "describe " + id + " either with --config, or with --site and --peer");
    }
  }

  @Command(
      name = "add",
      description = "Add a server. Nothing later is stable until it has caught up.")
  void addServer(
      @Mixin ConnectionOptions connection,
      @Mixin NewServerOptions newServer,
      @Option(names = "--dry-run", description = DRY_RUN) boolean dryRun,
      @Parameters(paramLabel = "ID", description = "The new server.") String id) {
    changeRoster(connection, Map.of("add", List.of(newServer.resolve(id)), "dryRun", dryRun));
  }

  @Command(name = "retire", description = "Drain servers and remove them for good.")
  void retireServers(
      @Mixin ConnectionOptions connection,
      @Option(names = "--dry-run", description = DRY_RUN) boolean dryRun,
      @Option(names = "--force", description = FORCE) boolean force,
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",", description = "The servers.")
          List<String> ids) {
    changeRoster(connection, Map.of("retire", ids, "force", force, "dryRun", dryRun));
  }

  @Command(name = "replace", description = "Retire a server and add one with a new id.")
  void replaceServer(
      @Mixin ConnectionOptions connection,
      @Mixin NewServerOptions newServer,
      @Option(names = "--dry-run", description = DRY_RUN) boolean dryRun,
      @Option(names = "--force", description = FORCE) boolean force,
      @Parameters(index = "0", paramLabel = "OLD", description = "The server to retire.")
          String oldId,
      @Parameters(index = "1", paramLabel = "NEW", description = "The server to add.")
          String newId) {
    changeRoster(
        connection,
        Map.of(
            "add",
            List.of(newServer.resolve(newId)),
            "retire",
            List.of(oldId),
            "force",
            force,
            "dryRun",
            dryRun));
  }

  private void changeRoster(ConnectionOptions connection, Map<String, ?> change) {
    try (AdminClient client = new AdminClient(connection)) {
      client.runOperation(spec.commandLine(), "change-roster", change);
    }
  }
}
