package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.devcluster.LocalCluster;
import io.meridel.server.disk.DirectoryReader;
import io.meridel.storage.LogInspector;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Servers return with damaged, outdated and empty disks, on real processes and files. */
@Tag("long")
class RecoveryTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void serverWithDamagedJournalAndNoSitePeerIsReadyWithItsWholeHistory() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(3, 1));
    BulkLoad load = new BulkLoad(harness, List.of("site2-1"), 2048);
    for (int count = 0; count < 10; count++) {
      load.publishBytes(20_000);
      load.waitUntilStable(0);
    }
    cluster.killServers("site1-1");
    flipBitInRecentJournalRecord(getDataDirectory(cluster, "site1-1"));
    load.publishBytes(RetentionTest.BUDGET_BYTES / 4);

    cluster.startServers("site1-1");

    List<JsonNode> statuses = new ArrayList<>();
    waitUntil(
        "site1-1 is ready",
        () ->
            statuses.add(cluster.fetchStatus("site1-1"))
                && statuses.getLast().path("ready").asBoolean());
    assertThat(statuses.getLast().path("deliveredCount").asLong()).isEqualTo(load.getStoredCount());
    load.addReader("site1-1", false);
    load.checkHistory();
  }

  @Test
  void fullLogsSurviveSuccessiveWipesWhileOneServerIsAbsent() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(1, 4));
    String present = harness.getServersExcept("site1-4");
    List<String> presentServers = cluster.getTopology().resolveServers(present);
    BulkLoad load = new BulkLoad(harness, presentServers, 16 << 10);
    load.addReader("site1-4", true);
    load.publishBytes(1);
    load.checkHistory();
    cluster.killServers("site1-4");
    cluster.waitForView(present, ProcessCluster.TIMEOUT);
    assertThat(load.publishUntilRefused(6 * RetentionTest.BUDGET_BYTES))
        .containsOnly("budget_full");

    for (String server : presentServers) {
      cluster.killServers(server);
      Path dataDirectory = getDataDirectory(cluster, server);
      Files.move(dataDirectory, dataDirectory.resolveSibling("wiped-" + server));
      cluster.startServers(server);
      new Operator(cluster)
          .waitForStatus(
              present,
              "all custody is restored",
              status ->
                  status.path("ready").asBoolean()
                      && status.at("/log/custodyAudited").asBoolean()
                      && status.at("/log/underReplicatedBytes").asLong(-1) == 0);
    }

    cluster.startServers("site1-4");
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    load.checkHistory();
  }

  private static void flipBitInRecentJournalRecord(Path dataDirectory) throws IOException {
    List<String> records = new ArrayList<>();
    LogInspector.inspect(
        new DirectoryReader(dataDirectory),
        new LogInspector.Visitor() {
          @Override
          public void onJournal(long index, byte[] record) {
            records.add(new String(record, StandardCharsets.ISO_8859_1));
          }

          @Override
          public void onDamage(String description) {
            throw new AssertionError(description);
          }
        });
    Path segment = dataDirectory.resolve("0000000000000001.segment");
    byte[] content = Files.readAllBytes(segment);
    content[
            new String(content, StandardCharsets.ISO_8859_1)
                .indexOf(records.get(records.size() - 4))] ^=
        1;
    Files.write(segment, content);
  }

  private static Path getDataDirectory(LocalCluster cluster, String server) {
    return Path.of(cluster.describeServer(server).dataDir());
  }
}
