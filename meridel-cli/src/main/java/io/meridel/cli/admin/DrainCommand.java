package io.meridel.cli.admin;

import io.meridel.command.ConnectionOptions;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel drain}. */
@Command(
    name = "drain",
    description = "Move the senders, roles and custody of the server at --server to other servers.")
public final class DrainCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--cancel", description = "End the drain, which otherwise outlasts restarts.")
  private boolean cancel;

  @Override
  public void run() {
    try (AdminClient client = AdminClient.connectToOne(connection)) {
      if (cancel) {
        spec.commandLine()
            .getOut()
            .println(client.send("cancel-drain", Map.of()).path("message").asText());
      } else {
        client.runOperation(spec.commandLine(), "drain", Map.of());
      }
    }
  }
}
