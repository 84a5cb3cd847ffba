package io.meridel.devcluster;

import io.meridel.server.config.ByteSize;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel dev up}. */
@Command(
    name = "up",
    description = {
      "Start a cluster and wait until all servers are ready.",
      "An existing cluster is restarted with its data and its earlier options, and without cuts."
    })
final class UpCommand implements Callable<Integer> {
  private static final ClusterSpec DEFAULT_SPEC = ClusterSpec.create(3, 3);
  private static final int MAX_LISTED_SERVERS = 20;

  @Spec CommandSpec command;
  @Mixin DirectoryOption directory;
  @Mixin LinkOptions linkOptions;

  @Option(names = "--sites", paramLabel = "N", description = "Number of sites (initially 3).")
  @Nullable Integer siteCount;

  @Option(
      names = "--servers-per-site",
      paramLabel = "N",
      description = "Number of servers in each site (initially 3).")
  @Nullable Integer serversPerSite;

  @Option(
      names = "--site-size",
      paramLabel = "SITE=N",
      description = "Another number of servers for one site, such as site1=8. Repeatable.")
  @Nullable Map<String, Integer> siteSizes;

  @Option(
      names = "--log-budget",
      paramLabel = "SIZE",
      description =
          "Log budget of each server, such as 256MiB (initially its share of half the free disk space).")
  @Nullable ByteSize logBudget;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A server setting of the cluster file, such as compression=lz4. Repeatable.")
  @Nullable Map<String, String> settings;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each server's JVM, such as --jvm-option=-Xmx1g. Repeatable.")
  @Nullable List<String> jvmOptions;

  @Option(
      names = "--no-proxy",
      description = "Connect servers directly, for benchmarks. Network faults are unavailable.")
  @Nullable Boolean isProxyDisabled;

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    boolean isRestart = new ClusterDirectory(directory.path).hasCluster();
    ClusterSpec spec = applyOptions(isRestart ? directory.openCluster().getSpec() : DEFAULT_SPEC);
    command
        .commandLine()
        .getErr()
        .printf(
            "Starting %d sites with %d servers in %s%n",
            spec.siteCount(), spec.countServers(), directory.path);
    LocalCluster cluster = LocalCluster.start(directory.path, spec);

    PrintWriter output = command.commandLine().getOut();
    List<ServerListing> servers = cluster.listServers();
    if (servers.size() <= MAX_LISTED_SERVERS) {
      DevCommand.printServers(output, cluster);
    }
    output.printf(
        Locale.ROOT,
        "%d servers are ready after %.1f s, with the settings %s; their addresses are in %s%n",
        servers.size(),
        (System.nanoTime() - startNanos) / 1e9,
        cluster.getSpec().settings(),
        cluster.getDirectory().getListingFile());
    return 0;
  }

  private ClusterSpec applyOptions(ClusterSpec base) {
    // The cluster file's parser converts text to the type of each setting.
    Map<String, Object> mergedSettings = new LinkedHashMap<>(base.settings());
    if (settings != null) {
      mergedSettings.putAll(settings);
    }
    if (logBudget != null) {
      mergedSettings.put("logBudget", logBudget.toString());
    }
    return new ClusterSpec(
        Objects.requireNonNullElse(siteCount, base.siteCount()),
        Objects.requireNonNullElse(serversPerSite, base.serversPerSite()),
        linkOptions.applyTo(base.link()),
        isProxyDisabled == null ? base.useProxy() : !isProxyDisabled,
        mergedSettings,
        Objects.requireNonNullElse(jvmOptions, base.jvmOptions()),
        base.environment(),
        base.useTls(),
        Objects.requireNonNullElse(siteSizes, base.siteSizes()),
        base.bypassProxyInsideSites());
  }
}
