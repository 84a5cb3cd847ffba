package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.cli.Main;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;

/** Runs {@code meridel} commands in this process against the servers of a local cluster. */
record Operator(LocalCluster cluster) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Runs {@code command} at {@code server}, and returns its output. It must succeed. */
  String run(String server, String command) {
    return execute(0, addServer(server, command));
  }

  /** Runs {@code command} at {@code server}, and returns its error output. It must fail. */
  String runRefused(String server, String command) {
    return execute(1, addServer(server, command));
  }

  /** Returns both outputs of a command, whose arguments contain no spaces. */
  static String execute(int expectedExitCode, String command) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(command.split(" "));
    assertThat(exitCode)
        .as("exit code of %s, which printed: %s", command, output)
        .isEqualTo(expectedExitCode);
    return output.toString();
  }

  static List<JsonNode> parseLines(String output) {
    try {
      return JSON.readerFor(JsonNode.class).<JsonNode>readValues(output).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Starts a new server of {@code site} with an empty disk, and returns its arguments for {@code
   * roster}.
   */
  String startNewServer(String site) throws IOException {
    String server = cluster.addServer(site);
    cluster.startServers(server);
    return server + " --config " + cluster.getDirectory().getConfigFile();
  }

  /** Waits until the status of each server of {@code names} satisfies {@code condition}. */
  void waitForStatus(String names, String description, Predicate<JsonNode> condition) {
    List<String> lateServers =
        cluster.waitForStatus(cluster.getTopology().resolveServers(names), TIMEOUT, condition);
    assertThat(lateServers.stream().map(cluster::fetchStatus))
        .as("servers at which not: %s", description)
        .isEmpty();
  }

  void restart(String names) {
    cluster.killServers(names);
    cluster.startServers(names);
  }

  static Token publishStored(MeridelClient client, String payload) {
    PublishOutcome outcome =
        client.publish("track/1", payload.getBytes(StandardCharsets.UTF_8)).join();
    assertThat(outcome).isInstanceOf(PublishOutcome.Stored.class);
    return ((PublishOutcome.Stored) outcome).getToken();
  }

  private String addServer(String server, String command) {
    return command
        + " --server "
        + cluster.describeServer(server).client()
        + " --connect-timeout "
        + TIMEOUT.toSeconds()
        + "s";
  }
}
