package io.meridel.testing.process;

import static io.meridel.testing.process.RetentionTest.BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A long run of {@code bin/fault-runs absence}: one server is down for 8 times its budget. */
class AbsentServerRun {
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 4);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 12);
  private static final int BUDGET_COUNT = 8;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void othersRefuseNothingAndReturningServerDeliversAll() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(SITE_COUNT, SERVERS_PER_SITE));
    String absent = "site1-" + SERVERS_PER_SITE;
    List<String> senders =
        cluster.getTopology().getSites().stream().map(site -> site + "-1").toList();
    BulkLoad load = new BulkLoad(harness, senders, 2048);
    load.addReader(absent, true);
    load.addReader(senders.getLast(), false);
    load.publishBytes(1);
    load.checkHistory();
    cluster.killServers(absent);

    long startNanos = System.nanoTime();
    load.publishBytes(BUDGET_COUNT * BUDGET_BYTES);
    System.out.printf(
        "%d messages stored in %.1f s%n",
        load.getStoredCount(), (System.nanoTime() - startNanos) / 1e9);
    List<String> present = cluster.getTopology().resolveServers(harness.getServersExcept(absent));
    assertThat(
            cluster.waitForStatus(
                present,
                ProcessCluster.TIMEOUT,
                status -> status.path("deliveredCount").asLong() == load.getStoredCount()))
        .isEmpty();
    RetentionTest.checkDirectorySizes(cluster, present);
    for (String site : cluster.getTopology().getSites()) {
      LongSummaryStatistics pinned =
          cluster.getTopology().resolveServers(site).stream()
              .filter(present::contains)
              .mapToLong(server -> cluster.fetchStatus(server).at("/log/pinnedBytes").asLong())
              .summaryStatistics();
      double formulaBytes = 2.0 * BUDGET_COUNT * BUDGET_BYTES / SITE_COUNT / pinned.getCount();
      System.out.printf(
          "%s: pinned MiB mean %.1f, range %.1f to %.1f; formula %.1f%n",
          site,
          pinned.getAverage() / 0x1p20,
          pinned.getMin() / 0x1p20,
          pinned.getMax() / 0x1p20,
          formulaBytes / 0x1p20);
      // The open segments, headers and extra custodians of slow batches come on top of the formula.
      assertThat(pinned.getAverage()).as(site).isBetween(0.8 * formulaBytes, 1.5 * formulaBytes);
    }

    startNanos = System.nanoTime();
    cluster.startServers(absent);
    load.checkHistory();
    System.out.printf(
        "the returning server delivered all in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    RetentionTest.checkDirectorySizes(cluster, cluster.getTopology().getServers());
  }
}
