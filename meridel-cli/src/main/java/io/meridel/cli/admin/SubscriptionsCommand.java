package io.meridel.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.ConnectionOptions;
import io.meridel.server.config.ByteSize;
import java.io.PrintWriter;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel subscriptions}. */
@Command(name = "subscriptions", description = "List, limit and delete durable subscriptions.")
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
      String format = "%-24s  %-16s  %-12s  %-14s  %-10s  %-10s  %s%n";
      output.printf(format, "NAME", "SERVER", "OWNER", "STATE", "LIMIT", "PARTITIONS", "FILTERS");
      for (JsonNode copy : reply.path("subscriptions")) {
        long limitBytes = copy.path("limitBytes").asLong();
        output.printf(
            format,
            copy.path("name").asText(),
            copy.path("server").asText(),
            copy.path("owner").asText(),
            copy.path("deleting").asBoolean()
                ? "deleting"
                : copy.path("limitExceeded").asBoolean() ? "limit_exceeded" : "active",
            limitBytes == 0 ? "none" : new ByteSize(limitBytes),
            copy.path("partitions").asInt() == 0 ? "none" : copy.path("partitions"),
            copy.path("filters"));
      }
    }
  }

  @Command(
      name = "set-limit",
      description =
          "End a durable subscription with an error once it keeps more than SIZE at a server.")
  void setLimit(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "The durable name.") String name,
      @Parameters(paramLabel = "SIZE", description = "A size such as 10GiB, or none.")
          String limit) {
    try (AdminClient client = new AdminClient(connection)) {
      spec.commandLine()
          .getOut()
          .println(
              client
                  .send("limit-subscription", Map.of("name", name, "limit", limit))
                  .path("message")
                  .asText());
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
