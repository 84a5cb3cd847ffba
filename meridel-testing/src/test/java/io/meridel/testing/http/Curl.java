package io.meridel.testing.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.testing.process.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Uses one server's API with curl. Every answer is checked against {@link ApiContract}. */
final class Curl {
  private final String baseUrl;
  private final List<String> commonOptions;

  record Response(int status, JsonNode headers, JsonNode body) {
    JsonNode requireSuccess() {
      assertThat(status).as(body.toString()).isEqualTo(200);
      return body;
    }

    void expectError(int expectedStatus, String reason, String detail) {
      assertThat(status).as(body.toString()).isEqualTo(expectedStatus);
      assertThat(body.path("reason").asText()).isEqualTo(reason);
      assertThat(body.path("detail").asText()).contains(detail);
    }

    String getHeader(String name) {
      return headers.path(name).path(0).asText();
    }
  }

  /** {@code id} is null for an event without one. */
  record Event(String id, JsonNode data) {
    String getText(String field) {
      return data.path(field).asText();
    }

    boolean hasType(String type) {
      return getText("type").equals(type);
    }
  }

  Curl(String baseUrl, String... commonOptions) {
    this.baseUrl = baseUrl;
    this.commonOptions = List.of(commonOptions);
  }

  Response get(String path, String... options) {
    return runRequest("get", path, "", List.of(options));
  }

  /** {@code body} may have single quotes in place of double ones. */
  Response post(String path, String body, String... options) {
    List<String> arguments = new ArrayList<>(List.of("--data-binary", "@-"));
    arguments.addAll(List.of(options));
    String json = body.replace('\'', '"');
    Response response = runRequest("post", path, json, arguments);
    if (response.status == 200 && !json.isEmpty()) {
      ApiContract.checkRequest(path, json);
    }
    return response;
  }

  /** Returns the outcomes of {@code messages}, which must all be stored. */
  JsonNode publish(String... messages) {
    return post("/v1/messages", "[" + String.join(",", messages) + "]").requireSuccess();
  }

  String compareTokens(JsonNode first, JsonNode second) {
    return post("/v1/tokens/compare", "{'first':%s,'second':%s}".formatted(first, second))
        .requireSuccess()
        .get("order")
        .asText();
  }

  Stream subscribe(String query, String... options) {
    return new Stream(startProcess("/v1/messages?" + query, List.of(options)));
  }

  private Response runRequest(String method, String path, String body, List<String> options) {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(
        List.of("--max-time", "120", "--write-out", "%{stderr}[%{http_code},%{header_json}]"));
    Process process = startProcess(path, arguments);
    try {
      try (OutputStream input = process.getOutputStream()) {
        input.write(body.getBytes(StandardCharsets.UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      JsonNode head =
          ApiContract.parseJson(
              new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8));
      Response response =
          new Response(head.get(0).asInt(), head.get(1), ApiContract.parseJson(output));
      if (!output.isEmpty()) {
        ApiContract.checkResponse(method, path, response.status, response.body);
      }
      return response;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.destroy();
    }
  }

  private Process startProcess(String path, List<String> options) {
    List<String> command = new ArrayList<>(List.of("curl", "-qsSN", "--noproxy", "*"));
    command.addAll(commonOptions);
    command.addAll(options);
    command.add(baseUrl + path);
    try {
      return new ProcessBuilder(command).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The complete events that a running curl has printed. */
  static final class Stream implements AutoCloseable {
    private final Process process;
    private final List<Event> events = new CopyOnWriteArrayList<>();
    private final Thread reader;

    private Stream(Process process) {
      this.process = process;
      reader = Thread.ofPlatform().daemon().start(this::readEvents);
    }

    List<Event> getEvents() {
      List<Event> copy = List.copyOf(events);
      copy.forEach(event -> ApiContract.checkEvent(event.data));
      return copy;
    }

    List<String> getPayloads() {
      return getEvents().stream()
          .filter(event -> event.hasType("message"))
          .map(event -> event.getText("payload"))
          .toList();
    }

    String getLastEventId() {
      return events.stream().filter(event -> event.id != null).toList().getLast().id;
    }

    Event waitForEvent(Predicate<Event> condition) {
      ProcessCluster.waitUntil("an event arrives", () -> events.stream().anyMatch(condition));
      return getEvents().stream().filter(condition).findFirst().orElseThrow();
    }

    Event waitForType(String type) {
      return waitForEvent(event -> event.hasType(type));
    }

    Event waitForPayload(String payload) {
      return waitForEvent(event -> event.getText("payload").equals(payload));
    }

    void waitForEnd() {
      ProcessCluster.waitUntil("the stream ends", () -> !reader.isAlive());
    }

    @Override
    public void close() {
      process.destroy();
    }

    private void readEvents() {
      try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
        String id = null;
        String data = null;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          if (line.startsWith("id: ")) {
            id = line.substring("id: ".length());
          } else if (line.startsWith("data: ")) {
            data = line.substring("data: ".length());
          } else if (line.isEmpty() && data != null) {
            events.add(new Event(id, ApiContract.parseJson(data)));
            id = null;
            data = null;
          }
        }
      } catch (IOException closed) {
        // Destroying the process closes its output.
      }
    }
  }
}
