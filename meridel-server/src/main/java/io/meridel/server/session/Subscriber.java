package io.meridel.server.session;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Subscription;
import io.meridel.server.security.Permissions;
import io.meridel.services.durable.SessionPins;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client subscription: passes deliveries to a protocol's sink as fast as that takes them. All
 * calls and callbacks are on one executor.
 *
 * <p>A subscriber that stalls while the server is short of delivery memory gives up its queue, and
 * reads the same messages from its cursor when its sink is ready again.
 */
public final class Subscriber {
  static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final long STALL_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_BYTES_PER_DRAIN = 1 << 20;

  private final SessionServices services;
  private final EventExecutor executor;
  private final Sink sink;
  private final String durableName;
  private final boolean withViews;
  private final SubscriptionLag lag;

  /** Null for a durable subscription, whose copy keeps its messages. */
  private final @Nullable CursorLease lease;

  private long cursorBytes;
  private long chargedBytes;
  private List<SubjectFilter> filters;
  private @Nullable Feed feed;
  private @Nullable Frontier cursor;
  private long lastOutputNanos = System.nanoTime();
  private boolean stallCheckScheduled;
  private boolean progressPending;
  private boolean progressScheduled;

  /** Whether the node's thread is the queue's consumer for the moment. */
  private boolean unloading;

  private boolean closed;

  /** The id by which the node lists it to its site peers. Only the node's thread uses it. */
  private long attachedId = Ids.NONE;

  /** A protocol's end of a subscription. */
  public interface Sink {
    /** Returns whether it takes more. When that becomes true, it calls {@link #resume}. */
    boolean isReady();

    /** Returns whether it takes {@code next} now. Otherwise it calls {@link #resume} later. */
    default boolean isReadyFor(Delivery next) {
      return isReady();
    }

    /**
     * Borrows a delivery. {@code Opened}, {@code Waiting} and {@code Failure} do not wait for
     * {@link #isReady}.
     */
    void accept(Delivery delivery);

    /** Names the client for operators. Any thread may call it. */
    String describeClient();

    /** Returns whether its deliveries wait for writes of a persistent session. Thread-safe. */
    default boolean requiresRecords() {
      return false;
    }

    /** Names the spill files of its session, or returns an empty string. Thread-safe. */
    default String getPinName() {
      return "";
    }

    /** Returns whether it never calls {@link #setFilters}. */
    default boolean hasFixedFilters() {
      return false;
    }

    /** Returns a thread-safe test that the subjects of its matches must also pass, or null. */
    default @Nullable Predicate<SubjectLevels> getSelector() {
      return null;
    }

    /** Returns an id that the subscription has at every server, or {@link Ids#NONE}. */
    default long getSubscriberId() {
      return Ids.NONE;
    }

    /** Returns for how long a client that must send pings has sent nothing. Thread-safe. */
    default long getSilenceMillis() {
      return 0;
    }
  }

  /**
   * Opens a subscription, or throws a {@link SessionException} if a limit forbids it.
   *
   * @param filters results of {@link #parseFilter}. With none the sink gets whole batches, and
   *     otherwise selections.
   */
  public Subscriber(
      SessionServices services,
      EventExecutor executor,
      Subscription.Start start,
      List<SubjectFilter> filters,
      boolean withViews,
      Sink sink) {
    this(services, executor, "", filters, withViews, sink);
    open(start);
  }

  /** Reserves a subscription within the limits. It reads nothing until {@link #open}. */
  Subscriber(
      SessionServices services,
      EventExecutor executor,
      String durableName,
      List<SubjectFilter> filters,
      boolean withViews,
      Sink sink) {
    this.services = services;
    this.executor = executor;
    this.sink = sink;
    this.durableName = durableName;
    this.withViews = withViews;
    this.filters = List.of();
    this.lag =
        new SubscriptionLag(
            sink::describeClient,
            sink::getSilenceMillis,
            SessionPins.isPinName(durableName) ? "" : durableName);
    this.lease =
        durableName.isEmpty() || SessionPins.isPinName(durableName)
            ? new CursorLease(services, executor, sink, this::findLaggingCursor)
            : null;
    services.subscriptions.acquire(1);
    try {
      setFilters(filters);
    } catch (SessionException e) {
      services.subscriptions.release(1);
      throw e;
    }
  }

  /**
   * Opens a subscription without views that also reads the spill files of {@code pinName}, unless
   * that is empty.
   */
  public static Subscriber openPinned(
      SessionServices services,
      EventExecutor executor,
      String pinName,
      Subscription.Start start,
      List<SubjectFilter> filters,
      Sink sink) {
    Subscriber subscriber = new Subscriber(services, executor, pinName, filters, false, sink);
    subscriber.open(start);
    return subscriber;
  }

  void open(Subscription.Start start) {
    if (start instanceof Subscription.Start.After after) {
      try {
        SessionException.checkLimit(
            "cursor entries", after.cursor().size(), SessionConfig.MAX_TOKEN_ENTRIES);
        cursorBytes = RequestBytes.estimateCursor(after.cursor());
        services.requestBytes.acquire(cursorBytes);
        chargedBytes += cursorBytes;
      } catch (SessionException e) {
        close();
        throw e;
      }
    }
    lag.setStart(start);
    services.subscriptionLags.add(lag);
    attach(start);
  }

  /** Parses and authorizes a filter, or throws a {@link SessionException} that names the cause. */
  public static SubjectFilter parseFilter(
      String text, SessionConfig config, Permissions permissions) {
    SessionException.checkLimit(
        "characters in a filter", text.length(), config.messageLimits().maxSubjectBytes());
    SessionException.checkLimit(
        "levels in a filter", RequestBytes.countLevels(text), SessionConfig.MAX_FILTER_LEVELS);
    SubjectFilter filter;
    try {
      filter = SubjectFilter.parse(text);
    } catch (IllegalArgumentException e) {
      throw new SessionException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    if (!permissions.canSubscribe(text)) {
      throw new SessionException(ErrorCode.NOT_AUTHORIZED, "no permission to subscribe to " + text);
    }
    return filter;
  }

  /** Parses and authorizes the filters of one request. None mean all subjects. */
  public static List<SubjectFilter> parseFilters(
      List<String> texts, SessionConfig config, Permissions permissions) {
    SessionException.checkLimit(
        "filters in a request", texts.size(), SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION);
    return (texts.isEmpty() ? List.of("#") : texts)
        .stream().map(text -> parseFilter(text, config, permissions)).toList();
  }

  /**
   * Replaces one or more filters by one or more others. They apply to every message that the server
   * delivers after this call; selections that are already queued still arrive.
   */
  public void setFilters(List<SubjectFilter> newFilters) {
    SessionException.checkLimit(
        "filters in a subscription", newFilters.size(), SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION);
    services.filters.acquire(newFilters.size() - filters.size());
    long byteCount = cursorBytes + RequestBytes.estimateFilters(newFilters);
    try {
      services.requestBytes.acquire(byteCount - chargedBytes);
    } catch (SessionException e) {
      services.filters.release(newFilters.size() - filters.size());
      throw e;
    }
    chargedBytes = byteCount;
    filters = List.copyOf(newFilters);
    lag.setFilters(filters);
    if (feed != null) {
      feed.filters = filters;
      feed.changeListener.run();
    }
  }

  /** Returns the cursor after what the sink has taken, or null before {@code Opened}. */
  public @Nullable Frontier getCursor() {
    return cursor;
  }

  public boolean hasQueuedDeliveries() {
    return feed != null && feed.queue.peek() != null;
  }

  /** Continues in a later task, after the sink became ready. */
  public void resume() {
    if (feed != null) {
      if (feed.queue.isPaused() && !unloading && sink.isReady()) {
        feed.queue.setPaused(false);
      }
      if (feed.queue.peek() != null) {
        feed.queue.scheduleDrain();
      }
    } else if (!closed && cursor != null && sink.isReady()) {
      attach(new Subscription.Start.After(cursor));
    }
  }

  /** Notes that the client has processed something, although the sink may not be ready yet. */
  public void recordProgress() {
    if (lease != null) {
      lease.recordProgress();
    }
  }

  /** Notes that a delivery waited {@code millis} after the sink took it. */
  void reportLag(int millis) {
    lag.recordClientLag(millis, System.currentTimeMillis());
    reportPredictedLag(millis);
  }

  /** Paces merges by a lag that the status does not show. */
  void reportPredictedLag(int millis) {
    recordProgress();
    if (feed != null) {
      services.hub.reportLag(feed, millis);
    }
  }

  public void close() {
    if (!closed) {
      closed = true;
      detach();
      if (lease != null) {
        lease.releaseLease();
        services.getLoop().execute(this::detachFromNode);
      }
      services.subscriptionLags.remove(lag);
      services.filters.release(filters.size());
      services.requestBytes.release(chargedBytes);
      services.subscriptions.release(1);
    }
  }

  private void attach(Subscription.Start start) {
    feed =
        new Feed(
            new DeliveryQueue(
                services.deliveryBytes, services.historyBytes, executor, this::drainQueue),
            durableName,
            filters,
            withViews);
    feed.fixedFilters = sink.hasFixedFilters();
    feed.selector = sink.getSelector();
    long subscriberId = sink.getSubscriberId();
    // The history floor may be just behind the start.
    services.hub.openFeed(
        feed,
        start,
        startCursor -> {
          if (lease != null && !(start instanceof Subscription.Start.Latest)) {
            lease.renewAtNode(services.getLoop().getNode(), startCursor);
          }
          if (lease != null
              && attachedId == Ids.NONE
              && subscriberId != Ids.NONE
              && services.getLoop().getNode().attachSubscriber(subscriberId, startCursor)) {
            attachedId = subscriberId;
          }
        });
  }

  private void detachFromNode() {
    if (attachedId != Ids.NONE) {
      services.getLoop().getNode().detachSubscriber(attachedId);
    }
  }

  private @Nullable Frontier findLaggingCursor() {
    boolean lagging =
        feed == null
            || (hasQueuedDeliveries() && !sink.isReady())
            || lag.computeLagMillis(System.currentTimeMillis())
                > NodeStatus.LatencyStatus.LIMIT_MILLIS;
    return lagging && !closed ? cursor : null;
  }

  private void detach() {
    if (feed != null) {
      services.hub.closeFeed(feed);
      feed = null;
    }
  }

  private void drainQueue() {
    long drainedBytes = 0;
    while (feed != null && !unloading) {
      Delivery next = feed.queue.peek();
      if (next == null) {
        return;
      }
      if (!(next instanceof Delivery.Opened
          || next instanceof Delivery.Waiting
          || next instanceof Delivery.Failure
          || sink.isReadyFor(next))) {
        lag.recordBlocked(next, System.currentTimeMillis());
        scheduleStallCheck();
        if (lease != null) {
          lease.recordBlocked();
        }
        return;
      }
      if (drainedBytes >= MAX_BYTES_PER_DRAIN) {
        feed.queue.scheduleDrain();
        return;
      }
      feed.queue.poll();
      lag.recordTaken(next, System.currentTimeMillis());
      drainedBytes += next.computeBytes();
      try {
        process(next);
      } catch (MalformedDataException e) {
        process(Delivery.Failure.createUndecodable(e));
      } finally {
        next.release();
      }
    }
  }

  private void process(Delivery delivery) {
    switch (delivery) {
      case Delivery.Opened opened -> {
        if (cursor == null) {
          emit(delivery, opened.cursor());
        }
      }
      case Delivery.WholeBatch batch when !filters.isEmpty() -> select(batch);
      case Delivery.WholeBatch batch -> emit(delivery, Delivery.computeCursorAfter(batch.range()));
      case Delivery.Selection selection ->
          emit(delivery, Delivery.computeCursorAfter(selection.range()));
      case Delivery.View view -> emit(delivery, view.change().cursor());
      case Delivery.Lost lost -> emit(delivery, lost.loss().cursor());
      case Delivery.Progress progress -> emit(delivery, progress.cursor());
      case Delivery.Waiting _ -> sink.accept(delivery);
      case Delivery.Failure _ -> {
        close();
        sink.accept(delivery);
      }
    }
  }

  private void select(Delivery.WholeBatch batch) {
    List<Delivery.Message> messages = new ArrayList<>();
    BatchScanner scanner = new BatchScanner(batch);
    Predicate<SubjectLevels> selector = sink.getSelector();
    SubjectLevels subject = new SubjectLevels();
    while (scanner.advance()) {
      if (scanner.matchesAny(filters)
          && (selector == null || selector.test(scanner.readLevels(subject)))) {
        messages.add(scanner.copyMessage());
      }
    }
    Frontier cursorAfter = Delivery.computeCursorAfter(batch.range());
    if (!messages.isEmpty()) {
      emit(new Delivery.Selection(batch.range(), batch.batch().header(), messages), cursorAfter);
    } else if (System.nanoTime() - lastOutputNanos >= PROGRESS_INTERVAL_NANOS) {
      emit(new Delivery.Progress(cursorAfter), cursorAfter);
    } else {
      cursor = cursorAfter;
      recordProgress();
      scheduleProgress();
    }
  }

  /**
   * Reports a cursor that has passed only unmatched messages, unless another delivery does so
   * first.
   */
  private void scheduleProgress() {
    progressPending = true;
    if (progressScheduled) {
      return;
    }
    progressScheduled = true;
    var _ =
        executor.schedule(
            () -> {
              progressScheduled = false;
              if (progressPending && !closed && cursor != null) {
                emit(new Delivery.Progress(cursor), cursor);
              }
            },
            PROGRESS_INTERVAL_NANOS,
            TimeUnit.NANOSECONDS);
  }

  private void emit(Delivery delivery, Frontier cursorAfter) {
    cursor = cursorAfter;
    progressPending = false;
    lastOutputNanos = System.nanoTime();
    recordProgress();
    sink.accept(delivery);
  }

  private void scheduleStallCheck() {
    if (stallCheckScheduled) {
      return;
    }
    stallCheckScheduled = true;
    long outputNanos = lastOutputNanos;
    var _ =
        executor.schedule(
            () -> {
              stallCheckScheduled = false;
              if (outputNanos != lastOutputNanos || sink.isReady() || !tryFreeQueue()) {
                resume();
              }
            },
            STALL_TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Returns whether a stalled subscriber has given up its queue. A cursor does not say which views
   * were shown, so one with views keeps its reader and its events, and frees only their batches.
   */
  private boolean tryFreeQueue() {
    if (!withViews && services.deliveryBytes.isHalfUsed()) {
      detach();
    } else if (withViews
        && feed != null
        && !unloading
        && services.historyBytes.isHalfUsed()
        && feed.queue.hasHistory()) {
      unloading = true;
      feed.queue.setPaused(true);
      services.hub.unloadFeed(
          feed,
          () ->
              Tasks.post(
                  executor,
                  () -> {
                    unloading = false;
                    resume();
                  }));
    }
    return feed == null || unloading;
  }
}
