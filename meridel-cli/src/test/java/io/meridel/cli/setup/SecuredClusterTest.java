package io.meridel.cli.setup;

import static io.meridel.cli.setup.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.PortReservations;
import io.meridel.http.HttpAdapter;
import io.meridel.mqtt.MqttAdapter;
import io.meridel.server.MeridelServer;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.wire.message.Header;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three servers from {@code meridel init}, of which {@code north-3} never starts. */
@Timeout(120)
class SecuredClusterTest {
  private static final List<MeridelServer> SERVERS = new ArrayList<>();
  private static final List<Throwable> FAILURES = new CopyOnWriteArrayList<>();

  @TempDir static Path directory;
  private static PortReservations ports;
  private static List<ServerConfig> addresses;

  @BeforeAll
  @Timeout(120)
  static void startCluster() throws Exception {
    for (String name : List.of("rail", "bus")) {
      runCommand(
              "init",
              "--dir",
              directory.resolve(name),
              "--log-budget",
              "64MiB",
              "--site",
              "north=127.0.0.1,127.0.0.1,127.0.0.1")
          .requireSuccess();
    }
    Path clusterFile = directory.resolve("rail/cluster.json");
    ports = new PortReservations();
    Files.writeString(
        clusterFile,
        Pattern.compile("127\\.0\\.0\\.1:\\d+")
            .matcher(Files.readString(clusterFile))
            .replaceAll(_ -> ports.reserveFreePort().toString()));
    runCommand("user", "add", "--config", clusterFile, "crew", "--publish", "crew/#")
        .requireSuccess();
    runCommand(
            "user",
            "add",
            "--config",
            clusterFile,
            "removed",
            "--publish",
            "yard/#",
            "--subscribe",
            "yard/#")
        .requireSuccess();
    runCommand("user", "add", "--config", clusterFile, "narrowed", "--subscribe", "yard/+")
        .requireSuccess();
    runCommand("user", "add", "--config", clusterFile, "visitor", "--subscribe=public/#")
        .requireSuccess();
    runCommand(
            "user",
            "add",
            "--config",
            clusterFile,
            "display",
            "--subscribe=public/#",
            "--durable",
            "--durable-limit=8MiB")
        .requireSuccess();
    addresses = ClusterConfig.read(clusterFile).getServers();
    for (String id : List.of("north-1", "north-2")) {
      SERVERS.add(
          MeridelServer.start(
              LocalConfig.read(clusterFile, id),
              true,
              List.of(new MqttAdapter(), new HttpAdapter()),
              FAILURES::add));
    }
    for (ServerConfig server : addresses.subList(0, 2)) {
      while (!new ObjectMapper()
          .readTree(
              requestStatus(server, getCredentialsFile("rail", "app"), "--json").requireSuccess())
          .path("acceptingSends")
          .asBoolean()) {
        assertThat(FAILURES).isEmpty();
      }
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    SERVERS.forEach(MeridelServer::close);
    ports.close();
    assertThat(FAILURES).isEmpty();
  }

  @Test
  void deliversAPermittedMessageAtAnotherServerAndRefusesOthers() throws Exception {
    try (MeridelClient publisher = connect(0, "crew");
        MeridelClient subscriber = connect(1, "app")) {
      BlockingQueue<String> subjects = new LinkedBlockingQueue<>();
      subscriber.subscribe(
          new SubscriptionOptions().addFilter("+/7"),
          message -> subjects.add(message.getSubject()));
      assertThat(publisher.publish("crew/7", new byte[100_000]).get())
          .isInstanceOf(PublishOutcome.Stored.class);
      assertThat(subjects.take()).isEqualTo("crew/7");
      assertThat(publisher.publish("track/7", new byte[1]).get())
          .isInstanceOf(PublishOutcome.Refused.class);
    }
    CommandResult denied =
        runCommand(
            "subscribe",
            "--server",
            addresses.getFirst().client(),
            "--credentials",
            getCredentialsFile("rail", "crew"),
            "--count",
            "1");
    assertThat(denied.exitCode()).isOne();
  }

  @Test
  void anOutboxResendsOnlyAsTheUserThatSentFirst(@TempDir Path outboxDirectory) throws Exception {
    try (FileOutbox outbox = FileOutbox.open(outboxDirectory.resolve("outbox"))) {
      outbox.enqueue(OutgoingMessage.of("forbidden", new byte[1]));
      outbox.enqueue(OutgoingMessage.of("crew/outbox", new byte[1]));
      BlockingQueue<String> refusedIds = new LinkedBlockingQueue<>();
      ClientOptions crew =
          createOptions(0, "crew")
              .setOutbox(outbox)
              .setOutboxListener(
                  new OutboxListener() {
                    @Override
                    public void onRefused(String entryId, OutgoingMessage message, String reason) {
                      refusedIds.add(entryId);
                    }
                  });
      MeridelClient first = MeridelClient.connect(crew);
      String refusedId = refusedIds.take();
      first.close(Duration.ZERO);

      assertThatThrownBy(() -> MeridelClient.connect(createOptions(0, "app").setOutbox(outbox)))
          .hasMessageContaining("unconfirmed messages of user 'crew'");
      try (MeridelClient second = MeridelClient.connect(crew)) {
        second.discardEntry(refusedId);
        assertThat(second.awaitOutcomes(Duration.ofSeconds(60))).isTrue();
      }
    }
  }

  @Test
  void refusesAbsentWrongAndForeignCredentials() throws IOException {
    Credentials valid = readCredentials("rail", "app");
    Credentials foreign = readCredentials("bus", "app");
    List<Credentials> invalid =
        List.of(
            new Credentials("", "", valid.caCertificate()),
            new Credentials("admin", valid.password(), valid.caCertificate()),
            new Credentials("app", foreign.password(), valid.caCertificate()),
            new Credentials("app", valid.password(), foreign.caCertificate()));
    for (Credentials credentials : invalid) {
      Path file =
          Files.writeString(directory.resolve("invalid.json"), JsonFiles.format(credentials));
      CommandResult result = requestStatus(addresses.getFirst(), file, "--connect-timeout=1s");
      assertThat(result.exitCode()).isOne();
      assertThat(result.output()).isEmpty();
    }
    CommandResult plaintext =
        runCommand("status", "--server", addresses.getFirst().client(), "--connect-timeout=60s");
    assertThat(plaintext.exitCode()).isOne();
    assertThat(plaintext.errors()).contains("requires TLS and credentials");
  }

  @Test
  void appliesRemovalsAndPermissionChangesToOpenConnections() throws Exception {
    Path clusterFile = directory.resolve("rail/cluster.json");
    String removedLogin = "removed:" + readCredentials("rail", "removed").password();
    try (MeridelClient removed = connect(0, "removed");
        MeridelClient narrowed = connect(0, "narrowed");
        MeridelClient unchanged = connect(0, "app")) {
      BlockingQueue<String> removedEvents = subscribeToYard(removed);
      BlockingQueue<String> narrowedEvents = subscribeToYard(narrowed);
      BlockingQueue<String> unchangedEvents = subscribeToYard(unchanged);
      removed.publish("yard/before", new byte[1]).get();
      assertThat(List.of(removedEvents.take(), narrowedEvents.take(), unchangedEvents.take()))
          .containsOnly("yard/before");

      runCommand("user", "remove", "--config", clusterFile, "removed").requireSuccess();
      Files.writeString(
          getUsersFile(), Files.readString(getUsersFile()).replace("yard/+", "depot/+"));
      assertThat(narrowedEvents.poll(30, TimeUnit.SECONDS)).isEqualTo("not_authorized");

      CompletableFuture<PublishOutcome> forbidden = removed.publish("yard/forbidden", new byte[1]);
      assertThat(fetch("/status", removedLogin).statusCode()).isEqualTo(401);
      unchanged.publish("yard/after", new byte[1]).get();
      assertThat(unchangedEvents.take()).isEqualTo("yard/after");
      assertThat(removedEvents.poll(200, TimeUnit.MILLISECONDS)).isNotEqualTo("yard/after");
      assertThat(forbidden.getNow(null) instanceof PublishOutcome.Stored).isFalse();
    }
  }

  @Test
  void durableSubscriptionNeedsAPermissionAndIsDeletedWithItsUser() throws Exception {
    Path clusterFile = directory.resolve("rail/cluster.json");
    SubscriptionOptions options =
        new SubscriptionOptions().addFilter("public/#").setDurableName("board");
    try (MeridelClient visitor = connect(0, "visitor");
        MeridelClient display = connect(0, "display")) {
      assertThatThrownBy(() -> visitor.subscribe(options, _ -> {}))
          .hasMessageContaining("no permission to create durable");
      display.subscribe(options, _ -> {});
    }
    Supplier<String> listing =
        () ->
            runCommand(
                    "subscriptions",
                    "list",
                    "--server",
                    addresses.getFirst().client(),
                    "--credentials",
                    getCredentialsFile("rail", "admin"))
                .requireSuccess();
    assertThat(listing.get()).contains("board", "display", "8MiB", "public/#");

    runCommand("user", "remove", "--config", clusterFile, "display").requireSuccess();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (listing.get().contains("board")) {
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
      Thread.sleep(100);
    }
  }

  @Test
  void administratorChangesAndRemovesItself() {
    Path first = directory.resolve("operator-1.json");
    Path second = directory.resolve("operator-2.json");
    changeUser(
        getCredentialsFile("rail", "admin"), "add", "operator", "--admin", "--output", first);

    assertThat(changeUser(first, "add", "operator", "--admin", "--replace", "--output", second))
        .contains("added user operator");
    assertThat(changeUser(second, "remove", "operator")).contains("removed user operator");
    assertThat(changeUser(getCredentialsFile("rail", "admin"), "list")).doesNotContain("operator");
  }

  private static String changeUser(Path credentialsFile, Object... arguments) {
    return runCommand(
            Stream.of(
                    List.of("user"),
                    List.of(arguments),
                    List.of(
                        "--server",
                        addresses.getFirst().client(),
                        "--credentials",
                        credentialsFile))
                .flatMap(List::stream)
                .toArray())
        .requireSuccess();
  }

  @Test
  void servesNobodyWhileTheUsersFileIsUnreadable() throws Exception {
    String monitorLogin = "monitor:" + readCredentials("rail", "monitor").password();
    try (MeridelClient client = connect(0, "app")) {
      CompletableFuture<PublishOutcome> outcome;
      Path moved = Files.move(getUsersFile(), directory.resolve("moved.json"));
      try {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (fetch("/ready", "").statusCode() != 503) {
          assertThat(System.nanoTime() - deadlineNanos).isNegative();
          Thread.sleep(100);
        }
        assertThat(fetch("/health", "").statusCode()).isEqualTo(200);
        assertThat(fetch("/status", monitorLogin).statusCode()).isEqualTo(503);
        outcome = client.publish("signal/1", new byte[1]);
        assertThat(outcome).failsWithin(Duration.ofMillis(300));
      } finally {
        Files.move(moved, getUsersFile());
      }
      assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void listsAServerThatDoesNotAnswer() throws IOException {
    CommandResult result =
        requestStatus(
            addresses.getFirst(), getCredentialsFile("rail", "monitor"), "--cluster", "--json");
    JsonNode servers = new ObjectMapper().readTree(result.requireSuccess()).path("servers");
    assertThat(
            servers
                .valueStream()
                .map(
                    server ->
                        server.path("id").asText()
                            + " "
                            + server.path("reachable")
                            + " "
                            + server.has("error")))
        .containsExactlyInAnyOrder(
            "north-1 true false", "north-2 true false", "north-3 false true");
  }

  @Test
  void servesProbesToAnyoneAndTheRestToUsers() throws Exception {
    Credentials monitor = readCredentials("rail", "monitor");
    String valid = "monitor:" + monitor.password();
    assertThat(fetch("/health", "").statusCode()).isEqualTo(200);
    assertThat(fetch("/ready", "").body()).isEqualTo("ready\n");
    for (String path : List.of("/", "/page.js", "/page.css", "/status", "/metrics")) {
      assertThat(fetch(path, "").statusCode()).isEqualTo(401);
      assertThat(
              fetch(path, "monitor:" + readCredentials("bus", "monitor").password()).statusCode())
          .isEqualTo(401);
      assertThat(fetch(path, valid).statusCode()).isEqualTo(200);
    }
    assertThat(fetch("/../security/ca.key", valid).statusCode()).isEqualTo(404);
    assertThat(fetch("/metrics", valid).body())
        .contains(
            "meridel_roster_servers 3.0",
            "process_cpu_seconds_total",
            "meridel_lagging_subscriptions",
            "meridel_delivery_latency_seconds_bucket{le=\"1.0\"}",
            "meridel_warning{code=\"partial_view\"} 1.0",
            "meridel_certificate_expiry_timestamp_seconds",
            "meridel_peer_sent_frames_total{lane=\"control\",peer_site=\"north\"}");
  }

  @Test
  void theHttpApiAppliesUsersAndPermissions() throws Exception {
    assertThat(fetch("/v1/retained", "").statusCode()).isEqualTo(401);
    assertThat(fetch("/v1/retained", "app:wrong").body()).contains("authentication_failed");
    for (String path : List.of("/v1/retained", "/v1/messages")) {
      assertThat(fetch(path, formatLogin("visitor")).body())
          .contains("no permission to subscribe to #");
    }
    assertThat(post("/v1/messages", "crew", "[{'subject':'crew/http','payload':''}]").statusCode())
        .isEqualTo(200);
    HttpResponse<String> forbidden =
        post("/v1/messages", "crew", "[{'subject':'track/http','payload':''}]");
    assertThat(forbidden.statusCode()).isEqualTo(403);
    assertThat(forbidden.body()).contains("no permission to publish to track/http");
    assertThat(
            send(createRequest("/v1/retained", formatLogin("app"))
                    .header("Origin", "https://other.example"))
                .statusCode())
        .isEqualTo(403);

    JsonNode producer = new ObjectMapper().readTree(post("/v1/producers", "app", "").body());
    String resend =
        "[{'subject':'crew/http','payload':'','producer':%s,'sequence':1,'firstToken':%s,'resend':true}]"
            .formatted(producer.get("producer"), producer.get("token"));
    assertThat(post("/v1/messages", "crew", resend).body()).contains("issued to this user");
  }

  @Test
  void everyDeliveryNamesItsPublisherAndItsTime() throws Exception {
    long startMillis = System.currentTimeMillis();
    try (MeridelClient crew = connect(1, "crew");
        MeridelClient app = connect(0, "app")) {
      List<BlockingQueue<Message>> queues = new ArrayList<>();
      for (String filter : List.of("#", "crew/signed/+")) {
        BlockingQueue<Message> queue = new LinkedBlockingQueue<>();
        queues.add(queue);
        app.subscribe(new SubscriptionOptions().addFilter(filter).startAtLatest(), queue::add);
      }
      OutgoingMessage forged =
          OutgoingMessage.of("crew/signed/native", new byte[1])
              .withHeaders(List.of(new Header("meridel-user", "admin")))
              .withRetain();
      assertThat(crew.publish(forged).get()).isInstanceOf(PublishOutcome.Stored.class);
      post(
          "/v1/messages",
          "app",
          "[{'subject':'crew/signed/http','payload':'x','retain':true,'user':'admin'}]");

      for (BlockingQueue<Message> queue : queues) {
        List<Message> messages = List.of(queue.take(), queue.take());
        assertThat(messages)
            .extracting(message -> message.getUser().orElseThrow())
            .containsExactlyInAnyOrder("crew", "app");
        assertThat(messages)
            .allSatisfy(
                message ->
                    assertThat(message.getAcceptedAtMillis())
                        .isBetween(startMillis - 1_000, System.currentTimeMillis() + 1_000));
      }
      assertThat(app.getRetainedState("crew/signed/+").messages())
          .extracting(message -> message.getSubject() + " " + message.getUser().orElseThrow())
          .containsExactlyInAnyOrder("crew/signed/native crew", "crew/signed/http app");
      JsonNode state =
          new ObjectMapper()
              .readTree(
                  fetch("/v1/retained?subject=crew/signed/native", formatLogin("app")).body());
      assertThat(state.at("/messages/0/user").asText()).isEqualTo("crew");
      assertThat(Instant.parse(state.at("/messages/0/acceptedAt").asText()).toEpochMilli())
          .isEqualTo(
              app.getRetainedState("crew/signed/native")
                  .messages()
                  .getFirst()
                  .getAcceptedAtMillis());
    }
  }

  @Test
  void anEventStreamEndsWithItsUser() throws Exception {
    Path admin = getCredentialsFile("rail", "admin");
    changeUser(
        admin,
        "add",
        "console",
        "--subscribe",
        "console/#",
        "--output",
        getCredentialsFile("rail", "console"));
    try (HttpClient client = createHttpClient()) {
      Iterator<String> lines =
          client
              .send(
                  createRequest("/v1/messages?subject=console/a", formatLogin("console")).build(),
                  HttpResponse.BodyHandlers.ofLines())
              .body()
              .iterator();
      changeUser(admin, "remove", "console");
      List<String> received = new ArrayList<>();
      lines.forEachRemaining(received::add);
      assertThat(received)
          .anyMatch(line -> line.startsWith("data: ") && line.contains("not_authorized"));
    }
  }

  @Test
  void rendersTheStatusPageInChromium() throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
        "chromium is not on PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--ignore-certificate-errors",
                "--virtual-time-budget=500",
                "--dump-dom",
                "--user-data-dir=" + directory.resolve("chromium"),
                "https://monitor:"
                    + readCredentials("rail", "monitor").password()
                    + "@"
                    + addresses.getFirst().http()
                    + "/"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    Path page = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor()).isZero();
    } finally {
      browser.destroy();
    }
    assertThat(page)
        .content(StandardCharsets.UTF_8)
        .contains("of 3 servers are in this view", "<span class=\"badge error\">north-3</span>")
        .doesNotContain("undefined", "NaN");
  }

  private static HttpResponse<String> fetch(String path, String userAndPassword) throws Exception {
    return send(createRequest(path, userAndPassword));
  }

  private static HttpResponse<String> post(String path, String user, String body) throws Exception {
    return send(
        createRequest(path, formatLogin(user))
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  private static String formatLogin(String user) {
    return user + ":" + readCredentials("rail", user).password();
  }

  private static HttpRequest.Builder createRequest(String path, String userAndPassword) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://" + addresses.getFirst().http() + path));
    if (!userAndPassword.isEmpty()) {
      request.header(
          "Authorization",
          "Basic "
              + Base64.getEncoder()
                  .encodeToString(userAndPassword.getBytes(StandardCharsets.UTF_8)));
    }
    return request;
  }

  private static HttpClient createHttpClient() {
    return HttpClient.newBuilder()
        .proxy(HttpClient.Builder.NO_PROXY)
        .sslContext(readCredentials("rail", "app").createSslContext())
        .build();
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = createHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Returns the queue of the subscription's subjects and its error code. */
  private static BlockingQueue<String> subscribeToYard(MeridelClient client) {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    client.subscribe(
        new SubscriptionOptions().addFilter("yard/+"),
        new SubscriptionListener() {
          @Override
          public void onMessage(Message message) {
            events.add(message.getSubject());
          }

          @Override
          public void onError(MeridelException error) {
            events.add(error.getCode().getCode());
          }
        });
    return events;
  }

  private static Path getUsersFile() {
    return new SecurityDirectory(directory.resolve("rail/security")).getUsersFile();
  }

  private static MeridelClient connect(int serverIndex, String user) {
    return MeridelClient.connect(createOptions(serverIndex, user));
  }

  private static ClientOptions createOptions(int serverIndex, String user) {
    Credentials credentials = readCredentials("rail", user);
    return new ClientOptions(addresses.get(serverIndex).client().toString())
        .setSslContext(credentials.createSslContext())
        .setCredentials(user, credentials.password());
  }

  private static CommandResult requestStatus(
      ServerConfig server, Path credentialsFile, String... options) {
    return runCommand(
        Stream.concat(
                Stream.of("status", "--server", server.client(), "--credentials", credentialsFile),
                Stream.of(options))
            .toArray());
  }

  private static Path getCredentialsFile(String cluster, String user) {
    return new SecurityDirectory(directory.resolve(cluster).resolve("security"))
        .getCredentialsFile(user);
  }

  private static Credentials readCredentials(String cluster, String user) {
    return JsonFiles.read(getCredentialsFile(cluster, user), Credentials.class);
  }
}
