package io.meridel.server.status;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.NodeStatus.HeldStatus;
import io.meridel.protocol.NodeStatus.SiteStatus;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.SubscriptionLag;
import io.meridel.server.status.ServerStatus.LinkTraffic;
import io.meridel.server.status.ServerStatus.ProcessStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders one status in the Prometheus text format. An unknown value has no sample. */
public final class PrometheusMetrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  private PrometheusMetrics() {}

  public static String format(ServerStatus status) {
    PrometheusMetrics builder = new PrometheusMetrics();
    builder.addIdentity(status);
    builder.addWarnings(status.warnings());
    builder.addLatency(status);
    builder.addDelivery(status.node());
    builder.addSites(status.node().sites());
    builder.addLog(status.node().log());
    builder.addTraffic(status.traffic().links());
    builder.addRetained(status.retained());
    builder.addProcess(status.process());
    builder.addClients(status.clients());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, builder.metrics.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  private void addIdentity(ServerStatus status) {
    NodeStatus node = status.node();
    Labels identity =
        Labels.of("cluster", status.clusterId(), "site", node.site(), "server", node.id());
    metrics.metricSnapshot(
        InfoSnapshot.builder()
            .name("meridel_server")
            .help("The identity of this server")
            .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(identity))
            .build());
    metrics.metricSnapshot(
        InfoSnapshot.builder()
            .name("meridel_build")
            .help("The release of this server")
            .dataPoint(
                new InfoSnapshot.InfoDataPointSnapshot(Labels.of("version", status.version())))
            .build());
    addGauge("meridel_feature_level", "The feature level of the cluster", status.featureLevel());
    addGauge(
        "meridel_supported_feature_level",
        "The highest feature level of this build",
        status.supportedLevel());
    addGauge(
        "meridel_ready", "1 if the server has caught up since its start", node.ready() ? 1 : 0);
    addGauge(
        "meridel_accepting_sends", "1 if the server accepts sends", node.acceptingSends() ? 1 : 0);
    NodeStatus.AdmissionStatus admission = node.admission();
    addGauge(
        "meridel_admitted_bytes_per_second",
        "The rate that the server admits from its clients",
        admission.admittedBytesPerSecond());
    addGauge(
        "meridel_admission_limit_bytes_per_second",
        "The limit of the admitted rate",
        admission.limitBytesPerSecond());
    addGauge(
        "meridel_admission_waiting_producers",
        "Producers that wait for admission",
        admission.waitingProducerCount());
    addGauge(
        "meridel_delivery_lag_seconds",
        "The median delivery lag over the sites of the view",
        admission.deliveryLagMillis() / 1e3);
    addGauge(
        "meridel_sequencing_delay_seconds",
        "The age of the oldest admitted run without an acknowledgement",
        admission.sequencingDelayMillis() / 1e3);
    addGauges(
        "meridel_refusing_sends",
        "1 for the reason with which sends are refused",
        "reason",
        node.refusalReason() == null ? Map.of() : Map.of(node.refusalReason(), 1));
    addGauges(
        "meridel_role",
        "1 for each role of this server",
        "role",
        node.roles().stream().distinct().collect(Collectors.toMap(role -> role, _ -> 1)));
    addGauge("meridel_view_servers", "Members of the installed view", node.view().members().size());
    addGauge("meridel_roster_servers", "Servers in the roster", node.roster().size());
  }

  private void addWarnings(List<ServerStatus.Warning> warnings) {
    addGauges(
        "meridel_warning",
        "1 for each warning of the status page, or 2 if it is critical",
        "code",
        warnings.stream()
            .collect(
                Collectors.toMap(
                    ServerStatus.Warning::code, warning -> warning.critical() ? 2 : 1)));
  }

  private void addLatency(ServerStatus status) {
    addHistogram(
        "meridel_store_latency_seconds",
        "Time from a message's arrival to its acknowledgement",
        status.node().latency().store());
    addHistogram(
        "meridel_delivery_latency_seconds",
        "Time from the sealing of a live message's batch to its delivery here",
        status.node().latency().delivery());
    addGauge(
        "meridel_subscription_max_lag_seconds",
        "The lag of the slowest live subscription",
        status.slowestSubscriptions().stream()
            .filter(subscription -> !subscription.replaying())
            .mapToDouble(subscription -> subscription.lagMillis() / 1e3)
            .max()
            .orElse(0));
    addGauges(
        "meridel_durable_subscription_lag_seconds",
        "The lag of the slowest attached durable subscriptions",
        "name",
        status.slowestSubscriptions().stream()
            .filter(subscription -> !subscription.durableName().isEmpty())
            .collect(
                Collectors.toMap(
                    SubscriptionLag.Status::durableName,
                    subscription -> subscription.lagMillis() / 1e3,
                    Math::max)));
  }

  private void addHistogram(String name, String help, NodeStatus.LatencyStatus latency) {
    List<Double> bounds =
        Stream.concat(
                NodeStatus.LatencyStatus.BUCKET_BOUNDS_MILLIS.stream().map(millis -> millis / 1e3),
                Stream.of(Double.POSITIVE_INFINITY))
            .toList();
    metrics.metricSnapshot(
        HistogramSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(bounds, latency.bucketCounts()))
                    .sum(latency.sumMillis() / 1e3)
                    .build())
            .build());
  }

  private void addDelivery(NodeStatus node) {
    addCounter(
        "meridel_delivered_messages",
        "Messages delivered here",
        Map.of(Labels.EMPTY, node.deliveredCount()));
    addCounter(
        "meridel_stable_messages",
        "Messages that every server has delivered",
        Map.of(Labels.EMPTY, node.stableCount()));
    addGauge(
        "meridel_held_messages",
        "Messages that are received and not yet deliverable",
        node.heldCount());
    addGauge(
        "meridel_lagging_subscriptions",
        "Subscriptions that are too far behind to pace a merge",
        node.laggingSubscriptionCount());
    addGauges(
        "meridel_held_by_reason_messages",
        "Held messages by cause",
        "reason",
        node.held().stream()
            .collect(
                Collectors.groupingBy(
                    HeldStatus::reason, Collectors.summingLong(HeldStatus::count))));
    addGauge(
        "meridel_stability_blockers",
        "Servers or sites that hold back stability",
        node.stabilityBlockers().size());
  }

  private void addSites(List<SiteStatus> sites) {
    addSiteGauges(
        "meridel_site_reachable",
        "1 if a path to the site exists",
        sites,
        site -> site.reachable() ? 1 : 0);
    addSiteGauges(
        "meridel_site_direct",
        "1 if this server has a link to the site",
        sites,
        site -> site.direct() ? 1 : 0);
    addSiteGauges(
        "meridel_site_unreachable_seconds",
        "Time since the last path to the site",
        sites,
        SiteStatus::unreachableSeconds);
    addSiteGauges(
        "meridel_site_backlog_messages",
        "The site's known messages that are not delivered here",
        sites,
        SiteStatus::backlogCount);
    addSiteGauges(
        "meridel_site_catch_up_seconds",
        "Estimated time to deliver the site's backlog",
        sites,
        SiteStatus::catchUpSeconds);
    addSiteGauges(
        "meridel_site_stalled",
        "1 if the site answers and its messages do not arrive",
        sites,
        site -> site.stalled() ? 1 : 0);
    addSiteGauges(
        "meridel_site_owed_bytes",
        "Estimated size of the messages that are delivered here and not at the site",
        sites,
        SiteStatus::owedBytes);
    addSiteGauges(
        "meridel_site_merge_seconds",
        "Estimated time to send the owed bytes to the site",
        sites,
        SiteStatus::mergeSeconds);
    addSiteGauges(
        "meridel_site_backlog_limit_bytes_per_second",
        "The limit on backlog over the link to the site",
        sites,
        SiteStatus::backlogLimitBytesPerSecond);
  }

  private void addLog(NodeStatus.LogStatus log) {
    addGauge("meridel_log_used_bytes", "Size of the data directory", log.usedBytes());
    addGauge(
        "meridel_log_pinned_bytes",
        "Bytes that cannot be released or trimmed",
        log.pinnedBytesComplete() ? log.pinnedBytes() : null);
    addGauge(
        "meridel_log_under_replicated_bytes",
        "Bytes of which this server is the only known custodian",
        log.underReplicatedBytes());
    addGauge(
        "meridel_log_custody_audited",
        "1 if this disk has the only copy of nothing but its under-replicated bytes",
        log.custodyAudited() ? 1 : 0);
    addGauge("meridel_log_budget_bytes", "The log budget", log.budgetBytes());
    addGauge(
        "meridel_log_until_full_seconds",
        "Estimated time until pinned bytes fill the budget",
        log.secondsUntilFull());
  }

  private void addTraffic(List<LinkTraffic> links) {
    addLinkCounter(
        "meridel_peer_sent_bytes",
        "Bytes sent to servers, before TLS",
        links,
        LinkTraffic::sentBytes);
    addLinkCounter(
        "meridel_peer_received_bytes",
        "Bytes received from servers, after TLS",
        links,
        LinkTraffic::receivedBytes);
    addLinkCounter(
        "meridel_peer_sent_frames", "Frames sent to servers", links, LinkTraffic::sentFrames);
    addLinkCounter(
        "meridel_peer_received_frames",
        "Frames received from servers",
        links,
        LinkTraffic::receivedFrames);
    addLinkCounter(
        "meridel_peer_lost_connections",
        "Established connections that ended unexpectedly",
        links,
        LinkTraffic::lostConnections);
  }

  private void addClients(SessionServices.Usage usage) {
    addGauge("meridel_client_connections", "Native and MQTT connections", usage.connectionCount());
    addGauge("meridel_client_subscriptions", "Open subscriptions", usage.subscriptionCount());
    addGauge(
        "meridel_client_partial_frame_bytes",
        "Bytes reserved for partly read frames",
        usage.partialFrameBytes());
    addGauge(
        "meridel_client_publish_bytes", "Published bytes without an outcome", usage.publishBytes());
    addGauge(
        "meridel_client_delivery_bytes", "Bytes queued for subscribers", usage.deliveryBytes());
  }

  private void addRetained(ServerStatus.RetainedStatus retained) {
    addGauge(
        "meridel_retained_messages", "Messages in the retained state", retained.messageCount());
    addGauge("meridel_retained_bytes", "The size of the retained state", retained.bytes());
    addGauge(
        "meridel_retained_quota_bytes",
        "The size at which growth of the retained state is refused",
        retained.quotaBytes());
    addGauge(
        "meridel_retained_complete",
        "1 if the server has the whole retained state",
        retained.complete() ? 1 : 0);
  }

  private void addProcess(ProcessStatus process) {
    addCounter(
        "process_cpu_seconds",
        "User and system CPU time",
        Map.of(Labels.EMPTY, process.cpuMicros() / 1e6));
    addGauge(
        "meridel_uptime_seconds", "Time since the server's start", process.uptimeMillis() / 1e3);
    addGauge(
        "meridel_heap_used_bytes", "Java heap in use, including garbage", process.heapUsedBytes());
    addGauge("meridel_heap_max_bytes", "The limit of the Java heap", process.heapMaxBytes());
    addGauge(
        "meridel_buffer_pool_bytes",
        "Direct memory of the network buffer pool",
        process.bufferPoolBytes());
    addCounter(
        "meridel_node_cycles",
        "Cycles of the node's thread",
        Map.of(Labels.EMPTY, process.cycleCount()));
    addGauge(
        "meridel_node_queued_tasks",
        "Tasks that wait for the node's thread",
        process.queuedTaskCount());
    addGauge(
        "meridel_certificate_expiry_timestamp_seconds",
        "When the server's or the CA's certificate expires",
        process.certificateExpirySeconds());
  }

  private void addSiteGauges(
      String name,
      String help,
      List<SiteStatus> sites,
      Function<SiteStatus, @Nullable Number> getter) {
    Map<String, Number> values = new HashMap<>();
    sites.forEach(site -> values.compute(site.site(), (_, _) -> getter.apply(site)));
    addGauges(name, help, "peer_site", values);
  }

  private void addLinkCounter(
      String name, String help, List<LinkTraffic> links, Function<LinkTraffic, Long> getter) {
    addCounter(
        name,
        help,
        links.stream()
            .collect(
                Collectors.toMap(
                    link -> Labels.of("peer_site", link.site(), "lane", link.lane()), getter)));
  }

  private void addGauge(String name, String help, @Nullable Number value) {
    if (value != null) {
      metrics.metricSnapshot(
          GaugeSnapshot.builder()
              .name(name)
              .help(help)
              .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
              .build());
    }
  }

  private void addGauges(
      String name, String help, String label, Map<String, ? extends Number> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach(
        (key, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, key))
                    .value(value.doubleValue())
                    .build()));
    metrics.metricSnapshot(gauge.build());
  }

  private void addCounter(String name, String help, Map<Labels, ? extends Number> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.metricSnapshot(counter.build());
  }
}
