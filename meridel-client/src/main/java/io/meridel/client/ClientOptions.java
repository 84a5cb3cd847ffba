package io.meridel.client;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings of a client. {@link MeridelClient#connect(ClientOptions)} takes a copy. */
public final class ClientOptions {
  static final OutboxListener DEFAULT_OUTBOX_LISTENER = new OutboxListener() {};

  final List<InetSocketAddress> servers;
  @Nullable SslEngineFactory sslEngineFactory;
  String user = "";
  String password = "";
  @Nullable Outbox outbox;
  OutboxListener outboxListener = DEFAULT_OUTBOX_LISTENER;
  Duration connectTimeout = Duration.ofSeconds(10);
  Duration publishTimeout = Duration.ofSeconds(30);
  Duration failoverTimeout = Duration.ofMillis(400);
  @Nullable Duration overloadTimeout;
  long maxBufferedBytes = 64 << 20;
  boolean compressRuns;
  boolean orderedFailover;
  ThreadFactory threadFactory = ClientOptions::createDaemonThread;

  /** Takes {@code HOST:PORT[,HOST:PORT...]}. The first server is tried first. */
  public ClientOptions(String servers) {
    this(List.of(servers.split(",", -1)));
  }

  /** Takes {@code HOST:PORT} addresses of one cluster. The first server is tried first. */
  public ClientOptions(List<String> servers) {
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("servers is empty");
    }
    this.servers = servers.stream().map(ClientOptions::parseAddress).distinct().toList();
  }

  ClientOptions(ClientOptions source) {
    servers = source.servers;
    sslEngineFactory = source.sslEngineFactory;
    user = source.user;
    password = source.password;
    outbox = source.outbox;
    outboxListener = source.outboxListener;
    connectTimeout = source.connectTimeout;
    publishTimeout = source.publishTimeout;
    failoverTimeout = source.failoverTimeout;
    overloadTimeout = source.overloadTimeout;
    maxBufferedBytes = source.maxBufferedBytes;
    compressRuns = source.compressRuns;
    orderedFailover = source.orderedFailover;
    threadFactory = source.threadFactory;
  }

  /** Enables TLS. Each server's certificate must match the host in its address. */
  public ClientOptions setSslContext(SSLContext sslContext) {
    return setSslEngineFactory(sslContext::createSSLEngine);
  }

  /**
   * Enables TLS with engines from another provider, such as Netty's BoringSSL. It is not the
   * default because it needs a native library. Use it for a subscriber above about 500 MB/s, where
   * the JDK's decryption becomes the limit (journal/tls.md).
   */
  public ClientOptions setSslEngineFactory(SslEngineFactory factory) {
    sslEngineFactory = factory;
    return this;
  }

  /**
   * Tries the servers after the first in the listed order, in place of a random one. It is off
   * because all clients of a failed server would then move to the same one
   * (journal/hot-site-failover.md). Turn it on if the list ends with servers of other sites.
   */
  public ClientOptions setOrderedFailover(boolean enabled) {
    orderedFailover = enabled;
    return this;
  }

  public ClientOptions setCredentials(String user, String password) {
    this.user = user;
    this.password = password;
    return this;
  }

  /**
   * Makes the client send the messages of {@code outbox}, and put each published one there before
   * its first transmission. {@code connect} then also returns if no server is reachable.
   */
  public ClientOptions setOutbox(Outbox outbox) {
    this.outbox = outbox;
    return this;
  }

  /**
   * Receives the outcomes of enqueued and resent messages, and the outbox's refusals and errors.
   */
  public ClientOptions setOutboxListener(OutboxListener listener) {
    outboxListener = listener;
    return this;
  }

  /** Bounds the first connection, {@code subscribe} and {@code getStatus}. Default 10 s. */
  public ClientOptions setConnectTimeout(Duration timeout) {
    connectTimeout = requirePositive("connectTimeout", timeout);
    return this;
  }

  /** Bounds the wait for buffer space, and then for an outcome other than unknown. Default 30 s. */
  public ClientOptions setPublishTimeout(Duration timeout) {
    publishTimeout = requirePositive("publishTimeout", timeout);
    return this;
  }

  /**
   * Sets how far an app that keeps publishing may fall behind an overloaded cluster. Its queued
   * messages are then refused as {@code overloaded}. An app that has stopped publishing, or that
   * {@code publish} blocks, waits for the publish timeout instead. By default every app does.
   */
  public ClientOptions setOverloadTimeout(Duration timeout) {
    overloadTimeout = requirePositive("overloadTimeout", timeout);
    return this;
  }

  /** Sets how long a server may be silent before the client uses another. Default 400 ms. */
  public ClientOptions setFailoverTimeout(Duration timeout) {
    failoverTimeout = requirePositive("failoverTimeout", timeout);
    return this;
  }

  /** Bounds the memory of messages that have no final outcome. Default 64 MiB, allocated on use. */
  public ClientOptions setMaxBufferedBytes(long bytes) {
    if (bytes < 1) {
      throw new IllegalArgumentException("maxBufferedBytes " + bytes + " must be positive");
    }
    maxBufferedBytes = bytes;
    return this;
  }

  /**
   * Compresses published messages with zstd in this process instead of at the sequencer, which
   * saves bytes on the client's link and CPU time on the server. It is off because a server
   * compresses the messages of many light publishers better together. Turn it on for a bulk
   * publisher behind a slow link (journal/design-alternatives.md).
   */
  public ClientOptions setCompressRuns(boolean compressRuns) {
    this.compressRuns = compressRuns;
    return this;
  }

  /**
   * Creates the threads that connect and run callbacks. Clients with the same factory share their
   * callback threads. Pass one virtual thread factory for thousands of clients in a JVM.
   */
  public ClientOptions setThreadFactory(ThreadFactory threadFactory) {
    this.threadFactory = threadFactory;
    return this;
  }

  static Thread createDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "meridel-client");
    thread.setDaemon(true);
    return thread;
  }

  private static Duration requirePositive(String name, Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0
        || timeout.compareTo(Duration.ofDays(3650)) > 0) {
      throw new IllegalArgumentException(name + " " + timeout + " is outside 1 ms..3650 days");
    }
    return timeout;
  }

  private static InetSocketAddress parseAddress(String address) {
    String expectation =
        "server address '" + address + "' must be HOST:PORT with a port in 1..65535";
    URI uri;
    try {
      uri = new URI("tcp://" + address.strip());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(expectation, e);
    }
    if (uri.getHost() == null
        || uri.getPort() < 1
        || uri.getPort() > 0xFFFF
        || !address.strip().equals(uri.getHost() + ":" + uri.getPort())) {
      throw new IllegalArgumentException(expectation);
    }
    return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
  }
}
