package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.cli.Main;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.mqtt.StockClients.Program;
import io.meridel.testing.process.ProcessCluster;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A persistent session or durable subscription whose client is away while the log turns over. */
class AbsentSessionTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private LocalCluster cluster;
  private MeridelClient publisher;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    publisher = harness.connectClient(harness.createClientOptions("site1-3"));
  }

  @Test
  void keepsItsMessagesAtEveryServerBesideAnAbandonedSession() throws IOException {
    try (StockClients clients = new StockClients(cluster)) {
      startSubscriber(clients, "site1-1", "board", "track/#", "-E").waitForSuccess();
      startSubscriber(clients, "site1-1", "moved", "track/#", "-E").waitForSuccess();
      startSubscriber(clients, "site1-1", "abandoned", "#", "-E").waitForSuccess();
      publishAndTurnLogOver("hold");
      cluster.killServers("site1-2");
      cluster.startServers("site1-2");
      cluster.waitForView("site1", TIMEOUT);
      publishAndTurnLogOver("release");

      Program returned = startSubscriber(clients, "site1-1", "board", "added/#", "-C", 2, "-W", 30);
      Program moved = startSubscriber(clients, "site1-2", "moved", "track/#", "-C", 2, "-W", 30);
      Program abandoned =
          startSubscriber(clients, "site1-1", "abandoned", "#", "-C", 1, "-W", 30, "-d");
      returned.waitForExit();
      moved.waitForExit();
      abandoned.waitForExit();

      assertThat(returned.lines()).containsExactly("hold", "release");
      assertThat(moved.lines()).containsExactly("hold", "release");
      assertThat(abandoned.lines())
          .anyMatch(line -> line.contains("DISCONNECT (131)"))
          .noneMatch(line -> line.contains("received PUBLISH"));
    }
  }

  @Test
  void removedFilterKeepsOnlyItsUnacknowledgedMessages() throws IOException {
    try (SessionClient one = connect("site1-1", "one", "bulk", "track/#");
        SessionClient all = connect("site1-1", "all", "bulk", "track/#")) {
      publish(createMessage("bulk", "first"));
      one.receivePayloads("first");
      all.receivePayloads("first");
      one.unsubscribe("bulk");
      all.unsubscribe("bulk", "track/#");
    }
    publishAndTurnLogOver("hold");

    try (SessionClient one = connect("site1-2", "one");
        SessionClient all = connect("site1-2", "all")) {
      one.enableAcknowledgements();
      assertThat(one.receivePayloads("hold")).containsExactly("first", "hold");
      assertThat(all.receivePayloads("first")).containsExactly("first");
    }
  }

  @Test
  void addedFilterGetsItsRetainedValuesInCausalOrder() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publish(createMessage("track/7", "first"));
    publish(createMessage("yard/1", "value 1").withRetain());
    publish(createMessage("track/7", "second"));
    publish(createMessage("yard/2", "value 2").withRetain());
    // The later cursors only imply the stream of these messages.
    cluster.killServers("site1");
    cluster.startServers("site1");
    cluster.waitForView("site1", TIMEOUT);
    publisher = harness.connectClient(harness.createClientOptions("site1-3"));
    publish(createMessage("track/7", "third"));
    publish(createMessage("yard/3", "value 3").withRetain());
    turnLogOver();

    try (SessionClient board = connect("site1-1", "board", "yard/#")) {
      board.enableAcknowledgements();
      assertThat(board.receivePayloads("value 3"))
          .containsExactly("first", "value 1", "second", "value 2", "third", "value 3");
    }
  }

  /** The other session has the earlier match in the spill files, which a server need not have. */
  @Test
  void addedFilterStartsAtItsSubscribeAndKeepsTheBacklogAtEveryServer() throws IOException {
    connect("site1-1", "board", "track/#").close();
    connect("site1-1", "other", "crew/#").close();
    publish(createMessage("track/7", "first"));
    publish(createMessage("crew/1", "earlier"));
    publishAndTurnLogOver("hold");

    try (SessionClient board = connect("site1-1", "board", "crew/#")) {
      assertThat(board.receivePayloads("hold")).containsExactly("first", "hold");
    }
    publish(createMessage("crew/1", "later"));
    turnLogOver();

    try (SessionClient board = connect("site1-2", "board")) {
      assertThat(board.receivePayloads("later")).containsExactly("first", "hold", "later");
    }
  }

  @Test
  void filterChangesBesideAnUnacknowledgedMessageKeepTheBacklog()
      throws IOException, InterruptedException {
    List<String> clientIds = List.of("reported", "pipelined", "paused");
    for (String clientId : clientIds) {
      connect("site1-1", clientId, "track/#", "idle").close();
    }
    publishAndTurnLogOver("hold");

    try (SessionClient reported = connect("site1-1", "reported");
        SessionClient pipelined = connect("site1-1", "pipelined");
        SessionClient paused = connect("site1-1", "paused")) {
      for (SessionClient client : List.of(reported, pipelined, paused)) {
        client.receivePayloads("hold");
      }
      reported.unsubscribe("idle");
      pipelined.subscribeAndUnsubscribe("reply");
      // The server reports the cursors of its sessions each second.
      Thread.sleep(2_500);
      // The paused server then applies both changes at once.
      cluster.pauseServers("site1-2");
      paused.subscribe("reply");
      paused.unsubscribe("reply");
      cluster.resumeServers("site1-2");
    }
    cluster.waitForView("site1", TIMEOUT);

    for (String clientId : clientIds) {
      try (SessionClient client = connect("site1-2", clientId)) {
        assertThat(client.connectAck.isSessionPresent()).as(clientId).isTrue();
        assertThat(client.receivePayloads("hold")).as(clientId).containsExactly("hold");
      }
    }
  }

  @Test
  void wipedServerSendsTheClientToAHolder() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceDisk("site1-2");

    try (SessionClient refused = connect("site1-2", "board", 0)) {
      assertThat(refused.connectAck.connectReturnCode())
          .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_USE_ANOTHER_SERVER);
      assertThat(refused.getReasonString()).containsPattern("connect to one of site1-[13]");
    }
    // An expiry interval of 0 ends the session only with this connection.
    try (SessionClient board = connect("site1-1", "board", 0)) {
      assertThat(board.receivePayloads("hold")).containsExactly("hold");
    }
  }

  @Test
  void lastHolderIsAwaitedAndNotAuditedUntilItsClientHasCaughtUp()
      throws IOException, InterruptedException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceOtherDisks();

    for (int count = 0; count < 40; count++) {
      assertThat(isAudited("site1-1")).as("the last holder is audited").isFalse();
      Thread.sleep(100);
    }
    cluster.killServers("site1-1");
    cluster.waitForView("site1-2,site1-3", TIMEOUT);
    try (SessionClient refused = connect("site1-2", "board")) {
      assertThat(refused.getReasonString()).contains("unreachable servers may have them: site1-1");
    }
    cluster.startServers("site1-1");
    cluster.waitForView("site1", TIMEOUT);
    try (SessionClient board = connect("site1-1", "board")) {
      board.enableAcknowledgements();
      board.receivePayloads("hold");
      waitUntil("the last holder is audited", () -> isAudited("site1-1"));
    }
  }

  @Test
  void drainNamesTheHolderOfMessagesThatItsBackupWouldLack() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceOtherDisks();

    assertThat(drainServer("site1-2")).contains("a backup also needs site1-1 (MQTT session board)");
  }

  @Test
  void drainOfAServerWithAllMessagesNamesNoOther() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");

    assertThat(drainServer("site1-2")).contains("drained").doesNotContain("also needs");
  }

  @Test
  void holderOfASessionThatTheOthersHaveGivenUpIsNamedAndNotAudited() throws IOException {
    String address = cluster.describeServer("site1-1").client();
    assertThat(Main.createCommandLine().execute("log", "set-budget", "--server", address, "512MiB"))
        .isZero();
    connect("site1-1", "board", "track/#").close();
    publishRandomBytes("track/8", 12);
    turnLogOver();

    waitUntil(
        "the dry run names the session",
        () ->
            runCommand("site1-2", "roster", "retire", "--dry-run", "site1-1")
                .contains("MQTT session board"));
    assertThat(isAudited("site1-1")).isFalse();
    waitUntil(
        "the drain names the holder",
        () -> drainServer("site1-2").contains("a backup also needs site1-1 (MQTT session board)"));

    cluster.killServers("site1-1");
    assertThat(getRetirementError("site1-2", "site1-1"))
        .contains(
            "may still have their unacknowledged messages, such as those of MQTT session board");
  }

  @Test
  void unreachableLastHolderIsNotRetired() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceOtherDisks();
    cluster.killServers("site1-1");

    assertThat(getRetirementError("site1-2", "site1-1"))
        .contains("unacknowledged messages of MQTT session board");
  }

  @Test
  void retirementOfTheLastHolderLetsItsClientCatchUp() throws IOException, InterruptedException {
    connect("site1-1", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceOtherDisks();
    String address = cluster.describeServer("site1-2").client();
    StringWriter output = new StringWriter();
    waitUntil(
        "the dry run names the session",
        () -> {
          Main.createCommandLine()
              .setOut(new PrintWriter(output))
              .execute("roster", "retire", "--server", address, "--dry-run", "site1-1");
          return output.toString().contains("MQTT session board");
        });

    CompletableFuture<Integer> exitCode =
        CompletableFuture.supplyAsync(
            () ->
                Main.createCommandLine()
                    .execute("roster", "retire", "--server", address, "site1-1"));
    Thread.sleep(3_000);
    assertThat(exitCode).isNotDone();
    try (SessionClient board = connect("site1-1", "board")) {
      assertThat(board.connectAck.isSessionPresent()).as("%s", board.connectAck).isTrue();
      board.enableAcknowledgements();
      board.receivePayloads("hold");
      assertThat(exitCode).succeedsWithin(TIMEOUT).isEqualTo(0);
    }
  }

  @Test
  void idleConnectedSessionBlocksNoAuditAndContinuesAtANewDisk() throws IOException {
    try (SessionClient _ = connect("site1-1", "board", "track/#")) {
      turnLogOver();
      // The baseline of the new disks then covers records that follow the last message.
      connect("site1-1", "other").close();
      cluster.killServers("site1-2");
      cluster.startServers("site1-2");
      cluster.waitForView("site1", TIMEOUT);
      replaceOtherDisks();
      waitUntil("the last old disk is audited", () -> isAudited("site1-1"));
    }
    try (SessionClient board = connect("site1-2", "board")) {
      assertThat(board.connectAck.isSessionPresent()).as("%s", board.connectAck).isTrue();
    }
  }

  @Test
  @ExpectedFailure(bug = "K8", message = "(?s).*messageType=DISCONNECT.*")
  void keepsMoreMessagesThanTheQuota() throws IOException {
    connect("site1-1", "board", "track/#").close();
    publish(createMessage("track/7", "hold"));
    publishRandomBytes("track/8", 12);
    turnLogOver();

    try (SessionClient board = connect("site1-1", "board")) {
      assertThat(board.receivePayloads("hold")).containsExactly("hold");
    }
  }

  @Test
  @ExpectedFailure(bug = "time-7", message = "(?s).*CONNECTION_REFUSED_USE_ANOTHER_SERVER.*")
  void continuesAtItsOwnServerAfterADiskReplacement() throws IOException {
    connect("site1-2", "board", "track/#").close();
    publishAndTurnLogOver("hold");
    replaceDisk("site1-2");

    try (SessionClient board = connect("site1-2", "board")) {
      assertThat(board.connectAck.connectReturnCode())
          .isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);
      assertThat(board.receivePayloads("hold")).containsExactly("hold");
    }
  }

  @Test
  @ExpectedFailure(bug = "time-7", message = "(?s).*site1-2 lacks unacknowledged messages.*")
  void durableSubscriptionContinuesAtItsOwnServerAfterADiskReplacement() throws IOException {
    SubscriptionOptions options =
        new SubscriptionOptions().setDurableName("board").addFilter("track/#");
    try (MeridelClient client = MeridelClient.connect(harness.createClientOptions("site1-2"))) {
      client.subscribe(options, _ -> {}).close();
    }
    publishAndTurnLogOver("hold");
    waitUntil("site1-2 is audited", () -> isAudited("site1-2"));
    replaceDisk("site1-2");

    CompletableFuture<String> payload = new CompletableFuture<>();
    ClientOptions clientOptions =
        harness.createClientOptions("site1-2").setConnectTimeout(Duration.ofSeconds(20));
    try (MeridelClient client = MeridelClient.connect(clientOptions)) {
      client.subscribe(
          options, message -> payload.complete(new String(message.getPayload(), UTF_8)));
      assertThat(payload).succeedsWithin(TIMEOUT).isEqualTo("hold");
    }
  }

  private SessionClient connect(String server, String clientId, String... filters)
      throws IOException {
    return connect(server, clientId, 3600, filters);
  }

  /** Repeats a CONNECT that a server refuses while it starts. */
  private SessionClient connect(
      String server, String clientId, int expirySeconds, String... filters) throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      SessionClient client =
          new SessionClient(
              cluster.describeServer(server).mqtt(), clientId, expirySeconds, filters);
      if (client.connectAck.connectReturnCode()
              != MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_BUSY
          || System.nanoTime() > deadlineNanos) {
        return client;
      }
      client.close();
    }
  }

  private String drainServer(String server) {
    return runCommand(server, "drain");
  }

  /** Returns the command's output. */
  private String runCommand(String server, String... arguments) {
    String option = "--server=" + cluster.describeServer(server).client();
    StringWriter output = new StringWriter();
    Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute(Stream.concat(Stream.of(arguments), Stream.of(option)).toArray(String[]::new));
    return output.toString();
  }

  private void replaceOtherDisks() throws IOException {
    for (String server : List.of("site1-2", "site1-3")) {
      waitUntil(server + " is audited", () -> isAudited(server));
      replaceDisk(server);
    }
    waitUntil("the new disks are audited", () -> isAudited("site1-2") && isAudited("site1-3"));
  }

  private void replaceDisk(String server) throws IOException {
    cluster.killServers(server);
    Path directory = Path.of(cluster.describeServer(server).dataDir());
    Files.move(directory, directory.resolveSibling("wiped-" + server));
    cluster.startServers(server);
    cluster.waitForView("site1", TIMEOUT);
  }

  private String getRetirementError(String server, String retiredServer) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(
                "roster",
                "retire",
                "--server",
                cluster.describeServer(server).client(),
                retiredServer);
    assertThat(exitCode).isEqualTo(1);
    return errors.toString();
  }

  private boolean isAudited(String server) {
    JsonNode log = cluster.fetchStatus(server).path("log");
    return log.path("custodyAudited").asBoolean() && log.path("underReplicatedBytes").asLong() == 0;
  }

  private static OutgoingMessage createMessage(String subject, String text) {
    return OutgoingMessage.of(subject, text.getBytes(UTF_8));
  }

  private void publish(OutgoingMessage message) {
    assertThat(publisher.publish(message)).succeedsWithin(TIMEOUT);
  }

  private void publishAndTurnLogOver(String text) {
    publish(createMessage("track/7", text));
    turnLogOver();
  }

  private void turnLogOver() {
    publishRandomBytes("bulk", 96);
  }

  private void publishRandomBytes(String subject, int mebibyteCount) {
    Random random = new Random(1);
    byte[] payload = new byte[256 << 10];
    for (int count = 0; count < 4 * mebibyteCount; count++) {
      random.nextBytes(payload);
      assertThat(publisher.publish(subject, payload)).succeedsWithin(TIMEOUT);
    }
  }

  private static Program startSubscriber(
      StockClients clients, String server, String clientId, String filter, Object... options)
      throws IOException {
    Object[] arguments =
        Stream.concat(Stream.of("-c", "-i", clientId), Stream.of(options)).toArray();
    return clients.startMosquitto("mosquitto_sub", server, "mqttv5", 1, filter, arguments);
  }
}
