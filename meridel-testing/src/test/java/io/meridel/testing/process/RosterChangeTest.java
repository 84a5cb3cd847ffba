package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Additions, retirements and lost ranges through the command line. */
class RosterChangeTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  @Tag("long")
  void eachSideOfASplitAddsOneServerAndRetiresAnother() throws IOException {
    LocalCluster cluster = harness.start(2, 3);
    Operator operator = new Operator(cluster);
    DispatchLoad workload =
        harness.startWorkload(DispatchOptions.create(ProcessCluster.DEFAULT_RATE).enableFailover());
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    cluster.waitForView("site2", TIMEOUT);
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    CompletableFuture<Void> stable =
        client.awaitStable(
            DispatchLoad.requireStored(workload.getApp("site1-1").publishHold()).getToken());

    assertThat(operator.run("site1-1", "roster add " + operator.startNewServer("site1")))
        .contains("added site1-4");
    assertThat(operator.run("site1-1", "roster retire site1-3 --dry-run"))
        .contains("would retire site1-3 after a drain");
    assertThat(cluster.fetchStatus("site1-3").path("acceptingSends").asBoolean()).isTrue();
    assertThat(operator.run("site1-1", "roster retire site1-3"))
        .contains("retired site1-3 after a drain");
    assertThat(
            operator.run("site2-3", "roster replace site2-3 " + operator.startNewServer("site2")))
        .contains("added site2-4", "retired site2-3");
    cluster.waitForView("site1-1,site1-2,site1-4", TIMEOUT);
    cluster.waitForView("site2-1,site2-2,site2-4", TIMEOUT);
    cluster.waitForView("site1-3", TIMEOUT);
    assertThat(cluster.fetchStatus("site1-3").path("refusalReason").asText()).isEqualTo("retired");
    assertThat(
            operator.runRefused(
                "site1-1", "roster add site1-3 --site site1 --peer 127.0.0.1:1 --dry-run"))
        .contains("retired name");
    assertThat(stable).isNotDone();

    cluster.killServers("site1-3");
    cluster.changeNetwork(NetworkFaults::healAll);
    String members = "site1-1,site1-2,site1-4,site2-1,site2-2,site2-4";
    cluster.waitForView(members, TIMEOUT);
    long messageCount = workload.finish().deliveredSets().getFirst().messageCount();
    assertThat(workload.getViolations().getExamples()).isEmpty();
    assertThat(stable).succeedsWithin(TIMEOUT);
    operator.waitForStatus(
        members,
        "the rosters agree and all is stable",
        status ->
            String.join(",", status.path("roster").findValuesAsText("name")).equals(members)
                && status.path("stableCount").asLong() == messageCount);
  }

  /** Each of the two finds the other in its cluster file. */
  @Test
  void newServersRefuseSendsBeforeTheirAddition() throws IOException {
    LocalCluster cluster = harness.start(1, 2);
    Operator operator = new Operator(cluster);
    String added = cluster.addServer("site1") + "," + cluster.addServer("site1");
    cluster.startServers(added);
    operator.waitForStatus(
        added,
        "both have met all others",
        status -> status.path("ready").asBoolean() && status.path("neighbors").size() == 3);
    operator.waitForStatus(
        added,
        "sends are refused",
        status -> status.path("refusalReason").asText().equals("no_second_server"));
    for (String server : added.split(",", -1)) {
      operator.run(
          "site1-1",
          "roster add " + server + " --config " + cluster.getDirectory().getConfigFile());
    }
    operator.waitForStatus(
        added, "sends are accepted", status -> status.path("acceptingSends").asBoolean());
  }

  @Test
  void retiringBothHoldersCopiesTheirMessagesFirst() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    Operator operator = new Operator(cluster);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    Operator.publishStored(harness.connectClient(harness.createClientOptions("site1")), "hold");
    assertThat(operator.runRefused("site2-1", "roster retire site1-1 site1-2"))
        .contains("only on two of site1-1, site1-2", "--force");
    assertThat(operator.runRefused("site1-1", "roster retire site1-2"))
        .contains("must remain as custodians");

    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    operator.run("site2-1", "roster retire site1-1 site1-2");
    cluster.killServers("site1");
    List<String> payloads = harness.collectPayloads("site2-2", "#");
    waitUntil("the hold is delivered", () -> payloads.equals(List.of("hold")));
    operator.waitForStatus(
        "site2", "the hold is stable", status -> status.path("stableCount").asLong() == 1);
  }

  @Test
  void declarationOfALostRangeReleasesItsSuccessors() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    Operator operator = new Operator(cluster);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    Token hold =
        Operator.publishStored(harness.connectClient(harness.createClientOptions("site1")), "hold");
    MeridelClient client = harness.connectClient(harness.createClientOptions("site2"));
    client.includeToken(hold);
    Operator.publishStored(client, "release");
    operator.waitForStatus(
        "site2", "the release is held", status -> status.path("heldCount").asLong() > 0);
    String declaration =
        formatDeclaration(
            cluster, cluster.fetchStatus("site2-1").at("/held/0/waitingFor").asText());
    List<String> filteredEvents =
        subscribe("site2-2", new SubscriptionOptions().addFilter("track/+"));

    cluster.killServers("site1");
    assertThat(operator.runRefused("site2-1", declaration))
        .contains("site1-1, site1-2 did not answer");
    operator.run("site2-1", "roster retire site1-1,site1-2 --force");
    List<String> expectedEvents = declareAwaitedRangesLost(operator);
    assertThat(expectedEvents).isNotEmpty();
    expectedEvents.add("release");
    waitUntil("the subscriber has the release", () -> filteredEvents.contains("release"));
    assertThat(filteredEvents).isEqualTo(expectedEvents);
    assertThat(client.awaitStable(hold))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            MeridelException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.MESSAGE_LOST));

    operator.restart("site2");
    String lines =
        Commands.runCommand(
            Commands.CHECKOUT,
            Commands.createMeridelCommand(
                    "subscribe",
                    "--jsonl",
                    "--count=1",
                    "--connect-timeout=90s",
                    "--server",
                    cluster.describeServer("site2-2").client())
                .toArray());
    assertThat(Operator.parseLines(lines))
        .map(line -> line.path("type").asText())
        .isEqualTo(
            expectedEvents.stream()
                .map(event -> event.equals("release") ? "message" : "lost")
                .toList());
    List<String> events = subscribe("site2-1", new SubscriptionOptions());
    waitUntil("the history has the loss", () -> events.equals(filteredEvents));
    operator.waitForStatus(
        "site2",
        "only the release counts",
        status ->
            status.path("deliveredCount").asLong() == 1
                && status.path("stableCount").asLong() == 1);
    assertThat(operator.runRefused("site2-1", declaration)).contains("waits for no message");
  }

  /**
   * Declares each range that site2 waits for, and returns the events that subscribers must get. A
   * hold that was resent after a timeout has several copies, in one stream or in several.
   */
  private static List<String> declareAwaitedRangesLost(Operator operator) {
    List<String> events = new ArrayList<>();
    Set<String> declaredIds = new HashSet<>();
    waitUntil(
        "the release is delivered",
        () -> {
          JsonNode status = operator.cluster().fetchStatus("site2-1");
          JsonNode held = status.at("/held/0");
          String id = held.path("waitingFor").asText();
          if (held.path("reason").asText().equals("lost") && declaredIds.add(id)) {
            String output = operator.run("site2-1", formatDeclaration(operator.cluster(), id));
            // The records with the servers' addresses may precede the hold in its stream.
            Matcher range =
                Pattern.compile("declared stream \\w+:(\\d+\\.\\.\\d+)").matcher(output);
            assertThat(range.find()).as(output).isTrue();
            assertThat(range.group()).startsWith("declared stream " + id + "..");
            events.add("lost " + range.group(1));
          }
          return status.path("deliveredCount").asLong() > 0;
        });
    return events;
  }

  private static String formatDeclaration(LocalCluster cluster, String id) {
    return "log declare-lost --config " + cluster.getDirectory().getConfigFile() + " " + id;
  }

  private List<String> subscribe(String server, SubscriptionOptions options) {
    List<String> events = new CopyOnWriteArrayList<>();
    harness
        .connectClient(harness.createClientOptions(server))
        .subscribe(
            options,
            new SubscriptionListener() {
              @Override
              public void onMessage(Message message) {
                events.add(new String(message.getPayload(), StandardCharsets.UTF_8));
              }

              @Override
              public void onLost(LostRange range, Token cursor) {
                events.add("lost " + range.firstSequence() + ".." + range.lastSequence());
              }
            });
    return events;
  }
}
