package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageLimits;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client with one causal context: whatever it has received or had acknowledged
 * precedes what it publishes next. It reconnects, resends and resumes by itself.
 *
 * <p>Publish outcomes are reported in order on one callback thread, so a continuation there must
 * not wait for another publish. Each subscription has its own callback thread. No app code runs on
 * an I/O thread.
 */
public final class MeridelClient implements AutoCloseable {
  private static final Duration DEFAULT_CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MIN_COMPACTED_ENTRY_COUNT = 16;

  private static final int MAX_COMPACTION_THRESHOLD = 1024;
  private static final long MIN_COMPACTION_INTERVAL_MILLIS = 1000;
  private static final long MAX_CHECK_INTERVAL_MILLIS = 250;

  private final ClientOptions options;

  private final CausalContext context = new CausalContext();
  private final ExchangeTable exchanges;
  private final Executor threads;
  private final RunSender<?> pipeline;
  private final ConnectionManager connections;
  private final LongConsumer tickListener = this::advanceTime;
  private final long checkIntervalMillis;
  private long unprocessedMillis;
  private long millisSinceCompaction;
  private volatile int compactionThreshold = 2 * MIN_COMPACTED_ENTRY_COUNT;

  private MeridelClient(ClientOptions options) {
    this.options = options;
    exchanges = new ExchangeTable(Set.copyOf(options.servers).size());
    checkIntervalMillis =
        Math.min(MAX_CHECK_INTERVAL_MILLIS, options.failoverTimeout.toMillis() / 16);
    threads = CallbackExecutors.createExecutor(options.threadFactory);
    SerialExecutor callbacks = new SerialExecutor(threads);
    if (options.outbox == null) {
      ProducerId producer = ProducerId.generate(new SecureRandom(), options.user);
      pipeline = new PublishPipeline(options, producer, context, callbacks);
    } else {
      OutboxPipeline outboxPipeline =
          new OutboxPipeline(options, options.outbox, context, exchanges, callbacks);
      outboxPipeline.start();
      pipeline = outboxPipeline;
    }
    connections = new ConnectionManager(options, pipeline, exchanges);
  }

  /** Connects to {@code HOST:PORT[,HOST:PORT...]} with the default options. */
  public static MeridelClient connect(String servers) {
    return connect(new ClientOptions(servers));
  }

  /**
   * Returns a client once some server has accepted it. With an outbox it also returns after the
   * connect timeout, and keeps trying.
   *
   * @throws MeridelException after the connect timeout, or at once for rejected credentials
   */
  public static MeridelClient connect(ClientOptions options) {
    MeridelClient client = new MeridelClient(new ClientOptions(options));
    Ticker.register(client.tickListener);
    try {
      client.connections.start();
    } catch (MeridelException e) {
      client.close(Duration.ZERO);
      throw e;
    }
    return client;
  }

  public CompletableFuture<PublishOutcome> publish(String subject, byte[] payload) {
    return publish(OutgoingMessage.of(subject, payload));
  }

  /** Publishes a message, and blocks while the buffer is full. The future never fails. */
  public CompletableFuture<PublishOutcome> publish(OutgoingMessage message) {
    CompletableFuture<PublishOutcome> outcome = new CompletableFuture<>();
    publish(message, outcome::complete);
    return outcome;
  }

  /**
   * Publishes with no future. {@code callback} runs once: in the calling thread if the message is
   * refused without being queued, and otherwise on the callback thread.
   */
  public void publish(OutgoingMessage message, Consumer<PublishOutcome> callback) {
    pipeline.publish(message, callback);
  }

  /**
   * Accepts messages again after a refusal. The next one takes the first refused sequence number.
   * It has no effect while the report of a refusal waits for the outcomes of earlier messages.
   */
  public void resumePublishing() {
    pipeline.resume();
  }

  /**
   * Drops the outbox's message that {@link OutboxListener#onRefused} has named, the next time that
   * a server refuses it, so that the later ones can pass. If a server had stored it without an
   * answer, it is still delivered, and the later ones may then be delivered twice.
   */
  public void discardEntry(String entryId) {
    if (!(pipeline instanceof OutboxPipeline outboxPipeline)) {
      throw new IllegalStateException("the client has no outbox");
    }
    outboxPipeline.discardEntry(entryId);
  }

  /** Waits until no message lacks a final outcome. Returns false after {@code timeout}. */
  public boolean awaitOutcomes(Duration timeout) throws InterruptedException {
    return pipeline.awaitOutcomes(timeout);
  }

  /**
   * Opens a subscription, and returns once a server has fixed its start.
   *
   * @throws MeridelException if the server declines it, or none answers within the connect timeout
   */
  public ClientSubscription subscribe(
      SubscriptionOptions subscriptionOptions, SubscriptionListener listener) {
    ClientSubscription subscription =
        new ClientSubscription(
            exchanges, threads, context, getClusterId(), subscriptionOptions, listener);
    if (options.outbox != null && subscriptionOptions.cursor != null) {
      // The app may have committed this cursor after the outbox last saved the context.
      includeToken(subscriptionOptions.cursor);
    }
    if (!subscriptionOptions.fromState) {
      subscription.start(options.connectTimeout);
    } else if (subscriptionOptions.durableName.isEmpty()) {
      subscription.startAfterState(
          RetainedRequest.fetchPages(
              exchanges, subscriptionOptions.filters, options.connectTimeout),
          context,
          options.connectTimeout);
    } else {
      throw new IllegalArgumentException(
          "startAtState excludes a durable name; use getRetainedState and startAfter its cursor");
    }
    return subscription;
  }

  /**
   * Joins a consumer group, or creates it. Its members share one durable subscription, and each
   * partition of that has one owner. It returns once a server has accepted the member.
   *
   * @throws MeridelException with {@code CONFLICT} if the group has other partitions or filters, or
   *     if no server answers within the connect timeout
   */
  public ConsumerMember joinConsumerGroup(
      ConsumerOptions consumerOptions, ConsumerListener listener) {
    ServerFrame.Welcome welcome = connections.getWelcome();
    if (welcome.version() < ClientProtocol.CONSUMER_GROUPS_VERSION) {
      throw new MeridelException(
          ErrorCode.UNSUPPORTED_VERSION,
          "server " + welcome.server() + " has no consumer groups, which need release 0.4.0");
    }
    ConsumerMember member =
        new ConsumerMember(exchanges, threads, context, getClusterId(), consumerOptions, listener);
    member.start(options.connectTimeout);
    return member;
  }

  /**
   * Returns the retained messages that match any of {@code filters}, or all if there is none. The
   * state covers what the sites of the server's view have acknowledged, except messages that are
   * held.
   *
   * @throws MeridelException if the server declines, or none sends a part within the connect
   *     timeout
   */
  public RetainedState getRetainedState(String... filters) {
    return RetainedRequest.fetchPages(exchanges, List.of(filters), options.connectTimeout)
        .decodeState(getClusterId(), context);
  }

  /**
   * Deletes a durable subscription at every server. The request names the subscription that exists
   * now, so it spares a later one, however long it is delayed.
   */
  public CompletableFuture<@Nullable Void> deleteDurableSubscription(String name) {
    CompletableFuture<DurableIdentity> found =
        Request.send(
            exchanges,
            threads,
            id -> new ClientFrame.FindDurable(id, name),
            ServerFrame.DurableFound.class,
            ServerFrame.DurableFound::identity);
    CompletableFuture<@Nullable Void> deleted =
        found.thenCompose(
            identity ->
                Request.sendWithoutResult(
                    exchanges,
                    threads,
                    id -> new ClientFrame.DeleteGeneration(id, name, identity)));
    // After a timeout, the search could otherwise find a later subscription.
    CompletableFuture<?> unused = deleted.whenComplete((result, error) -> found.cancel(false));
    return deleted;
  }

  /**
   * Joins a group. {@code listener} gets the members in this client's component at first and after
   * changes, and an empty list if a server ends the membership.
   */
  public GroupMembership joinGroup(
      String group, String name, Consumer<List<GroupMember>> listener) {
    GroupMembership membership =
        new GroupMembership(exchanges, new SerialExecutor(threads), group, name, listener);
    membership.awaitJoined(options.connectTimeout);
    return membership;
  }

  /** Returns the causal context, to pass to another app. */
  public Token getToken() {
    return new Token(getClusterId(), context.getFrontier());
  }

  /** Makes every later message depend on {@code token}. */
  public void includeToken(Token token) {
    pipeline.includeToken(token);
  }

  /** Compares two tokens. It may wait until the server has received the streams that they name. */
  public CompletableFuture<CausalOrder> compareTokens(Token first, Token second) {
    Frontier firstFrontier = first.requireCluster(getClusterId());
    Frontier secondFrontier = second.requireCluster(getClusterId());
    CausalOrder order = CausalContext.compareLiterally(firstFrontier, secondFrontier);
    if (order != null) {
      return CompletableFuture.completedFuture(order);
    }
    return Request.send(
        exchanges,
        threads,
        id -> new ClientFrame.Compare(id, firstFrontier, secondFrontier),
        ServerFrame.Compared.class,
        ServerFrame.Compared::order);
  }

  /**
   * Completes when every server holds the token's messages, or fails with {@code MESSAGE_LOST} if
   * an operator declares one of them lost. It has no timeout of its own.
   */
  public CompletableFuture<@Nullable Void> awaitStable(Token token) {
    Frontier frontier = token.requireCluster(getClusterId());
    return Request.sendWithoutResult(
        exchanges, threads, id -> new ClientFrame.AwaitStable(id, frontier));
  }

  /**
   * Finds a cursor for {@link SubscriptionOptions#startAfter}. Every message whose {@link
   * Message#getAcceptedAtMillis} is {@code time} or later follows it. So do older ones that the
   * server has not delivered yet, or that depend on a later one.
   */
  public CompletableFuture<Token> findCursorAt(Instant time) {
    if (connections.getWelcome().version() < ClientProtocol.INVESTIGATION_VERSION) {
      return CompletableFuture.failedFuture(
          new MeridelException(
              ErrorCode.UNSUPPORTED_VERSION,
              "a start at a time needs a server of release 0.4.0 or later"));
    }
    long clusterId = getClusterId();
    long timeMillis = time.toEpochMilli();
    return Request.send(
        exchanges,
        threads,
        id -> new ClientFrame.FindCursor(id, timeMillis),
        ServerFrame.CurrentFrontier.class,
        reply -> new Token(clusterId, reply.frontier()));
  }

  /** Returns the present server's status as JSON, or fails after the connect timeout. */
  public CompletableFuture<String> getStatus() {
    return Request.send(
            exchanges,
            threads,
            ClientFrame.GetStatus::new,
            ServerFrame.Json.class,
            ServerFrame.Json::text)
        .orTimeout(options.connectTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Sends an administrative command as JSON. It is not repeated after a lost connection. */
  public CompletableFuture<String> sendAdminRequest(String requestJson) {
    return Request.send(
        exchanges,
        threads,
        id -> new ClientFrame.Admin(id, requestJson),
        ServerFrame.Json.class,
        ServerFrame.Json::text);
  }

  public boolean isConnected() {
    return connections.isConnected();
  }

  /** Returns the name of the present server, or of the last one while disconnected. */
  public String getServerName() {
    return connections.getWelcome().server();
  }

  public long getClusterId() {
    long knownId = pipeline.getClusterId();
    return knownId != Ids.NONE ? knownId : connections.getWelcome().clusterId();
  }

  public MessageLimits getLimits() {
    return pipeline instanceof OutboxPipeline outboxPipeline
        ? outboxPipeline.getLimits()
        : connections.getWelcome().limits();
  }

  public ProducerId getProducerId() {
    return pipeline.getProducer().bindToUser(options.user);
  }

  /** Waits up to 5 s for outstanding outcomes, and closes. */
  @Override
  public void close() {
    close(DEFAULT_CLOSE_TIMEOUT);
  }

  /**
   * Waits for outstanding outcomes. Then what was never sent is refused and the rest is unknown.
   */
  public void close(Duration timeout) {
    // An app that is shut down by an interrupt still gets its outcomes. A further one ends the
    // wait.
    boolean interrupted = Thread.interrupted();
    try {
      pipeline.awaitOutcomes(timeout);
    } catch (InterruptedException e) {
      interrupted = true;
    }
    Ticker.unregister(tickListener);
    exchanges.close();
    connections.close();
    pipeline.close();
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void advanceTime(long elapsedMillis) {
    // A longer failover timeout needs fewer checks, which matters with thousands of clients.
    unprocessedMillis += elapsedMillis;
    if (unprocessedMillis < checkIntervalMillis) {
      return;
    }
    connections.advanceTime(unprocessedMillis);
    millisSinceCompaction += unprocessedMillis;
    unprocessedMillis = 0;
    Frontier frontier = context.getFrontier();
    // A large context is compacted periodically, since any new stream may imply most of it.
    if (frontier.size() >= compactionThreshold
        && (compactionThreshold < MAX_COMPACTION_THRESHOLD
            || millisSinceCompaction >= MIN_COMPACTION_INTERVAL_MILLIS)) {
      millisSinceCompaction = 0;
      compactContext(frontier);
    }
  }

  /** A client that only subscribes gets no acknowledgements that would shrink its context. */
  @SuppressWarnings("FutureReturnValueIgnored") // After a failure the context is merely larger.
  private void compactContext(Frontier frontier) {
    compactionThreshold = Integer.MAX_VALUE;
    Request.send(
            exchanges,
            threads,
            id -> new ClientFrame.Compact(id, frontier),
            ServerFrame.Compacted.class,
            ServerFrame.Compacted::token)
        .whenComplete(
            (compacted, error) -> {
              if (compacted != null) {
                context.replace(frontier, compacted);
              }
              compactionThreshold =
                  Math.min(
                      MAX_COMPACTION_THRESHOLD,
                      2 * Math.max(MIN_COMPACTED_ENTRY_COUNT, context.getFrontier().size()));
            });
  }
}
