package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.Address;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.testing.ExpectedFailure;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Revocation and renewal of TLS keys, as clients see them. */
class TlsKeyTest {
  /** An MQTT 3.1.1 CONNECT with no credentials. */
  private static final byte[] CONNECT = HexFormat.of().parseHex("100c00044d515454040200000000");

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;
  private SecurityDirectory security;
  private Credentials app;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        harness.start(
            new ClusterSpec(
                1,
                3,
                LinkSettings.UNIMPAIRED,
                false,
                Map.of("logBudget", "64MiB"),
                List.of(),
                Map.of(),
                true));
    security = new SecurityDirectory(cluster.getDirectory().root().resolve("security"));
    app = JsonFiles.read(security.getCredentialsFile("app"), Credentials.class);
  }

  @Test
  @ExpectedFailure(bug = "K24", message = "the refusal of the revoked key")
  void clientRefusesAServerWithARevokedKey() {
    new Operator(cluster)
        .run(
            "site1-1",
            "certificate revoke "
                + security.getServerCertificate("site1-3")
                + " --credentials "
                + security.getCredentialsFile("admin"));
    connectNative("site1-1");

    assertThat(catchThrowable(() -> connectNative("site1-3")))
        .as("the refusal of the revoked key")
        .isNotNull();
  }

  /** Past {@code jdk.tls.keyLimits}, the JDK requests a key update for each record in flight. */
  @Test
  void mqttConnectionSurvivesRepeatedKeyUpdates() throws IOException {
    assertThat(readAfterKeyUpdates(10)).isEqualTo(0x20);
    assertThat(readAfterKeyUpdates(100)).as("the answer after 100 key updates").isEqualTo(0x20);
  }

  /** Returns the first byte of the answer to CONNECT, or -1. */
  private int readAfterKeyUpdates(int updateCount) throws IOException {
    Address address = Address.parse(cluster.describeServer("site1-1").mqtt());
    try (SSLSocket socket =
        (SSLSocket)
            app.createSslContext()
                .getSocketFactory()
                .createSocket(address.host(), address.port())) {
      socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
      socket.startHandshake();
      try {
        for (int count = 0; count < updateCount; count++) {
          socket.startHandshake();
        }
        socket.getOutputStream().write(CONNECT);
        return socket.getInputStream().read();
      } catch (IOException closed) {
        return -1;
      }
    }
  }

  private void connectNative(String server) {
    harness.connectClient(
        harness
            .createClientOptions(server)
            .setSslContext(app.createSslContext())
            .setCredentials(app.user(), app.password()));
  }
}
