package io.meridel.server.status;

import static io.meridel.protocol.NodeStatus.LatencyStatus.LIMIT_MILLIS;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.NodeStatus.SiteStatus;
import io.meridel.server.session.SubscriptionLag;
import io.meridel.server.status.ServerStatus.Warning;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The one definition of health, for the page, the command line and the alert rules. */
final class Warnings {
  private static final long FORECAST_LIMIT_SECONDS = 3600;
  private static final int PINNED_LIMIT_PERCENT = 70;
  private static final int RETAINED_LIMIT_PERCENT = 90;
  private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(30);
  private static final Set<String> LOSS_REASONS = Set.of("lost", "missing");

  private final NodeStatus node;
  private final List<Warning> warnings = new ArrayList<>();

  private Warnings(NodeStatus node) {
    this.node = node;
  }

  /** Returns the warnings that apply, the critical ones first. */
  static List<Warning> listWarnings(
      NodeStatus node,
      List<SubscriptionLag.Status> subscriptions,
      ServerStatus.RetainedStatus retained,
      @Nullable Long certificateExpirySeconds,
      List<String> unsupportedPeers) {
    Warnings checks = new Warnings(node);
    checks.checkSends();
    checks.checkData();
    checks.checkLogSpace();
    checks.checkRetained(retained);
    checks.checkLatency(subscriptions);
    checks.checkVersions(unsupportedPeers);
    checks.checkPaths();
    checks.checkCertificate(certificateExpirySeconds);
    return checks.warnings.stream()
        .sorted(Comparator.comparing(warning -> !warning.critical()))
        .toList();
  }

  private void checkSends() {
    if (node.refusalReason() != null) {
      addCritical(node.refusalReason(), "Sends are refused: " + node.refusalReason() + ".");
    }
  }

  private void checkData() {
    if (!node.log().damaged().isEmpty()) {
      addCritical("damaged", "The log has damaged messages that are not yet repaired.");
    }
    if (node.log().underReplicatedBytes() > 0) {
      addCritical("under_replicated", "This server has the only known copy of some messages.");
    }
    node.held().stream()
        .map(NodeStatus.HeldStatus::reason)
        .filter(LOSS_REASONS::contains)
        .distinct()
        .forEach(
            reason -> addCritical(reason, "Delivery waits for a message that is " + reason + "."));
  }

  private void checkLogSpace() {
    NodeStatus.LogStatus log = node.log();
    Double seconds = log.secondsUntilFull();
    long pinnedPercent = 100 * log.pinnedBytes() / log.budgetBytes();
    if (seconds != null && seconds > 0 && seconds < FORECAST_LIMIT_SECONDS) {
      addCritical(
          "log_filling",
          seconds < 120
              ? "The log is full in " + (long) Math.ceil(seconds) + " s."
              : "The log is full in " + Math.round(seconds / 60) + " min.");
    } else if (pinnedPercent > PINNED_LIMIT_PERCENT && node.acceptingSends()) {
      addWarning("log_filling", pinnedPercent + "% of the log budget is pinned.");
    }
    List<String> fullServers =
        node.neighbors().stream()
            .filter(neighbor -> !neighbor.hasSpace())
            .map(NodeStatus.NeighborStatus::id)
            .toList();
    if (!fullServers.isEmpty()) {
      addWarning(
          "neighbor_full",
          "These linked servers are full or draining: " + String.join(", ", fullServers) + ".");
    }
  }

  private void checkRetained(ServerStatus.RetainedStatus retained) {
    if (!retained.complete() && node.ready()) {
      addWarning("retained_incomplete", "This server lacks part of the retained state.");
    }
    if (retained.bytes() > retained.quotaBytes() / 100 * RETAINED_LIMIT_PERCENT) {
      addWarning(
          "retained_filling",
          "The retained state takes over " + RETAINED_LIMIT_PERCENT + "% of its quota.");
    }
  }

  private void checkLatency(List<SubscriptionLag.Status> subscriptions) {
    checkLimit("slow_delivery", "The p99 of delivery", node.latency().delivery().p99Millis());
    checkLimit(
        "slow_store",
        "The p99 from a send to its acknowledgement",
        node.latency().store().p99Millis());
    subscriptions.stream()
        .filter(subscription -> !subscription.replaying())
        .findFirst()
        .ifPresent(
            slowest ->
                checkLimit(
                    "slow_subscription", "The lag of a live subscription", slowest.lagMillis()));
  }

  private void checkLimit(String code, String quantity, @Nullable Long millis) {
    if (millis != null && millis > LIMIT_MILLIS) {
      addWarning(
          code,
          String.format(
              Locale.ROOT, "%s is %.1f s, above the limit of 1 s.", quantity, millis / 1e3));
    }
  }

  private void checkVersions(List<String> unsupportedPeers) {
    if (!unsupportedPeers.isEmpty()) {
      addWarning(
          "unsupported_version",
          "These servers run a release that cannot work with this one: "
              + String.join(", ", unsupportedPeers)
              + ".");
    }
  }

  private void checkPaths() {
    List<String> unreachableSites =
        node.sites().stream().filter(site -> !site.reachable()).map(SiteStatus::site).toList();
    if (!unreachableSites.isEmpty()) {
      addWarning("site_unreachable", "No path to " + String.join(", ", unreachableSites) + ".");
    }
    List<String> stalledSites =
        node.sites().stream().filter(SiteStatus::stalled).map(SiteStatus::site).toList();
    if (!stalledSites.isEmpty()) {
      addCritical(
          "link_stalled",
          "The link to " + String.join(", ", stalledSites) + " connects but carries no data.");
    }
    List<SiteStatus> linkedSites =
        node.sites().stream()
            .filter(site -> site.direct() && !site.site().equals(node.site()))
            .toList();
    if (node.neighbors().size() == 1 && node.roster().size() > 2) {
      addWarning(
          "last_path",
          "Sends depend on the link to "
              + node.neighbors().getFirst().id()
              + ", the only one left.");
    } else if (linkedSites.size() == 1 && node.sites().size() > 2) {
      addWarning(
          "last_path",
          "The link to "
              + linkedSites.getFirst().site()
              + " is the only one left to another site.");
    }
    if (node.view().members().size() < node.roster().size()) {
      addWarning(
          "partial_view",
          node.view().members().size()
              + " of "
              + node.roster().size()
              + " servers are in this view.");
    }
  }

  private void checkCertificate(@Nullable Long expirySeconds) {
    if (expirySeconds != null
        && Instant.now().plus(CERTIFICATE_NOTICE).getEpochSecond() > expirySeconds) {
      addWarning(
          "certificate_expiring",
          "A certificate expires at " + Instant.ofEpochSecond(expirySeconds) + ".");
    }
  }

  private void addCritical(String code, String text) {
    warnings.add(new Warning(code, true, text));
  }

  private void addWarning(String code, String text) {
    warnings.add(new Warning(code, false, text));
  }
}
