package io.meridel.testing.compatibility;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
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
  private static final Map<String, List<String>> SERVERS_BY_SITE =
      Map.of("site", List.of("first", "second"));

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
      copyFiles(workDirectory, zip.getPath("/"));
    }
  }

  static void extract(Path archive, Path workDirectory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyFiles(zip.getPath("/"), workDirectory);
    }
  }

  /** Runs both servers, with a client of the first. */
  static void runCluster(Path workDirectory, Session session) throws IOException {
    try (InProcessCluster cluster =
            new InProcessCluster("fixture", SERVERS_BY_SITE, workDirectory);
        MeridelClient client = cluster.connect("first")) {
      session.run(client);
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
