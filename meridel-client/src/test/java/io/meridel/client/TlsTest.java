package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsTest {
  private static final String PASSWORD = "test-only";

  private static SSLContext sslContext;

  @BeforeAll
  static void createCertificate(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("server.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=server",
                "-ext",
                "san=ip:127.0.0.1,dns:server.invalid",
                "-keystore",
                file.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    sslContext = SSLContext.getInstance("TLS");
    sslContext.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  @Test
  void publishesAMessageLargerThanATlsRecord() throws Exception {
    byte[] payload = new byte[500_000];
    new Random(1).nextBytes(payload);
    try (ScriptedServer server = new ScriptedServer(sslContext.getServerSocketFactory());
        MeridelClient client =
            MeridelClient.connect(
                new ClientOptions(server.getAddress()).setSslContext(sslContext))) {
      CompletableFuture<PublishOutcome> outcome = client.publish("hold", payload);
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      MessageReader reader = MessageBlock.parse(run.block()).createReader();
      reader.advanceTo(0);
      assertThat(reader.copyPayload()).isEqualTo(payload);
      server.sendStored(run);
      assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void rejectsACertificateForAnotherHost() throws Exception {
    try (ScriptedServer server = new ScriptedServer(sslContext.getServerSocketFactory())) {
      ClientOptions options =
          new ClientOptions(server.getAddress().replace("127.0.0.1", "localhost"))
              .setSslContext(sslContext);
      assertThatThrownBy(() -> MeridelClient.connect(options))
          .isInstanceOfSatisfying(
              MeridelException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
    }
  }
}
