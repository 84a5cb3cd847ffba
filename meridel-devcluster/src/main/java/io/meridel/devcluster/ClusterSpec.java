package io.meridel.devcluster;

import io.meridel.command.CommandException;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What {@code dev up} builds.
 *
 * @param link the initial link between any two sites
 * @param useProxy false connects servers directly, which saves the proxy's CPU time in a benchmark
 *     and makes network faults unavailable
 * @param settings the {@code settings} of the cluster file
 * @param jvmOptions options of each server's JVM, which follow the computed ones
 * @param environment additional environment variables of each server
 * @param useTls whether all listeners require TLS and authentication, as after {@code meridel init}
 */
public record ClusterSpec(
    int siteCount,
    int serversPerSite,
    LinkSettings link,
    boolean useProxy,
    Map<String, Object> settings,
    List<String> jvmOptions,
    Map<String, String> environment,
    boolean useTls) {
  private static final int MAX_SERVER_COUNT = 1_000;
  private static final long MIN_LOG_BUDGET_MIB = 64;
  private static final int FULL_RATE_LINKS_PER_CORE = 38;
  private static final int MAX_TIME_SCALE = 20;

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

  /** Creates a spec without TLS. */
  public ClusterSpec(
      int siteCount,
      int serversPerSite,
      LinkSettings link,
      boolean useProxy,
      Map<String, Object> settings,
      List<String> jvmOptions,
      Map<String, String> environment) {
    this(siteCount, serversPerSite, link, useProxy, settings, jvmOptions, environment, false);
  }

  public static ClusterSpec create(int siteCount, int serversPerSite) {
    return new ClusterSpec(
        siteCount, serversPerSite, LinkSettings.UNIMPAIRED, true, Map.of(), List.of(), Map.of());
  }

  public ClusterSpec withLink(LinkSettings newLink) {
    return new ClusterSpec(
        siteCount, serversPerSite, newLink, useProxy, settings, jvmOptions, environment, useTls);
  }

  public ClusterSpec withSettings(Map<String, Object> newSettings) {
    return new ClusterSpec(
        siteCount, serversPerSite, link, useProxy, newSettings, jvmOptions, environment, useTls);
  }

  /** Fills in the unset settings whose defaults assume that a server has a machine to itself. */
  ClusterSpec withDefaultSettings(long freeBytes, int machineCores) {
    long serverCount = (long) siteCount * serversPerSite;
    Map<String, Object> newSettings = new LinkedHashMap<>(settings);
    // The servers share one disk, and each preallocates in proportion to its budget.
    long shareMib = (freeBytes >> 20) / (2 * serverCount);
    long maxMib = Settings.DEFAULTS.logBudget().bytes() >> 20;
    newSettings.putIfAbsent("logBudget", Math.clamp(shareMib, MIN_LOG_BUDGET_MIB, maxMib) + "MiB");
    // Each server sends heartbeats to all of its site; see journal/dense-local-cluster.md.
    long linksPerCore = serverCount * serversPerSite / machineCores;
    int timeScale = Math.clamp(linksPerCore / FULL_RATE_LINKS_PER_CORE, 1, MAX_TIME_SCALE);
    if (timeScale > 1) {
      newSettings.putIfAbsent("timeScale", timeScale);
    }
    return withSettings(newSettings);
  }

  /** Returns this spec with {@code options} before its own JVM options, which take precedence. */
  public ClusterSpec addJvmOptions(List<String> options) {
    List<String> allOptions = Stream.concat(options.stream(), jvmOptions.stream()).toList();
    return new ClusterSpec(
        siteCount, serversPerSite, link, useProxy, settings, allOptions, environment);
  }

  public ClusterSpec withEnvironment(Map<String, String> newEnvironment) {
    return new ClusterSpec(
        siteCount, serversPerSite, link, useProxy, settings, jvmOptions, newEnvironment, useTls);
  }
}
