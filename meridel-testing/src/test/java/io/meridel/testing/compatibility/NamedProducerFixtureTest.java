package io.meridel.testing.compatibility;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.testing.mqtt.SessionClient;
import io.meridel.wire.NamedIds;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Heals the three-way split that {@code bin/generate-named-fixture} has stored with release 0.3.0.
 * The expected messages and retained values are those on which that release converges.
 */
class NamedProducerFixtureTest {
  private static final Map<String, List<String>> SERVERS_BY_SITE =
      Map.of(
          "site1", List.of("site1-1", "site1-2"),
          "site2", List.of("site2-1", "site2-2"),
          "site3", List.of("site3-1", "site3-2"));

  /** What the digests of the fixture take at least, in the files of marks of one server. */
  private static final long DIGEST_BYTES = 1000L * NamedIds.DIGEST_BYTES;

  @TempDir Path directory;

  @Test
  void serversConvergeOnTheMessagesAndValuesOfTheEarlierRelease() throws IOException {
    DataDirectoryFixture.extract(
        DataDirectoryFixture.DIRECTORY.resolve("named/0.3.0.zip"), directory);
    assertThat(sumMarkBytes("site1-1")).isGreaterThan(DIGEST_BYTES);
    try (InProcessCluster cluster = startCluster()) {
      checkServers(cluster);
      waitUntil(
          "the digests are dropped",
          () ->
              cluster.configsByServer.keySet().stream()
                  .allMatch(server -> sumMarkBytes(server) < DIGEST_BYTES));
      checkServers(cluster);
      long valueBytes = computeMaxValueBytes(cluster);
      waitUntil(
          "the tombstones are dropped",
          () ->
              readDistinctStatus(cluster, "/retained/bytes").stream()
                  .allMatch(bytes -> bytes <= valueBytes));
      assertThat(readDistinctStatus(cluster, "/deliveredCount")).hasSize(1);
    }
    try (InProcessCluster cluster = startCluster()) {
      checkServers(cluster);
      checkMqttSessions(cluster);
    }
  }

  private InProcessCluster startCluster() throws IOException {
    return new InProcessCluster(
        Files.readString(directory.resolve("cluster-name.txt")), SERVERS_BY_SITE, directory);
  }

  /** Returns a bound on the size of the state that leaves no space for a tombstone. */
  private static long computeMaxValueBytes(InProcessCluster cluster) throws IOException {
    int headersBytes = Header.encodeAll(List.of(RetainedBlocks.MARKER)).length;
    try (MeridelClient client = cluster.connect("site1-1")) {
      return client.getRetainedState("#").messages().stream()
          .mapToLong(
              value ->
                  RetainedMessage.computeBytes(
                          value.getSubject(), headersBytes, value.getPayload().length)
                      + 2L * Long.BYTES * value.getToken().frontier().size())
          .sum();
    }
  }

  private long sumMarkBytes(String server) {
    return Stream.of(
            directory.resolve(server).toFile().listFiles((_, name) -> name.endsWith(".marks")))
        .mapToLong(File::length)
        .sum();
  }

  private static Set<Long> readDistinctStatus(InProcessCluster cluster, String pointer) {
    Set<Long> values = new HashSet<>();
    for (String server : cluster.configsByServer.keySet()) {
      try (MeridelClient client = cluster.connect(server)) {
        values.add(
            new ObjectMapper().readTree(client.getStatus().join()).requiredAt(pointer).asLong());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return values;
  }

  private void checkServers(InProcessCluster cluster) throws IOException {
    List<String> expected = Files.readAllLines(directory.resolve("messages.txt"));
    for (String server : cluster.configsByServer.keySet()) {
      try (MeridelClient client = cluster.connect(server)) {
        List<Message> messages = new CopyOnWriteArrayList<>();
        try (ClientSubscription _ = client.subscribe(new SubscriptionOptions(), messages::add)) {
          waitUntil(
              server + " has delivered all messages",
              () -> formatMessages(messages).size() >= expected.size());
          client.awaitStable(messages.getLast().getCursor()).join();
        }
        assertThat(formatMessages(messages))
            .as(server)
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(formatPayloads(messages))
            .containsSubsequence("yard 1000", "yard 1005", "yard 1010", "yard 1011")
            .containsSubsequence("yard 1010", "crew 1")
            .containsSubsequence("signal 2", "after signal 2");
        assertThat(formatMessages(client.getRetainedState("#").messages()))
            .as(server)
            .containsExactlyInAnyOrderElementsOf(
                Files.readAllLines(directory.resolve("retained.txt")));
      }
    }
  }

  /** Each session has No Local, and QoS 2 messages of a name that await their PUBREL. */
  private static void checkMqttSessions(InProcessCluster cluster) throws IOException {
    String address = String.valueOf(cluster.configsByServer.get("site3-1").mqtt());
    try (MeridelClient client = cluster.connect("site3-1");
        SessionClient requested = new SessionClient(address, "requested", 60);
        SessionClient inferred = new SessionClient(address, "inferred", 60)) {
      assertThat(requested.connectAck.isSessionPresent()).isTrue();
      assertThat(inferred.connectAck.isSessionPresent()).isTrue();
      inferred.topic = "mqtt/inferred";
      List<String> numbers = List.of("1", "2", "9");
      for (int index = 0; index < numbers.size(); index++) {
        inferred.sendPublish(
            2,
            true,
            "inferred " + (index + 1),
            "producer",
            "meter",
            "sequence",
            numbers.get(index));
        inferred.expectPubrec();
      }
      client.publish("mqtt/requested", "last".getBytes(UTF_8)).join();
      client.publish("mqtt/inferred", "last".getBytes(UTF_8)).join();

      assertThat(requested.receivePayloads("last")).containsExactly("last");
      assertThat(inferred.receivePayloads("last")).containsExactly("last");
      List<Message> messages = new CopyOnWriteArrayList<>();
      try (ClientSubscription _ =
          client.subscribe(new SubscriptionOptions().addFilter("mqtt/inferred"), messages::add)) {
        waitUntil("the last message is read", () -> formatPayloads(messages).contains("last"));
      }
      assertThat(formatPayloads(messages))
          .containsExactly("inferred 1", "inferred 2", "inferred 3", "last");
    }
  }

  private static List<String> formatPayloads(List<Message> messages) {
    return messages.stream().map(message -> new String(message.getPayload(), UTF_8)).toList();
  }

  private static List<String> formatMessages(List<Message> messages) {
    return messages.stream()
        .filter(message -> !message.getSubject().equals("filler"))
        .map(
            message ->
                "%s %s %s"
                    .formatted(
                        message.getId(),
                        message.getSubject(),
                        new String(message.getPayload(), UTF_8)))
        .toList();
  }
}
