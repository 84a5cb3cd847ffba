package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static io.meridel.testing.process.RetentionTest.BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code bin/fault-runs disk-full}: another program fills a small file system. It needs root. */
class FullFileSystemRun {
  private static final String SERVER = "site1-1";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void serverRefusesSendsServesReadsAndRecovers() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(1, 3));
    Path root = cluster.getDirectory().root();
    Path mountPoint = Files.createDirectory(root.resolve("small"));
    Path dataDirectory = Path.of(cluster.describeServer(SERVER).dataDir());
    cluster.killServers(SERVER);
    Commands.runCommand(root, "mount", "-t", "tmpfs", "-o", "size=80m", "tmpfs", mountPoint);
    try {
      Commands.runCommand(root, "mv", dataDirectory, mountPoint.resolve("data"));
      Files.createSymbolicLink(dataDirectory, mountPoint.resolve("data"));
      cluster.startServers(SERVER);
      RetentionTest.waitUntilStable(cluster, 0);
      fillAndFree(cluster, mountPoint.resolve("filler"));
    } finally {
      Commands.runCommand(root, "umount", "--lazy", mountPoint);
    }
  }

  private void fillAndFree(LocalCluster cluster, Path filler) throws IOException {
    BulkLoad load = new BulkLoad(harness, List.of(SERVER), 2048);
    load.addReader("site1-2", false);
    load.publishBytes(BUDGET_BYTES / 8);
    try (InputStream zeros = Files.newInputStream(Path.of("/dev/zero"))) {
      assertThatIOException().isThrownBy(() -> Files.copy(zeros, filler));
    }
    assertThat(load.publishUntilRefused(BUDGET_BYTES / 2)).containsExactly("disk_full");
    load.addReader(SERVER, false);
    load.checkHistory();

    cluster.killServers(SERVER);
    cluster.startServers(SERVER);
    waitUntil(
        "the status names the reason",
        () -> cluster.fetchStatus(SERVER).path("refusalReason").asText().equals("disk_full"));

    Files.delete(filler);
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    assertThat(cluster.fetchStatus(SERVER).at("/log/historyStartsAfter")).isEmpty();
    load.publishBytes(2 * BUDGET_BYTES);
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    load.checkHistory();
  }
}
