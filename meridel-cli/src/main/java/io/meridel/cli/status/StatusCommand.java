package io.meridel.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
    ObjectNode status = fetchStatus(connection.createClientOptions());
    if (cluster) {
      status.set("servers", fetchAll(status));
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

  private ArrayNode fetchAll(ObjectNode first) throws InterruptedException {
    List<Callable<ObjectNode>> requests =
        first
            .path("roster")
            .valueStream()
            .<Callable<ObjectNode>>map(server -> () -> fetchEntry(first, server))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return MAPPER
          .createArrayNode()
          .addAll(threads.invokeAll(requests).stream().map(Future::resultNow).toList());
    }
  }

  private ObjectNode fetchEntry(ObjectNode first, JsonNode server) throws InterruptedException {
    String id = server.path("name").asText();
    ObjectNode entry =
        MAPPER
            .createObjectNode()
            .put("id", id)
            .put("site", server.path("site").asText())
            .put("reachable", false);
    JsonNode address = first.path("clientAddresses").path(id);
    if (address.isMissingNode()) {
      return entry.put(
          "error", "it has not yet published its addresses to " + first.path("id").asText());
    }
    try {
      ObjectNode status =
          first.path("id").asText().equals(id)
              ? first.deepCopy()
              : fetchStatus(connection.createClientOptions(List.of(address.asText())));
      if (!status.path("id").asText().equals(id)
          || !status.path("clusterId").equals(first.path("clusterId"))) {
        return entry.put("error", "another server answers at " + address.asText());
      }
      // Every server repeats these, which would make the output quadratic in their number.
      status.remove(List.of("roster", "clientAddresses"));
      return entry.put("reachable", true).setAll(status);
    } catch (MeridelException | CommandException | IOException e) {
      return entry.put("error", e.getMessage());
    }
  }

  private ObjectNode fetchStatus(ClientOptions options) throws IOException, InterruptedException {
    try (MeridelClient client =
        MeridelClient.connect(options.setThreadFactory(Thread.ofVirtual().factory()))) {
      return MAPPER.readValue(
          client.getStatus().get(timeout.toNanos(), TimeUnit.NANOSECONDS), ObjectNode.class);
    } catch (TimeoutException e) {
      throw new CommandException("no status within " + timeout.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      throw new CommandException(
          "the status request failed: " + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }
}
