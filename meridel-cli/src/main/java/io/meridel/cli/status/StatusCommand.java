package io.meridel.cli.status;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.client.MeridelClient;
import io.meridel.command.ConnectionOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the status of one server, or of all. */
@Command(
    name = "status",
    description = "Show the view, backlog, held messages, stability and log use.")
public final class StatusCommand implements Callable<Integer> {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Option(
      names = "--cluster",
      description =
          "Also ask every server of the roster. Those that do not answer are listed with the reason.")
  private boolean cluster;

  @Option(
      names = "--timeout",
      defaultValue = "5s",
      paramLabel = "DURATION",
      description = "How long to wait for a connected server's answer. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode status;
    try (RosterQuery roster = new RosterQuery(connection, timeout)) {
      status = roster.getFirstStatus();
      if (cluster) {
        status
            .putArray("servers")
            .addAll(
                roster.askServers(
                    _ -> true,
                    new RosterQuery.Request("status", timeout, MeridelClient::getStatus)));
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      output.println(MAPPER.writeValueAsString(status));
    } else {
      output.print(cluster ? StatusText.formatCluster(status) : StatusText.formatServer(status));
    }
    output.flush();
    return 0;
  }
}
