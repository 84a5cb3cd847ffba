package io.meridel.cli.dev;

import io.meridel.cli.CommandException;
import io.meridel.cli.dev.proxy.LinkSettings;
import io.meridel.server.config.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What {@code dev up} builds.
 *
 * @param link the initial link between any two sites
 * @param useProxy false connects servers directly, which saves the proxy's CPU time in a benchmark
 *     and makes network faults unavailable
 * @param settings the {@code settings} of the cluster file
 * @param jvmOptions options of each server's JVM, which follow the computed ones
 * @param environment additional environment variables of each server
 */
public record ClusterSpec(
    int siteCount,
    int serversPerSite,
    LinkSettings link,
    boolean useProxy,
    Map<String, Object> settings,
    List<String> jvmOptions,
    Map<String, String> environment) {
  private static final int MAX_SERVER_COUNT = 1_000;
  private static final long MIN_LOG_BUDGET_MIB = 64;

  public ClusterSpec {
    long serverCount = (long) siteCount * serversPerSite;
    if (siteCount < 1 || serverCount < 2 || serverCount > MAX_SERVER_COUNT) {
      throw new CommandException(
          "--sites %d and --servers-per-site %d must be positive and give 2 to %d servers"
              .formatted(siteCount, serversPerSite, MAX_SERVER_COUNT));
    }
    if (!useProxy && !link.equals(LinkSettings.UNIMPAIRED)) {
      throw new CommandException("link options need the proxy, which --no-proxy turns off");
    }
    Settings.DEFAULTS.override(settings);
  }

  public static ClusterSpec create(int siteCount, int serversPerSite) {
    return new ClusterSpec(
        siteCount, serversPerSite, LinkSettings.UNIMPAIRED, true, Map.of(), List.of(), Map.of());
  }

  public ClusterSpec withLink(LinkSettings newLink) {
    return new ClusterSpec(
        siteCount, serversPerSite, newLink, useProxy, settings, jvmOptions, environment);
  }

  public ClusterSpec withSettings(Map<String, Object> newSettings) {
    return new ClusterSpec(
        siteCount, serversPerSite, link, useProxy, newSettings, jvmOptions, environment);
  }

  /**
   * Unless {@code logBudget} is set, divides half of {@code freeBytes} among the servers. They
   * share one disk, and each preallocates in proportion to its budget.
   */
  ClusterSpec withDefaultLogBudget(long freeBytes) {
    long shareMib = (freeBytes >> 20) / (2L * siteCount * serversPerSite);
    long budgetMib =
        Math.clamp(shareMib, MIN_LOG_BUDGET_MIB, Settings.DEFAULTS.logBudget().bytes() >> 20);
    Map<String, Object> newSettings = new LinkedHashMap<>(settings);
    newSettings.putIfAbsent("logBudget", budgetMib + "MiB");
    return withSettings(newSettings);
  }

  public ClusterSpec withEnvironment(Map<String, String> newEnvironment) {
    return new ClusterSpec(
        siteCount, serversPerSite, link, useProxy, settings, jvmOptions, newEnvironment);
  }
}
