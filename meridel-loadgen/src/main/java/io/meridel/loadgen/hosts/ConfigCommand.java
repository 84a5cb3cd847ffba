package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.SecuritySetup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code meridel hosts config}. */
@Command(
    name = "config",
    description =
        "Write the cluster file for a list of hosts. The same arguments give the same file on every host.")
final class ConfigCommand implements Callable<Integer> {
  private static final int PORTS_PER_SERVER = 3;
  private static final String SECURITY_DIRECTORY = "security";

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "One ADDRESS or ADDRESS SITE a line.")
  Path hostsFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file to write.")
  Path outputFile;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Parent of the data directories on each host.")
  Path dataDirectory;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Sites for the hosts that name none. Default: ${DEFAULT-VALUE}.")
  int siteCount = 1;

  @Option(
      names = "--servers-per-host",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int serversPerHost = 1;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each server takes 3 ports from here. Default: ${DEFAULT-VALUE}.")
  int firstPort = 7400;

  @Option(names = "--cluster-id", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String clusterId = "benchmark";

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A server setting, such as logBudget=4GiB. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--allow-insecure",
      description = "Listen outside loopback without TLS and authentication.")
  boolean allowsInsecure;

  @Option(
      names = "--tls",
      description =
          "Also write certificates and users to security/ beside the cluster file. Run this once, and copy the result to the hosts.")
  boolean usesTls;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    String hostList = new String(Files.readAllBytes(hostsFile), StandardCharsets.UTF_8);
    if (hostList.contains("\0")) {
      throw new CommandException(hostsFile + " contains NUL bytes; save it as UTF-8");
    }
    List<SiteConfig> sites = new ArrayList<>();
    HostList.parseHosts(hostList, siteCount)
        .forEach((site, hosts) -> sites.add(createSite(site, hosts)));
    SecurityConfig security =
        new SecurityConfig(usesTls ? SECURITY_DIRECTORY : null, allowsInsecure ? true : null);
    ClusterConfig cluster =
        new ClusterConfig(
            ClusterConfig.VERSION, clusterId, security, new LinkedHashMap<>(settings), sites);
    if (usesTls) {
      Path directory = outputFile.resolveSibling(SECURITY_DIRECTORY);
      if (Files.exists(directory)) {
        throw new CommandException(directory + " already exists; use another --output directory");
      }
      SecuritySetup.writeFiles(cluster, new SecurityDirectory(directory));
    }
    cluster.write(outputFile);
    return 0;
  }

  private SiteConfig createSite(String site, List<String> hosts) {
    List<ServerConfig> servers = new ArrayList<>();
    for (String host : hosts) {
      for (int index = 0; index < serversPerHost; index++) {
        String id = site + "-" + (servers.size() + 1);
        int port = firstPort + index * PORTS_PER_SERVER;
        servers.add(
            new ServerConfig(
                id,
                new Address(host, port),
                new Address(host, port + 1),
                null,
                new Address(host, port + 2),
                null,
                dataDirectory.toAbsolutePath().resolve(id).toString(),
                Map.of()));
      }
    }
    return new SiteConfig(site, Map.of(), servers);
  }
}
