package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.JavaCommands;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.examples.TrackAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  private LocalCluster cluster;
  private Process authority;

  @AfterEach
  void killAuthority() {
    if (authority != null) {
      authority.destroyForcibly().onExit().join();
    }
  }

  @Test
  void reportsEveryTrackWithTwoHoldsAndKeepsCommandsAcrossAKill() throws IOException {
    cluster = harness.start(2, 2);
    MeridelClient north = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient south = harness.connectClient(harness.createClientOptions("site2"));
    startAuthority("site1-1");
    publishHold(south, "T1", "coal-12", "granted");
    publishHold(south, "T1", "coal-12", "");
    publishHold(south, "T1", "grain-40", "granted");
    publishHold(south, "T3", "coal-12", "granted");
    publishHold(south, "T2", "coal-12", "granted");
    publishHold(south, "T2", "grain-40", "granted");
    waitForLine("CONFLICT on track T2: coal-12 and grain-40 hold it one after the other");

    // The release on T3 spares the renewal on the other side.
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    publishHold(north, "T3", "coal-12", "granted");
    publishHold(north, "T7", "coal-12", "granted");
    publishHold(south, "T3", "coal-12", "");
    publishHold(south, "T3", "grain-40", "granted");
    publishHold(south, "T7", "grain-40", "granted");
    cluster.changeNetwork(NetworkFaults::healAll);
    waitForLine("CONFLICT on track T7: coal-12 and grain-40 hold it concurrently");
    waitUntil("three conflicts are reported", () -> listConflictTracks().size() == 3);
    assertThat(listConflictTracks()).containsExactlyInAnyOrder("T2", "T3", "T7");

    cluster.pauseServers("site1-1");
    authority.outputWriter().append("release T2 coal-12\nhold T9 ore-3\nhold T9\n").flush();
    waitForLine("REJECTED hold T9: expected hold|release TRACK TRAIN");
    killAuthority();
    cluster.resumeServers("site1-1");
    startAuthority("site2-1");
    waitUntil(
        "the hold is stored", () -> !south.getRetainedState("tracks/T9/#").messages().isEmpty());
    assertThat(south.getRetainedState("tracks/T2/#").messages()).hasSize(1);
    assertThat(listConflictTracks()).contains("T3", "T7").doesNotContain("T1");
  }

  private static void publishHold(MeridelClient client, String track, String train, String text) {
    String subject = "tracks/" + track + "/holds/" + train;
    assertThat(client.publish(OutgoingMessage.of(subject, text.getBytes(UTF_8)).withRetain()))
        .succeedsWithin(TIMEOUT)
        .isInstanceOf(PublishOutcome.Stored.class);
  }

  private void startAuthority(String server) throws IOException {
    List<String> arguments =
        List.of(cluster.describeServer(server).client(), directory.resolve("outbox").toString());
    authority =
        new ProcessBuilder(
                JavaCommands.createCommand(
                    Commands.SHORT_RUN_JVM_OPTIONS, TrackAuthority.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    waitUntil(
        "the example has the state",
        () -> readLines().stream().anyMatch(line -> line.startsWith("READY")));
  }

  private void waitForLine(String line) {
    waitUntil("the example prints: " + line, () -> readLines().contains(line));
  }

  private List<String> listConflictTracks() {
    return readLines().stream()
        .filter(line -> line.startsWith("CONFLICT"))
        .map(line -> line.split("[ :]", -1)[3])
        .toList();
  }

  private List<String> readLines() {
    try {
      return Files.readAllLines(directory.resolve("output"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
