package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.MeridelClient;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EmptySecuredServerTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void removedUserIsAdmittedNeitherBeforeNorAfterTheCatchUp() throws IOException {
    LocalCluster cluster =
        harness.start(
            new ClusterSpec(
                2,
                1,
                LinkSettings.UNIMPAIRED,
                true,
                Map.of("logBudget", "64MiB"),
                List.of(),
                Map.of(),
                true));
    SecurityDirectory security =
        new SecurityDirectory(cluster.getDirectory().root().resolve("security"));
    Credentials monitor = JsonFiles.read(security.getCredentialsFile("monitor"), Credentials.class);
    Operator.execute(
        0,
        "user remove monitor --server "
            + cluster.describeServer("site1-1").client()
            + " --credentials "
            + security.getCredentialsFile("admin"));
    cluster.killServers("site2-1");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    Path dataDirectory =
        LocalConfig.read(cluster.getDirectory().getConfigFile(), "site2-1").getDataDirectory();
    Files.move(dataDirectory, dataDirectory.resolveSibling("wiped"));
    assertThat(cluster.startServers("site2-1")).containsExactly("site2-1");

    ProcessCluster.waitUntil(
        "the empty server refuses",
        () -> describeLogin(monitor).contains("does not know its users"));
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    ProcessCluster.waitUntil(
        "the server knows the removal",
        () -> describeLogin(monitor).contains("wrong or missing user"));
  }

  /** Returns the refusal's message. */
  private String describeLogin(Credentials user) {
    return assertThatThrownBy(
            () ->
                MeridelClient.connect(
                        harness
                            .createClientOptions("site2-1")
                            .setConnectTimeout(Duration.ofSeconds(2))
                            .setSslContext(user.createSslContext())
                            .setCredentials(user.user(), user.password()))
                    .close(),
            "the login of the removed user")
        .actual()
        .toString();
  }
}
