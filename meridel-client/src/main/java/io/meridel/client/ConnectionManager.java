package io.meridel.client;

import io.meridel.client.protocol.FailbackTimer;
import io.meridel.client.protocol.FailureDetector;
import io.meridel.client.protocol.MoveCandidates;
import io.meridel.client.protocol.ReconnectBudget;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected to one of its servers. Its thread connects, and fails over when the
 * connection ends. It returns to the first server when that has recovered, so that clients stay
 * spread as they were configured, and leaves a server that advises it to.
 */
final class ConnectionManager {
  /** The reason of a close after which the next connection goes to the same server. */
  static final String PRODUCER_CHANGED = "the outbox continues under another producer id";

  private static final String RESPONSE_TIMEOUT = "timeout waiting for a response";
  private static final System.Logger LOGGER = System.getLogger(ConnectionManager.class.getName());
  private static final long MIN_RECONNECT_MILLIS = 20;
  private static final long MAX_RECONNECT_MILLIS = 500;
  private static final long STABLE_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Set<ErrorCode> CONFIGURATION_ERRORS =
      EnumSet.of(
          ErrorCode.AUTHENTICATION_FAILED,
          ErrorCode.NOT_AUTHORIZED,
          ErrorCode.UNSUPPORTED_VERSION,
          ErrorCode.WRONG_CLUSTER,
          ErrorCode.MALFORMED_FRAME);

  private final ClientOptions options;

  private final RunSender<?> pipeline;
  private final ExchangeTable exchanges;
  private final FailureDetector detector;
  private final FailbackTimer failbackTimer = new FailbackTimer(new SplittableRandom());
  private final List<ServerAddress> addresses;
  private final MoveProbe moveProbe;
  private final CompletableFuture<ServerFrame.Welcome> firstWelcome = new CompletableFuture<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Map<String, String> lastErrors = new ConcurrentHashMap<>();
  private volatile ServerFrame.@Nullable Welcome welcome;

  /**
   * Whether {@link #start} has returned without a connection, so that only the log shows errors.
   */
  private volatile boolean returnedOffline;

  private @Nullable Connection connection;
  private boolean established;
  private long connectedNanos;

  /** The successive connections that ended because their server declined an exchange. */
  private long declinedCount;

  /** How long the present server has been unable to serve some subscription. */
  private long unservedMillis;

  private volatile boolean atFirstServer;
  private MoveCandidates<ServerAddress> moveCandidates = new MoveCandidates<>(List.of());

  /** The server of the next connection, if the client has closed the last one to move there. */
  private volatile @Nullable ServerAddress moveTarget;

  ConnectionManager(ClientOptions options, RunSender<?> pipeline, ExchangeTable exchanges) {

    this.options = options;

    this.pipeline = pipeline;
    this.exchanges = exchanges;
    Executor lookupThreads = CallbackExecutors.createExecutor(options.threadFactory);
    this.addresses =
        options.servers.stream()
            .map(listed -> new ServerAddress(listed, InetAddress::getAllByName, lookupThreads))
            .toList();
    this.moveProbe = new MoveProbe(options);
    this.detector = new FailureDetector(options.failoverTimeout.toMillis(), options.servers.size());
  }

  /** Starts the thread and waits for the first connection. */
  void start() {
    addresses.stream().skip(1).forEach(ServerAddress::startRenewal);
    options.threadFactory.newThread(this::runConnections).start();
    try {
      awaitFirstWelcome();
    } catch (MeridelException e) {
      if (options.outbox != null && e.getCode() == ErrorCode.WRONG_CLUSTER) {
        throw new MeridelException(
            e.getCode(),
            "wrong_cluster: %s belongs to another cluster. %s"
                .formatted(options.outbox, e.getMessage()),
            e);
      }
      if (options.outbox == null || e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      returnedOffline = true;
      LOGGER.log(System.Logger.Level.WARNING, "{0}; messages wait in the outbox", e.getMessage());
    }
  }

  private ServerFrame.Welcome awaitFirstWelcome() {
    return MeridelException.awaitResult(
        firstWelcome,
        options.connectTimeout,
        () ->
            "no server accepted a connection within "
                + options.connectTimeout.toMillis()
                + " ms"
                + (lastErrors.isEmpty() ? "" : ": " + new TreeMap<>(lastErrors)));
  }

  /** Returns the handshake reply of the present or last server, and waits for the first. */
  ServerFrame.Welcome getWelcome() {
    ServerFrame.Welcome last = welcome;
    return last != null ? last : awaitFirstWelcome();
  }

  synchronized boolean isConnected() {
    return established;
  }

  void advanceTime(long elapsedMillis) {
    boolean stalled = pipeline.advanceTime();
    boolean active = stalled || !exchanges.isEmpty();
    exchanges.advanceTime(elapsedMillis);
    String unavailableReason = exchanges.getUnavailableReason();
    searchForHistory(elapsedMillis);
    synchronized (this) {
      if (connection == null) {
        return;
      }
      // If every server declines one subscription, each connection still lasts long enough to
      // publish.
      if (unavailableReason != null
          && established
          && System.nanoTime() - connectedNanos >= STABLE_CONNECTION_NANOS / 2) {
        connection.close(unavailableReason);
        return;
      }
      if (established && System.nanoTime() - connectedNanos >= STABLE_CONNECTION_NANOS) {
        declinedCount = 0;
      }
      if (established && atFirstServer) {
        failbackTimer.advanceAtFirstServer(elapsedMillis);
      } else if (established && failbackTimer.advanceAtOtherServer(elapsedMillis)) {
        startMove(connection, addresses.get(0), false);
      }
      moveCandidates.advanceTime(elapsedMillis);
      FailureDetector.Action action =
          established
              ? detector.advance(elapsedMillis, connection.pollReceivedInput(), stalled, active)
              : detector.advanceHandshake(elapsedMillis);
      if (action == FailureDetector.Action.PING) {
        connection.send(new ClientFrame.Ping());
      } else if (action == FailureDetector.Action.DISCONNECT) {
        connection.close(
            stalled && established ? "timeout waiting for an acknowledgement" : RESPONSE_TIMEOUT);
      }
    }
  }

  synchronized void close() {
    closed.countDown();
    moveProbe.cancelProbe();
    if (connection != null) {
      connection.close("the client was closed");
    }
  }

  private synchronized void followMoveAdvice(Connection source) {
    moveCandidates
        .pollCandidate(moveProbe.isProbing())
        .ifPresent(target -> startMove(source, target, false));
  }

  /**
   * Probes the other servers while a subscription gets no events here. They may trim its cursor
   * before this one has delivered it.
   */
  private void searchForHistory(long elapsedMillis) {
    boolean suspended = exchanges.hasSuspendedSearch();
    boolean unserved = suspended || exchanges.hasWaitingSubscription();
    Connection current;
    ServerAddress target;
    synchronized (this) {
      unservedMillis = unserved && established ? unservedMillis + elapsedMillis : 0;
      current = connection;
      target =
          moveCandidates.pollUrgentCandidate(moveProbe.isProbing(), unservedMillis).orElse(null);
    }
    if (current == null || target == null) {
      return;
    }
    if (!suspended) {
      startMove(current, target, true);
    } else if (exchanges.needsAnswerFrom(target.toString())) {
      moveProbe.startProbe(target, createHello(), List::of, () -> completeMove(current, target));
    }
  }

  private void startMove(Connection current, ServerAddress target, boolean waiting) {
    String currentServer = getWelcome().server();
    moveProbe.startProbe(
        target,
        createHello(),
        () -> MoveProbe.createRequests(currentServer, exchanges.listResumeCursors(), waiting),
        () -> completeMove(current, target));
  }

  /** Prefers a moment without outstanding sends, which would be stored twice. */
  private void completeMove(Connection current, ServerAddress target) {
    try {
      pipeline.awaitOutcomes(options.failoverTimeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    }
    boolean repeatable = exchanges.isRepeatable();
    synchronized (this) {
      if (repeatable && current.equals(connection)) {
        moveTarget = target;
        if (target.equals(addresses.get(0))) {
          failbackTimer.recordReturn();
        }
        current.close("the client moves to " + target);
      }
    }
  }

  /** Returns whether a server remains that has not declined an exchange, and counts this one. */
  private synchronized boolean tryNextServer() {
    return ++declinedCount < addresses.size();
  }

  private void runConnections() {
    List<ServerAddress> servers = new ArrayList<>(addresses);
    int serverCount = servers.size();
    if (!options.orderedFailover) {
      Collections.shuffle(servers.subList(1, serverCount));
    }
    ReconnectBudget budget = new ReconnectBudget(serverCount);
    int shortConnectionCount = 0;
    long delayMillis = MIN_RECONNECT_MILLIS;
    for (int index = 0; closed.getCount() > 0; index = selectNextIndex(servers, index)) {
      atFirstServer = index == 0;
      resetMoveCandidates(servers, servers.get(index));
      long startNanos = System.nanoTime();
      boolean accepted = runConnection(servers.get(index));
      while (lastErrors.remove(servers.get(index).toString(), PRODUCER_CHANGED)) {
        accepted = runConnection(servers.get(index));
      }
      if (accepted
          && awaitClosed(budget.chargeAttempt(TimeUnit.NANOSECONDS.toMillis(System.nanoTime())))) {
        return;
      }
      if (System.nanoTime() - startNanos >= STABLE_CONNECTION_NANOS) {
        shortConnectionCount = 0;
        delayMillis = MIN_RECONNECT_MILLIS;
      } else if (++shortConnectionCount % serverCount == 0) {
        // Jitter keeps the clients of a restarted server from arriving together.
        long jitteredMillis = new SplittableRandom().nextLong(delayMillis / 2, delayMillis);
        if (awaitClosed(jitteredMillis)) {
          return;
        }
        delayMillis = Math.min(MAX_RECONNECT_MILLIS, 2 * delayMillis);
      }
    }
  }

  private int selectNextIndex(List<ServerAddress> servers, int index) {
    ServerAddress target = moveTarget;
    moveTarget = null;
    return target == null ? (index + 1) % servers.size() : servers.indexOf(target);
  }

  private synchronized void resetMoveCandidates(
      List<ServerAddress> servers, ServerAddress current) {
    moveCandidates =
        new MoveCandidates<>(servers.stream().filter(server -> !server.equals(current)).toList());
  }

  /** Only {@link #close} ends the connection thread, so an interrupt just shortens the wait. */
  private boolean awaitClosed(long millis) {
    try {
      return closed.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      return false;
    }
  }

  /** Returns whether the server accepted the connection. */
  private boolean runConnection(ServerAddress listed) {
    String server = listed.toString();
    Connection attempt = null;
    ConnectionDriver driver = null;
    try {
      InetSocketAddress address = listed.resolve();
      attempt = new Connection();
      setConnection(attempt, false);
      ClientFrame.Hello hello = createHello();
      ServerFrame.Welcome reply = attempt.open(address, options.sslEngineFactory, hello);
      welcome = reply;
      setConnection(attempt, true);
      driver = startDriver(attempt, address, reply);
      exchanges.onConnected(attempt, server);
      pipeline.onConnected(attempt, hello.producer(), reply);
      firstWelcome.complete(reply);
      throw driver.awaitEnd();
    } catch (Throwable e) {
      if (driver == null) {
        listed.recordFailure();
      }
      Throwable cause = e.getCause() instanceof CertificateException rejection ? rejection : e;
      String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      String reason = attempt == null ? message : attempt.close(message);
      ErrorCode code = classifyError(e);
      if (CONFIGURATION_ERRORS.contains(code)) {
        firstWelcome.completeExceptionally(new MeridelException(code, server + ": " + reason, e));
      }
      boolean repeated = reason.equals(lastErrors.put(server, reason));
      boolean needsOperator =
          code != ErrorCode.UNAVAILABLE && (welcome != null || returnedOffline) && !repeated;
      LOGGER.log(
          needsOperator ? System.Logger.Level.WARNING : System.Logger.Level.DEBUG,
          "connection to {0} ended: {1}",
          server,
          reason);
    }
    // An interrupt must not close the next connection.
    Thread.interrupted();
    setConnection(null, false);
    if (driver != null) {
      // The outcome of a later session recycles buffers that this driver may still be reading.
      Throwable unused = driver.awaitEnd();
      pipeline.onDisconnected();
      exchanges.onDisconnected();
    }
    if (attempt != null) {
      attempt.recycleReadBuffer();
    }
    return driver != null;
  }

  private ClientFrame.Hello createHello() {
    return new ClientFrame.Hello(
        ClientProtocol.VERSION,
        pipeline.getClusterId(),
        pipeline.getProducer(),
        options.user,
        options.password);
  }

  private ConnectionDriver startDriver(
      Connection source, InetSocketAddress address, ServerFrame.Welcome reply) throws IOException {
    List<FirstCopy> firstCopies = new ArrayList<>();
    ConnectionDriver driver =
        new ConnectionDriver(
            source,
            pipeline,
            reply.publishWindowBytes(),
            options.compressRuns,
            received -> handleFrame(source, address, firstCopies, received));
    driver.start();
    return driver;
  }

  /**
   * Runs on the selector thread of {@code source}. {@code firstCopies} collects for the next
   * outcome.
   */
  private void handleFrame(
      Connection source,
      InetSocketAddress address,
      List<FirstCopy> firstCopies,
      FrameReader.ReceivedFrame received)
      throws IOException {
    ServerFrame frame = received.frame();
    ByteBuffer buffer = received.buffer();
    if (frame.getAttachment() == null) {
      BufferPool.recycle(buffer);
    }
    if (frame instanceof ServerFrame.Stored stored) {
      pipeline.onStored(stored, List.copyOf(firstCopies));
      firstCopies.clear();
    } else if (frame instanceof ServerFrame.FirstCopyFound found) {
      firstCopies.add(found.copy());
    } else if (frame instanceof ServerFrame.SessionFrontier answer) {
      pipeline.onFrontier(answer);
    } else if (frame instanceof ServerFrame.PublishWaiting waiting) {
      pipeline.onWaiting(waiting);
    } else if (frame instanceof ServerFrame.Refused refused) {
      pipeline.onRefused(refused);
    } else if (frame instanceof ServerFrame.Waiting advice
        && advice.id() == ClientProtocol.MOVE_ADVICE_ID) {
      if (!exchanges.isMoveBlocked()) {
        followMoveAdvice(source);
      }
    } else if (frame instanceof ServerFrame.Reply reply) {
      exchanges.onReply(reply, buffer);
      String reason =
          reply instanceof ServerFrame.Failure ? exchanges.getUnavailableReason() : null;
      if (reason != null && exchanges.isRepeatable() && tryNextServer()) {
        throw new IOException(reason);
      }
    } else if (frame instanceof ServerFrame.StripeOffer offer) {
      Stripe stripe = source.createStripe(offer.index());
      Runnable reader =
          () -> stripe.runReader(address, options.sslEngineFactory, createHello(), offer.key());
      options.threadFactory.newThread(reader).start();
    }
  }

  private synchronized void setConnection(
      @Nullable Connection newConnection, boolean nowEstablished) {
    connection = newConnection;
    established = nowEstablished;
    connectedNanos = System.nanoTime();
    detector.restart();
    if (closed.getCount() == 0) {
      close();
    }
  }

  private static ErrorCode classifyError(Throwable error) {
    if (error instanceof MeridelException failure) {
      return failure.getCode();
    }
    if (error instanceof SSLHandshakeException
        && error.getCause() instanceof CertificateException) {
      return ErrorCode.AUTHENTICATION_FAILED;
    }
    if (error instanceof MalformedDataException) {
      return ErrorCode.MALFORMED_FRAME;
    }
    return error instanceof IOException ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL_ERROR;
  }
}
