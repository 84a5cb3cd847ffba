package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A subscriber gets every message, or an event or an error that says what is missing. */
class NoSilentGapTest {
  /** With 1 MiB in each, these rounds exceed the budget by half. */
  private static final int ROUND_COUNT = 96;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private LocalCluster cluster;
  private Operator operator;

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void trimmingKeepsWhatDurableSubscriptionsMatchAndReportsEveryGap() throws Exception {
    startCluster(3);
    MeridelClient client = connect("site1-1");
    AtomicReference<Token> storedCursor = new AtomicReference<>();
    ClientSubscription progressing =
        connect("site1-2")
            .subscribe(
                new SubscriptionOptions().addFilter("tracks/#"),
                new SubscriptionListener() {
                  @Override
                  public void onMessage(Message message) {
                    storedCursor.set(message.getCursor());
                  }

                  @Override
                  public void onProgress(Token cursor) {
                    storedCursor.set(cursor);
                  }
                });
    publishHold(client, "tracks/7/holds/coal-12");
    RecordingSubscriber quiet = new RecordingSubscriber(client, createDurable("quiet", "tracks/#"));
    quiet.awaitEvents(1);
    quiet.acknowledgeLastMessage();
    for (String name : List.of("absent", "stranded")) {
      new RecordingSubscriber(client, createDurable(name, "public/#")).close();
    }
    List<RecordingSubscriber> limited = new ArrayList<>();
    for (String filter : List.of("#", "bulk/#")) {
      limited.add(new RecordingSubscriber(client, createDurable("limited" + filter, filter)));
      operator.run("site1-1", "subscriptions set-limit limited" + filter + " 4MiB");
    }

    List<String> publicPayloads = publishPastBudget(client);
    operator.waitForStatus(
        "site1", "history is trimmed", status -> !status.at("/log/historyStartsAfter").isEmpty());

    limited.forEach(subscriber -> subscriber.awaitError(ErrorCode.LIMIT_EXCEEDED));
    expectRefusal(client, createDurable("limited#", "#"), ErrorCode.LIMIT_EXCEEDED);
    checkStartsOnTrimmedLog(client);

    Token end = publish(client, "other", "end");
    waitUntil(
        "a filtered subscriber stores its progress",
        () ->
            Optional.ofNullable(storedCursor.get())
                .map(cursor -> client.compareTokens(end, cursor).join())
                .filter(order -> order == CausalOrder.BEFORE || order == CausalOrder.EQUAL)
                .isPresent());
    progressing.close();
    quiet.close();
    operator.restart("site1-1");

    publishHold(connect("site1-2"), "tracks/8/holds/coal-12");
    try (RecordingSubscriber resumed =
        new RecordingSubscriber(
            connect("site1-2"),
            new SubscriptionOptions().addFilter("tracks/#").startAfter(storedCursor.get()))) {
      assertThat(resumed.awaitEvents(1)).containsExactly("coal-12");
    }

    try (RecordingSubscriber absent =
        new RecordingSubscriber(client, createDurable("absent", "public/#"))) {
      assertThat(absent.awaitEvents(ROUND_COUNT)).isEqualTo(publicPayloads);
    }

    // It starts at the history floor of site1-1, so a retirement may rightly wait for its app.
    SubscriptionOptions lateOptions = createDurable("late", "public/#").startAtEarliest();
    try (RecordingSubscriber late = new RecordingSubscriber(client, lateOptions)) {
      waitUntil("late has caught up", () -> late.awaitEvents(1).contains(publicPayloads.getLast()));
      late.acknowledgeLastMessage();
    }
    operator.run("site1-2", "roster retire site1-1");
    MeridelClient moved = connect("site1-2");
    assertThat(new RecordingSubscriber(moved, createDurable("quiet", "tracks/#")).awaitEvents(1))
        .containsExactly("coal-12");
    MeridelClient roaming = harness.connectClient(harness.createClientOptions("site1-2,site1-3"));
    assertThat(
            new RecordingSubscriber(
                    roaming, createDurable("stranded", "public/#").startAtEarliest())
                .awaitEvents(ROUND_COUNT))
        .isEqualTo(publicPayloads);
    publish(moved, "public/1", "after the retirement");
    assertThat(new RecordingSubscriber(roaming, lateOptions).awaitEvents(1))
        .containsExactly("after the retirement");
  }

  @Test
  void durableSubscriptionKeepsCursorAndFiltersWhenItsServerIsWipedOrRetired() throws IOException {
    startCluster(3);
    MeridelClient publisher = connect("site1-2");
    Stream.of("1", "2", "3").forEach(payload -> publish(publisher, "track/1", payload));
    SubscriptionOptions options = createDurable("billing", "track/#");
    try (RecordingSubscriber first = new RecordingSubscriber(connect("site1-1"), options)) {
      first.awaitEvents(3);
      first.acknowledgeLastMessage();
    }
    publish(publisher, "track/1", "4");
    waitUntil(
        "site1-2 knows the cursor", () -> listCopies("site1-2").equals(listCopies("site1-1")));
    expectRefusal(publisher, createDurable("billing", "crew/#"), ErrorCode.CONFLICT);
    expectRefusal(connect("site1-1"), createDurable("billing", "#"), ErrorCode.CONFLICT);

    // A subscription that was created again would skip message 4.
    options.startAtLatest();
    cluster.killServers("site1-1");
    Files.move(getDataDirectory("site1-1"), getDataDirectory("site1-1").resolveSibling("wiped"));
    cluster.startServers("site1-1");
    try (RecordingSubscriber restored = new RecordingSubscriber(connect("site1-1"), options)) {
      assertThat(restored.awaitEvents(1)).containsExactly("4");
    }

    operator.run("site1-2", "roster retire site1-1");
    waitUntil(
        "a successor replaces the copy",
        () -> !listCopies("site1-2").findValuesAsText("server").contains("site1-1"));
    waitUntil("there are two copies", () -> listCopies("site1-2").size() == 2);
    assertThat(new RecordingSubscriber(publisher, options).awaitEvents(1)).containsExactly("4");
  }

  @Test
  void recreatedSubscriptionTakesNoCursorFromCopyAcrossSplit() throws IOException {
    cluster = harness.start(RetentionTest.createSpec(2, 1));
    operator = new Operator(cluster);
    MeridelClient local = connect("site1-1");
    Stream.of("1", "2").forEach(payload -> publish(local, "track/1", payload));
    SubscriptionOptions options = createDurable("billing", "track/#");
    new RecordingSubscriber(local, options).close();
    waitUntil("site2-1 knows the subscription", () -> listCopies("site2-1").size() == 2);

    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    RecordingSubscriber remote = new RecordingSubscriber(connect("site2-1"), options);
    remote.awaitEvents(2);
    remote.acknowledgeLastMessage();
    operator.run("site1-1", "subscriptions delete billing");
    new RecordingSubscriber(local, options).close();
    cluster.changeNetwork(NetworkFaults::healAll);

    remote.awaitError(ErrorCode.NOT_FOUND);
    waitUntil("the lists agree", () -> listCopies("site2-1").equals(listCopies("site1-1")));
    assertThat(new RecordingSubscriber(local, options).awaitEvents(2)).containsExactly("1", "2");
  }

  @Test
  void cursorAheadOfRestoredServersSaysWhyItWaitsAndFails() throws Exception {
    startCluster(2);
    MeridelClient client = connect("site1-1");
    publish(client, "track/1", "old");
    cluster.killServers("site1");
    for (String server : cluster.getTopology().getServers()) {
      Commands.runCommand(directory, "cp", "-r", getDataDirectory(server), server);
    }
    restartSite();
    Token cursor = publish(client, "track/1", "new");
    cluster.killServers("site1");
    for (String server : cluster.getTopology().getServers()) {
      Commands.runCommand(directory, "mv", getDataDirectory(server), "replaced-" + server);
      Commands.runCommand(directory, "mv", server, getDataDirectory(server));
    }
    restartSite();

    RecordingSubscriber untimed =
        new RecordingSubscriber(client, new SubscriptionOptions().startAfter(cursor));
    RecordingSubscriber timed =
        new RecordingSubscriber(
            client,
            new SubscriptionOptions()
                .addFilter("track/#")
                .startAfter(cursor)
                .setCursorTimeout(Duration.ofSeconds(1)));
    assertThat(runSubscribeCommand(1, "--from=" + cursor, "--idle-timeout=2s"))
        .contains("waiting", "cursor is ahead");
    assertThat(timed.awaitError(ErrorCode.UNAVAILABLE)).hasMessageContaining("cursor is ahead");
    assertThat(untimed.waitReason).succeedsWithin(TIMEOUT).asString().contains("backup");
    assertThat(untimed.awaitError(ErrorCode.MESSAGE_LOST)).hasMessageContaining("backup");
  }

  private void checkStartsOnTrimmedLog(MeridelClient client) throws Exception {
    for (SubscriptionOptions options :
        List.of(new SubscriptionOptions(), createDurable("late", "public/#"))) {
      assertThat(expectRefusal(client, options, ErrorCode.CURSOR_TRIMMED))
          .hasMessageContainingAll("startAtEarliest", "startAtLatest", "startAfter");
      assertThat(listCopies("site1-1").findValuesAsText("name")).doesNotContain("late");
      try (RecordingSubscriber subscriber =
          new RecordingSubscriber(client, options.startAtEarliest())) {
        assertThat(subscriber.awaitEvents(2).lastIndexOf("gap")).isZero();
      }
    }
    assertThat(Operator.parseLines(runSubscribeCommand(0, "--subject=public/#", "--count=1")))
        .extracting(line -> line.path("type").asText())
        .containsExactly("gap", "message");
  }

  /** Every segment gets a message on {@code public/1}. Returns their payloads. */
  private static List<String> publishPastBudget(MeridelClient client) {
    List<String> publicPayloads = new ArrayList<>();
    Random random = new Random(1);
    byte[] payload = new byte[16 << 10];
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int count = 0; count < 64; count++) {
        random.nextBytes(payload);
        client.publish(OutgoingMessage.of("bulk/" + count, payload), _ -> {});
      }
      publicPayloads.add("public " + round);
      publish(client, "public/1", publicPayloads.getLast());
    }
    return publicPayloads;
  }

  private static Token publish(MeridelClient client, String subject, String payload) {
    PublishOutcome outcome =
        client.publish(subject, payload.getBytes(StandardCharsets.UTF_8)).join();
    assertThat(outcome).isInstanceOf(PublishOutcome.Stored.class);
    return ((PublishOutcome.Stored) outcome).getToken();
  }

  private static void publishHold(MeridelClient client, String subject) {
    OutgoingMessage hold =
        OutgoingMessage.of(subject, "coal-12".getBytes(StandardCharsets.UTF_8)).withRetain();
    assertThat(client.publish(hold).join()).isInstanceOf(PublishOutcome.Stored.class);
  }

  private static SubscriptionOptions createDurable(String name, String filter) {
    return new SubscriptionOptions().setDurableName(name).addFilter(filter);
  }

  private static MeridelException expectRefusal(
      MeridelClient client, SubscriptionOptions options, ErrorCode expectedCode) {
    MeridelException error =
        catchThrowableOfType(MeridelException.class, () -> client.subscribe(options, _ -> {}));
    assertThat(error).extracting(MeridelException::getCode).isEqualTo(expectedCode);
    return error;
  }

  private void startCluster(int serverCount) throws IOException {
    cluster = harness.start(RetentionTest.createSpec(1, serverCount));
    operator = new Operator(cluster);
  }

  private void restartSite() {
    cluster.startServers("site1");
    operator.waitForStatus(
        "site1", "sends are accepted", status -> status.path("acceptingSends").asBoolean());
  }

  private MeridelClient connect(String server) {
    return harness.connectClient(harness.createClientOptions(server));
  }

  private Path getDataDirectory(String server) {
    return Path.of(cluster.describeServer(server).dataDir());
  }

  private JsonNode listCopies(String server) {
    return Operator.parseLines(operator.run(server, "subscriptions list --json"))
        .getFirst()
        .path("subscriptions");
  }

  /** Returns both outputs. */
  private String runSubscribeCommand(int expectedExitCode, String... options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            Commands.createMeridelCommand(
                "subscribe", "--jsonl", "--server", cluster.describeServer("site1-1").client()));
    command.addAll(List.of(options));
    Path outputFile = directory.resolve("subscribe.log");
    Process process = startProcess(command, outputFile);
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    String output = Files.readString(outputFile);
    assertThat(process.exitValue()).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }

  private Process startProcess(List<String> command, Path outputFile) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start());
    return processes.getLast();
  }
}
