package io.meridel.cli.setup;

import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.SiteConfig;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.Tls;
import io.meridel.server.security.UsersFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commands about the cluster file. */
@Command(name = "config", description = "Check a cluster file.")
public final class ConfigCommand {
  @Spec private CommandSpec spec;

  @Command(name = "check", description = "Name unknown keys, bad units and impossible settings.")
  void checkFile(
      @Parameters(paramLabel = "FILE", description = "The cluster file.") Path file,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description =
                  "Also check this server's certificate, key, users file and disk size, and print its settings.")
          @Nullable String serverId)
      throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    ClusterConfig cluster = ClusterConfig.read(file);
    if (serverId != null) {
      LocalConfig config = LocalConfig.read(file, serverId);
      Path securityDirectory = config.getSecurityDirectory();
      if (securityDirectory != null) {
        SecurityDirectory security = new SecurityDirectory(securityDirectory);
        output.println("certificate valid until " + new Tls(security, serverId).getExpiry());
        output.println("users: " + UsersFile.read(security).users().size());
      }
      config.checkDiskBytes();
      output.println("data directory: " + config.getDataDirectory());
      output.print("settings: " + JsonFiles.format(config.settings()));
    }
    for (SiteConfig site : cluster.sites()) {
      if (site.servers().size() == 1) {
        output.println(
            "warning: site "
                + site.name()
                + " has 1 server, so it refuses sends while it is cut off");
      }
    }
    if (Boolean.TRUE.equals(cluster.security().allowInsecure())) {
      output.println(
          "warning: security.allowInsecure is true, so anyone who reaches a port has full access");
    }
    output.printf(
        "valid: cluster %s, sites: %d, servers: %d%n",
        cluster.clusterId(), cluster.sites().size(), cluster.getServers().size());
    output.flush();
  }
}
