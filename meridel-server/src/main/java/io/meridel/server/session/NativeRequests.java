package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.ZeroCopySender;
import io.meridel.server.security.Permissions;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The subscriptions, group memberships and pending requests of one native connection, by id. */
final class NativeRequests {
  private static final Logger LOG = LoggerFactory.getLogger(NativeRequests.class);

  private static final ClientFrame NO_FRAME = new ClientFrame.Ping();

  private final SessionServices services;
  private final NodeLoop loop;
  private final ClientChannel client;
  private final NativeOutput output;
  private final UnsentLimiter unsentLimiter;
  private final Permissions permissions;
  private final int protocolVersion;
  private final long clientId;

  private final Executor executor;
  private final DurableRequests durables;
  private final GroupRequests groups;
  private final StripeWriter batchWriter;
  private final Map<Long, NativeSubscription> subscriptions = new HashMap<>();

  private final Map<Long, ConsumerSession> consumers = new HashMap<>();
  private final Set<RetainedTransfer> transfers = new HashSet<>();

  /** The action that ends each request or membership. */
  private final Map<Long, Runnable> cancellations = new HashMap<>();

  /** What the large requests have charged to {@link SessionServices#requestBytes}. */
  private final Map<Long, Long> chargedBytesById = new HashMap<>();

  /** The frame that is being handled, whose size a request is charged by. */
  private ClientFrame currentFrame = NO_FRAME;

  private boolean movable;
  private boolean acceptsRetainedUsers;

  NativeRequests(
      SessionServices services,
      ClientChannel client,
      NativeOutput output,
      Permissions permissions,
      String user,
      ProducerId producer,
      int protocolVersion) {
    this.clientId = Ids.mix(producer.high(), producer.low());
    this.protocolVersion = protocolVersion;
    this.services = services;
    this.loop = services.getLoop();
    this.durables =
        DurableRequests.create(loop, services.getAuthenticator().getOwner(user), permissions);
    this.groups = new GroupRequests(loop, user, permissions);
    this.client = client;
    this.output = output;
    this.unsentLimiter = new UnsentLimiter(client, services.unsentBytes, this::resumeSubscriptions);
    client.getChannel().pipeline().addLast(unsentLimiter);

    this.batchWriter =
        new StripeWriter(
            output::send, client.getChannel().alloc(), services.stripeBytes, this::offerStripes);
    this.permissions = permissions;
    this.executor = task -> Tasks.post(client.getChannel().eventLoop(), task);
  }

  /**
   * Starts the advice to move, once the connection publishes or subscribes. A stripe must carry
   * nothing but its batches, and the requests of an operator are meant for this server.
   */
  void enableMoveAdvice() {
    if (!movable) {
      movable = true;
      Runnable stopAdvice =
          services.moveAdvisor.addListener(reason -> executor.execute(() -> adviseMove(reason)));
      var _ = client.getChannel().closeFuture().addListener(_ -> stopAdvice.run());
    }
  }

  /** A client that does not keep up would only hold back the next server too. */
  private void adviseMove(String reason) {
    if (!client.isClosing()
        && subscriptions.values().stream().allMatch(NativeSubscription::isReady)) {
      output.send(new ServerFrame.Waiting(ClientProtocol.MOVE_ADVICE_ID, reason));
    }
  }

  void handleFrame(ClientFrame frame) {
    currentFrame = frame;
    dispatchFrame(frame);
    currentFrame = NO_FRAME;
  }

  private void dispatchFrame(ClientFrame frame) {
    switch (frame) {
      case ClientFrame.Credit(long id, int bytes) when id == ClientProtocol.CONNECTION_ID ->
          ZeroCopySender.getSender(client.getChannel()).recordReceipt(bytes);
      case ClientFrame.Credit(long id, int bytes) -> {
        NativeSubscription subscription = subscriptions.get(id);
        if (subscription != null) {
          subscription.addCredit(bytes);
        }
      }
      case ClientFrame.Lag(long id, int millis) -> {
        NativeSubscription subscription = subscriptions.get(id);
        if (subscription != null) {
          subscription.reportLag(millis);
        }
      }
      case ClientFrame.PredictedLag(long id, int millis) -> {
        NativeSubscription subscription = subscriptions.get(id);
        if (subscription != null) {
          subscription.reportPredictedLag(millis);
        }
      }
      case ClientFrame.JoinStripe(String key) -> {
        services.stripeOffers.acceptOffer(key, client.getChannel());
        // The main connection's idle timeout applies to its stripes.
        client.setIdleTimeout(0, () -> {});
      }
      case ClientFrame.Cancel(long id) -> endRequest(id);
      case ClientFrame.Subscribe request ->
          beginRequest(request.id(), () -> subscribe(request, null));
      case ClientFrame.ResumeDurable(
              ClientFrame.Subscribe request,
              DurableIdentity identity,
              long attachmentNumber,
              Frontier skipped,
              boolean acknowledged) ->
          beginRequest(
              request.id(),
              () ->
                  subscribe(
                      request,
                      new DurableSubscriptions.Resumption(
                          identity, attachmentNumber, checkToken(skipped), acknowledged)));
      case ClientFrame.AcceptRetainedUsers _ -> acceptsRetainedUsers = true;
      case ClientFrame.GetRetained request ->
          beginRequest(request.id(), () -> sendRetained(request, List.of()));
      case ClientFrame.RepeatRetained(ClientFrame.GetRetained request, List<Long> viewMembers) ->
          beginRequest(request.id(), () -> sendRetained(request, viewMembers));
      case ClientFrame.JoinGroup request -> beginRequest(request.id(), () -> joinGroup(request));
      case ClientFrame.JoinConsumers join ->
          beginRequest(join.request().id(), () -> joinConsumers(join));
      case ClientFrame.ReadPartitions read -> beginRequest(read.id(), () -> readPartitions(read));
      case ClientFrame.AcknowledgePartitions report ->
          runForConsumer(report.membershipId(), consumer -> consumer.acknowledge(report));
      case ClientFrame.RenewMembership(long id, long clientTime) ->
          runForConsumer(id, consumer -> consumer.renew(clientTime));
      case ClientFrame.AwaitStable(long id, Frontier token) ->
          runQuery(
              id,
              () -> services.queries.awaitStable(checkToken(token)),
              _ -> new ServerFrame.Done(id));
      case ClientFrame.Compare(long id, Frontier first, Frontier second) ->
          runQuery(
              id,
              () -> services.queries.compareTokens(checkToken(first), checkToken(second)),
              order -> new ServerFrame.Compared(id, order));
      case ClientFrame.Compact(long id, Frontier token) ->
          runQuery(
              id,
              () -> loop.call(node -> node.compactToken(token)),
              compact -> new ServerFrame.Compacted(id, compact));
      case ClientFrame.GetLastSequence request ->
          beginRequest(
              request.id(),
              () -> {
                throw NativeConnection.createNamedProducerError();
              });
      case ClientFrame.GetCurrentFrontier(long id, var _, PreviousServers firstServer) ->
          runQuery(
              id,
              () ->
                  services.queries.findCurrentFrontier(
                      firstServer.ids().contains(services.getConfig().server().computeId())
                          ? PreviousServers.NONE
                          : firstServer),
              frontier -> new ServerFrame.CurrentFrontier(id, frontier));
      case ClientFrame.CheckMove(
              long id,
              String currentServer,
              List<Frontier> cursors,
              boolean waiting) ->
          runQuery(
              id,
              () -> services.queries.checkMove(currentServer, cursors, waiting),
              _ -> new ServerFrame.Done(id));
      case ClientFrame.FindCursor(long id, long timeMillis) ->
          runQuery(
              id,
              () -> services.queries.findCursorAt(timeMillis),
              cursor -> new ServerFrame.CurrentFrontier(id, cursor));
      case ClientFrame.GetStatus(long id) ->
          runQuery(id, services.statusSource, json -> new ServerFrame.Json(id, json));
      case ClientFrame.Admin(long id, String request) ->
          runQuery(
              id,
              () -> services.getAdminCommands().execute(permissions, request),
              json -> new ServerFrame.Json(id, json));
      case ClientFrame.Acknowledge(long id, String name, Frontier cursor) ->
          runQuery(
              id,
              () -> durables.acknowledge(services.queries, name, null, checkToken(cursor)),
              _ -> new ServerFrame.Done(id));
      case ClientFrame.AcknowledgeDurable(
              long id,
              String name,
              DurableIdentity identity,
              long filtersHash,
              Frontier skipped,
              Frontier cursor) ->
          runQuery(
              id,
              () ->
                  durables.acknowledge(
                      services.queries,
                      name,
                      new DurableSubscriptions.Target(identity, filtersHash, checkToken(skipped)),
                      checkToken(cursor)),
              _ -> new ServerFrame.Done(id));
      case ClientFrame.FindDurable(long id, String name) ->
          runQuery(
              id,
              () -> durables.findIdentity(name),
              identity -> new ServerFrame.DurableFound(id, identity));
      case ClientFrame.DeleteGeneration(long id, String name, DurableIdentity identity) ->
          runQuery(
              id, () -> durables.deleteGeneration(name, identity), _ -> new ServerFrame.Done(id));
      case ClientFrame.DeleteDurable(long id, String name) ->
          runQuery(id, () -> durables.delete(name), _ -> new ServerFrame.Done(id));
      case ClientFrame.Hello _,
          ClientFrame.Ping _,
          ClientFrame.Publish _,
          ClientFrame.ContinueProducer _,
          ClientFrame.DeclareUnknownPast _,
          ClientFrame.DeclarePreviousOutcome _,
          ClientFrame.GetFrontier _,
          ClientFrame.ResendRetained _,
          ClientFrame.DeclareEntryMarks _,
          ClientFrame.PublishNamed _ ->
          throw new MalformedDataException(
              "unexpected " + frame.getClass().getSimpleName() + " frame after the handshake");
    }
  }

  void resumeSubscriptions() {
    subscriptions.values().forEach(NativeSubscription::resume);
    transfers.forEach(RetainedTransfer::resume);
  }

  void close() {
    List.copyOf(subscriptions.keySet()).forEach(this::endRequest);
    List.copyOf(cancellations.keySet()).forEach(this::endRequest);
  }

  /** Runs {@code action}. If it rejects the request, only {@code id} fails. */
  private void beginRequest(long id, Runnable action) {
    if (id <= ClientProtocol.CONNECTION_ID
        || subscriptions.containsKey(id)
        || cancellations.containsKey(id)) {
      throw new MalformedDataException("id " + id + " is not positive or is already in use");
    }
    client.recordRequest();
    try {
      action.run();
    } catch (SessionException | IllegalArgumentException e) {
      failRequest(id, e);
    }
  }

  private List<SubjectFilter> parseFilters(List<String> texts) {
    return Subscriber.parseFilters(texts, services.getConfig(), permissions);
  }

  private void sendRetained(ClientFrame.GetRetained request, List<Long> previousMembers) {
    List<SubjectFilter> filters = parseFilters(request.filters());
    long id = request.id();
    reserveRequest(id);
    chargeRequest(
        id, RequestBytes.estimateFilters(filters) + RequestBytes.estimateServers(previousMembers));
    awaitResult(
        id,
        services
            .queries
            .awaitBarrier(
                (node, action) -> {
                  if (protocolVersion >= 3) {
                    ServerFrame view = new ServerFrame.RetainedView(id, node.getViewMembers());
                    executor.execute(() -> output.send(view));
                  }
                  node.awaitViewSites(previousMembers, action);
                })
            .thenCompose(_ -> services.readRetainedSnapshot()),
        snapshot -> {
          RetainedTransfer transfer =
              new RetainedTransfer(
                  id,
                  client,
                  output,
                  unsentLimiter,
                  snapshot,
                  filters,
                  acceptsRetainedUsers,
                  () -> endRequest(id));
          transfers.add(transfer);
          cancellations.put(
              id,
              () -> {
                transfer.close();
                transfers.remove(transfer);
              });
          transfer.resume();
        });
  }

  private void subscribe(
      ClientFrame.Subscribe request, DurableSubscriptions.@Nullable Resumption resumption) {
    long id = request.id();

    List<SubjectFilter> filters = parseFilters(request.filters());
    Subscription.Start start =
        switch (request.start()) {
          case BEGINNING, EARLIEST -> new Subscription.Start.Earliest();
          case LATEST -> new Subscription.Start.Latest();
          case AFTER_CURSOR -> new Subscription.Start.After(checkToken(request.cursor()));
        };
    // Reserved first, so that a request over a limit creates no durable subscription.
    NativeSubscription subscription = reserveSubscription(request, filters, null);
    if (request.durableName().isEmpty()) {
      subscription.open(start, false);
      return;
    }
    reserveRequest(id);
    boolean resumed = start instanceof Subscription.Start.After;
    boolean knowsIdentities = protocolVersion >= 3;
    DurableSubscriptions.Request durableRequest =
        new DurableSubscriptions.Request(
            resumed ? new Subscription.Start.After(request.acknowledgedCursor()) : start,
            filters.stream().map(SubjectFilter::toString).toList(),
            NativeSubscription.acceptsGap(request),
            request.cursor(),
            resumption,
            !knowsIdentities);
    cancellations.put(
        id,
        durables.attach(
            request.durableName(),
            durableRequest,
            (attached, storedCursor, afterGap) ->
                runIfPending(
                    id,
                    () -> {
                      if (knowsIdentities) {
                        output.send(
                            new ServerFrame.DurableAttached(
                                id,
                                attached.identity(),
                                attached.attachmentNumber(),
                                DurableSubscriptions.hashFilters(durableRequest.filters()),
                                attached.skipped()));
                      }
                      subscription.open(
                          resumed ? start : new Subscription.Start.After(storedCursor), afterGap);
                    }),
            cause -> runIfPending(id, () -> failRequest(id, cause))));
  }

  private void joinConsumers(ClientFrame.JoinConsumers join) {
    long id = join.request().id();
    SessionException.checkLimit(
        "filters in a subscription",
        join.request().filters().size(),
        SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION);
    join.previous().forEach(previous -> checkToken(previous.skipped()));
    ConsumerSession consumer =
        new ConsumerSession(
            loop,
            join,
            parseFilters(join.request().filters()),
            reply -> runIfPending(id, () -> output.send(reply)),
            cause -> runIfPending(id, () -> failRequest(id, cause)));
    reserveRequest(id);
    consumers.put(id, consumer);
    cancellations.put(
        id,
        () -> {
          consumers.remove(id);
          consumer.readerIds.forEach(this::endRequest);
          consumer.leave();
        });
    consumer.join(durables.getCaller());
    enableMoveAdvice();
  }

  private void readPartitions(ClientFrame.ReadPartitions read) {
    ConsumerSession consumer = consumers.get(read.membershipId());
    if (consumer == null) {
      throw new SessionException(
          ErrorCode.NOT_FOUND, "membership " + read.membershipId() + " has ended");
    }
    reserveSubscription(
            consumer.prepareRead(read),
            consumer.filters,
            consumer.createSelector(read.partitions()))
        .open(new Subscription.Start.After(checkToken(read.cursor())), false);
    consumer.readerIds.retainAll(subscriptions.keySet());
    consumer.readerIds.add(read.id());
  }

  private void runForConsumer(long id, Consumer<ConsumerSession> action) {
    ConsumerSession consumer = consumers.get(id);
    try {
      if (consumer != null) {
        action.accept(consumer);
      }
    } catch (SessionException e) {
      failRequest(id, e);
    }
  }

  /** Thread-safe. */
  private void runIfPending(long id, Runnable action) {
    executor.execute(
        () -> {
          try {
            if (cancellations.containsKey(id)) {
              action.run();
            }
          } catch (SessionException e) {
            failRequest(id, e);
          }
        });
  }

  private NativeSubscription reserveSubscription(
      ClientFrame.Subscribe request,
      List<SubjectFilter> filters,
      @Nullable Predicate<SubjectLevels> selector) {
    SessionException.checkLimit(
        "subscriptions in a connection",
        subscriptions.size() + 1,
        SessionConfig.MAX_SUBSCRIPTIONS_PER_CONNECTION);

    NativeSubscription subscription =
        new NativeSubscription(
            services,
            client,
            output,
            unsentLimiter,
            batchWriter,
            request,
            Ids.mix(clientId, request.id()),
            filters,
            selector,
            protocolVersion >= 2,
            cause -> failRequest(request.id(), cause));
    subscriptions.put(request.id(), subscription);
    enableMoveAdvice();
    return subscription;
  }

  private void offerStripes(StripeWriter writer) {
    // With one I/O thread, stripes would add work and no parallelism.
    boolean hasSeveralThreads =
        StreamSupport.stream(client.getChannel().eventLoop().parent().spliterator(), false).count()
            > 1;
    if (hasSeveralThreads && !services.connections.isHalfUsed()) {
      for (int index = 0; index < ClientProtocol.STRIPE_COUNT; index++) {
        output.send(services.stripeOffers.createOffer(client.getChannel(), writer, index));
      }
    }
  }

  private void joinGroup(ClientFrame.JoinGroup request) {
    groups.checkRequest(request);
    long id = request.id();
    reserveRequest(id);
    CompletableFuture<Runnable> leave =
        groups.join(
            request,
            task -> runIfPending(id, task),
            members -> output.send(new ServerFrame.Members(id, members)));
    cancellations.put(
        id,
        () -> {
          var _ = leave.thenAcceptAsync(Runnable::run, loop);
        });
    awaitResult(id, leave, _ -> {});
  }

  private <T> void runQuery(
      long id, Supplier<CompletableFuture<T>> query, Function<T, ServerFrame> reply) {
    beginRequest(
        id,
        () -> {
          reserveRequest(id);
          CompletableFuture<T> result = query.get();
          cancellations.put(id, () -> result.cancel(false));
          awaitResult(
              id,
              result,
              value -> {
                endRequest(id);
                output.send(reply.apply(value));
              });
        });
  }

  private <T> void awaitResult(long id, CompletableFuture<T> result, Consumer<T> action) {
    var _ =
        result.whenCompleteAsync(
            (value, error) -> {
              if (!cancellations.containsKey(id)) {
                return;
              }
              if (error == null) {
                action.accept(value);
              } else {
                failRequest(
                    id,
                    error instanceof CompletionException
                        ? Objects.requireNonNullElse(error.getCause(), error)
                        : error);
              }
            },
            executor);
  }

  private void reserveRequest(long id) {
    SessionException.checkLimit(
        "pending requests in a connection",
        cancellations.size() + 1,
        SessionConfig.MAX_REQUESTS_PER_CONNECTION);
    services.requests.acquire(1);
    cancellations.put(id, () -> {});
    chargeRequest(id, RequestBytes.estimateFrame(currentFrame));
  }

  private void chargeRequest(long id, long byteCount) {
    if (byteCount > 0) {
      services.requestBytes.acquire(byteCount);
      chargedBytesById.merge(id, byteCount, Long::sum);
    }
  }

  private void endRequest(long id) {
    NativeSubscription subscription = subscriptions.remove(id);
    if (subscription != null) {
      subscription.close();
    }
    Runnable cancellation = cancellations.remove(id);
    if (cancellation != null) {
      services.requests.release(1);
      services.requestBytes.release(Objects.requireNonNullElse(chargedBytesById.remove(id), 0L));
      cancellation.run();
    }
  }

  private void failRequest(long id, Throwable cause) {
    endRequest(id);
    ErrorCode code =
        switch (cause) {
          case SessionException failure -> failure.getCode();
          case AdminException refusal -> refusal.getCode();
          case IllegalArgumentException _ -> ErrorCode.INVALID_REQUEST;
          default -> {
            LOG.error("request from {} failed", client.getChannel().remoteAddress(), cause);
            yield ErrorCode.INTERNAL_ERROR;
          }
        };
    output.send(new ServerFrame.Failure(id, code, String.valueOf(cause.getMessage())));
  }

  private static Frontier checkToken(Frontier token) {
    SessionException.checkLimit("token entries", token.size(), SessionConfig.MAX_TOKEN_ENTRIES);
    return token;
  }
}
