package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.JavaCommands;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.examples.AuthorityState;
import io.meridel.examples.TrackAuthority;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the track-authority example as its own process. */
class TrackAuthorityTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private Process authority;

  @AfterEach
  void killAuthority() {
    if (authority != null) {
      authority.destroyForcibly().onExit().join();
    }
  }

  @Test
  void appliesEachMessageOnceAcrossKillsAndReportsConflictAfterSplit() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    MeridelClient north = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient south = harness.connectClient(harness.createClientOptions("site2"));
    List<String> servers = cluster.getTopology().getServers();
    long publishedCount = 0;
    for (String server : servers) {
      startAuthority(cluster.describeServer(server).client());
      waitUntil("the state is committed", () -> readState().getCursor().isPresent());
      long committedCount = readState().getAppliedCount();
      // The kill comes at the first commit, while more messages are arriving.
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (readState().getAppliedCount() == committedCount && System.nanoTime() < deadlineNanos) {
        publishEvent(north, "T1", "hold", "train-" + publishedCount);
        publishEvent(north, "T1", "release", "train-" + publishedCount);
        publishedCount += 2;
      }
      killAuthority();
      assertThat(readState().getAppliedCount()).isGreaterThan(committedCount);
    }

    startAuthority(cluster.describeServer("site1-1").client());
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    publishEvent(north, "T7", "hold", "coal-12");
    publishEvent(south, "T7", "hold", "grain-40");
    publishEvent(south, "T8", "hold", "grain-40");
    cluster.changeNetwork(NetworkFaults::healAll);
    long expectedCount = publishedCount + 3;
    waitUntil("all messages are committed", () -> readState().getAppliedCount() >= expectedCount);

    assertThat(readState().getAppliedCount()).isEqualTo(expectedCount);
    assertThat(readState().getHolds("T1")).isEmpty();
    assertThat(readState().getHolds("T8")).containsOnlyKeys("grain-40");
    assertThat(Files.readAllLines(directory.resolve("output")))
        .filteredOn(line -> line.startsWith("CONFLICT"))
        .containsExactly("CONFLICT on track T7: coal-12 and grain-40 hold it concurrently");

    killAuthority();
    Files.delete(directory.resolve("state"));
    Files.delete(directory.resolve("output"));
    startAuthority(cluster.describeServer("site1-2").client());
    waitUntil("a new instance commits the state", () -> readState().getCursor().isPresent());
    assertThat(readState().getHolds("T1")).isEmpty();
    assertThat(readState().getHolds("T7")).containsOnlyKeys("coal-12", "grain-40");
    assertThat(Files.readAllLines(directory.resolve("output")))
        .filteredOn(line -> line.startsWith("CONFLICT"))
        .containsExactly("CONFLICT on track T7: coal-12 and grain-40 hold it concurrently");
    publishEvent(north, "T7", "release", "coal-12");
    waitUntil("the release is committed", () -> readState().getAppliedCount() == 1);
    assertThat(readState().getHolds("T7")).containsOnlyKeys("grain-40");

    // A restarted app releases its own hold, and another app's.
    ClientOptions options = harness.createClientOptions("site1");
    publishEvent(harness.connectClient(options), "T9", "hold", "ore-3");
    publishEvent(harness.connectClient(options), "T9", "release", "ore-3");
    publishEvent(harness.connectClient(options), "T7", "release", "grain-40");
    assertThat(north.getRetainedState("tracks/#").messages())
        .extracting(Message::getSubject)
        .containsExactly("tracks/T8/holds/grain-40");
  }

  @Test
  void keepsARenewalThatAConcurrentReleaseSpares() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    MeridelClient north = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient south = harness.connectClient(harness.createClientOptions("site2"));
    startAuthority(cluster.describeServer("site1-1").client());
    waitUntil("the state is committed", () -> readState().getCursor().isPresent());
    publishEvent(south, "T7", "hold", "coal-12");
    waitUntil("the hold is committed", () -> readState().getAppliedCount() == 1);

    byte[] stateBeforeSplit = Files.readAllBytes(directory.resolve("state"));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    publishEvent(north, "T7", "hold", "coal-12");
    publishEvent(south, "T7", "release", "coal-12");
    publishEvent(south, "T7", "hold", "grain-40");
    cluster.changeNetwork(NetworkFaults::healAll);
    waitUntil("all messages are committed", () -> readState().getAppliedCount() == 4);

    assertThat(readState().getHolds("T7")).containsOnlyKeys("coal-12", "grain-40");
    assertThat(Files.readString(directory.resolve("output"))).contains("CONFLICT on track T7");

    // An instance that reads the same messages after the renewal's release reports the same.
    killAuthority();
    publishEvent(north, "T7", "release", "coal-12");
    Files.write(directory.resolve("state"), stateBeforeSplit);
    Files.delete(directory.resolve("output"));
    startAuthority(cluster.describeServer("site1-1").client());
    waitUntil("all messages are committed", () -> readState().getAppliedCount() == 5);
    assertThat(readState().getHolds("T7")).containsOnlyKeys("grain-40");
    assertThat(Files.readString(directory.resolve("output"))).contains("CONFLICT on track T7");
  }

  private static void publishEvent(
      MeridelClient client, String track, String action, String train) {
    byte[] payload =
        action.equals("hold") ? "granted".getBytes(StandardCharsets.UTF_8) : new byte[0];
    assertThat(
            client.publish(
                OutgoingMessage.of("tracks/" + track + "/holds/" + train, payload).withRetain()))
        .succeedsWithin(TIMEOUT)
        .isInstanceOf(PublishOutcome.Stored.class);
  }

  private void startAuthority(String address) throws IOException {
    List<String> arguments = List.of(address, directory.resolve("state").toString());
    authority =
        new ProcessBuilder(
                JavaCommands.createCommand(
                    Commands.SHORT_RUN_JVM_OPTIONS, TrackAuthority.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output").toFile()))
            .start();
  }

  private AuthorityState readState() {
    return AuthorityState.read(directory.resolve("state"));
  }
}
