package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A subscription. After a connection is lost it resumes, at any server, after the last frame that
 * it received; frames that are still queued for the listener stay queued.
 */
public final class ClientSubscription implements AutoCloseable {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

  private final ExchangeTable table;
  private final Executor threads;
  private final SerialExecutor executor;
  private final SubscriptionListener listener;
  private final DeliveryDecoder decoder;
  private final BatchPrefetcher batches;
  private final long clusterId;
  private final boolean borrowMessages;
  private final String durableName;
  private final Receiver receiver;
  private final CursorWaitTimer waitTimer;
  private final RepeatedViewFilter views = new RepeatedViewFilter(this::dispatchView);
  private final CompletableFuture<Frontier> started = new CompletableFuture<>();
  private final AtomicInteger queuedEventCount = new AtomicInteger();
  private final AcknowledgementQueue acknowledgements =
      new AcknowledgementQueue(this::sendAcknowledgement);
  private volatile Frontier acknowledgedCursor = Frontier.EMPTY;

  /** False while {@link #acknowledgedCursor} is a start that the app has given. */
  private volatile boolean acknowledged;

  private volatile ServerFrame.@Nullable DurableAttached attachment;

  /** Set if another client has taken the durable subscription, or it needs an earlier start. */
  private volatile @Nullable MeridelException endingConflict;

  private volatile long id;
  private volatile boolean closed;
  private volatile Frontier processedCursor = Frontier.EMPTY;

  ClientSubscription(
      ExchangeTable table,
      Executor threads,
      CausalContext context,
      long clusterId,
      SubscriptionOptions options,
      SubscriptionListener listener) {
    this.table = table;
    this.threads = threads;
    this.executor = new SerialExecutor(threads);
    this.batches = new BatchPrefetcher(threads, BatchPrefetcher.MIN_QUEUED_COUNT);
    this.listener = listener;
    this.clusterId = clusterId;
    this.borrowMessages = options.borrowMessages;
    this.durableName = options.durableName;
    this.receiver = new Receiver(options);
    this.waitTimer =
        new CursorWaitTimer(
            executor,
            options.cursorTimeout,
            reason -> dispatchNotice(() -> listener.onWaiting(reason)),
            this::dispatchError);
    this.decoder = new DeliveryDecoder(clusterId, context, this::dispatchMessage);
  }

  /**
   * Returns a cursor that covers only events whose callbacks have returned. It advances by frames,
   * so it may trail {@link Message#getCursor}, and it also passes messages that do not match.
   */
  public Token getCursor() {
    return new Token(clusterId, processedCursor);
  }

  /** Returns why the server cannot start after the cursor yet, or nothing if it has. */
  public Optional<String> getWaitReason() {
    return waitTimer.getReason();
  }

  /**
   * Stores a durable subscription's cursor. The future completes once that is on the server's disk,
   * and on that of a second copy's server if one is reachable. It fails with {@code NOT_FOUND} if
   * the subscription was deleted, also if its name is in use again, and with {@code CONFLICT} if
   * another client has attached to it. Calls during one round trip share a request, so an app may
   * acknowledge each message.
   */
  public CompletableFuture<@Nullable Void> acknowledge(Token cursor) {
    if (durableName.isEmpty()) {
      throw new IllegalStateException("acknowledge requires a subscription with a durable name");
    }
    Frontier frontier = cursor.requireCluster(clusterId);
    MeridelException conflict = endingConflict;
    if (conflict != null) {
      return CompletableFuture.failedFuture(conflict);
    }
    // A join would grow forever, and an earlier cursor in place of a later one only repeats
    // messages.
    acknowledgedCursor = frontier;
    acknowledged = true;
    return acknowledgements.addCursor(frontier);
  }

  private CompletableFuture<@Nullable Void> sendAcknowledgement(Frontier frontier) {
    ServerFrame.DurableAttached attached = Objects.requireNonNull(attachment);
    return Request.sendWithoutResult(
        table,
        threads,
        requestId ->
            new ClientFrame.AcknowledgeDurable(
                requestId,
                durableName,
                attached.identity(),
                attached.filtersHash(),
                attached.skipped(),
                frontier));
  }

  /** Ends the subscription. A callback that is running completes. A durable cursor stays. */
  @Override
  public void close() {
    closed = true;
    acknowledgements.flush();
    table.cancel(id);
  }

  /** Passes the state to the listener before any other event, and continues after its cursor. */
  void startAfterState(RetainedRequest request, CausalContext context, Duration timeout) {
    synchronized (table) {
      receiver.receivedCursor = request.getCursor();
      receiver.stateCallback =
          () -> {
            listener.onState(request.decodeState(clusterId, context));
            processedCursor = request.getCursor();
            if (!closed && queuedEventCount.get() == 0) {
              listener.onDrained();
            }
          };
    }
    start(timeout);
  }

  Frontier getProcessedCursor() {
    return processedCursor;
  }

  /** Opens the subscription, and passes a refusal to the listener. */
  void startInBackground() {
    synchronized (table) {
      id = table.open(receiver);
    }
    CompletableFuture<?> unused =
        started.whenComplete(
            (cursor, error) -> {
              if (error instanceof MeridelException refusal) {
                executor.execute(() -> dispatchError(refusal));
              }
            });
  }

  void start(Duration timeout) {
    synchronized (table) {
      // Inside the monitor, so that the id is set before the first event is dispatched.
      id = table.open(receiver);
    }
    try {
      MeridelException.awaitResult(
          started,
          timeout,
          () ->
              "no server accepted the subscription within "
                  + timeout.toMillis()
                  + " ms"
                  + getWaitReason().map(reason -> ": " + reason).orElse(""));
    } catch (MeridelException e) {
      close();
      throw e;
    }
  }

  private void dispatchEvent(
      ServerFrame.SubscriptionEvent event, ByteBuffer frameBuffer, long receivedNanos) {
    long startedNanos = System.nanoTime();
    queuedEventCount.decrementAndGet();
    try {
      if (closed) {
        return;
      }
      if (event instanceof ServerFrame.BatchDelivery delivery) {
        views.flushDeferredView();
        decoder.decode(delivery, batches.openNext());
      } else if (event instanceof ServerFrame.FilteredDelivery delivery) {
        views.flushDeferredView();
        decoder.decode(delivery);
      } else if (event instanceof ServerFrame.ViewChange change) {
        views.acceptView(change);
      } else if (event instanceof ServerFrame.Lost lost) {
        listener.onLost(lost.range(), new Token(clusterId, lost.cursor()));
      } else if (event instanceof ServerFrame.Progress progress) {
        listener.onProgress(new Token(clusterId, progress.cursor()));
      }
      if (!closed) {
        processedCursor = event.computeCursorAfter();
        receiver.returnCredit(event, receivedNanos, startedNanos);
        if (queuedEventCount.get() == 0) {
          listener.onDrained();
        }
      }
    } catch (Throwable e) {
      ErrorCode code =
          e instanceof MalformedDataException
              ? ErrorCode.MALFORMED_FRAME
              : ErrorCode.INTERNAL_ERROR;
      dispatchError(new MeridelException(code, "processing a delivery failed: " + e, e));
    } finally {
      if (event instanceof ServerFrame.BatchDelivery) {
        batches.removeNext();
      }
      if (event.getAttachment() != null) {
        BufferPool.recycle(frameBuffer);
      }
    }
  }

  /** Runs a callback for a frame that consumes no credit. */
  private void dispatchNotice(Runnable callback) {
    try {
      if (!closed) {
        callback.run();
      }
    } catch (Throwable e) {
      dispatchError(new MeridelException(ErrorCode.INTERNAL_ERROR, "a listener failed: " + e, e));
    }
  }

  private boolean dispatchMessage(Message message) {
    if (!borrowMessages) {
      message.copyContent();
    }
    try {
      listener.onMessage(message);
    } finally {
      message.detach();
    }
    receiver.reportProgress();
    return !closed;
  }

  private void dispatchView(ServerFrame.ViewChange change) {
    listener.onView(
        new View(
            change.transitional(),
            Ids.format(change.viewId()),
            change.members(),
            change.partial(),
            new Token(clusterId, change.cursor())));
  }

  private void dispatchError(MeridelException error) {
    if (!closed) {
      close();
      listener.onError(error);
    }
  }

  /** The receiving side, which the table's monitor guards. */
  private final class Receiver implements Exchange {
    private final List<String> filters;
    private final boolean withViews;
    private final int windowBytes;
    private final @Nullable LongFunction<ClientFrame> scopedRequest;
    private ClientFrame.StartPosition start;
    private Frontier receivedCursor;
    private @Nullable Runnable stateCallback;
    private int unreturnedBytes;

    /** Only the listener's executor uses it. */
    private long progressReportedNanos = System.nanoTime();

    /** A server that must wait says so before it accepts the subscription. */
    private boolean waitAnnounced;

    private final LagEstimator lag = new LagEstimator(System.nanoTime());

    Receiver(SubscriptionOptions options) {
      filters = List.copyOf(options.filters);
      withViews = options.withViews;
      windowBytes = options.windowBytes;
      scopedRequest = options.scopedRequest;
      start = options.start;
      receivedCursor =
          options.cursor == null ? Frontier.EMPTY : options.cursor.requireCluster(clusterId);
      acknowledgedCursor = receivedCursor;
    }

    @Override
    public ClientFrame createOpeningFrame(long exchangeId) {
      waitAnnounced = false;
      unreturnedBytes = 0;
      if (scopedRequest != null) {
        return scopedRequest.apply(exchangeId);
      }
      ClientFrame.Subscribe request =
          new ClientFrame.Subscribe(
              exchangeId,
              filters,
              start,
              receivedCursor,
              withViews,
              durableName,
              durableName.isEmpty() ? Frontier.EMPTY : acknowledgedCursor,
              windowBytes - lag.getQueuedBytes());
      ServerFrame.DurableAttached attached = attachment;
      return attached == null
          ? request
          : new ClientFrame.ResumeDurable(
              request,
              attached.identity(),
              attached.attachmentNumber(),
              attached.skipped(),
              acknowledged);
    }

    @Override
    public void onUnavailable(String reason) {
      waitTimer.setReason(reason);
    }

    @Override
    public boolean dependsOnConnection() {
      return canMoveToCursor() && lag.getQueuedBytes() > windowBytes / 2;
    }

    @Override
    public boolean canMoveToCursor() {
      return durableName.isEmpty() && scopedRequest == null;
    }

    @Override
    public boolean onDisconnected() {
      return scopedRequest != null;
    }

    @Override
    public Optional<Frontier> getResumeCursor() {
      return Optional.of(receivedCursor);
    }

    @Override
    public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
      if (reply instanceof ServerFrame.DurableAttached attached) {
        attachment = attached;
        return false;
      }
      if (reply instanceof ServerFrame.Subscribed subscribed) {
        acceptStart(subscribed.cursor(), false);
        return false;
      }
      if (reply instanceof ServerFrame.SubscribedAfterGap subscribed) {
        acceptStart(subscribed.cursor(), true);
        return false;
      }
      if (reply instanceof ServerFrame.Waiting waiting) {
        waitTimer.setReason(waiting.reason());
        waitAnnounced = true;
        return false;
      }
      ServerFrame.SubscriptionEvent event =
          Exchange.requireType(reply, ServerFrame.SubscriptionEvent.class);
      receivedCursor = event.computeCursorAfter();
      if (event instanceof ServerFrame.BatchDelivery delivery) {
        batches.add(delivery.batch());
      }
      long receivedNanos = System.nanoTime();
      reportLag(
          lag.recordReceived(
              event.computeCostBytes(), LagEstimator.countMessages(event), receivedNanos));
      queuedEventCount.incrementAndGet();
      executor.execute(() -> dispatchEvent(event, frameBuffer, receivedNanos));
      return false;
    }

    private void acceptStart(Frontier cursor, boolean afterGap) {
      if (!waitAnnounced) {
        waitTimer.setReason("");
      }
      if (started.isDone()) {
        return;
      }
      acknowledged = start != ClientFrame.StartPosition.AFTER_CURSOR;
      start = ClientFrame.StartPosition.AFTER_CURSOR;
      receivedCursor = cursor;
      acknowledgedCursor = cursor;
      Runnable callback = stateCallback;
      if (callback == null) {
        processedCursor = cursor;
      } else {
        stateCallback = null;
        executor.execute(() -> dispatchNotice(callback));
      }
      if (afterGap) {
        executor.execute(() -> dispatchNotice(() -> listener.onGap(new Token(clusterId, cursor))));
      }
      started.complete(cursor);
    }

    @Override
    public void onFailure(MeridelException error) {
      if (error.getCode() == ErrorCode.CONFLICT) {
        endingConflict = error;
      }
      if (!started.completeExceptionally(error)) {
        executor.execute(() -> dispatchError(error));
      }
    }

    @Override
    public void onClientClosed() {
      closed = true;
      started.completeExceptionally(MeridelException.createClosed());
    }

    private void reportLag(int lagMillis) {
      if (lagMillis != LagEstimator.NO_REPORT) {
        table.send(
            lag.isPredicted()
                ? new ClientFrame.PredictedLag(id, lagMillis)
                : new ClientFrame.Lag(id, lagMillis));
      }
    }

    /**
     * Tells the server that a slow listener still reads, so that its history is kept. One frame can
     * take it longer than the server's stall timeout.
     */
    void reportProgress() {
      long nowNanos = System.nanoTime();
      if (nowNanos - progressReportedNanos < PROGRESS_INTERVAL_NANOS) {
        return;
      }
      progressReportedNanos = nowNanos;
      synchronized (table) {
        if (lag.getQueuedBytes() > windowBytes / 2) {
          table.send(new ClientFrame.Credit(id, 0));
        }
      }
    }

    void returnCredit(ServerFrame.SubscriptionEvent event, long receivedNanos, long startedNanos) {
      long nowNanos = System.nanoTime();
      int bytes = event.computeCostBytes();
      synchronized (table) {
        reportLag(
            lag.recordProcessed(
                bytes, LagEstimator.countMessages(event), receivedNanos, startedNanos, nowNanos));
        unreturnedBytes += bytes;
        if (unreturnedBytes >= windowBytes / 8) {
          table.send(new ClientFrame.Credit(id, unreturnedBytes));
          unreturnedBytes = 0;
        }
      }
    }
  }
}
