package io.meridel.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.cli.status.StatusText;
import io.meridel.command.ConnectionOptions;
import java.io.PrintWriter;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel upgrade}. */
@Command(name = "upgrade", description = "Follow and finalize a rolling upgrade.")
public final class UpgradeCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "status",
      description =
          "Show the cluster's feature level, and each server's version and supported level.")
  void printStatus(
      @Mixin ConnectionOptions connection,
      @Option(names = "--json", description = "Print one JSON object.") boolean json) {
    try (AdminClient client = new AdminClient(connection)) {
      JsonNode status = client.send("upgrade-status", Map.of());
      PrintWriter output = spec.commandLine().getOut();
      output.print(json ? status + "\n" : StatusText.formatUpgrade(status));
      output.flush();
    }
  }

  @Command(
      name = "finalize",
      description =
          "Raise the feature level to that of the new release, which enables its features and ends the option to roll back. Waits for every server of the roster.")
  void finalizeUpgrade(@Mixin ConnectionOptions connection) {
    try (AdminClient client = new AdminClient(connection)) {
      client.runOperation(spec.commandLine(), "finalize-upgrade", Map.of());
    }
  }
}
