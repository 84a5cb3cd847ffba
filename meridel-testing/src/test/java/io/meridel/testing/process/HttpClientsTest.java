package io.meridel.testing.process;

import static io.meridel.testing.process.Commands.CHECKOUT;
import static io.meridel.testing.process.Commands.runCommand;
import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import io.meridel.client.OutgoingMessage;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The clients in {@code clients/}, installed from their packages outside the checkout. */
class HttpClientsTest {
  @TempDir static Path directory;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  enum Language {
    PYTHON("/usr/bin/python3", ".py", "python", "tests/driver.py"),
    TYPESCRIPT("node", ".mjs", "typescript", "test/driver.mjs");

    final String interpreter;
    final String extension;
    final String clientName;
    final String driverFile;

    Language(String interpreter, String extension, String clientName, String driverFile) {
      this.interpreter = interpreter;
      this.extension = extension;
      this.clientName = clientName;
      this.driverFile = driverFile;
    }
  }

  @BeforeAll
  static void installPackages() throws IOException {
    runCommand(directory, CHECKOUT.resolve("bin/package-clients"), "packages");
    runCommand(
        directory,
        "/usr/bin/python3",
        "-m",
        "pip",
        "install",
        "--no-index",
        "--find-links=packages",
        "--target=.",
        "meridel");
    try (Stream<Path> packages = Files.list(directory.resolve("packages"))) {
      Path archive =
          packages.filter(path -> path.toString().endsWith(".tgz")).findAny().orElseThrow();
      runCommand(directory, "npm", "install", "--offline", "--prefix=.", archive);
    }
    for (Language language : Language.values()) {
      Path sources = CHECKOUT.resolve("clients").resolve(language.clientName);
      Files.copy(
          sources.resolve(language.driverFile), directory.resolve("driver" + language.extension));
      String example = Files.readString(sources.resolve("README.md")).split("```\\w*\n", -1)[1];
      Files.writeString(directory.resolve("example" + language.extension), example);
    }
  }

  @ParameterizedTest
  @EnumSource
  void clientSurvivesASplitAndACrashAndFindsTheConflict(Language language) throws IOException {
    cluster = harness.start(2, 2);
    try (ClientDriver north = startDriver(language, listAddresses("site1-1", "site2-2"));
        ClientDriver south = startDriver(language, listAddresses("site2-1"));
        ClientDriver reader = startDriver(language, listAddresses("site1-1", "site2-2"))) {
      north.subscribe("earliest");
      reader.subscribe("latest");
      assertThat(awaitStable(north, north.publish("tracks/7", "free"), 60_000)).isTrue();
      south.subscribe("state");

      cluster.changeNetwork(faults -> faults.cut("site1", "site2"));
      cluster.waitForView("site1", TIMEOUT);
      cluster.waitForView("site2", TIMEOUT);
      north.publish("tracks/7", "coal");
      assertThat(awaitStable(south, south.publish("tracks/7", "express"), 100)).isFalse();
      north.waitForPayload("coal");
      reader.waitForPayload("coal");
      cluster.killServers("site1-1");

      // Both continue on the side that lacks what they have published or read.
      assertThat(north.publish("log", "own successor").get("held").asBoolean()).isTrue();
      JsonNode reply = reader.publish("log", "reply");
      assertThat(reply.get("held").asBoolean()).isTrue();
      cluster.changeNetwork(NetworkFaults::healAll);
      List.of("express", "own successor", "reply").forEach(north::waitForPayload);
      JsonNode last = north.publish("log", "last");

      for (ClientDriver driver : List.of(north, south, reader)) {
        driver.waitForPayload("last");
        assertThat(driver.payloads)
            .containsExactlyInAnyOrder("free", "coal", "express", "own successor", "reply", "last")
            .containsSubsequence("free", "coal", "own successor", "last")
            .containsSubsequence("coal", "reply", "last")
            .containsSubsequence("free", "express", "last");
        assertThat(driver.views).hasSizeGreaterThan(1).doesNotHaveDuplicates();
      }
      JsonNode values = findConflicts(south, last);
      assertThat(values.findValuesAsText("payload")).containsExactlyInAnyOrder("coal", "express");
      Map<String, JsonNode> tokens =
          Map.of("first", values.at("/0/token"), "second", values.at("/1/token"));
      assertThat(south.runCommand("compareTokens", tokens).asText()).isEqualTo("CONCURRENT");
      assertThat(findConflicts(north, south.publish("tracks/7", "decided"))).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void clientRunsItsExampleAndHandlesLostOutcomesAndBadInput(Language language) throws IOException {
    cluster = harness.start(1, 2);
    String healthy = listAddresses("site1-2");
    assertThat(runCommand(directory, language.interpreter, "example" + language.extension, healthy))
        .isEqualTo("BEFORE\ntracks/17 hold\ntracks/17 release\n");

    try (OutcomeDroppingProxy proxy = new OutcomeDroppingProxy(listAddresses("site1-1"));
        ClientDriver moving = startDriver(language, proxy.getAddress() + "," + healthy);
        ClientDriver staying = startDriver(language, proxy.getAddress());
        ClientDriver direct = startDriver(language, healthy)) {
      direct.subscribe("latest");
      moving.publish("log", "resent elsewhere");
      assertThat(proxy.droppedCount).hasValue(1);

      staying.setTimeoutMillis(5_000);
      assertThat(staying.tryPublish("log", "hold").path("error").asText())
          .isEqualTo("OutcomeUnknownError");
      staying.setTimeoutMillis(500);
      assertThat(staying.tryPublish("log", "refused").path("error").asText())
          .isEqualTo("RefusedError");
      proxy.dropping.set(false);
      staying.setTimeoutMillis(TIMEOUT.toMillis());
      staying.publish("log", "release");

      expectRefusal(direct.tryPublish("log/#", "wildcard"), "invalid_message");
      expectRefusal(direct.tryPublish("log", "x".repeat(2 << 20)), "too_large");
      expectRefusal(direct.tryPublish("log", "x".repeat(16 << 20)), "too_large");
      assertThat(
              direct
                  .runCommand("subscribe", Map.of("filter", "#", "start", "no cursor"))
                  .has("error"))
          .isTrue();
      direct.runCommand(
          "publish", Map.of("subject", "log", "bytes", List.of(255, 0), "retain", false));
      direct.publish("log", "a\n\nb");

      direct.waitForPayload("a\n\nb");
      assertThat(direct.payloads)
          .containsExactly("resent elsewhere", "hold", "release", "ÿ\0", "a\n\nb");

      // A start time is not a token, and must stay out of the causal context.
      moving.subscribe("2020-01-01T00:00:00Z");
      moving.publish("log", "after a start time");
      moving.waitForPayload("after a start time");
    }
  }

  @Test
  void consoleShowsAndResolvesAConflictInABrowser(@TempDir Path profile) throws IOException {
    HttpServer pages =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            directory.resolve("node_modules/meridel"),
            SimpleFileServer.OutputLevel.NONE);
    pages.start();
    String origin = "http://127.0.0.1:" + pages.getAddress().getPort();
    try (Browser browser = new Browser(profile)) {
      cluster =
          harness.start(
              ClusterSpec.create(2, 2).withSettings(Map.of("allowedOrigins", List.of(origin))));
      browser.openPage(origin + "/console/index.html");
      waitUntil(
          "the page's script has run",
          () -> browser.evaluateScript("!!document.forms[0]?.onsubmit").equals("true"));
      browser.evaluateScript(
          "document.forms[0].servers.value = '%s'; document.forms[0].requestSubmit()"
              .formatted(listAddresses("site1-1", "site1-2")));

      cluster.changeNetwork(faults -> faults.cut("site1", "site2"));
      cluster.waitForView("site1", TIMEOUT);
      cluster.waitForView("site2", TIMEOUT);
      publishValue("site1", "<b>coal</b>");
      publishValue("site2", "express");
      browser.waitForText("tbody", "<b>coal</b>");
      assertThat(browser.getText("tbody")).doesNotContain("express", "Conflict");

      cluster.killServers("site1-1");
      cluster.changeNetwork(NetworkFaults::healAll);
      browser.waitForText(".conflict + .conflict", "Conflict");
      assertThat(browser.getText("tbody")).contains("<b>coal</b>", "express");

      String keptValue =
          browser.evaluateScript(
              "const row = document.querySelector('.conflict'); row.querySelector('button').click(); row.cells[1].textContent");
      waitUntil("the conflict is resolved", () -> browser.getText(".conflict").isEmpty());
      assertThat(browser.getText("tbody td + td")).isEqualTo(keptValue);
    } finally {
      pages.stop(0);
    }
  }

  private void publishValue(String site, String payload) {
    harness
        .connectClient(harness.createClientOptions(site))
        .publish(OutgoingMessage.of("tracks/7", payload.getBytes(UTF_8)).withRetain())
        .join();
  }

  private static void expectRefusal(JsonNode answer, String reason) {
    assertThat(answer.path("error").asText()).as("%s", answer).isEqualTo("RefusedError");
    assertThat(answer.path("reason").asText()).isEqualTo(reason);
  }

  private static boolean awaitStable(ClientDriver driver, JsonNode outcome, int millis)
      throws IOException {
    return driver
        .runCommand("awaitStable", Map.of("token", outcome.get("token"), "millis", millis))
        .asBoolean();
  }

  private static JsonNode findConflicts(ClientDriver driver, JsonNode outcome) throws IOException {
    return driver.runCommand("findConflicts", Map.of("after", outcome.get("token")));
  }

  private String listAddresses(String... servers) {
    return Stream.of(servers)
        .map(server -> cluster.describeServer(server).http())
        .collect(Collectors.joining(","));
  }

  private static ClientDriver startDriver(Language language, String addresses) throws IOException {
    String driver = directory.resolve("driver" + language.extension).toString();
    return new ClientDriver(List.of(language.interpreter, driver, addresses));
  }
}
