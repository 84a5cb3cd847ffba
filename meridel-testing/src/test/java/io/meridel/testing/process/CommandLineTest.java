package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.LocalCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code meridel publish} and {@code meridel subscribe}, as processes against a real cluster. */
class CommandLineTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int LINES_PER_PHASE = 2_000;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path outputDirectory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopCommands() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void bothCommandsFailOverFromAKilledAndFromAPausedServer() throws Exception {
    LocalCluster cluster = harness.start(1, 4);
    String servers =
        cluster.listServers().stream()
            .map(server -> server.client())
            .collect(Collectors.joining(","));
    int lineCount = 4 * LINES_PER_PHASE;
    RunningCommand subscriber =
        startCommand("subscribe", "--server", servers, "--jsonl", "--count", lineCount);

    RunningCommand publisher =
        startCommand(
            "publish",
            "--server",
            servers,
            "--jsonl",
            "--timeout",
            "60s",
            "--outbox",
            outputDirectory.resolve("lines.outbox"));
    writePhase(publisher, 0);
    waitUntil("the first messages are printed", () -> subscriber.countLines() >= LINES_PER_PHASE);
    writePhase(publisher, 1);
    cluster.killServers("site1-1");
    waitUntil(
        "delivery resumes after the kill", () -> subscriber.countLines() >= 2 * LINES_PER_PHASE);
    writePhase(publisher, 2);
    cluster.pauseServers("site1-2");
    writePhase(publisher, 3);

    List<JsonNode> outcomes = publisher.finish(0);
    List<JsonNode> messages = subscriber.finish(0);
    cluster.resumeServers("site1-2");
    assertThat(getFields(messages, "payload"))
        .isEqualTo(IntStream.range(0, lineCount).mapToObj(String::valueOf).toList());
    assertThat(getFields(messages, "id")).isEqualTo(getFields(outcomes, "id"));
  }

  @Test
  void contentAndCursorsSurviveAndAnInvalidLineRefusesItsSuccessors() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    String first = cluster.describeServer("site1-1").client();
    String second = cluster.describeServer("site1-2").client();
    RunningCommand publisher = startCommand("publish", "--server", first, "--jsonl");
    publisher
        .input()
        .write(
            """
        {"subject":"a/1","payload":"gr\\u00fc\\u00dfe \\ud83d\\ude86\\n\\"","headers":{"kind":"hold"}}
        {"subject":"b/1","payload":""}
        {"subject":"a/2","payloadBase64":"/wA="}
        {"subject":"a/3"}
        {"subject":"a/4","payload":"release"}
        """);
    assertThat(getFields(publisher.finish(1), "status"))
        .containsExactly("stored", "stored", "stored", "refused", "refused");

    List<JsonNode> messages =
        startCommand("subscribe", "--server", second, "--jsonl", "--subject", "a/+", "--count", 2)
            .finish(0);
    assertThat(messages.getFirst().path("payload").asText()).isEqualTo("grüße 🚆\n\"");
    assertThat(messages.getFirst().path("headers").path("kind").asText()).isEqualTo("hold");
    assertThat(messages.getLast().path("payloadBase64").asText()).isEqualTo("/wA=");

    String cursor = messages.getFirst().path("cursor").asText();
    startCommand(
            "publish",
            "--server",
            second,
            "--after",
            messages.getLast().path("token").asText(),
            "a/5",
            "last")
        .finish(0);
    assertThat(
            getFields(
                startCommand(
                        "subscribe", "--server", first, "--jsonl", "--from", cursor, "--count", 3)
                    .finish(0),
                "subject"))
        .containsExactly("b/1", "a/2", "a/5");
  }

  @Test
  void retainedMessagesAreListedFollowedAndDeleted() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    String first = "--server=" + cluster.describeServer("site1-1").client();
    String second = "--server=" + cluster.describeServer("site1-2").client();
    RunningCommand publisher = startCommand("publish", first, "--jsonl", "--retain");
    publisher
        .input()
        .write(
            """
        {"subject":"a/2","payload":"replaced"}
        {"subject":"a/2","payload":"two"}
        {"subject":"a/2","payload":"not retained","retain":false}
        {"subject":"a/1","payload":"one"}
        {"subject":"b/1","payload":"other"}
        """);
    publisher.finish(0);
    RunningCommand subscriber =
        startCommand("subscribe", second, "--jsonl", "--from=state", "--subject=a/+", "--count=4");
    waitUntil("the state is printed", () -> subscriber.countLines() == 3);
    RunningCommand deletion = startCommand("retained", "delete", second, "a/#");
    assertThat(deletion.process().waitFor(TIMEOUT)).isTrue();
    assertThat(deletion.outputFile()).hasContent("deleted 2 subjects");

    List<JsonNode> events = subscriber.finish(0);
    assertThat(getFields(events, "type"))
        .containsExactly("message", "message", "state", "message", "message");
    assertThat(getFields(events, "subject")).containsExactly("a/2", "a/1", "", "a/2", "a/1");
    assertThat(getFields(events, "payload")).containsExactly("two", "one", "", "", "");
    assertThat(getFields(startCommand("retained", "list", first, "--jsonl").finish(0), "payload"))
        .containsExactly("other", "");
  }

  @Test
  void outboxResendsWhatAnEarlierRunLeftWithoutAnOutcome() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    String server = "--server=" + cluster.describeServer("site1-1").client();
    String outbox = "--outbox=" + outputDirectory.resolve("yard.outbox");
    RunningCommand first = startCommand("publish", server, outbox, "--jsonl", "--timeout=5s");
    writePhase(first, 0);
    waitUntil("the first outcomes are printed", () -> first.countLines() == LINES_PER_PHASE);
    RunningCommand concurrent = startCommand("publish", server, outbox, "line", "locked");
    assertThat(concurrent.finish(1)).isEmpty();
    assertThat(concurrent.errorFile()).content().contains("locked by another process");

    cluster.pauseServers("site1");
    writePhase(first, 1);
    List<JsonNode> firstOutcomes = first.finish(1);
    cluster.resumeServers("site1");
    RunningCommand second = startCommand("publish", server, outbox, "--jsonl");
    writePhase(second, 2);
    List<JsonNode> secondOutcomes = second.finish(0);

    assertThat(getFields(firstOutcomes, "status").subList(LINES_PER_PHASE, 2 * LINES_PER_PHASE))
        .containsOnly("unknown");
    List<String> resentFields = getFields(secondOutcomes, "resent");
    assertThat(resentFields.subList(0, LINES_PER_PHASE)).containsOnly("true");
    assertThat(resentFields.subList(LINES_PER_PHASE, resentFields.size())).containsOnly("");
    List<JsonNode> messages =
        startCommand("subscribe", server, "--jsonl", "--count", 3 * LINES_PER_PHASE).finish(0);
    assertThat(getFields(messages, "payload"))
        .isEqualTo(IntStream.range(0, 3 * LINES_PER_PHASE).mapToObj(String::valueOf).toList());
    assertThat(getFields(messages, "id"))
        .endsWith(getFields(secondOutcomes, "id").toArray(String[]::new));
    assertThat(startCommand("publish", server, outbox).finish(0)).isEmpty();

    RunningCommand named = startCommand("publish", server, "--producer=yard", "line", "named");
    assertThat(named.finish(2)).isEmpty();
    assertThat(named.errorFile()).content().contains("--producer was removed", "--outbox FILE");
  }

  private static void writePhase(RunningCommand publisher, int phase) throws IOException {
    for (int index = phase * LINES_PER_PHASE; index < (phase + 1) * LINES_PER_PHASE; index++) {
      publisher.input().write("{\"subject\":\"line\",\"payload\":\"" + index + "\"}\n");
    }
    publisher.input().flush();
  }

  private static List<String> getFields(List<JsonNode> lines, String field) {
    return lines.stream().map(line -> line.path(field).asText()).toList();
  }

  @Test
  void durableSubscriberAcknowledgesAllThatItPrintedBeforeASignal() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    String server = "--server=" + cluster.describeServer("site1-1").client();
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    List<JsonNode> printed = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      RunningCommand subscriber = startCommand("subscribe", server, "--jsonl", "--durable=board");
      while (subscriber.countLines() < 20 && subscriber.process().isAlive()) {
        Operator.publishStored(client, "hold");
      }
      subscriber.process().toHandle().destroy();
      printed.addAll(subscriber.finish(143));
    }

    assertThat(getFields(printed, "id")).hasSizeGreaterThan(59).doesNotHaveDuplicates();
  }

  @Test
  void durableSubscriberAcknowledgesOnlyWhatItsConsumerHasProcessed() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    String server = "--server=" + cluster.describeServer("site1-1").client();
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    IntStream.range(0, 6).forEach(index -> Operator.publishStored(client, "hold-" + index));

    Process piped =
        new ProcessBuilder(Commands.createMeridelCommand("subscribe", server, "--durable=w"))
            .start();
    processes.add(piped);
    assertThat(piped.getErrorStream()).asString(StandardCharsets.UTF_8).contains("--ack stdin");
    assertThat(piped.waitFor()).isEqualTo(2);

    RunningCommand failing =
        startCommand("subscribe", server, "--jsonl", "--durable=w", "--exec=grep -v hold-2");
    assertThat(getFields(failing.finish(1), "payload")).containsExactly("hold-0", "hold-1");
    assertThat(Files.readString(failing.errorFile())).contains("exited with 1");

    // Ctrl-C signals both processes, and the command may fail only after subscribe has stopped.
    startCommand("subscribe", server, "--durable=w", "--exec=kill -TERM $PPID; sleep 1; exit 1")
        .finish(143);

    RunningCommand reader =
        startCommand("subscribe", server, "--jsonl", "--durable=w", "--ack=stdin", "--count=3");
    waitUntil("three messages are printed", () -> reader.countLines() == 3);
    // It covers a message that is not printed.
    reader.input().write(client.getToken() + "\n");
    String secondLine = Files.readAllLines(reader.outputFile()).get(1);
    reader.input().write(JSON.readTree(secondLine).path("cursor").asText() + "\n");
    reader.finish(0);

    RunningCommand last = startCommand("subscribe", server, "--jsonl", "--durable=w", "--count=2");
    assertThat(getFields(last.finish(0), "payload")).containsExactly("hold-4", "hold-5");
  }

  @Test
  void idleTimeoutFailsWhileTheOnlyServerIsPaused() throws Exception {
    LocalCluster cluster = harness.start(1, 2);
    Operator.publishStored(harness.connectClient(harness.createClientOptions("site1-1")), "hold");
    RunningCommand subscriber =
        startCommand(
            "subscribe",
            "--server",
            cluster.describeServer("site1-1").client(),
            "--jsonl",
            "--idle-timeout=2s");
    waitUntil("the message is printed", () -> subscriber.countLines() == 1);

    cluster.pauseServers("site1-1");

    subscriber.finish(1);
    cluster.resumeServers("site1-1");
    assertThat(Files.readString(subscriber.errorFile())).contains("messages may be missing");
  }

  @Test
  void commandWhoseOutputCannotBeWrittenFails() throws Exception {
    Process process =
        new ProcessBuilder(Commands.createMeridelCommand("--version"))
            .redirectOutput(Path.of("/dev/full").toFile())
            .start();
    processes.add(process);

    assertThat(process.getErrorStream())
        .asString(StandardCharsets.UTF_8)
        .contains("cannot write the output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  private RunningCommand startCommand(Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(Commands.createMeridelCommand(arguments));
    command.add("--connect-timeout=" + TIMEOUT.toSeconds() + "s");
    Path outputFile = Files.createTempFile(outputDirectory, "command", ".stdout");
    Path errorFile = Files.createTempFile(outputDirectory, "command", ".stderr");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    processes.add(process);
    return new RunningCommand(
        process, process.outputWriter(StandardCharsets.UTF_8), outputFile, errorFile);
  }

  private record RunningCommand(
      Process process, BufferedWriter input, Path outputFile, Path errorFile) {
    int countLines() {
      try {
        return Files.readAllLines(outputFile).size();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    List<JsonNode> finish(int expectedExitCode) throws IOException, InterruptedException {
      input.close();
      assertThat(process.waitFor(TIMEOUT)).as("exit after %d lines", countLines()).isTrue();
      assertThat(process.exitValue())
          .as("%s", Files.readString(errorFile))
          .isEqualTo(expectedExitCode);
      List<JsonNode> lines = new ArrayList<>();
      for (String line : Files.readAllLines(outputFile)) {
        lines.add(JSON.readTree(line));
      }
      return lines;
    }
  }
}
