package io.meridel.client;

import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.InvalidMessageException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link ProducerState} to the client's connections: it starts sessions, passes in the
 * server's frames and schedules retries. A subclass decides how the app's messages become runs.
 *
 * @param <T> the representation of a run's messages
 */
abstract class RunSender<T extends RunBlock> {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_EAGER_RUNS = 2;

  /** How long messages collect between two writes, unless the sender {@link #isEager}. */
  static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  static final ProducerState.Refusal CLOSED =
      new ProducerState.Refusal("client_closed", "the client was closed");

  final ClientOptions options;

  /** Guards all mutable fields, the subclass's too. */
  final ReentrantLock lock = new ReentrantLock();

  @Nullable Connection connection;
  volatile long clusterId;
  boolean closed;

  /** When the server last made runs wait for admission. */
  long throttledAtNanos = System.nanoTime();

  private @Nullable ProducerId connectionProducer;
  private String unknownReason = "timeout";
  private boolean retryPending;
  private long retryAtNanos;
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private boolean retryAtSameServer;
  private boolean progressed;
  private boolean refreshPending;
  private long refreshedAtNanos;

  RunSender(ClientOptions options) {
    this.options = options;
  }

  abstract ProducerState<T> getState();

  /**
   * Returns the id that the next connection must have, before its binding to the user. It takes no
   * lock.
   */
  abstract ProducerId getProducer();

  /** Validates and enqueues a message, and blocks while the buffer is full. */
  abstract void publish(OutgoingMessage message, Consumer<PublishOutcome> callback);

  /** Adds a token to the context, without making earlier messages wait for it. */
  abstract void includeToken(Token token);

  /** Accepts messages again after a refusal. */
  abstract void resume();

  /**
   * Waits until every message has a final outcome that its callback has seen. On the callback
   * thread, those callbacks are only queued.
   */
  abstract boolean awaitOutcomes(Duration timeout) throws InterruptedException;

  /**
   * Passes a due frontier query to {@code querySink}, adds the runs to write after it to {@code
   * output}, and returns the nanoseconds until the next write.
   */
  abstract long pollTransmissions(
      int windowBytes,
      Consumer<ClientFrame> querySink,
      List<ProducerState.Transmission<? extends RunBlock>> output);

  /** Gives every message that has no outcome its last one. */
  abstract void close();

  /** Runs with the lock, before the server's first session. */
  abstract void changeServer(ServerFrame.Welcome welcome);

  /** Runs with the lock. */
  abstract void applyStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies);

  /** Runs with the lock. */
  abstract ProducerState.Retry applyRefusal(ServerFrame.Refused refused);

  /** Runs with the lock, at each tick. */
  abstract void reportTimeouts(long nowNanos);

  /** Returns the cluster that a server must belong to, or 0 before any is known. */
  final long getClusterId() {
    return clusterId;
  }

  final void onConnected(
      Connection newConnection, ProducerId producer, ServerFrame.Welcome welcome) {
    runLocked(
        () -> {
          connection = newConnection;
          connectionProducer = producer;
          clusterId = welcome.clusterId();
          changeServer(welcome);
          refreshServerFrontier(newConnection);
          if (!closed) {
            startSession();
          }
        });
  }

  final void onDisconnected() {
    runLocked(
        () -> {
          connection = null;
          retryPending = false;
          getState().endSession();
        });
  }

  final void onStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies) {
    runLocked(
        () -> {
          if (getState().isCurrentSession(stored.session())) {
            unknownReason = "timeout";
            retryDelayNanos = MIN_RETRY_NANOS;
            progressed = true;
            applyStored(stored, firstCopies);
          }
        });
  }

  final void onFrontier(ServerFrame.SessionFrontier answer) {
    runLocked(
        () -> {
          getState().onFrontier(answer);
          if (answer.session() == ProducerState.REFRESH_QUERY.session()) {
            refreshPending = false;
          } else {
            // A server that answers queries can still be unable to store the runs in flight.
            progressed |= getState().getInFlightRunCount() == 0;
            signalWriter();
          }
        });
  }

  final void onWaiting(ServerFrame.PublishWaiting waiting) {
    runLocked(
        () -> {
          progressed = true;
          if (waiting.windowBytes() > 0) {
            throttledAtNanos = System.nanoTime();
            getState().onThrottled(waiting.windowBytes());
          }
        });
  }

  final void onRefused(ServerFrame.Refused refused) {
    runLocked(
        () -> {
          ProducerState.Retry retry = applyRefusal(refused);
          if (retry != ProducerState.Retry.NONE) {
            unknownReason = refused.reason().getCode();
          }
          if (retry == ProducerState.Retry.AT_NEXT_SERVER) {
            scheduleRetry(false, 0);
          } else if (retry == ProducerState.Retry.AFTER_SPLIT) {
            scheduleRetry(true, 0);
          } else if (retry != ProducerState.Retry.NONE) {
            scheduleRetry(retry == ProducerState.Retry.AT_SAME_SERVER, retryDelayNanos);
            throttledAtNanos = retryAtSameServer ? System.nanoTime() : throttledAtNanos;
            retryDelayNanos = Math.min(MAX_RETRY_NANOS, 2 * retryDelayNanos);
          }
        });
  }

  /**
   * Runs timeouts and retries. Returns whether runs waited for the server with no news of them
   * since the last call.
   */
  final boolean advanceTime() {
    return callLocked(
        () -> {
          long nowNanos = System.nanoTime();
          reportTimeouts(nowNanos);
          if (retryPending && nowNanos - retryAtNanos >= 0 && !closed) {
            retry();
          }
          if (connection != null
              && !refreshPending
              && nowNanos - refreshedAtNanos >= REFRESH_INTERVAL_NANOS) {
            refreshServerFrontier(connection);
          }
          boolean stalled =
              (getState().getInFlightRunCount() > 0 || getState().isQueryPending()) && !progressed;
          progressed = false;
          return stalled;
        });
  }

  /** Describes the failure of a message's validation, or of its token's. */
  static ProducerState.Refusal describeInvalidMessage(IllegalArgumentException error) {
    String reason =
        error instanceof InvalidMessageException invalid
            ? invalid.getReason().getCode()
            : ErrorCode.WRONG_CLUSTER.getCode();
    return new ProducerState.Refusal(reason, String.valueOf(error.getMessage()));
  }

  static void checkTokenSize(Frontier token) {
    if (token.size() > ClientProtocol.MAX_TOKEN_ENTRIES) {
      throw new InvalidMessageException(
          RefusalReason.TOO_LARGE,
          "the token would enlarge the context beyond the limit of "
              + ClientProtocol.MAX_TOKEN_ENTRIES
              + " entries");
    }
  }

  /** Returns the reason of an unknown outcome while there is a connection. */
  final String getUnknownReason() {
    return unknownReason;
  }

  /** Returns whether so few runs await an outcome that the next must not wait for more messages. */
  final boolean isEager() {
    return getState().getInFlightRunCount() < MAX_EAGER_RUNS;
  }

  final void recordProgress() {
    progressed = true;
  }

  /** Starts a session after a server's refusal, unless a retry at this server will. */
  final void reopenSession() {
    if (connection != null && !getState().isSessionOpen() && !(retryPending && retryAtSameServer)) {
      scheduleRetry(true, 0);
    }
  }

  /** Starts a session at this server, on a new connection if the producer id has changed. */
  final void startSession() {
    retryPending = false;
    if (connection == null) {
      return;
    }
    if (getProducer().equals(connectionProducer)) {
      getState().startSession();
      signalWriter();
    } else {
      connection.close(ConnectionManager.PRODUCER_CHANGED);
    }
  }

  final void signalWriter() {
    if (connection != null) {
      connection.signalWriter();
    }
  }

  final void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  final <R> R callLocked(Supplier<R> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  private void scheduleRetry(boolean atSameServer, long delayNanos) {
    retryPending = true;
    retryAtSameServer = atSameServer;
    retryAtNanos = System.nanoTime() + delayNanos;
    if (delayNanos == 0) {
      retry();
    }
  }

  /** Waits for the outcomes of the runs before the refused one, which a new session would lose. */
  private void retry() {
    if (getState().getInFlightRunCount() > 0) {
      return;
    }
    if (options.servers.size() > 1 && !retryAtSameServer && connection != null) {
      retryPending = false;
      connection.close("the server refused messages: " + unknownReason);
    } else {
      startSession();
    }
  }

  private void refreshServerFrontier(Connection target) {
    refreshPending = true;
    refreshedAtNanos = System.nanoTime();
    target.send(ProducerState.REFRESH_QUERY);
  }
}
