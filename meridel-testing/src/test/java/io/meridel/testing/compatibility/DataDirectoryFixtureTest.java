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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This version opens its own fixture and each committed one. */
class DataDirectoryFixtureTest {
  @TempDir Path temporaryDirectory;

  /** {@code bin/generate-fixture} sets {@code meridel.fixture} to keep the new archive. */
  @Test
  void serversContinueFromEveryFixture() throws IOException {
    Path current = temporaryDirectory.resolve("current.zip");
    DataDirectoryFixture.generate(temporaryDirectory.resolve("generated"), current);
    List<Path> archives = new ArrayList<>(List.of(current));
    try (Stream<Path> files = Files.list(DataDirectoryFixture.DIRECTORY)) {
      files.filter(file -> file.toString().endsWith(".zip")).forEach(archives::add);
    }
    for (Path archive : archives) {
      Path workDirectory = temporaryDirectory.resolve(archive.getFileName() + ".extracted");
      DataDirectoryFixture.extract(archive, workDirectory);
      DataDirectoryFixture.runCluster(workDirectory, DataDirectoryFixtureTest::checkHistory);
    }
    String name = System.getProperty("meridel.fixture");
    if (name != null) {
      Files.copy(current, DataDirectoryFixture.DIRECTORY.resolve(name + ".zip"));
    }
  }

  private static void checkHistory(MeridelClient client) {
    assertThat(client.publish("filler", new byte[1]).join())
        .isInstanceOf(PublishOutcome.Stored.class);
    client.awaitStable(client.getToken()).join();
    assertThat(client.getStatus().join().replace(" ", ""))
        .contains(
            "\"deliveredCount\":"
                + (DataDirectoryFixture.MESSAGE_COUNT + DataDirectoryFixture.FILLER_COUNT + 1)
                + ",");
    List<String> expected =
        IntStream.range(0, DataDirectoryFixture.MESSAGE_COUNT)
            .mapToObj(DataDirectoryFixture::formatPayload)
            .toList();
    assertThat(readPayloads(client, new SubscriptionOptions())).isEqualTo(expected);
    assertThat(
            readPayloads(
                client,
                new SubscriptionOptions().setDurableName(DataDirectoryFixture.DURABLE_NAME)))
        .isEqualTo(expected.subList(DataDirectoryFixture.ACKNOWLEDGED_COUNT, expected.size()));
  }

  /** Reads to the end of the fixture, and returns the payloads other than filler. */
  private static List<String> readPayloads(MeridelClient client, SubscriptionOptions options) {
    List<String> payloads = new CopyOnWriteArrayList<>();
    List<Message> fillers = new CopyOnWriteArrayList<>();
    try (ClientSubscription _ =
        client.subscribe(
            options,
            message -> {
              if (message.getSubject().equals("filler")) {
                fillers.add(message);
              } else {
                payloads.add(new String(message.getPayload(), StandardCharsets.UTF_8));
              }
            })) {
      waitUntil(
          "all messages are read", () -> fillers.size() == DataDirectoryFixture.FILLER_COUNT + 1);
    }
    return payloads;
  }
}
