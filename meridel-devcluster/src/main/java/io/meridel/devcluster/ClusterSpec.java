package io.meridel.devcluster;

import io.meridel.command.CommandException;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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
 * @param siteSizes the server counts of the sites that do not have {@code serversPerSite}
 * @param bypassProxyInsideSites whether the servers of a site connect directly, so that only the
 *     links between sites take the proxy's CPU time and can fail
 */
public record ClusterSpec(
    int siteCount,
    int serversPerSite,
    LinkSettings link,
    boolean useProxy,
    Map<String, Object> settings,
    List<String> jvmOptions,
    Map<String, String> environment,
    boolean useTls,
    Map<String, Integer> siteSizes,
    boolean bypassProxyInsideSites) {
  private static final int MAX_SERVER_COUNT = 1_000;
  private static final long MIN_LOG_BUDGET_MIB = 64;
  private static final int FULL_RATE_LINKS_PER_CORE = 38;
  private static final int MAX_TIME_SCALE = 20;

  public ClusterSpec {
    // A stored spec may lack the field.
    siteSizes = Objects.requireNonNullElse(siteSizes, Map.of());
    long serverCount = countServers(siteCount, serversPerSite, siteSizes);
    if (siteCount < 1 || serversPerSite < 1 || serverCount < 2 || serverCount > MAX_SERVER_COUNT) {
      throw new CommandException(
          "--sites %d and --servers-per-site %d must be positive and give 2 to %d servers"
              .formatted(siteCount, serversPerSite, MAX_SERVER_COUNT));
    }
    siteSizes.forEach(
        (site, size) -> {
          if (size < 1
              || IntStream.range(0, siteCount)
                  .mapToObj(ClusterSpec::formatSiteName)
                  .noneMatch(site::equals)) {
            throw new CommandException(
                "--site-size %s=%d needs a site from site1 to site%d and a positive size"
                    .formatted(site, size, siteCount));
          }
        });
    if (!useProxy && !link.equals(LinkSettings.UNIMPAIRED)) {
      throw new CommandException("link options need the proxy, which --no-proxy turns off");
    }
    Settings.DEFAULTS.override(settings);
  }

  /** Creates a spec with sites of equal size. */
  public ClusterSpec(
      int siteCount,
      int serversPerSite,
      LinkSettings link,
      boolean useProxy,
      Map<String, Object> settings,
      List<String> jvmOptions,
      Map<String, String> environment,
      boolean useTls) {
    this(
        siteCount,
        serversPerSite,
        link,
        useProxy,
        settings,
        jvmOptions,
        environment,
        useTls,
        Map.of(),
        false);
  }

  /** Creates a spec with sites of equal size and without TLS. */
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

  static String formatSiteName(int index) {
    return "site" + (index + 1);
  }

  int getSiteSize(int index) {
    return siteSizes.getOrDefault(formatSiteName(index), serversPerSite);
  }

  int countServers() {
    return (int) countServers(siteCount, serversPerSite, siteSizes);
  }

  private static long countServers(
      int siteCount, int serversPerSite, Map<String, Integer> siteSizes) {
    return (long) (siteCount - siteSizes.size()) * serversPerSite
        + siteSizes.values().stream().mapToLong(size -> size).sum();
  }

  public ClusterSpec withLink(LinkSettings newLink) {
    return new ClusterSpec(
        siteCount,
        serversPerSite,
        newLink,
        useProxy,
        settings,
        jvmOptions,
        environment,
        useTls,
        siteSizes,
        bypassProxyInsideSites);
  }

  public ClusterSpec withSettings(Map<String, Object> newSettings) {
    return new ClusterSpec(
        siteCount,
        serversPerSite,
        link,
        useProxy,
        newSettings,
        jvmOptions,
        environment,
        useTls,
        siteSizes,
        bypassProxyInsideSites);
  }

  /** Fills in the unset settings whose defaults assume that a server has a machine to itself. */
  ClusterSpec withDefaultSettings(long freeBytes, int machineCores) {
    long serverCount = countServers();
    Map<String, Object> newSettings = new LinkedHashMap<>(settings);
    // The servers share one disk, and each preallocates in proportion to its budget.
    long shareMib = (freeBytes >> 20) / (2 * serverCount);
    long maxMib = Settings.DEFAULTS.logBudget().bytes() >> 20;
    newSettings.putIfAbsent("logBudget", Math.clamp(shareMib, MIN_LOG_BUDGET_MIB, maxMib) + "MiB");
    // Each server sends heartbeats to all of its site; see journal/dense-local-cluster.md.
    long linksPerCore =
        IntStream.range(0, siteCount).map(this::getSiteSize).map(size -> size * size).sum()
            / machineCores;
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
        siteCount,
        serversPerSite,
        link,
        useProxy,
        settings,
        allOptions,
        environment,
        useTls,
        siteSizes,
        bypassProxyInsideSites);
  }

  public ClusterSpec withEnvironment(Map<String, String> newEnvironment) {
    return new ClusterSpec(
        siteCount,
        serversPerSite,
        link,
        useProxy,
        settings,
        jvmOptions,
        newEnvironment,
        useTls,
        siteSizes,
        bypassProxyInsideSites);
  }
}
