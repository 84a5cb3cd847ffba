package io.meridel.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.checker.HistoryRecord;
import io.meridel.checker.Violations;
import io.meridel.client.PublishOutcome;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.TemporaryCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.dispatch.DispatchApp;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code meridel demo}: a split and a heal on a temporary local cluster, with every check on. */
@Command(
    name = "demo",
    description = "Start three sites, cut one off, heal the cut, and check every delivery.")
public final class DemoCommand implements Callable<Integer> {
  private static final ClusterSpec SPEC =
      ClusterSpec.create(3, 3)
          .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(40)))
          .withSettings(Map.of("logBudget", "256MiB"));
  private static final int MESSAGES_PER_SECOND = DispatchOptions.LIGHT_RATE;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(3);
  private static final String ISOLATED_SITE = "site1";
  private static final String OTHER_SITES = "site2,site3";
  private static final String ALL_SITES = ISOLATED_SITE + "," + OTHER_SITES;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    printLine("1. Starting 3 sites of 3 server processes, with 40 ms round trips between sites.");
    try (TemporaryCluster temporary = TemporaryCluster.start(SPEC);
        DispatchLoad workload =
            DispatchLoad.start(
                temporary.getCluster(), DispatchOptions.create(MESSAGES_PER_SECOND))) {
      LocalCluster cluster = temporary.getCluster();
      printLine(
          "\n2. An app at each server publishes track holds and releases the holds of another site"
              + " (%d messages a second).".formatted(MESSAGES_PER_SECOND));
      runPhase(cluster, workload, List.of(ALL_SITES));

      printLine("\n3. Cutting site1 off. Both sides keep accepting and delivering.");
      cluster.changeNetwork(network -> network.cut(ISOLATED_SITE, OTHER_SITES));
      runPhase(cluster, workload, List.of(ISOLATED_SITE, OTHER_SITES));

      printLine("\n4. A dispatcher holds a track at site1, moves to site2, and releases it there.");
      DispatchApp.Sent hold = workload.addApp("site1-1").publishHold();
      DispatchApp.Sent release = workload.addApp("site2-1").publishRelease(hold);
      workload.waitForDelivery(hold, ISOLATED_SITE);
      workload.waitForProgress(OTHER_SITES);
      printMessage(workload, "hold", hold);
      printMessage(workload, "release", release);

      printLine("\n5. Healing the cut.");
      cluster.changeNetwork(NetworkFaults::healAll);
      workload.waitForDelivery(release, ALL_SITES);
      waitForViews(cluster, List.of(ALL_SITES));
      HistoryRecord record = workload.finish();
      printMessage(workload, "hold", hold);
      printMessage(workload, "release", release);
      printStatus(cluster);
      return printVerdict(record, workload.getViolations());
    }
  }

  private void runPhase(LocalCluster cluster, DispatchLoad workload, List<String> components) {
    Polling.sleep(PHASE_DURATION);
    waitForViews(cluster, components);
    components.forEach(workload::waitForProgress);
    printStatus(cluster);
  }

  private static void waitForViews(LocalCluster cluster, List<String> components) {
    components.forEach(component -> cluster.waitForView(component, DispatchLoad.TIMEOUT));
  }

  private void printMessage(DispatchLoad workload, String name, DispatchApp.Sent sent) {
    PublishOutcome.Stored stored = DispatchLoad.requireStored(sent);
    int receiverCount = workload.findReceivers(sent).size();
    printLine(
        "   %-8s stored on %s, delivered at %d servers%s"
            .formatted(
                name,
                String.join(" and ", stored.getStoredOn()),
                receiverCount,
                stored.isHeld() && receiverCount == 0 ? " (held until its hold arrives)" : ""));
  }

  private void printStatus(LocalCluster cluster) {
    String format = "   %-8s %9s %5s  %s";
    printLine(format.formatted("server", "delivered", "held", "view"));
    for (String server : cluster.getTopology().getServers()) {
      JsonNode status = cluster.fetchStatus(server);
      String sites =
          status
              .at("/view/members")
              .valueStream()
              .map(member -> cluster.getTopology().getSite(member.asText()))
              .distinct()
              .collect(Collectors.joining(" "));
      printLine(
          format.formatted(server, status.path("deliveredCount"), status.path("heldCount"), sites));
    }
  }

  private int printVerdict(HistoryRecord record, Violations violations) {
    if (violations.getCount() > 0) {
      printLine("\nFAILED: the history checker found " + violations.getCount() + " violations.");
      violations.getExamples().forEach(violation -> printLine("   " + violation));
      return CommandLine.ExitCode.SOFTWARE;
    }
    printLine(
        "\nPASSED: every server delivered the same set of %d messages, each once and in causal order."
            .formatted(record.deliveredSets().getFirst().messageCount()));
    return CommandLine.ExitCode.OK;
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
