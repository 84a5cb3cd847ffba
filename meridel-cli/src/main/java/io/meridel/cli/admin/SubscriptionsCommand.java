package io.meridel.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.ConnectionOptions;
import java.io.PrintWriter;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel subscriptions}. */
@Command(name = "subscriptions", description = "List and delete durable subscriptions.")
public final class SubscriptionsCommand {
  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Print each server's copy of each durable subscription.")
  void listSubscriptions(
      @Mixin ConnectionOptions connection,
      @Option(names = "--json", description = "Print JSON, with the cursors.") boolean json) {
    PrintWriter output = spec.commandLine().getOut();
    try (AdminClient client = new AdminClient(connection)) {
      JsonNode reply = client.send("list-subscriptions", Map.of());
      if (json) {
        output.println(reply);
        return;
      }
      String format = "%-24s  %-16s  %-12s  %s%n";
      output.printf(format, "NAME", "SERVER", "OWNER", "STATE");
      for (JsonNode copy : reply.path("subscriptions")) {
        output.printf(
            format,
            copy.path("name").asText(),
            copy.path("server").asText(),
            copy.path("owner").asText(),
            copy.path("deleting").asBoolean() ? "deleting" : "active");
      }
    }
  }

  @Command(
      name = "delete",
      description = "Delete a durable subscription; at unreachable servers, once they return.")
  void deleteSubscription(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "The durable name.") String name) {
    try (AdminClient client = new AdminClient(connection)) {
      client.deleteSubscription(name);
      spec.commandLine().getOut().println("deleted " + name);
    }
  }
}
