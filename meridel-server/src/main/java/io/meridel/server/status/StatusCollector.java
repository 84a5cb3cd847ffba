package io.meridel.server.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.server.config.Build;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.peer.PeerTransport;
import io.meridel.server.security.Tls;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.SubscriptionLag;
import io.meridel.server.status.ServerStatus.LinkTraffic;
import io.meridel.server.status.ServerStatus.ProcessStatus;
import io.meridel.server.status.ServerStatus.TrafficStatus;
import io.meridel.services.retained.RetainedSource;
import io.meridel.services.retained.RetainedState;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects a server's status from local state alone, so it works in any partition. Thread-safe. */
public final class StatusCollector {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_LISTED_SUBSCRIPTIONS = 20;

  private final LocalConfig config;
  private final NodeLoop loop;
  private final IoThreads io;
  private final PeerTransport transport;
  private final Supplier<SessionServices> sessions;
  private final @Nullable Tls tls;
  private final Supplier<Map<String, String>> clientAddresses;

  public StatusCollector(
      LocalConfig config,
      NodeLoop loop,
      IoThreads io,
      PeerTransport transport,
      Supplier<Map<String, String>> clientAddresses,
      @Nullable Tls tls,
      Supplier<SessionServices> sessions) {
    this.config = config;
    this.loop = loop;
    this.io = io;
    this.transport = transport;
    this.sessions = sessions;
    this.tls = tls;
    this.clientAddresses = clientAddresses;
  }

  /** Completes on a pool thread, so that formatting delays neither the node nor any socket. */
  public CompletableFuture<ServerStatus> collect() {
    return loop.call(Node::getStatus).thenApplyAsync(this::createStatus);
  }

  private ServerStatus createStatus(NodeStatus node) {
    ProcessStatus process = collectProcess();
    ServerStatus.RetainedStatus retained = collectRetained();
    List<SubscriptionLag.Status> subscriptions =
        sessions.get().listSlowestSubscriptions(MAX_LISTED_SUBSCRIPTIONS);
    return new ServerStatus(
        node,
        config.cluster().clusterId(),
        Build.RELEASE.version(),
        Build.RELEASE.supportedLevel(),
        loop.getNode().getFeatureLevel(),
        Warnings.listWarnings(
            node,
            subscriptions,
            retained,
            process.certificateExpirySeconds(),
            transport.getUnsupportedPeers().describePeers()),
        subscriptions,
        retained,
        process,
        collectTraffic(),
        sessions.get().getUsage(),
        clientAddresses.get());
  }

  public CompletableFuture<String> collectJson() {
    return collect().thenApplyAsync(StatusCollector::formatJson);
  }

  private static String formatJson(ServerStatus status) {
    try {
      return MAPPER.writeValueAsString(status);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ServerStatus.RetainedStatus collectRetained() {
    RetainedSource source = loop.getNode().getRetained();
    RetainedState state = source.getLatestState();
    return new ServerStatus.RetainedStatus(
        state.getMessageCount(),
        state.getByteCount(),
        SessionConfig.computeRetainedQuota(
            config.settings().retainedQuota().bytes(), loop.getNode()),
        source.isComplete());
  }

  private ProcessStatus collectProcess() {
    Runtime runtime = Runtime.getRuntime();
    ProcessHandle process = ProcessHandle.current();
    return new ProcessStatus(
        process.pid(),
        loop.getUptimeMicros() / 1000,
        process.info().totalCpuDuration().orElseThrow().toNanos() / 1000,
        runtime.totalMemory() - runtime.freeMemory(),
        runtime.maxMemory(),
        io.getAllocator().metric().usedDirectMemory(),
        loop.getCycleCount(),
        loop.getQueuedTaskCount(),
        tls == null ? null : tls.getExpiry().getEpochSecond());
  }

  private TrafficStatus collectTraffic() {
    List<LinkTraffic> links = new ArrayList<>();
    transport
        .getTraffic()
        .getAll()
        .forEach(
            (key, counters) ->
                links.add(
                    new LinkTraffic(
                        key.site(),
                        key.lane().name().toLowerCase(Locale.ROOT),
                        counters.sentBytes().sum(),
                        counters.receivedBytes().sum(),
                        counters.sentFrames().sum(),
                        counters.receivedFrames().sum(),
                        counters.lostConnections().sum())));
    links.sort(Comparator.comparing(LinkTraffic::site).thenComparing(LinkTraffic::lane));
    List<LinkTraffic> wideArea =
        links.stream().filter(link -> !link.site().equals(config.site().name())).toList();
    return new TrafficStatus(
        sum(links, LinkTraffic::sentBytes),
        sum(links, LinkTraffic::receivedBytes),
        sum(wideArea, LinkTraffic::sentBytes),
        sum(wideArea, LinkTraffic::receivedBytes),
        links);
  }

  private static long sum(List<LinkTraffic> links, ToLongFunction<LinkTraffic> counter) {
    return links.stream().mapToLong(counter).sum();
  }
}
