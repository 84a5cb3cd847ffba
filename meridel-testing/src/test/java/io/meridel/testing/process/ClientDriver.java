package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A Python or TypeScript client in its own process, which runs one JSON command for each line. */
final class ClientDriver implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What the client's subscriptions have delivered. Each byte of a payload is one character. */
  final List<String> payloads = new CopyOnWriteArrayList<>();

  final List<String> views = new CopyOnWriteArrayList<>();
  private final Queue<JsonNode> answers = new ConcurrentLinkedQueue<>();
  private final Process process;

  ClientDriver(List<String> command) throws IOException {
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Thread.ofVirtual().start(() -> process.inputReader(UTF_8).lines().forEach(this::addLine));
    setTimeoutMillis(ProcessCluster.TIMEOUT.toMillis());
  }

  JsonNode runCommand(String name, Map<String, ?> arguments) throws IOException {
    ObjectNode command = JSON.valueToTree(arguments);
    process.getOutputStream().write((command.put("name", name) + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
    waitUntil("the answer to " + name, () -> !answers.isEmpty() || !process.isAlive());
    assertThat(answers).as("answers to %s", name).hasSize(1);
    return answers.remove();
  }

  void setTimeoutMillis(long millis) throws IOException {
    runCommand("setTimeout", Map.of("millis", millis));
  }

  JsonNode tryPublish(String subject, String payload) throws IOException {
    boolean retain = subject.startsWith("tracks/");
    return runCommand("publish", Map.of("subject", subject, "payload", payload, "retain", retain));
  }

  /** Returns the outcome. A message under {@code tracks} is retained. */
  JsonNode publish(String subject, String payload) throws IOException {
    JsonNode outcome = tryPublish(subject, payload);
    assertThat(outcome.has("token")).as("%s", outcome).isTrue();
    return outcome;
  }

  void subscribe(String start) throws IOException {
    assertThat(runCommand("subscribe", Map.of("filter", "#", "start", start))).hasToString("true");
  }

  void waitForPayload(String payload) {
    waitUntil("the client has " + payload, () -> payloads.contains(payload));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void addLine(String line) {
    try {
      JsonNode fields = JSON.readTree(line);
      switch (fields.path("event").asText()) {
        case "message" -> payloads.add(fields.get("payload").asText());
        case "view" -> views.add(fields.get("kind").asText() + " " + fields.get("id").asText());
        default -> answers.add(fields.get("answer"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
