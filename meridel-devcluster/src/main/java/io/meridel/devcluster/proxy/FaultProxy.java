package io.meridel.devcluster.proxy;

import io.meridel.command.StateFiles;
import io.meridel.devcluster.topology.Topology;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.net.IoThreads;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Carries connections between the servers of a local cluster and applies {@link NetworkFaults}.
 *
 * <p>A connection starts with one line. {@code SOURCE DESTINATION} asks for a tunnel. {@link
 * #RELOAD_REQUEST} rereads the faults file, and {@link #COUNTERS_REQUEST} changes nothing; both are
 * answered with the delivered bytes of each directed site pair as JSON.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A control client notices a missing reply itself.
public final class FaultProxy implements AutoCloseable {
  static final String RELOAD_REQUEST = "reload";
  static final String COUNTERS_REQUEST = "counters";

  /** A real link has no receive buffer in its middle, so the proxy's own is kept small. */
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;

  private final Supplier<ClusterConfig> configSource;
  private volatile Topology topology;
  private final Path faultsFile;
  private final IoThreads ioThreads;
  private final Map<String, InetSocketAddress> addressByServer = new ConcurrentHashMap<>();
  private final Map<String, Bottleneck> bottleneckBySitePair = new ConcurrentHashMap<>();

  /** Each set is confined to its event loop. */
  private final Map<EventLoop, Set<Tunnel>> tunnelsByEventLoop = new HashMap<>();

  private volatile NetworkFaults faults;

  /** {@code configSource} is read again at each reload, for servers that were added. */
  public FaultProxy(Supplier<ClusterConfig> configSource, Path faultsFile, int cores) {
    this.configSource = configSource;
    topology = readTopology();
    this.faultsFile = faultsFile;
    faults = NetworkFaults.read(faultsFile, topology);

    ioThreads = new IoThreads(cores);
    ioThreads.getGroup().forEach(loop -> tunnelsByEventLoop.put((EventLoop) loop, new HashSet<>()));
  }

  public void listen(Address address) throws IOException {
    ioThreads.listen(
        address.resolve(),
        channel -> configureChannel(channel).addLast(new PreambleDecoder(this::handlePreamble)));
  }

  @Override
  public void close() {
    ioThreads.close();
  }

  NetworkFaults getFaults() {
    return faults;
  }

  Bottleneck getBottleneck(String sender, String receiver) {
    return bottleneckBySitePair.computeIfAbsent(
        NetworkFaults.formatSitePair(topology.getSite(sender), topology.getSite(receiver)),
        _ -> new Bottleneck());
  }

  ChannelFuture connect(String server, EventLoop eventLoop, Pipe reader) {
    return ioThreads
        .createBootstrap(eventLoop, channel -> configureChannel(channel).addLast(reader))
        .connect(addressByServer.get(server));
  }

  void removeTunnel(Tunnel tunnel, EventLoop eventLoop) {
    getTunnels(eventLoop).remove(tunnel);
  }

  private Set<Tunnel> getTunnels(EventLoop eventLoop) {
    return Objects.requireNonNull(tunnelsByEventLoop.get(eventLoop));
  }

  private static ChannelPipeline configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2048, SOCKET_BUFFER_BYTES))
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(SOCKET_BUFFER_BYTES, 2 * SOCKET_BUFFER_BYTES));
    return channel.pipeline();
  }

  private void handlePreamble(Channel channel, String line) {
    String[] words = line.split(" ", -1);
    if (words.length == 2 && topology.hasServer(words[0]) && topology.hasServer(words[1])) {
      Tunnel tunnel = new Tunnel(this, channel, words[0], words[1]);
      getTunnels(channel.eventLoop()).add(tunnel);
      tunnel.start();
    } else if (line.equals(RELOAD_REQUEST)) {
      reloadFaults().thenRun(() -> sendCounters(channel));
    } else if (line.equals(COUNTERS_REQUEST)) {
      sendCounters(channel);
    } else {
      channel.close();
    }
  }

  /** The result completes when every tunnel follows the new faults. */
  private synchronized CompletableFuture<Void> reloadFaults() {
    Topology reloaded = readTopology();
    faults = NetworkFaults.read(faultsFile, reloaded);
    topology = reloaded;
    return CompletableFuture.allOf(
        tunnelsByEventLoop.keySet().stream()
            .map(loop -> CompletableFuture.runAsync(() -> applyFaults(loop), loop))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Topology readTopology() {
    ClusterConfig config = configSource.get();
    config
        .getServers()
        .forEach(server -> addressByServer.put(server.id(), server.peer().resolve()));
    return new Topology(config);
  }

  private void applyFaults(EventLoop eventLoop) {
    List.copyOf(getTunnels(eventLoop)).forEach(tunnel -> tunnel.applyFaults(faults));
  }

  private void sendCounters(Channel channel) {
    Map<String, Long> counters = new TreeMap<>();
    bottleneckBySitePair.forEach((pair, link) -> counters.put(pair, link.getDeliveredBytes()));
    String reply = StateFiles.MAPPER.valueToTree(counters).toString();
    channel
        .writeAndFlush(Unpooled.copiedBuffer(reply, StandardCharsets.UTF_8))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
