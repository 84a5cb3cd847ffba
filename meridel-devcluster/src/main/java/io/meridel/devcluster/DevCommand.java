package io.meridel.devcluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import io.meridel.devcluster.proxy.NetworkFaults;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel dev}: a cluster on this machine, with faults on request. */
@Command(
    name = "dev",
    description = "Run a cluster on this machine and inject faults.",
    footer = "%nA LIST is a comma-separated list of sites and servers, such as site1,site2-3.",
    subcommands = UpCommand.class)
public final class DevCommand {
  private static final String LIST = "Comma-separated sites or servers.";
  private static final String SITES = "Comma-separated sites.";

  @Spec CommandSpec command;

  @Command(name = "cut", description = "Silently drop traffic between two lists. Cuts add up.")
  void cutLinks(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "FIRST", description = LIST) String first,
      @Parameters(paramLabel = "SECOND", description = LIST) String second,
      @Option(names = "--one-way", description = "Drop only what FIRST sends to SECOND.")
          boolean isOneWay) {
    directory
        .openCluster()
        .changeNetwork(
            isOneWay
                ? network -> network.cutOneWay(first, second)
                : network -> network.cut(first, second));
  }

  @Command(name = "heal", description = "Remove all cuts, or those between two lists.")
  void healLinks(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", arity = "0..2", description = LIST)
          @Nullable List<String> lists) {
    if (lists != null && lists.size() == 1) {
      throw new CommandException("expected two lists or none, but got only " + lists.getFirst());
    }
    directory
        .openCluster()
        .changeNetwork(
            lists == null || lists.isEmpty()
                ? NetworkFaults::healAll
                : network -> network.heal(lists.getFirst(), lists.getLast()));
  }

  @Command(name = "link", description = "Change the links between two lists of sites.")
  void changeLinks(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "FIRST", description = SITES) String first,
      @Parameters(paramLabel = "SECOND", description = SITES) String second,
      @Mixin LinkOptions options) {
    directory
        .openCluster()
        .changeNetwork(network -> network.changeLinks(first, second, options::applyTo));
  }

  @Command(name = "jitter", description = "Delay the traffic of servers by a random time.")
  void setJitter(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", description = LIST) String names,
      @Parameters(paramLabel = "DURATION", description = "The longest delay; 0 ends the jitter.")
          Duration maxDelay) {
    directory.openCluster().changeNetwork(network -> network.setJitter(names, maxDelay));
  }

  @Command(name = "traffic", description = "Print the bytes carried between sites, as JSON.")
  void printTraffic(@Mixin DirectoryOption directory) {
    JsonNode byteCounts = StateFiles.MAPPER.valueToTree(directory.openCluster().fetchByteCounts());
    command.commandLine().getOut().println(byteCounts.toPrettyString());
  }

  @Command(name = "list", description = "Print the servers, their addresses and their processes.")
  void listServers(@Mixin DirectoryOption directory) {
    printServers(command.commandLine().getOut(), directory.openCluster());
  }

  @Command(name = "kill", description = "End servers with SIGKILL.")
  void killServers(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", arity = "1..*", description = LIST) List<String> names) {
    directory.openCluster().killServers(String.join(",", names));
  }

  @Command(name = "start", description = "Start servers that are not running.")
  void startServers(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", arity = "1..*", description = LIST) List<String> names) {
    for (String server : directory.openCluster().startServers(String.join(",", names))) {
      command.commandLine().getErr().println(server + " is running and still catching up");
    }
  }

  @Command(
      name = "add",
      description = "Start one more server, with an empty disk, for 'roster add'.")
  void addServer(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "SITE", description = "An existing site.") String site)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    String server = cluster.addServer(site);
    cluster.startServers(server);
    command.commandLine().getOut().println(server);
    command
        .commandLine()
        .getErr()
        .printf(
            "%s is not in the roster yet: meridel roster add --server %s --config %s %s%n",
            server,
            cluster.describeServer(cluster.getTopology().resolveServers(site).getFirst()).client(),
            cluster.getDirectory().getConfigFile(),
            server);
  }

  @Command(name = "pause", description = "Suspend servers with SIGSTOP.")
  void pauseServers(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", arity = "1..*", description = LIST) List<String> names) {
    directory.openCluster().pauseServers(String.join(",", names));
  }

  @Command(name = "resume", description = "Continue paused servers with SIGCONT.")
  void resumeServers(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "LIST", arity = "1..*", description = LIST) List<String> names) {
    directory.openCluster().resumeServers(String.join(",", names));
  }

  @Command(name = "down", description = "Stop all servers and proxies. The data stays.")
  void stopCluster(@Mixin DirectoryOption directory) {
    directory.openCluster().stop();
  }

  static void printServers(PrintWriter output, LocalCluster cluster) {
    String format = "%-10s  %-15s  %-15s  %-15s  %s%n";
    output.printf(format, "SERVER", "CLIENT", "MQTT", "HTTP", "PID");
    for (ServerListing server : cluster.listServers()) {
      String pid = cluster.isRunning(server.id()) ? String.valueOf(server.pid()) : "stopped";
      output.printf(format, server.id(), server.client(), server.mqtt(), server.http(), pid);
    }
  }
}
