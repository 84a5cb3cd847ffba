package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.client.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Durable subscriptions, drains, the log budget and the offline commands on real servers. */
class MaintenanceTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void durableSubscriptionSurvivesRestartsAndMovesBetweenServers() throws IOException {
    Operator operator = new Operator(harness.start(1, 2));
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1"));
    Stream.of("1", "2", "3").forEach(payload -> Operator.publishStored(publisher, payload));
    assertThat(acknowledgeNext("site1-1")).isEqualTo("1");
    operator.restart("site1");
    assertThat(acknowledgeNext("site1-1")).isEqualTo("2");
    waitUntil(
        "site1-2 knows the cursor",
        () -> {
          // A copy that only follows another does not publish its cursor.
          JsonNode acknowledged = listCopies(operator, "site1-1").get(0);
          JsonNode known = listCopies(operator, "site1-2");
          return acknowledged.equals(known.get(0))
              && known
                  .findValuesAsText("cursor")
                  .equals(Collections.nCopies(2, acknowledged.path("cursor").asText()));
        });
    assertThat(acknowledgeNext("site1-2")).isEqualTo("3");
    waitUntil(
        "the copy on site1-1 follows",
        () -> {
          List<String> cursors = listCopies(operator, "site1-1").findValuesAsText("cursor");
          return cursors.equals(
              Collections.nCopies(
                  2, listCopies(operator, "site1-2").findValuesAsText("cursor").getLast()));
        });

    CompletableFuture<MeridelException> firstError = attach("site1-1");
    CompletableFuture<MeridelException> secondError = attach("site1-1");
    assertThat(firstError)
        .succeedsWithin(TIMEOUT)
        .extracting(MeridelException::getCode)
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(operator.run("site1-2", "subscriptions list"))
        .contains("billing", "site1-1", "site1-2");
    operator.run("site1-2", "subscriptions delete billing");
    assertThat(secondError)
        .succeedsWithin(TIMEOUT)
        .extracting(MeridelException::getCode)
        .isEqualTo(ErrorCode.NOT_FOUND);
    waitUntil(
        "no copy is left",
        () ->
            listCopies(operator, "site1-1").isEmpty() && listCopies(operator, "site1-2").isEmpty());
    assertThat(operator.runRefused("site1-1", "subscriptions delete billing"))
        .contains("does not exist");
  }

  @Test
  void failoverAcrossASplitKeepsUnacknowledgedMessages() throws IOException {
    LocalCluster cluster = harness.start(2, 1);
    Operator operator = new Operator(cluster);
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1"));
    Operator.publishStored(publisher, "1");
    assertThat(publisher.awaitStable(Operator.publishStored(publisher, "2")))
        .succeedsWithin(TIMEOUT);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1,site2"));
    List<Message> received = new CopyOnWriteArrayList<>();
    client.subscribe(new SubscriptionOptions().setDurableName("billing"), received::add);
    waitUntil("both messages arrive", () -> received.size() == 2);
    boolean atSite1 = !listCopies(operator, "site1-1").isEmpty();
    String survivor = atSite1 ? "site2-1" : "site1-1";
    cluster.killServers(atSite1 ? "site1-1" : "site2-1");
    waitUntil("the subscription moves", () -> !listCopies(operator, survivor).isEmpty());
    client.close();
    assertThat(acknowledgeNext(survivor)).isEqualTo("1");
  }

  @Test
  void drainAndBudgetOutlastARestartAndTheLogCanBeInspected() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    Operator operator = new Operator(cluster);
    String sentViewId = cluster.fetchStatus("site1-1").at("/view/id").asText();
    Operator.publishStored(harness.connectClient(harness.createClientOptions("site1")), "hold");
    String leader = harness.waitForRoleHolder("site1", "leader");
    assertThat(operator.run(leader, "drain")).contains("drained " + leader);
    operator.waitForStatus(leader, "it has no role", status -> status.path("roles").isEmpty());
    assertThat(operator.runRefused(leader, "log set-budget 1MiB")).contains("logBudget");
    operator.run(leader, "log set-budget 96MiB");
    operator.restart(leader);
    assertThat(cluster.fetchStatus(leader).path("refusalReason").asText()).isEqualTo("draining");
    assertThat(cluster.fetchStatus(leader).at("/log/budgetBytes").asLong()).isEqualTo(96 << 20);
    operator.run(leader, "drain --cancel");
    operator.waitForStatus(
        leader, "it accepts sends", status -> status.path("acceptingSends").asBoolean());

    operator.waitForStatus(
        leader, "it has one message", status -> status.path("deliveredCount").asLong() == 1);
    cluster.killServers(leader);
    Path directory = Path.of(cluster.describeServer(leader).dataDir());
    List<JsonNode> records = Operator.parseLines(Operator.execute(0, "log dump " + directory));
    assertThat(records)
        .map(line -> line.path("type").asText())
        .contains("Batch", "Delivered", "Installed", "DrainChanged", "BudgetChanged");
    // Each resend after a timeout leaves another copy of the one message.
    List<JsonNode> batches =
        records.stream().filter(line -> line.path("type").asText().equals("Batch")).toList();
    long copyCount = batches.stream().filter(line -> line.path("controlRecords").isEmpty()).count();
    assertThat(Operator.execute(0, "log verify " + directory))
        .contains(
            batches.size() + " intact batches with " + copyCount + " message copies", "no damage");
    List<JsonNode> views =
        Operator.parseLines(
            Operator.execute(
                0,
                "log views " + directory + " --config " + cluster.getDirectory().getConfigFile()));
    assertThat(views.stream().mapToLong(view -> view.path("messageCount").asLong()).sum())
        .isEqualTo(copyCount);
    // The view can change just before the send, and a resend can fall into a later one.
    assertThat(views.stream().takeWhile(view -> !view.path("id").asText().equals(sentViewId)))
        .allMatch(view -> view.path("messageCount").asLong() == 0);
    assertThat(views)
        .filteredOn(view -> view.path("id").asText().equals(sentViewId))
        .singleElement()
        .satisfies(
            view ->
                assertThat(view.path("members").toString())
                    .isEqualTo("[\"site1-1\",\"site1-2\",\"site1-3\"]"));

    Path segment = directory.resolve("0000000000000001.segment");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("hold")] ^= 1;
    Files.write(segment, bytes);
    assertThat(Operator.execute(1, "log verify " + directory)).contains("damaged: " + segment);
  }

  @Test
  void verificationReadsTheRetainedAndSpillFilesAndRejectsANestedBackup() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(1, 2));
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    CompletableFuture<Message> received = new CompletableFuture<>();
    client.subscribe(
        new SubscriptionOptions().setDurableName("billing").addFilter("holds/#"),
        received::complete);
    assertThat(client.publish(OutgoingMessage.of("holds/7", new byte[100]).withRetain()))
        .succeedsWithin(TIMEOUT);
    assertThat(received).succeedsWithin(TIMEOUT);
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 64 << 10);
    load.publishBytes(RetentionTest.BUDGET_BYTES * 3 / 2);
    load.waitUntilStable(0);
    Path directory = Path.of(cluster.describeServer("site1-1").dataDir());
    String command = "log verify " + directory;
    assertThat(Operator.execute(1, command)).contains("is in use");
    cluster.killServers("site1");
    Operator.execute(0, command);

    for (String suffix : List.of(".retained", ".spill")) {
      Path file;
      try (Stream<Path> files = Files.list(directory)) {
        file =
            files
                .filter(path -> path.toString().endsWith(suffix))
                .sorted()
                .findFirst()
                .orElseThrow();
      }
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
      assertThat(Operator.execute(1, command)).contains("damaged: " + file);
      Files.delete(file);
      assertThat(Operator.execute(1, command)).contains("damaged: " + file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }

    Path nested = Files.createDirectory(directory.resolve("site1-1"));
    Files.copy(directory.resolve("manifest"), nested.resolve("manifest"));
    assertThat(Operator.execute(1, command)).contains("contains another data directory");
  }

  private static JsonNode listCopies(Operator operator, String server) {
    return Operator.parseLines(operator.run(server, "subscriptions list --json"))
        .getFirst()
        .path("subscriptions");
  }

  /** Attaches in a new client, acknowledges one message and returns its payload. */
  private String acknowledgeNext(String server) {
    CompletableFuture<Message> next = new CompletableFuture<>();
    try (MeridelClient client = MeridelClient.connect(harness.createClientOptions(server));
        ClientSubscription subscription =
            client.subscribe(new SubscriptionOptions().setDurableName("billing"), next::complete)) {
      assertThat(next).succeedsWithin(TIMEOUT);
      assertThat(subscription.acknowledge(next.join().getCursor())).succeedsWithin(TIMEOUT);
      return new String(next.join().getPayload(), StandardCharsets.UTF_8);
    }
  }

  private CompletableFuture<MeridelException> attach(String server) {
    CompletableFuture<MeridelException> result = new CompletableFuture<>();
    harness
        .connectClient(harness.createClientOptions(server))
        .subscribe(
            new SubscriptionOptions().setDurableName("billing"),
            new SubscriptionListener() {
              @Override
              public void onMessage(Message message) {
                result.completeExceptionally(
                    new AssertionError("an acknowledged message was repeated"));
              }

              @Override
              public void onError(MeridelException error) {
                result.complete(error);
              }
            });
    return result;
  }
}
