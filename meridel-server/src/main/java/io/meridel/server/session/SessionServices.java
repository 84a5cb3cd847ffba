package io.meridel.server.session;

import io.meridel.core.node.Node;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Authenticator;
import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.services.retained.RetainedState;
import io.meridel.wire.Frontier;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The state that the client connections of one server share, whatever their protocol. */
public final class SessionServices implements AutoCloseable {
  final Quota connections;
  final Quota subscriptions;
  final Quota filters;
  final Quota requests;
  final Quota publishBytes;
  final Quota deliveryBytes;

  /** The part of {@link #deliveryBytes} that was read from disk, and so is shared with nobody. */
  final Quota historyBytes;

  final Quota unsentBytes;
  final Quota requestBytes;
  final Quota stripeBytes;
  final RetainedQuota retainedQuota;
  final StripeOffers stripeOffers = new StripeOffers();
  final FrameBudget partialFrames;

  /** Separate, so that clients without credentials cannot delay the others. */
  final FrameBudget handshakeFrames;

  final Set<SubscriptionLag> subscriptionLags = ConcurrentHashMap.newKeySet();
  final SubscriptionHub hub;
  final PendingQueries queries;
  final MoveAdvisor moveAdvisor;
  final Supplier<CompletableFuture<String>> statusSource;

  private final NodeLoop loop;
  private final SessionConfig config;
  private final Authenticator authenticator;
  private final AdminCommands adminCommands = new AdminCommands();

  /** Registers hooks with {@code loop}. {@code statusSource} returns the status as JSON. */
  public SessionServices(
      NodeLoop loop,
      SessionConfig config,
      Authenticator authenticator,
      Supplier<CompletableFuture<String>> statusSource) {
    this.loop = loop;
    this.config = config;
    this.authenticator = authenticator;
    this.statusSource = statusSource;
    long scale = config.maxConnections();
    connections = new Quota("client connections to this server", scale);
    subscriptions =
        new Quota(
            "subscriptions on this server",
            scale * SessionConfig.SUBSCRIPTIONS_PER_ALLOWED_CONNECTION);
    filters =
        new Quota("filters on this server", scale * SessionConfig.FILTERS_PER_ALLOWED_CONNECTION);
    requests =
        new Quota(
            "pending requests on this server",
            scale * SessionConfig.REQUESTS_PER_ALLOWED_CONNECTION);
    publishBytes = new Quota("published bytes without an outcome", config.bufferBytes());
    deliveryBytes = new Quota("bytes queued for subscribers", config.bufferBytes());
    historyBytes = new Quota("bytes of history queued for subscribers", 2 * config.bufferBytes());
    unsentBytes = new Quota("bytes not yet sent to native and HTTP clients", config.bufferBytes());
    requestBytes =
        new Quota("bytes of large tokens and filters on this server", config.requestBytes());
    stripeBytes = new Quota("bytes queued on stripes", config.bufferBytes() / 4);
    retainedQuota =
        new RetainedQuota(
            () -> SessionConfig.computeRetainedQuota(config.retainedQuotaBytes(), loop.getNode()),
            () -> loop.getNode().getRetained());
    partialFrames = new FrameBudget(config.bufferBytes());
    handshakeFrames = new FrameBudget(config.bufferBytes() / 4);
    hub =
        new SubscriptionHub(
            loop, config, () -> !historyBytes.isExhausted() && !unsentBytes.isExhausted());
    queries = new PendingQueries(loop);
    loop.addListener(hub);
    loop.addCycleHook(hub::pollReaders);
    loop.addListener(queries);
    loop.addCycleHook(queries::retryQueries);
    moveAdvisor = new MoveAdvisor(loop);
    loop.addCycleHook(moveAdvisor::adviseClients);
  }

  public MoveAdvisor getMoveAdvisor() {
    return moveAdvisor;
  }

  public PendingQueries getQueries() {
    return queries;
  }

  /** Returns the quota of the heap that large requests keep. */
  public Quota getRequestBytes() {
    return requestBytes;
  }

  /** The result must precede the encoders in the pipeline of {@code client}. */
  public UnsentLimiter createUnsentLimiter(ClientChannel client, Runnable retryAction) {
    return new UnsentLimiter(client, unsentBytes, retryAction);
  }

  public NodeLoop getLoop() {
    return loop;
  }

  public SessionConfig getConfig() {
    return config;
  }

  /** Returns an accepted {@code user}, or an empty string if any client could have that name. */
  String selectVerifiedUser(String user) {
    return authenticator.equals(Authenticator.ALLOW_ALL) ? "" : user;
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  /**
   * Returns the retained state after all that this server has delivered by now, or fails with
   * {@code UNAVAILABLE}. It completes on the node's thread.
   */
  public CompletableFuture<RetainedSnapshot> readRetainedSnapshot() {
    return queries.readRetainedSnapshot();
  }

  /** Returns the retained state without waiting, so it can lack the latest deliveries. */
  public RetainedState getLatestRetainedState() {
    return loop.getNode().getRetained().getLatestState();
  }

  /**
   * Completes on the node's thread with {@link Node#captureFrontier}. It precedes the node's queued
   * runs, since a publisher waits for it.
   */
  public CompletableFuture<Frontier> captureFrontier() {
    return CompletableFuture.supplyAsync(
        () -> loop.getNode().captureFrontier(), loop::executeControl);
  }

  /** Completes once this server has delivered {@code cursor}. Cancelling it drops the query. */
  public CompletableFuture<Frontier> awaitDelivered(Frontier cursor) {
    return queries.awaitDelivered(cursor);
  }

  public AdminCommands getAdminCommands() {
    return adminCommands;
  }

  /**
   * Returns the live and the replaying subscriptions with the most lag, up to {@code maxCount} of
   * each.
   */
  public List<SubscriptionLag.Status> listSlowestSubscriptions(int maxCount) {
    long nowMillis = System.currentTimeMillis();
    return Stream.of(true, false)
        .flatMap(
            live ->
                subscriptionLags.stream()
                    .filter(lag -> lag.isLive() == live)
                    .map(lag -> Map.entry(lag, lag.computeLagMillis(nowMillis)))
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .limit(maxCount))
        .map(entry -> entry.getKey().createStatus(entry.getValue()))
        .sorted(Comparator.comparingLong(SubscriptionLag.Status::lagMillis).reversed())
        .toList();
  }

  public Usage getUsage() {
    return new Usage(
        connections.getUsed(),
        subscriptions.getUsed(),
        hub.getSharedCount(),
        filters.getUsed(),
        requests.getUsed(),
        partialFrames.getUsedBytes() + handshakeFrames.getUsedBytes(),
        publishBytes.getUsed(),
        deliveryBytes.getUsed());
  }

  @Override
  public void close() {
    hub.close();
  }

  /**
   * What clients use of the server's limits.
   *
   * @param sharedSubscriptionCount the filtered subscriptions that shared readers serve
   */
  public record Usage(
      long connectionCount,
      long subscriptionCount,
      long sharedSubscriptionCount,
      long filterCount,
      long requestCount,
      long partialFrameBytes,
      long publishBytes,
      long deliveryBytes) {}
}
