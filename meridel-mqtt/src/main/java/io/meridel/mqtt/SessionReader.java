package io.meridel.mqtt;

import io.meridel.mqtt.ExchangeWindow.Exchange;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.Subscription.Start;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.CursorLease;
import io.meridel.server.session.Delivery;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Subscriber;
import io.meridel.services.durable.SessionPins;
import io.meridel.services.session.ReadPosition.RemovedFilters;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.SubjectFilter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log for one connection. All filters of a session share one {@link Subscriber}, which
 * gives it one causal order and one cursor.
 *
 * <p>Servers order concurrent messages differently. So a resumed session first reads only for the
 * messages of its unfinished exchanges, and then continues after all that it had sent.
 */
final class SessionReader implements Subscriber.Sink {
  private static final String TRIMMED_HISTORY = "trimmed history";
  private static final TopicSubscriptions.Match NO_MATCH =
      new TopicSubscriptions.Match(0, false, List.of());

  /** The session's end of the reader. */
  interface Listener {
    boolean isOwnMessage(long stream, MessageId id);

    /** {@code cause} is a {@link SessionException} or an {@link MqttException}. */
    void onReadFailure(RuntimeException cause);
  }

  private final SessionServices services;
  private final ClientChannel client;
  private final boolean propertiesEnabled;
  private final UnsentMemory memory;
  private final EventLoop executor;
  private final SessionRecorder recorder;
  private final ExchangeWindow window;
  private final OutboundFlow flow;
  private final Listener listener;
  private final List<Runnable> positionWaiters = new ArrayList<>();

  /** Covers the unsent messages, which precede the subscriber's cursor and may be read again. */
  private final CursorLease lease;

  private final RetainedSender retained;
  private final LossReports losses = new LossReports();
  private final HiddenProgress hiddenProgress;
  private final ReaderQueries queries;
  private final ExchangeRereader rereader;

  private TopicSubscriptions subscriptions = new TopicSubscriptions();

  /** Where reading continues while {@code subscriber} is null or {@code rereading}. */
  private Start start = new Start.Latest();

  private @Nullable Subscriber subscriber;
  private boolean rereading;
  private boolean progressEnabled;

  /** Whether the client has asked for cursors, and has none since. */
  private boolean progressDue;

  /** See {@link io.meridel.services.session.ReadPosition#generation}. */
  private long positionGeneration = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  /** Whether the session is or was stored. */
  private boolean mayHavePin;

  private volatile String pinName = "";
  private volatile boolean requiresRecords;
  private boolean failed;
  private boolean closed;
  private int awaitedPositionCount;
  private int pendingResolutionCount;
  private int pendingStartCount;

  /** Whether the client has chosen its position, and so reads history in place of the state. */
  private boolean positionRequested;

  /** Whether the subscriber was closed to save memory, and opens when the client takes more. */
  private boolean suspended;

  SessionReader(
      MqttServer server,
      PacketWriter writer,
      SessionRecorder recorder,
      ConnectRequest request,
      Listener listener) {
    this.services = server.services;
    this.client = writer.getClient();
    this.propertiesEnabled = request.propertiesEnabled();
    this.memory = server.unsentMemory;
    this.executor = writer.getClient().getChannel().eventLoop();
    this.recorder = recorder;
    this.mayHavePin = recorder.isPersistent();
    this.listener = listener;
    this.hiddenProgress = new HiddenProgress(request.keepAliveSeconds(), System.nanoTime());
    this.lease = new CursorLease(services, executor, this, this::findLaggingCursor);
    this.window = new ExchangeWindow(server.exchangeBytes, recorder.isPersistent());
    this.flow =
        new OutboundFlow(writer, recorder, memory, window, losses, request, this::resumeIfOpen);
    this.retained = new RetainedSender(server, executor, flow, listener, this::resumeIfOpen);
    this.queries = new ReaderQueries(services.getLoop(), executor, recorder);
    this.rereader = new ExchangeRereader(services.getConfig().clusterId(), flow);
  }

  void restore(StoredSession stored, TopicSubscriptions storedSubscriptions) {
    mayHavePin = true;
    subscriptions = storedSubscriptions;
    requiresRecords = recorder.isPersistent() && subscriptions.hasQos2();
    positionGeneration = stored.positionGeneration();
    start = stored.position().toStart();
    stored.position().losses().forEach(losses::add);
    losses.setAcknowledgementRequired(subscriptions.hasQosAboveZero());
    window.restore(stored.window(), stored.removedFilters(), subscriptions.listStoredFilters());
    flow.queueInterrupted();
  }

  /** Starts reading. Throws a {@link SessionException} if a limit forbids that. */
  void open() {
    Exchange first = window.findUnacknowledged();
    if (first == null) {
      setSubscriptions(subscriptions);
    } else {
      openSubscriber(
          new Start.After(first.cursor),
          first.subscriptionChanged
              ? List.of(SubjectFilter.parse("#"))
              : subscriptions.getFilters());
      rereading = true;
      rereader.start(first.cursor);
      resolveLatest();
    }
    sendRetained(subscriptions.selectAwaitingRetained(), subscriptions);
    resume();
  }

  /** Stops reading. The position remains for {@link #capturePosition}. */
  void close() {
    closed = true;
    suspend();
    closeSubscriber();
    lease.releaseLease();
    flow.close();
    retained.cancel();
  }

  StoredSession.Position capturePosition() {
    return StoredSession.Position.of(findPosition(), losses.list());
  }

  long getPositionGeneration() {
    return positionGeneration;
  }

  StoredSession.Window captureWindow() {
    return window.capture();
  }

  RemovedFilters captureRemovedFilters() {
    return window.captureRemovedFilters(subscriptions::listStoredFilters);
  }

  /** Returns a cursor that alone describes the session's progress, or null if none does. */
  @Nullable Frontier findAcknowledgedCursor() {
    return findPosition() instanceof Start.After after
        ? window.findAcknowledgedCursor(after.cursor())
        : null;
  }

  TopicSubscriptions getSubscriptions() {
    return subscriptions;
  }

  /** Throws a {@link SessionException} and changes nothing if a limit forbids {@code changed}. */
  void setSubscriptions(TopicSubscriptions changed) {
    changed.checkLimits(recorder.isPersistent());
    if (!subscriptions.hasAllFilters(changed)
        && subscriber != null
        && (flow.peekUnsent() != null || subscriber.hasQueuedDeliveries())) {
      // What waits was selected without the new filter, which also starts at the position.
      suspend();
    }
    if (changed.isEmpty() && !subscriptions.isEmpty()) {
      moveTo(new Start.Latest());
    } else if (subscriber != null && !rereading) {
      subscriber.setFilters(changed.getFilters());
    } else if (subscriber == null && !changed.isEmpty()) {
      openSubscriber(start, changed.getFilters());
    }
    boolean removesFilter = !changed.hasAllFilters(subscriptions);
    if (removesFilter) {
      markSubscriptionChanged();
    }
    if (positionRequested) {
      changed.clearStarts();
    } else if (mayHavePin && findReadCursor() != null) {
      resolveStart(changed.markUnstarted(subscriptions));
    }
    subscriptions = changed;
    requiresRecords = recorder.isPersistent() && changed.hasQos2();
    changed.retainStarts(captureRemovedFilters().filters());
    resolveLatest();
    losses.setAcknowledgementRequired(changed.hasQosAboveZero());
    flow.removeUnsent(
        message ->
            message.isFromState()
                ? isUnsubscribed(message.getContent().subject())
                : match(message.getStream(), message.getContent()) == null);
    if (removesFilter) {
      retained.replays.removeTopics(this::isUnsubscribed);
    }
  }

  /** Moves the position. {@link #open} or {@link #setSubscriptions} must follow. */
  void seek(Start position) {
    positionRequested = true;
    positionGeneration++;
    subscriptions = subscriptions.copy();
    subscriptions.clearStarts();
    moveTo(position);
  }

  /**
   * Sends the retained messages of {@code filters}, which the session has beside {@code previous}.
   * The flow must be paused until {@link #runWhenLoaded}, or have no unsent message.
   */
  void sendRetained(TopicSubscriptions filters, TopicSubscriptions previous) {
    if (filters.isEmpty()) {
      return;
    }
    awaitedPositionCount++;
    runWhenPositioned(
        () -> {
          awaitedPositionCount--;
          if (!closed && !positionRequested) {
            retained.loader.load(
                filters.getFilters(),
                findPosition() instanceof Start.After after ? after.cursor() : null,
                values -> startReplay(filters, previous, values));
          }
        });
  }

  /** Runs {@code action} after {@link #runWhenPositioned}, once the retained messages are known. */
  void runWhenLoaded(Runnable action) {
    runWhenPositioned(
        () ->
            retained.loader.runWhenIdle(
                () -> {
                  completeReplays();
                  action.run();
                }));
  }

  /** Runs {@code action} once the subscriber has its position, after which it misses no message. */
  void runWhenPositioned(Runnable action) {
    positionWaiters.add(action);
    notifyPositionWaiters();
  }

  /** Notes that the client has published a retained message on {@code topic}. */
  void markReplaced(String topic) {
    if (subscriptions.isAwaitingRetained()) {
      retained.replays.markReplaced(topic);
    }
  }

  /** Sends {@link CursorPackets} for the rest of the connection. */
  void enableProgress() {
    progressEnabled = true;
    progressDue = true;
  }

  /**
   * Moves an idle session's cursor past the records that follow the last message. It does not pass
   * them unasked, since each report of a cursor is such a record.
   */
  void skipControlRecords() {
    if (!isIdle() || !(findPosition() instanceof Start.After position)) {
      return;
    }
    queries.skipControlRecords(
        position,
        advanced -> {
          if (isIdle() && findPosition().equals(position) && !advanced.equals(position)) {
            suspend();
            start = advanced;
            resume();
          }
        });
  }

  /** Stops or continues sending. */
  void setPaused(boolean paused) {
    flow.setPaused(paused);
    resume();
  }

  /** Continues after the connection became writable or an exchange advanced. */
  void resume() {
    try {
      if (!propertiesEnabled && !losses.list().isEmpty()) {
        // This client gets no property for a loss, so Session Present 0 reports it.
        throw new SessionException(ErrorCode.MESSAGE_LOST, "declared lost: " + losses.list());
      }
      OutboundMessage firstUnsent = flow.peekUnsent();
      flow.sendMessages();
      if (!Objects.equals(firstUnsent, flow.peekUnsent()) || (suspended && isReady())) {
        recordProgress();
      }
      if (flow.peekUnsent() != null) {
        lease.recordBlocked();
      }
      if (rereading && !flow.hasUnread()) {
        closeSubscriber();
      }
      if (!rereading) {
        retained.sendEarlyValues(this::findPosition);
      }
      completeReplays();
      if (progressDue
          && !subscriptions.isAwaitingRetained()
          && findPosition() instanceof Start.After position) {
        sendProgress(position.cursor());
      }
      if (subscriber != null && isReady()) {
        subscriber.resume();
      } else if (suspended && isReady() && !subscriptions.isEmpty()) {
        openSubscriber(start, subscriptions.getFilters());
      }
    } catch (MqttException | SessionException e) {
      listener.onReadFailure(e);
    }
  }

  void handleReply(MqttMessageType type, MqttPubReplyMessageVariableHeader reply) {
    // Reason codes from 0x80, which are negative as bytes, report a failure.
    flow.handleReply(type, reply.messageId(), reply.reasonCode() >= 0);
    recordProgress();
    resume();
  }

  void handlePing() {
    if (flow.mayHideProgress()) {
      hiddenProgress.recordBlockedPing(System.nanoTime());
    }
  }

  /** Runs about once a second. {@code stalled} is whether the socket has taken nothing since. */
  void checkHiddenProgress(boolean stalled) {
    if (!stalled || !flow.mayHideProgress()) {
      hiddenProgress.recordSocketProgress(System.nanoTime());
    } else if (hiddenProgress.isPossible(System.nanoTime())) {
      recordProgress();
    }
  }

  /** Gives up the waiting messages. Returns false if the connection still holds memory. */
  boolean releaseMemory() {
    if (flow.peekUnsent() != null) {
      suspend();
    }
    return !flow.holdsMemory();
  }

  @Override
  public boolean requiresRecords() {
    return requiresRecords;
  }

  @Override
  public String getPinName() {
    return pinName;
  }

  @Override
  public String describeClient() {
    return "MQTT " + client.formatAddress();
  }

  @Override
  public long getSubscriberId() {
    return Ids.hashName(SessionPins.formatName(recorder.getKey()));
  }

  @Override
  public boolean isReady() {
    return !failed && flow.isReady() && (rereading || !retained.isBlockingLog());
  }

  @Override
  public boolean isReadyFor(Delivery next) {
    return isReady() && (rereading || retained.tryPass(next));
  }

  @Override
  public void accept(Delivery delivery) {
    lease.recordProgress();
    if (delivery instanceof Delivery.Opened opened) {
      if (!rereading && start.isGap(opened.cursor())) {
        addLoss(TRIMMED_HISTORY);
      }
      notifyPositionWaiters();
    } else if (delivery instanceof Delivery.Selection selection) {
      selection.messages().forEach(message -> addMessage(selection, message));
      resume();
      if (memory.quota.isHalfUsed()) {
        releaseMemory();
      } else {
        flow.retainUnsent();
      }
    } else if (delivery instanceof Delivery.Lost(Subscription.Lost loss)) {
      if (rereading) {
        listener.onReadFailure(
            new SessionException(
                ErrorCode.MESSAGE_LOST,
                "an unfinished exchange may be in the lost " + loss.range()));
      } else {
        addLoss(loss.range().toString());
        resume();
      }
    } else if (delivery instanceof Delivery.Progress progress) {
      sendProgress(progress.cursor());
    } else if (delivery instanceof Delivery.Failure(SessionException cause)) {
      reportFailure(cause);
    }
  }

  private void addMessage(Delivery.Selection selection, Delivery.Message message) {
    long clusterId = services.getConfig().clusterId();
    long stream = selection.range().stream();
    TopicSubscriptions.Match match = match(stream, message);
    if (rereading) {
      rereader.addMessage(selection, message, match, start);
    } else if (match != null || !retained.replays.isEmpty()) {
      OutboundMessage outbound =
          new OutboundMessage(clusterId, selection, message, match != null ? match : NO_MATCH);
      if (retained.replays.passLate(outbound, flow::add) && match != null) {
        flow.add(outbound);
      }
    }
  }

  private void startReplay(
      TopicSubscriptions filters, TopicSubscriptions previous, RetainedValues values) {
    if (values.size() > 0) {
      try {
        retained.addReplay(filters, previous, values);
      } catch (SessionException e) {
        listener.onReadFailure(e);
        return;
      }
      if (!subscriptions.hasAllFilters(filters)) {
        retained.replays.removeTopics(this::isUnsubscribed);
      }
    }
    // The subscriber may have passed a late value before it had the filter.
    if (!values.late().isEmpty() || !(findPosition() instanceof Start.After)) {
      suspend();
      start = new Start.After(values.position());
    }
    resume();
  }

  private boolean isIdle() {
    return !closed
        && subscriber != null
        && !rereading
        && flow.peekUnsent() == null
        && positionWaiters.isEmpty()
        && !subscriptions.isAwaitingRetained()
        && retained.replays.isEmpty();
  }

  private void resumeIfOpen() {
    if (!closed) {
      resume();
    }
  }

  /** Until this, a resumed session sends the retained messages of the marked filters again. */
  private void completeReplays() {
    if ((subscriptions.isAwaitingRetained() || !retained.replays.isEmpty())
        && !closed
        && awaitedPositionCount == 0
        && retained.isComplete()) {
      subscriptions = subscriptions.copyWithoutAwaitingRetained();
      if (!retained.replays.isEmpty()) {
        recorder.runWhenStored(() -> {});
      }
      retained.replays.clear();
    }
  }

  private boolean isUnsubscribed(String topic) {
    return subscriptions.match(topic, false) == null;
  }

  private void moveTo(Start position) {
    suspend();
    markSubscriptionChanged();
    lease.releaseLease();
    start = position;
    retained.cancel();
  }

  /** Returns the cursor after which the session needs messages, or null if it has none. */
  private @Nullable Frontier findReadCursor() {
    Exchange first = window.findUnacknowledged();
    if (first != null) {
      return first.cursor;
    }
    return !subscriptions.isEmpty() && findPosition() instanceof Start.After after
        ? after.cursor()
        : null;
  }

  /** A session outlasts the history of one server, so its failure waits for the others' answers. */
  private void reportFailure(SessionException cause) {
    failed = true;
    suspend();
    closeSubscriber();
    Frontier cursor = findReadCursor();
    if (cause.getCode() != ErrorCode.CURSOR_TRIMMED || !recorder.isPersistent() || cursor == null) {
      listener.onReadFailure(cause);
      return;
    }
    queries.findHolders(
        positionGeneration,
        cursor,
        others ->
            listener.onReadFailure(ReaderQueries.selectError(cause, others, positionRequested)));
  }

  private void markSubscriptionChanged() {
    window.markSubscriptionChanged(
        subscriptions.listStoredFilters(),
        findPosition() instanceof Start.After after ? after.cursor() : Frontier.EMPTY);
  }

  /**
   * Has the node choose where added {@code filters} start. No server may send their matches from
   * before that, since the session's next server could lack the successors of those.
   */
  private void resolveStart(List<String> filters) {
    if (filters.isEmpty()) {
      return;
    }
    pendingStartCount++;
    queries.addFilters(
        filters,
        filterStart -> {
          pendingStartCount--;
          subscriptions = subscriptions.copyWithStart(filters, filterStart);
          notifyPositionWaiters();
        });
  }

  /**
   * Fixes the position while the subscriber rereads. The next one opens only when the client has
   * taken the resent messages, and would skip what is delivered until then.
   */
  @SuppressWarnings("ReferenceEquality") // Each move creates a start.
  private void resolveLatest() {
    Start requested = start;
    if (!rereading || subscriptions.isEmpty() || !(requested instanceof Start.Latest)) {
      return;
    }
    pendingResolutionCount++;
    queries.findLatestCursor(
        cursor -> {
          pendingResolutionCount--;
          if (start == requested && (rereading || subscriber == null)) {
            start = new Start.After(cursor);
          }
          notifyPositionWaiters();
        });
  }

  private void sendProgress(Frontier cursor) {
    if (progressEnabled && !rereading) {
      Token token = new Token(services.getConfig().clusterId(), cursor);
      progressDue &= !flow.sendIfIdle(CursorPackets.createPacket(token, losses.list()));
    }
  }

  /** The write precedes any report of a cursor behind the loss. */
  private void addLoss(String loss) {
    losses.add(loss);
    recorder.runWhenStored(() -> {});
  }

  private TopicSubscriptions.@Nullable Match match(long stream, Delivery.Message message) {
    return subscriptions.match(
        message.subject(),
        listener.isOwnMessage(stream, message.id()),
        stream,
        message.streamSequence());
  }

  /** Returns the start of the messages that have no exchange. */
  private Start findPosition() {
    OutboundMessage next = flow.peekUnsent();
    if (next != null) {
      return new Start.After(next.computeCursorBefore());
    }
    return rereading || subscriber == null || subscriber.getCursor() == null
        ? start
        : new Start.After(Objects.requireNonNull(subscriber.getCursor()));
  }

  private @Nullable Frontier findLaggingCursor() {
    return !closed
            && !subscriptions.isEmpty()
            && (suspended || flow.peekUnsent() != null)
            && findPosition() instanceof Start.After after
        ? after.cursor()
        : null;
  }

  private void recordProgress() {
    lease.recordProgress();
    if (subscriber != null) {
      subscriber.recordProgress();
    }
  }

  private void suspend() {
    if (!rereading) {
      start = findPosition();
      if (subscriber != null) {
        suspended = true;
        lease.renewLease();
      }
      flow.removeUnsent(_ -> true);
      closeSubscriber();
    }
  }

  private void openSubscriber(Start position, List<SubjectFilter> filters) {
    // The pin of an earlier position may lack matches of the present filters.
    pinName = mayHavePin && !positionRequested ? SessionPins.formatName(recorder.getKey()) : "";
    subscriber = Subscriber.openPinned(services, executor, pinName, position, filters, this);
    suspended = false;
  }

  private void closeSubscriber() {
    if (subscriber != null) {
      subscriber.close();
      subscriber = null;
    }
    rereading = false;
    suspended = true;
  }

  private void notifyPositionWaiters() {
    while (!positionWaiters.isEmpty() && pendingStartCount == 0 && isPositioned()) {
      positionWaiters.removeFirst().run();
    }
  }

  private boolean isPositioned() {
    return switch (findPosition()) {
      case Start.After _ -> true;
      case Start.Earliest _ -> subscriber == null || rereading;
      case Start.Latest _ ->
          subscriptions.isEmpty() || (subscriber == null && pendingResolutionCount == 0);
    };
  }
}
