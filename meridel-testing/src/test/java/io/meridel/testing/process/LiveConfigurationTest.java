package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CredentialsOption;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.PortReservations;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Changes that reach running servers through the log, and the restore of a backup. */
@Tag("long")
class LiveConfigurationTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;

  private LocalCluster cluster;
  private Operator operator;
  private SecurityDirectory security;

  @Test
  void usersBudgetsAndRevocationsSpreadFromEitherSideOfASplit() throws IOException {
    startCluster(2, 2, true);
    Path crew = directory.resolve("crew.json");
    Path desk = directory.resolve("desk.json");
    runAsAdmin(0, "site1-1", "user add desk --publish # --output " + desk);
    waitUntil("the user has spread", () -> canPublish(desk, "site2-1", "track/1"));
    assertThat(runAsAdmin(1, "site1-1", "user remove admin")).contains("last administrator");
    assertThat(runAsAdmin(1, "site1-1", "log set-budget --all 1000PiB")).contains("file system");
    assertThat(runAsAdmin(1, "site1-1", "log set-budget --id site9-1 1GiB")).contains("no server");

    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    cluster.waitForView("site2", TIMEOUT);
    runAsAdmin(0, "site1-1", "user add crew --publish crew/# --output " + crew);
    runAsAdmin(0, "site1-1", "user remove desk");
    runAsAdmin(0, "site1-1", "log set-budget --all 96MiB");
    runAsAdmin(0, "site2-1", "user set-permissions desk --publish yard/#");
    waitUntil("the new user publishes", () -> canPublish(crew, "site1-2", "crew/1"));
    waitUntil("the removed user is refused", () -> !canPublish(desk, "site1-2", "yard/1"));
    waitUntil("the permission is gone", () -> !canPublish(desk, "site2-2", "track/1"));
    assertThat(canPublish(desk, "site2-2", "yard/1")).isTrue();

    cluster.changeNetwork(NetworkFaults::healAll);
    waitUntil("the addition has spread", () -> canPublish(crew, "site2-2", "crew/1"));
    waitUntil("the removal prevails", () -> !canPublish(desk, "site2-2", "yard/1"));
    assertThat(canPublish(crew, "site2-2", "track/1")).isFalse();
    waitForBudget("site1,site2", 96);
    runAsAdmin(0, "site2-2", "log set-budget 128MiB");
    operator.restart("site2-2");
    waitForBudget("site2-2", 128);
    assertThat(runAsAdmin(0, "site2-2", "user list")).contains("crew").doesNotContain("desk");

    Path leaked = Files.copy(security.getServerCertificate("site2-2"), directory.resolve("leaked"));
    cluster.waitForView("site1,site2", TIMEOUT);
    runAsAdmin(0, "site1-1", "certificate revoke " + leaked);
    cluster.waitForView("site1,site2-1", TIMEOUT);
    operator.restart("site2-1");
    cluster.waitForView("site1,site2-1", TIMEOUT);
    Operator.execute(
        0, "certificate issue --id site2-2 --config " + cluster.getDirectory().getConfigFile());
    cluster.waitForView("site1,site2", TIMEOUT);
  }

  @Test
  void movedAndAddedServersAreReachedWithoutARestartOfTheOthers() throws IOException {
    startCluster(1, 3, false);
    Path file = cluster.getDirectory().getConfigFile();
    cluster.killServers("site1-3");
    String oldAddress = ClusterConfig.read(file).getServers().getLast().peer().toString();
    try (PortReservations ports = new PortReservations()) {
      Files.writeString(
          file, Files.readString(file).replace(oldAddress, ports.reserveFreePort().toString()));
    }
    cluster.startServers("site1-3");
    cluster.waitForView("site1", TIMEOUT);
    for (String server : List.of("site1-1", "site1-2")) {
      List<String> payloads = harness.collectPayloads("site1-3", "#");
      Operator.publishStored(harness.connectClient(harness.createClientOptions(server)), server);
      waitUntil("the moved server delivers", () -> payloads.contains(server));
      waitUntil(
          "the roster has the new address",
          () ->
              !cluster
                  .fetchStatus(server)
                  .path("roster")
                  .findValuesAsText("address")
                  .contains(oldAddress));
    }

    operator.run("site1-1", "roster add " + operator.startNewServer("site1"));
    waitUntil("status --cluster reaches the added server", () -> countReachableServers() == 4);
  }

  @Test
  void backupOfOneServerRestoresTheCluster() throws IOException {
    startCluster(1, 3, false);
    Operator.publishStored(harness.connectClient(harness.createClientOptions("site1-2")), "hold");
    operator.run("site1-2", "drain");
    ProcessCluster.terminateServer(cluster, "site1-2");
    Commands.runCommand(
        directory, "cp", "-a", cluster.describeServer("site1-2").dataDir(), "backup");
    Operator.execute(0, "log verify " + directory.resolve("backup"));

    cluster.killServers("site1");
    for (String server : cluster.getTopology().getServers()) {
      Commands.runCommand(directory, "mv", cluster.describeServer(server).dataDir(), server);
    }
    Commands.runCommand(
        directory, "cp", "-a", "backup", cluster.describeServer("site1-2").dataDir());
    cluster.startServers("site1");
    operator.run("site1-2", "drain --cancel");
    cluster.waitForView("site1", TIMEOUT);

    Operator.publishStored(
        harness.connectClient(harness.createClientOptions("site1-1")), "release");
    for (String server : cluster.getTopology().getServers()) {
      List<String> payloads = harness.collectPayloads(server, "#");
      waitUntil(server + " has the release", () -> payloads.contains("release"));
      assertThat(payloads).containsExactly("hold", "release");
    }
  }

  private void startCluster(int siteCount, int serversPerSite, boolean secured) throws IOException {
    cluster =
        harness.start(
            new ClusterSpec(
                siteCount,
                serversPerSite,
                LinkSettings.UNIMPAIRED,
                siteCount > 1,
                Map.of("logBudget", "64MiB"),
                List.of(),
                Map.of(),
                secured));
    operator = new Operator(cluster);
    security = new SecurityDirectory(cluster.getDirectory().root().resolve("security"));
  }

  private String runAsAdmin(int exitCode, String server, String command) {
    return Operator.execute(
        exitCode,
        "%s --server %s --credentials %s"
            .formatted(
                command,
                cluster.describeServer(server).client(),
                security.getCredentialsFile("admin")));
  }

  private boolean canPublish(Path credentialsFile, String server, String subject) {
    ClientOptions options =
        CredentialsOption.apply(
            JsonFiles.read(credentialsFile, Credentials.class),
            harness.createClientOptions(server).setPublishTimeout(Duration.ofSeconds(5)));
    try (MeridelClient client = MeridelClient.connect(options)) {
      return client.publish(subject, new byte[1]).join() instanceof PublishOutcome.Stored;
    } catch (MeridelException e) {
      return false;
    }
  }

  private void waitForBudget(String names, long mebibytes) {
    operator.waitForStatus(
        names,
        "the budget is " + mebibytes + " MiB",
        status -> status.path("log").path("budgetBytes").asLong() == mebibytes << 20);
  }

  private long countReachableServers() {
    JsonNode status =
        Operator.parseLines(operator.run("site1-2", "status --cluster --json")).getFirst();
    return status
        .path("servers")
        .valueStream()
        .filter(next -> next.path("reachable").asBoolean())
        .count();
  }
}
