package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.server.net.NettyBuffer;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageUsers;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one subscription's deliveries as native frames, within the client's credit. */
final class NativeSubscription implements Subscriber.Sink {
  private static final long MAX_CREDIT_BYTES = Long.MAX_VALUE / 2;
  private static final FastThreadLocal<MessageBlockBuilder> BUILDER =
      new FastThreadLocal<>() {
        @Override
        protected MessageBlockBuilder initialValue() {
          return new MessageBlockBuilder();
        }
      };

  private final long id;
  private final long subscriberId;
  private final ClientChannel client;
  private final NativeOutput output;
  private final UnsentLimiter unsentLimiter;
  private final StripeWriter batchWriter;
  private final Consumer<SessionException> failureHandler;
  private final Subscriber subscriber;
  private final @Nullable Predicate<SubjectLevels> selector;

  private final boolean acceptsGap;
  private final boolean reportsWaits;
  private Predicate<Frontier> isGap = _ -> false;
  private long creditBytes;

  /**
   * Reserves a subscription, which collects credit until {@link #open}.
   *
   * @param reportsWaits whether the client's protocol version has {@link ServerFrame.Waiting}
   */
  NativeSubscription(
      SessionServices services,
      ClientChannel client,
      NativeOutput output,
      UnsentLimiter unsentLimiter,
      StripeWriter batchWriter,
      ClientFrame.Subscribe request,
      long subscriberId,
      List<SubjectFilter> filters,
      @Nullable Predicate<SubjectLevels> selector,
      boolean reportsWaits,
      Consumer<SessionException> failureHandler) {
    this.id = request.id();
    this.subscriberId = subscriberId;
    this.acceptsGap = acceptsGap(request);
    this.reportsWaits = reportsWaits;
    this.client = client;
    this.output = output;
    this.unsentLimiter = unsentLimiter;
    this.batchWriter = batchWriter;
    this.failureHandler = failureHandler;
    this.creditBytes = Math.min(request.creditBytes(), MAX_CREDIT_BYTES);
    this.selector = selector;
    boolean wholeBatches =
        selector == null && filters.stream().anyMatch(SubjectFilter::matchesEverything);
    this.subscriber =
        new Subscriber(
            services,
            client.getChannel().eventLoop(),
            request.durableName(),
            wholeBatches ? List.of() : filters,
            request.withViews(),
            this);
  }

  /**
   * {@code afterGap}: {@code start} is where a durable subscription began after trimmed history.
   */
  void open(Subscription.Start start, boolean afterGap) {
    isGap = cursor -> start.isGap(cursor) || (afterGap && acceptsGap);
    subscriber.open(start);
  }

  @Override
  public String describeClient() {
    return client.formatAddress();
  }

  @Override
  public boolean hasFixedFilters() {
    return true;
  }

  @Override
  public @Nullable Predicate<SubjectLevels> getSelector() {
    return selector;
  }

  @Override
  public long getSubscriberId() {
    return subscriberId;
  }

  @Override
  public long getSilenceMillis() {
    return client.getSilenceMillis();
  }

  static boolean acceptsGap(ClientFrame.Subscribe request) {
    return request.start() == ClientFrame.StartPosition.EARLIEST;
  }

  void addCredit(int bytes) {
    creditBytes = Math.min(creditBytes + bytes, MAX_CREDIT_BYTES);
    subscriber.recordProgress();
    resume();
  }

  void reportLag(int millis) {
    subscriber.reportLag(millis);
  }

  void reportPredictedLag(int millis) {
    subscriber.reportPredictedLag(millis);
  }

  void resume() {
    subscriber.resume();
  }

  void close() {
    subscriber.close();
  }

  @Override
  public boolean isReady() {
    return creditBytes > 0 && client.isWritable();
  }

  @Override
  public boolean isReadyFor(Delivery next) {
    return isReady() && unsentLimiter.hasSpaceFor(next.computeBytes());
  }

  @Override
  public void accept(Delivery delivery) {
    switch (delivery) {
      case Delivery.Opened(Frontier cursor) -> confirmStart(cursor);
      case Delivery.Waiting(String reason) -> {
        if (reportsWaits) {
          output.send(new ServerFrame.Waiting(id, reason));
        }
      }
      case Delivery.WholeBatch(Subscription.Messages range, Batch batch) -> sendBatch(range, batch);
      case Delivery.Selection selection -> sendSelection(selection);
      case Delivery.View(Subscription.ViewChange view) ->
          sendEvent(
              new ServerFrame.ViewChange(
                  id,
                  view.transitional(),
                  view.viewId(),
                  view.members(),
                  view.partial(),
                  view.cursor()));
      case Delivery.Lost(Subscription.Lost loss) ->
          sendEvent(new ServerFrame.Lost(id, loss.range(), loss.cursor()));
      case Delivery.Progress(Frontier cursor) -> sendEvent(new ServerFrame.Progress(id, cursor));
      case Delivery.Failure(SessionException cause) -> failureHandler.accept(cause);
    }
  }

  private void confirmStart(Frontier cursor) {
    if (!isGap.test(cursor)) {
      output.send(new ServerFrame.Subscribed(id, cursor));
    } else if (acceptsGap) {
      output.send(new ServerFrame.SubscribedAfterGap(id, cursor));
    } else {
      failureHandler.accept(
          new SessionException(ErrorCode.CURSOR_TRIMMED, Subscription.Start.GAP_MESSAGE));
    }
  }

  private void sendBatch(Subscription.Messages range, Batch batch) {
    ServerFrame.BatchDelivery delivery =
        new ServerFrame.BatchDelivery(
            id,
            range.stream(),
            range.firstSequence(),
            range.count(),
            range.cursorBefore(),
            range.viewId(),
            range.nextViewId(),
            batch);
    creditBytes -= delivery.computeCostBytes();
    batchWriter.send(delivery, System.nanoTime());
  }

  private void sendSelection(Delivery.Selection selection) {
    MessageBlockBuilder builder = BUILDER.get();
    builder.clear();
    List<ServerFrame.SelectedMessage> names = new ArrayList<>(selection.messages().size());
    List<String> messageUsers = new ArrayList<>(selection.messages().size());
    for (Delivery.Message message : selection.messages()) {
      messageUsers.add(message.user());
      builder.add(
          message.subject().getBytes(StandardCharsets.UTF_8),
          message.encodedHeaders(),
          ByteBuffer.wrap(message.payload()));
      names.add(
          new ServerFrame.SelectedMessage(
              message.streamSequence(), message.id().producer(), message.id().sequence()));
    }
    Subscription.Messages range = selection.range();
    byte[] users = MessageUsers.encode(messageUsers, _ -> 1);
    ByteBuf block =
        client.getChannel().alloc().directBuffer(builder.size() + Long.BYTES + users.length);
    try {
      builder.getSections().forEach(block::writeBytes);
      block.writeLong(selection.header().timestampMillis()).writeBytes(users);
      sendEvent(
          new ServerFrame.FilteredDelivery(
              id,
              range.stream(),
              range.firstSequence() + range.count() - 1,
              range.cursorBefore(),
              range.viewId(),
              selection.isRecovered(),
              selection.header().site(),
              selection.header().dependencies(),
              names,
              NettyBuffer.wrap(block)));
    } finally {
      block.release();
    }
  }

  private void sendEvent(ServerFrame.SubscriptionEvent event) {
    creditBytes -= event.computeCostBytes();
    output.send((ServerFrame) event);
  }
}
