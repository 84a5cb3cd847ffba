package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.simulation.LoadedMerge.HostKind;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Slow hosts and stalled subscribers delay neither a merge nor the live traffic of the others. */
class LoadedMergeScenarioTest {
  private static final int SITE_COUNT = 14;

  @Test
  @Tag("long")
  void mergeOfTwentyServersEndsWithinTwiceItsLimit() {
    LoadedMerge merge = new LoadedMerge(new LoadedMerge.Options(4, 20, 12 * SECOND));
    checkMerge(merge);
    assertThat(merge.hosts)
        .as("servers that converged within twice the limit of their own side")
        .filteredOn(host -> host.convergenceMicros <= 2 * merge.computeLimitMicros(host))
        .hasSizeGreaterThanOrEqualTo(merge.hosts.size() * 3 / 4);
  }

  /** With 320 servers, each of these takes half an hour and a heap of 12 GB. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void mergeAtFullSizeEndsWithinTwiceItsLimit() {
    checkMerge(new LoadedMerge(createFullSizeOptions()));
  }

  /** Hosts that pause are at times slower than the merge, so their latency has no limit. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void mergeOnPausingHostsSurvivesKills() {
    LoadedMerge.Options options = createFullSizeOptions();
    options.noisy = true;
    options.siteSizes.set(SITE_COUNT - 1, 2);
    options.killedServers = Set.of("site1-2", "site8-3", "site14-1");
    checkConvergence(new LoadedMerge(options));
  }

  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void backlogThatOnlyTheCustodiansOfTheHotSiteHaveEndsWithinTwiceItsLimit() {
    LoadedMerge.Options options = createFullSizeOptions();
    options.firstSideSiteCount = 1;
    options.budgetSeconds = Math.toIntExact(options.splitMicros / SECOND / 2);
    checkConvergence(new LoadedMerge(options));
  }

  private static LoadedMerge.Options createFullSizeOptions() {
    return new LoadedMerge.Options(
        SITE_COUNT,
        Integer.getInteger("meridel.servers", 320),
        Integer.getInteger("meridel.split-seconds", 20) * SECOND);
  }

  private static void checkMerge(LoadedMerge merge) {
    checkConvergence(merge);
    assertThat(merge.streamHosts(HostKind.NORMAL).map(LoadedMerge.Host::computeLiveP99Millis))
        .as("live p99 at the normal hosts")
        .allMatch(millis -> millis < 1000);
  }

  private static void checkConvergence(LoadedMerge merge) {
    merge.runMerge();
    merge.finish();

    assertThat(
            merge.hosts.stream()
                .filter(host -> host.convergenceMicros <= 2 * merge.computeLimitMicros())
                .count())
        .as("servers that converged within twice the limit")
        .isGreaterThanOrEqualTo(merge.hosts.size() * 3L / 4);
  }
}
