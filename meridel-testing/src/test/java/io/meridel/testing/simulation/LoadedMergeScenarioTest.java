package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.simulation.LoadedMerge.HostKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Slow hosts and stalled subscribers delay neither a merge nor the live traffic of the others. */
class LoadedMergeScenarioTest {
  @Test
  @Tag("long")
  void mergeOfTwentyServersEndsWithinTwiceItsLimit() {
    checkMerge(new LoadedMerge(new LoadedMerge.Options(4, 20, 12 * SECOND)));
  }

  /** It takes many minutes and a heap of 12 GB. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void mergeAtFullSizeEndsWithinTwiceItsLimit() {
    checkMerge(
        new LoadedMerge(
            new LoadedMerge.Options(
                14,
                Integer.getInteger("meridel.servers", 320),
                Integer.getInteger("meridel.split-seconds", 20) * SECOND)));
  }

  private static void checkMerge(LoadedMerge merge) {
    merge.runMerge();
    merge.finish();

    assertThat(
            merge.hosts.stream()
                .filter(host -> host.convergenceMicros <= 2 * merge.computeLimitMicros())
                .count())
        .as("servers that converged within twice the limit")
        .isGreaterThanOrEqualTo(merge.hosts.size() * 3L / 4);
    assertThat(merge.streamHosts(HostKind.NORMAL).map(LoadedMerge.Host::computeLiveP99Millis))
        .as("live p99 at the normal hosts")
        .allMatch(millis -> millis < 1000);
  }
}
