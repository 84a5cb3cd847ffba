package io.meridel.server.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.core.node.Node;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.peer.TrafficCounters;
import io.meridel.server.security.Tls;
import io.meridel.server.session.SessionServices;
import io.meridel.server.status.ServerStatus.LinkTraffic;
import io.meridel.server.status.ServerStatus.ProcessStatus;
import io.meridel.server.status.ServerStatus.TrafficStatus;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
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

  private final LocalConfig config;
  private final NodeLoop loop;
  private final IoThreads io;
  private final TrafficCounters traffic;
  private final Supplier<SessionServices.Usage> clientUsage;
  private final @Nullable Tls tls;
  private final Map<String, String> clientAddresses = new LinkedHashMap<>();

  public StatusCollector(
      LocalConfig config,
      NodeLoop loop,
      IoThreads io,
      TrafficCounters traffic,
      @Nullable Tls tls,
      Supplier<SessionServices.Usage> clientUsage) {
    this.config = config;
    this.loop = loop;
    this.io = io;
    this.traffic = traffic;
    this.clientUsage = clientUsage;
    this.tls = tls;
    config
        .cluster()
        .getServers()
        .forEach(server -> clientAddresses.put(server.id(), server.client().toString()));
  }

  /** Completes on a pool thread, so that formatting delays neither the node nor any socket. */
  public CompletableFuture<ServerStatus> collect() {
    return loop.call(Node::getStatus)
        .thenApplyAsync(
            node ->
                new ServerStatus(
                    node,
                    config.cluster().clusterId(),
                    collectProcess(),
                    collectTraffic(),
                    clientUsage.get(),
                    clientAddresses));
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
    traffic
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
