package io.meridel.cli.setup;

import io.meridel.command.CommandException;
import io.meridel.server.config.Address;
import io.meridel.server.config.ByteSize;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ConfigException;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.SecuritySetup;
import io.meridel.wire.Ids;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes the files from which a new cluster starts. */
@Command(
    name = "init",
    description = "Write a cluster file, certificates and credentials.",
    footer =
        "%nExample:%n  meridel init --dir rail --site north=n1.example,n2.example --site south=s1.example,s2.example")
public final class InitCommand implements Callable<Integer> {
  private static final String SECURITY_DIRECTORY = "security";
  private static final int PORTS_PER_SERVER = 4;

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  private Path outputDirectory;

  @Option(
      names = "--site",
      required = true,
      paramLabel = "NAME=HOST[,HOST...]",
      description =
          "A site and the host of each of its servers, which are named NAME-1, NAME-2 and so on. Repeatable.")
  private List<String> siteArguments;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "A name that no other cluster has. Default: random.")
  private @Nullable String clusterId;

  @Option(
      names = "--base-port",
      defaultValue = "7400",
      paramLabel = "PORT",
      description =
          "The first of a server's 4 ports: peer, client, MQTT and HTTP. Further servers on a host take the next ports. Default: ${DEFAULT-VALUE}.")
  private int basePort;

  @Option(
      names = "--bind-host",
      paramLabel = "ADDRESS",
      description = "Listen on this address, such as 0.0.0.0, instead of on each server's host.")
  private @Nullable String bindHost;

  @Option(
      names = "--data-dir",
      defaultValue = "data",
      paramLabel = "DIR",
      description =
          "The parent of each server's data directory, relative to the cluster file. Default: ${DEFAULT-VALUE}.")
  private Path dataDirectory;

  @Option(
      names = "--log-budget",
      paramLabel = "SIZE",
      description =
          "The limit of each data directory. Default: 64GiB, and at most 3/4 of its file system.")
  private @Nullable ByteSize logBudget;

  @Option(
      names = "--insecure",
      description = "Use no TLS and no authentication. For private test networks only.")
  private boolean insecure;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description =
          "The PEM certificate of an existing CA that serves this cluster alone. Default: a new CA.")
  private @Nullable Path caCertificate;

  @Option(
      names = "--ca-key",
      paramLabel = "FILE",
      description = "Its PEM key. Without it, you supply the servers' certificates and keys.")
  private @Nullable Path caKey;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    if (caCertificate == null ? caKey != null : insecure) {
      throw new CommandException("--ca-key needs --ca-certificate, which excludes --insecure");
    }
    ClusterConfig cluster = createCluster();
    Path clusterFile = outputDirectory.resolve("cluster.json");
    if (Files.exists(clusterFile)) {
      throw new CommandException(
          clusterFile
              + " already exists; to add a server, edit it and run 'meridel certificate issue'");
    }
    Files.createDirectories(outputDirectory);
    SecurityDirectory security = new SecurityDirectory(outputDirectory.resolve(SECURITY_DIRECTORY));
    if (caCertificate != null) {
      SecuritySetup.writeFilesWithCa(cluster, security, caCertificate, caKey);
    } else if (!insecure) {
      SecuritySetup.writeFiles(cluster, security);
    }
    cluster.write(clusterFile);
    printInstructions(cluster, clusterFile, security);
    return 0;
  }

  private ClusterConfig createCluster() {
    Map<String, Integer> serverCountByHost = new HashMap<>();
    List<SiteConfig> sites = new ArrayList<>();
    for (String argument : siteArguments) {
      String[] nameAndHosts = argument.split("=", 2);
      if (nameAndHosts.length < 2) {
        throw new CommandException("--site \"" + argument + "\" must be NAME=HOST[,HOST...]");
      }
      List<ServerConfig> servers = new ArrayList<>();
      for (String text : nameAndHosts[1].split(",", -1)) {
        String host = parseHost(text.strip());
        int firstPort =
            basePort + PORTS_PER_SERVER * (serverCountByHost.merge(host, 1, Integer::sum) - 1);
        servers.add(createServer(nameAndHosts[0] + "-" + (servers.size() + 1), host, firstPort));
      }
      sites.add(new SiteConfig(nameAndHosts[0], Map.of(), servers));
    }
    return new ClusterConfig(
        ClusterConfig.VERSION,
        clusterId != null ? clusterId : "meridel-" + Ids.format(Ids.generate(new SecureRandom())),
        insecure ? new SecurityConfig(null, true) : new SecurityConfig(SECURITY_DIRECTORY, null),
        logBudget == null ? Map.of() : Map.of("logBudget", logBudget.toString()),
        sites);
  }

  private static String parseHost(String text) {
    try {
      return Address.parse(text + ":1").host();
    } catch (ConfigException e) {
      throw new CommandException(
          "host \""
              + text
              + "\" of --site must be a name, an IPv4 address or [IPv6], without a port",
          e);
    }
  }

  private ServerConfig createServer(String id, String host, int firstPort) {
    ClusterConfig.requireName("server id", id);
    return new ServerConfig(
        id,
        new Address(host, firstPort),
        new Address(host, firstPort + 1),
        new Address(host, firstPort + 2),
        new Address(host, firstPort + 3),
        bindHost,
        dataDirectory.resolve(id).toString(),
        Map.of());
  }

  private void printInstructions(
      ClusterConfig cluster, Path clusterFile, SecurityDirectory security) {
    PrintWriter output = spec.commandLine().getOut();
    ServerConfig first = cluster.getServers().getFirst();
    output.printf(
        "Wrote %s: cluster %s with %d servers.%n%n",
        clusterFile, cluster.clusterId(), cluster.getServers().size());
    boolean hasCaKey = Files.exists(security.getCaKey());
    if (caCertificate != null && !hasCaKey) {
      output.println(
          "Have your CA issue each server's ID.crt and ID.key, as docs/security.md describes.");
    }
    output.println("Copy to the host of each server ID, with the same relative paths:");
    output.println(
        insecure
            ? "  cluster.json"
            : "  cluster.json security/ca.crt security/users.json security/servers/ID.crt security/servers/ID.key");
    output.println("Start each server there. The cluster is founded once all of them are running:");
    output.printf("  meridel server --config cluster.json --id %s%n", first.id());
    output.println("Check it:");
    output.printf(
        "  meridel status --cluster --server %s%s%n",
        first.client(), insecure ? "" : " --credentials " + security.getCredentialsFile("monitor"));
    if (!insecure) {
      output.printf("%nThe users are admin, app (all subjects) and monitor (status only).%n");
    }
    if (hasCaKey) {
      output.printf("Keep %s off the servers.%n", security.getCaKey());
    }
    output.flush();
  }
}
