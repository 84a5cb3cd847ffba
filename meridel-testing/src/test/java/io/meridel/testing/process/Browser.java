package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/** One page in a headless Chromium, controlled over the DevTools protocol. */
final class Browser implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Process process;
  private final HttpClient http = HttpClient.newHttpClient();
  private final WebSocket socket;
  private String sessionId = "";
  private volatile int requestId;
  private volatile CompletableFuture<JsonNode> reply = new CompletableFuture<>();

  Browser(Path profileDirectory) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profileDirectory,
                "about:blank"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      Path addressFile = profileDirectory.resolve("DevToolsActivePort");
      waitUntil("Chromium listens", () -> addressFile.toFile().length() > 0);
      URI address =
          URI.create("ws://127.0.0.1:" + String.join("", Files.readAllLines(addressFile)));
      socket = http.newWebSocketBuilder().buildAsync(address, new ReplyListener()).join();
      String targetId =
          sendCommand("Target.createTarget", Map.of("url", "about:blank"))
              .path("targetId")
              .asText();
      sessionId =
          sendCommand("Target.attachToTarget", Map.of("targetId", targetId, "flatten", true))
              .path("sessionId")
              .asText();
    } catch (IOException | RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  void openPage(String url) {
    sendCommand("Page.navigate", Map.of("url", url));
  }

  void emulatePhone() {
    sendCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 740, "deviceScaleFactor", 2, "mobile", true));
  }

  /** Returns the value of a JavaScript expression as text. */
  String evaluateScript(String expression) {
    JsonNode result =
        sendCommand("Runtime.evaluate", Map.of("expression", expression, "returnByValue", true));
    assertThat(result.has("exceptionDetails")).as("%s", result).isFalse();
    return result.at("/result/value").asText();
  }

  /** Returns the text of the first element that matches, or an empty string. */
  String getText(String selector) {
    return evaluateScript("document.querySelector('" + selector + "')?.textContent ?? ''");
  }

  void waitForText(String selector, String expectedText) {
    waitUntil(
        selector + " contains " + expectedText, () -> getText(selector).contains(expectedText));
  }

  @Override
  public void close() {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    http.shutdownNow();
  }

  private JsonNode sendCommand(String method, Map<String, Object> parameters) {
    int id = requestId + 1;
    reply = new CompletableFuture<>();
    requestId = id;
    Map<String, Object> request =
        Map.of("id", id, "method", method, "params", parameters, "sessionId", sessionId);
    socket.sendText(JSON.valueToTree(request).toString(), true).join();
    return reply.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join().path("result");
  }

  private final class ReplyListener implements WebSocket.Listener {
    private final StringBuilder text = new StringBuilder();

    @Override
    public CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        try {
          JsonNode message = JSON.readTree(text.toString());
          if (message.path("id").asInt(-1) == requestId) {
            reply.complete(message);
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        text.setLength(0);
      }
      return WebSocket.Listener.super.onText(source, part, last);
    }
  }
}
