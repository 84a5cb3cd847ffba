package io.meridel.server;

import io.meridel.core.node.Node;
import io.meridel.core.node.ProtocolNode;
import io.meridel.server.admin.OperatorCommands;
import io.meridel.server.admin.SecurityCommands;
import io.meridel.server.admin.ServerAddresses;
import io.meridel.server.admin.TraceCommands;
import io.meridel.server.config.Address;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.Settings;
import io.meridel.server.disk.CacheSizer;
import io.meridel.server.disk.FileDisk;
import io.meridel.server.encode.PooledBatchEncoder;
import io.meridel.server.http.HttpEndpoints;
import io.meridel.server.http.HttpListener;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.peer.PeerTransport;
import io.meridel.server.security.Authenticator;
import io.meridel.server.security.CertificateReloader;
import io.meridel.server.security.ReloadingAuthenticator;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.Tls;
import io.meridel.server.session.NativeConnection;
import io.meridel.server.session.PlaintextRejecter;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.SocketLimiter;
import io.meridel.server.status.StatusCollector;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.storage.Log;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentedLog;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running server: the node, with its threads, files and listeners. */
public final class MeridelServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("server");

  private final LocalConfig config;
  private final @Nullable Tls tls;
  private final NodeLoop loop;
  private final IoThreads io;

  /** Separate, so that a busy stream and a busy client never compete for one thread. */
  private final IoThreads peerIo;

  private final List<Channel> listeners = new ArrayList<>();
  private final List<ClientAdapter.Endpoint> endpoints = new ArrayList<>();

  /** Closed newest first, after the node's thread and the I/O threads that use them. */
  private final Deque<Runnable> resourceClosers = new ArrayDeque<>();

  private @Nullable SessionServices sessions;

  private MeridelServer(LocalConfig config, Consumer<Throwable> failureHandler) {
    this.config = config;
    Path securityDirectory = config.getSecurityDirectory();
    tls =
        securityDirectory == null
            ? null
            : new Tls(new SecurityDirectory(securityDirectory), config.server().id());
    loop = new NodeLoop(config, failureHandler);
    io =
        IoThreads.createForClients(
            config.settings().cores(), config.readMemoryLimits().computePoolCores());
    peerIo = io.createSibling("peer-io");
  }

  /**
   * Recovers the log and opens all listeners. The server may still be catching up on return.
   *
   * @param bootstrap see {@link NodeConfig#bootstrap}
   * @param failureHandler gets a failure of the node or the disk, and must stop the process
   */
  public static MeridelServer start(
      LocalConfig config,
      boolean bootstrap,
      List<ClientAdapter> adapters,
      Consumer<Throwable> failureHandler)
      throws IOException {
    return start(config, bootstrap, adapters, failureHandler, (log, _) -> log);
  }

  /**
   * Starts a server for a benchmark. {@code logDecorator} gets the log and the executor of the
   * node's thread, and returns the log that the node uses.
   */
  public static MeridelServer start(
      LocalConfig config,
      boolean bootstrap,
      List<ClientAdapter> adapters,
      Consumer<Throwable> failureHandler,
      BiFunction<Log, Executor, Log> logDecorator)
      throws IOException {
    MeridelServer server = new MeridelServer(config, failureHandler);
    try {
      server.open(bootstrap, adapters, failureHandler, logDecorator);
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** Stops the server. Clients resend at another server whatever has no acknowledgement yet. */
  @Override
  public void close() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    listeners.clear();
    endpoints.forEach(ClientAdapter.Endpoint::shutDown);
    endpoints.clear();
    // The node's thread posts to the I/O threads, which reject tasks once they are closed.
    loop.close();
    io.close();
    peerIo.close();
    while (!resourceClosers.isEmpty()) {
      resourceClosers.pop().run();
    }
  }

  private void open(
      boolean bootstrap,
      List<ClientAdapter> adapters,
      Consumer<Throwable> failureHandler,
      BiFunction<Log, Executor, Log> logDecorator)
      throws IOException {
    ServerConfig addresses = config.server();
    config.checkDiskBytes();
    config.readMemoryLimits().warnIfInsufficient();
    ReloadingAuthenticator users = openUsers();
    Authenticator authenticator = Objects.requireNonNullElse(users, Authenticator.ALLOW_ALL);
    if (tls != null) {
      resourceClosers.push(new CertificateReloader(tls)::close);
    }
    FileDisk disk =
        new FileDisk(
            config.getDataDirectory(),
            config.settings().directIo(),
            loop::executeControl,
            failureHandler);
    resourceClosers.push(disk::close);
    PooledBatchEncoder encoder =
        new PooledBatchEncoder(
            config.settings(),
            config.cluster().sites().stream().mapToInt(site -> site.servers().size()).sum(),
            loop::executeControl,
            io.getAllocator());
    resourceClosers.push(encoder::close);

    PeerTransport transport = new PeerTransport(config, loop, peerIo, tls);
    ServerAddresses serverAddresses = new ServerAddresses(config, transport::setAnnouncedAddress);
    SecurityCommands security =
        users == null || tls == null
            ? null
            : new SecurityCommands(loop, users, tls.getRevokedKeys());
    StatusCollector status =
        new StatusCollector(
            config,
            loop,
            io,
            transport,
            serverAddresses::getClientAddresses,
            tls,
            () -> Objects.requireNonNull(sessions));
    SessionServices services =
        new SessionServices(loop, SessionConfig.from(config), authenticator, status::collectJson);
    sessions = services;
    OperatorCommands commands = new OperatorCommands(config, loop);
    commands.registerWith(services.getAdminCommands());
    new TraceCommands(config, loop).registerWith(services.getAdminCommands());
    if (security != null) {
      security.registerWith(services.getAdminCommands());
      loop.addCycleHook(() -> security.startIfUsersAreKnown(loop.getNode()));
    }
    commands.watchUsers(authenticator);
    resourceClosers.push(services::close);
    // The transport flushes before the sessions' hooks, for latency, and again for what they send.
    loop.addCycleHook(transport::flush);

    // A quarter of these stays free for the log, which stops the server if it cannot open a file.
    int remainingFileCount = services.getConfig().countRemainingFiles();
    SocketLimiter socketLimiter = new SocketLimiter(services.getConfig().computeMaxSockets());
    HttpListener httpListener = new HttpListener(new HttpEndpoints(loop, status), authenticator);
    // Recovery can take long, and a supervisor must see the process as healthy meanwhile.
    listenForClients(
        addresses.http(),
        socketLimiter.withReserve(Math.min(HttpListener.MAX_CONNECTIONS, remainingFileCount / 4)),
        httpListener::initializeChannel);
    SecureRandom random = new SecureRandom();
    SegmentedLog log = openLog(disk, random);
    loop.setAppendedBytesCounter(log::getAppendedPosition);
    loop.setCommitTimer(disk::measureCommitMicros);
    loop.executeControl(() -> adapters.forEach(adapter -> adapter.initializeNode(loop.getNode())));
    loop.start(
        (listener, nowMicros) -> {
          Node node =
              new ProtocolNode(
                  config.createNodeConfig(bootstrap),
                  logDecorator.apply(log, loop::executeControl),
                  transport,
                  encoder,
                  random,
                  listener,
                  nowMicros);

          followConfig(node.getAdministration(), serverAddresses, security);
          node.getService(FeatureLevels.class).announceRelease();
          return node;
        });

    listen(
        peerIo,
        addresses.peer(),
        new SocketLimiter(remainingFileCount / 2),
        transport::initializeChannel);
    listenForClients(
        addresses.client(),
        socketLimiter,
        channel -> {
          if (tls != null) {
            channel.pipeline().addFirst(new PlaintextRejecter());
          }
          NativeConnection.initializeChannel(channel, services);
        });
    for (ClientAdapter adapter : adapters) {
      ClientAdapter.Endpoint endpoint = adapter.open(services, config, tls);
      endpoints.add(endpoint);
      Address address = endpoint.getAddress();
      if (address != null && address.equals(addresses.http())) {
        httpListener.setApiInitializer(endpoint::initializeChannel);
      } else if (address != null) {
        listen(io, address, socketLimiter, endpoint::initializeChannel);
      }
    }
    LOG.info(
        "{} of cluster {} listens on peer {}, client {}, MQTT {}, HTTP {}; TLS and authentication are {}",
        addresses.id(),
        config.cluster().clusterId(),
        addresses.peer(),
        addresses.client(),
        Objects.toString(addresses.mqtt(), "off"),
        Objects.toString(addresses.http(), "off"),
        tls == null ? "off" : "on");
  }

  /** Runs before the node's first task, so that no client or peer passes a recovered change. */
  private static void followConfig(
      Administration administration,
      ServerAddresses addresses,
      @Nullable SecurityCommands security) {
    administration.config.setListener(
        entry -> {
          addresses.applyEntry(entry.key(), entry.value(), administration.roster);
          if (security != null) {
            security.applyEntry(entry);
          }
        });
    addresses.announce(administration);
  }

  private @Nullable ReloadingAuthenticator openUsers() {
    Path directory = config.getSecurityDirectory();
    if (directory == null) {
      return null;
    }
    ReloadingAuthenticator authenticator =
        new ReloadingAuthenticator(
            new SecurityDirectory(directory),
            config.server().id(),
            SecurityCommands.createStorage(loop));
    resourceClosers.push(authenticator::close);
    return authenticator;
  }

  private SegmentedLog openLog(FileDisk disk, SecureRandom random) {
    Settings settings = config.settings();
    CacheSizer cacheSizer = new CacheSizer(config.readMemoryLimits());
    LogConfig logConfig =
        LogConfig.createDefault(
            config.cluster().computeClusterId(),
            config.server().id(),
            settings.logBudget().bytes());
    SegmentedLog log =
        new SegmentedLog(logConfig.withCacheBytes(cacheSizer.getMinBytes()), disk, random);
    resourceClosers.push(log::close);
    loop.addCycleHook(
        () ->
            log.setRecentCacheBytes(
                cacheSizer.computeCacheBytes(
                    CacheSizer.weighBytes(
                        log.getAppendedMainBytes(),
                        log.getAppendedPosition() - log.getAppendedMainBytes()),
                    loop.getUptimeMicros())));
    return log;
  }

  private void listenForClients(
      @Nullable Address address, SocketLimiter socketLimiter, Consumer<Channel> initializer)
      throws IOException {
    if (address != null) {
      listen(
          io,
          address,
          socketLimiter,
          channel -> {
            if (tls != null) {
              channel.pipeline().addLast(tls.createClientAcceptorHandler(channel.alloc()));
            }
            initializer.accept(channel);
          });
    }
  }

  private void listen(
      IoThreads threads,
      Address address,
      SocketLimiter socketLimiter,
      Consumer<Channel> initializer)
      throws IOException {
    Channel listener =
        threads.listen(config.server().getBindAddress(address).resolve(), initializer);
    listeners.add(listener);
    listener.pipeline().addFirst(socketLimiter);
  }
}
