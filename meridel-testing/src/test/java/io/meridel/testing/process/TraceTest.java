package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.cli.Main;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator follows a hold and its release through a split. */
class TraceTest {
  @RegisterExtension final ProcessCluster processes = new ProcessCluster();

  private LocalCluster cluster;

  @Test
  void namesHoldersPredecessorsAndUnreachableSites() throws IOException {
    cluster = processes.start(2, 2);
    cluster.changeNetwork(faults -> faults.cut("site1", "site2"));
    cluster.waitForView("site1", ProcessCluster.TIMEOUT);
    cluster.waitForView("site2", ProcessCluster.TIMEOUT);
    PublishOutcome.Stored hold = publish("site2-1", "tracks/7/hold", null);
    PublishOutcome.Stored release = publish("site1-1", "tracks/7/release\n", hold.getToken());

    ProcessCluster.waitUntil(
        "the status names the split",
        () -> cluster.fetchStatus("site1-2").at("/held/0/reason").asText().equals("partition"));
    JsonNode held = trace(0, release.getId());
    assertThat(held.get("state").asText()).isEqualTo("held");
    assertThat(held.get("subject").asText()).isEqualTo("tracks/7/release\n");
    assertThat(listTexts(held.get("holders"))).containsExactly("site1-1", "site1-2");
    assertThat(held.at("/waitingFor/reason").asText()).isEqualTo("partition");
    assertThat(listTexts(held.at("/waitingFor/holders"))).containsExactly("site2-1", "site2-2");
    assertThat(listTexts(held.get("unreachableSites"))).containsExactly("site2");
    assertThat(runTrace(0, release.getId().toString()))
        .contains("tracks/7/release\\x0a", "waits for");

    JsonNode remote = trace(0, hold.getId());
    assertThat(remote.get("token").asText()).isEqualTo(hold.getToken().toString());
    assertThat(remote.get("servers").findValuesAsText("state"))
        .containsExactly("absent", "absent", "delivered", "delivered");
    assertThat(trace(0, remote.get("position").asText()).get("id")).isEqualTo(remote.get("id"));
    assertThat(trace(1, hold.getId() + "0").get("state").asText()).isEqualTo("not_found");

    cluster.changeNetwork(NetworkFaults::healAll);
    processes
        .connectClient(processes.createClientOptions("site1-2"))
        .awaitStable(release.getToken())
        .join();
    cluster.killServers("site2");
    JsonNode stable = trace(0, release.getId(), "--connect-timeout=1s");
    assertThat(stable.get("state").asText()).isEqualTo("stable");
    assertThat(stable.has("waitingFor")).isFalse();
    assertThat(listTexts(stable.get("unreachableSites"))).containsExactly("site2");
  }

  private PublishOutcome.Stored publish(String server, String subject, Token after) {
    return (PublishOutcome.Stored)
        processes
            .connectClient(processes.createClientOptions(server))
            .publish(OutgoingMessage.of(subject, new byte[1]).withAfter(after))
            .join();
  }

  private JsonNode trace(int expectedExitCode, Object id, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--json", id.toString()));
    arguments.addAll(List.of(options));
    return new ObjectMapper()
        .readTree(runTrace(expectedExitCode, arguments.toArray(String[]::new)));
  }

  private String runTrace(int expectedExitCode, String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("trace", "--server", cluster.describeServer("site1-2").client()));
    command.addAll(List.of(arguments));
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(command.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }

  private static List<String> listTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
