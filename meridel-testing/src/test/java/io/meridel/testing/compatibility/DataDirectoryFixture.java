package io.meridel.testing.compatibility;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.PortReservations;
import io.meridel.server.MeridelServer;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A ZIP archive with the data directories of two servers, which every later version must open. */
final class DataDirectoryFixture {
  static final Path DIRECTORY = Path.of("src/test/fixtures");
  static final int MESSAGE_COUNT = 100;
  static final int FILLER_COUNT = 3000;
  static final String DURABLE_NAME = "billing";

  /** The durable subscription has acknowledged the messages before this index. */
  static final int ACKNOWLEDGED_COUNT = 40;

  private static final int FILLERS_PER_GROUP = 10;
  private static final List<String> SERVERS = List.of("first", "second");

  private DataDirectoryFixture() {}

  /** Uses a cluster that runs. */
  interface Session {
    void run(MeridelClient client) throws IOException;
  }

  /** Returns a payload that compresses, so that the fixture covers the batch compression. */
  static String formatPayload(int index) {
    return ("hold " + index + ";").repeat(100);
  }

  /** Writes {@code archive}, using the empty directory {@code workDirectory}. */
  static void generate(Path workDirectory, Path archive) throws IOException {
    runCluster(
        workDirectory,
        client -> {
          for (int index = 0; index < MESSAGE_COUNT; index++) {
            assertThat(
                    client
                        .publish(
                            "track/" + index, formatPayload(index).getBytes(StandardCharsets.UTF_8))
                        .join())
                .isInstanceOf(PublishOutcome.Stored.class);
          }
          List<Message> messages = new CopyOnWriteArrayList<>();
          ClientSubscription subscription =
              client.subscribe(
                  new SubscriptionOptions().setDurableName(DURABLE_NAME), messages::add);
          waitUntil("all messages are delivered", () -> messages.size() == MESSAGE_COUNT);
          subscription.acknowledge(messages.get(ACKNOWLEDGED_COUNT - 1).getCursor()).join();
          // Random bytes that repeat fill enough of the log for a checkpoint, and little of the
          // archive. Each group waits for its outcome, so no batch has a repetition to compress.
          byte[][] fillers = new byte[FILLERS_PER_GROUP][1024];
          Stream.of(fillers).forEach(new SplittableRandom(1)::nextBytes);
          for (int group = 0; group < FILLER_COUNT / FILLERS_PER_GROUP; group++) {
            Stream.of(fillers)
                .map(filler -> client.publish("filler", filler))
                .toList()
                .getLast()
                .join();
          }
          client.awaitStable(client.getToken()).join();
        });
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      copyDataDirectories(workDirectory, zip.getPath("/"));
    }
  }

  static void extract(Path archive, Path workDirectory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyDataDirectories(zip.getPath("/"), workDirectory);
    }
  }

  /** Runs both servers in this process, with a client of the first . */
  static void runCluster(Path workDirectory, Session session) throws IOException {
    try (PortReservations ports = new PortReservations()) {
      List<ServerConfig> servers =
          SERVERS.stream()
              .map(
                  id ->
                      new ServerConfig(
                          id,
                          ports.reserveFreePort(),
                          ports.reserveFreePort(),
                          null,
                          null,
                          null,
                          id,
                          Map.of()))
              .toList();
      ClusterConfig config =
          new ClusterConfig(
              ClusterConfig.VERSION,
              "fixture",
              SecurityConfig.LOOPBACK_ONLY,
              Map.of("logBudget", "64MiB", "cores", 1),
              List.of(new SiteConfig("site", Map.of(), servers)));
      List<Throwable> failures = new CopyOnWriteArrayList<>();
      try (MeridelServer _ =
              MeridelServer.start(config.select("first", workDirectory), false, failures::add);
          MeridelServer _ =
              MeridelServer.start(config.select("second", workDirectory), false, failures::add);
          MeridelClient client =
              MeridelClient.connect(
                  new ClientOptions(servers.getFirst().client().toString())
                      .setConnectTimeout(TIMEOUT)
                      .setPublishTimeout(TIMEOUT))) {
        waitUntil(
            "sends are accepted",
            () -> client.getStatus().join().replace(" ", "").contains("\"acceptingSends\":true"));
        session.run(client);
      }
      assertThat(failures).isEmpty();
    }
  }

  private static void copyDataDirectories(Path source, Path target) throws IOException {
    for (String server : SERVERS) {
      Path directory = Files.createDirectories(target.resolve(server));
      try (Stream<Path> files = Files.list(source.resolve(server))) {
        for (Path file : files.toList()) {
          Files.copy(file, directory.resolve(file.getFileName().toString()));
        }
      }
    }
  }
}
