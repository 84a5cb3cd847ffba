package io.meridel.server.mqtt;

import io.meridel.core.Subscription;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.Delivery;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Subscriber;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.message.SubjectFilter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.SubAck;
import io.netty.handler.codec.mqtt.MqttReasonCodes.UnsubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of an MQTT session. All its filters share one {@link Subscriber}, which gives
 * the session one causal order and one cursor. While the client is away only the cursor is kept.
 */
final class SessionReader implements Subscriber.Sink {
  private static final int MAX_REPORTED_LOSSES = 32;

  private final SessionServices services;
  private final EventLoop executor;
  private final OutboundFlow flow;
  private final Predicate<ProducerId> isOwnProducer;
  private final Consumer<RuntimeException> failureHandler;

  /** SUBACKs wait until the subscriber has its position, so that no later message is missed. */
  private final List<Runnable> pendingAcks = new ArrayList<>();

  private TopicSubscriptions subscriptions = new TopicSubscriptions();
  private Subscription.Start start = new Subscription.Start.Latest();
  private @Nullable Subscriber subscriber;

  /** Declared losses, which the next message reports. */
  private final List<LostRange> unreportedLosses = new ArrayList<>();

  SessionReader(
      MqttServer server,
      EventLoop executor,
      Predicate<ProducerId> isOwnProducer,
      Consumer<RuntimeException> failureHandler) {
    this.services = server.services;
    this.executor = executor;
    this.flow = new OutboundFlow(server.inFlightBytes);
    this.isOwnProducer = isOwnProducer;
    this.failureHandler = failureHandler;
  }

  void attach(PacketWriter writer, ConnectRequest request) {
    flow.attach(writer, request.receiveMaximum());
    // The user's permissions may have changed since the filters were accepted.
    for (SubjectFilter filter : subscriptions.getFilters()) {
      Subscriber.parseFilter(filter.toString(), services.getConfig(), request.permissions());
    }
    if (request.from() != null) {
      seek(request.from());
    }
    applyFilters(subscriptions);
    resume();
  }

  void detach() {
    pendingAcks.clear();
    flow.detach();
    closeIfDetached();
  }

  /** Continues after the connection became writable or an exchange ended. */
  void resume() {
    flow.sendMessages();
    if (subscriber != null && flow.isReady()) {
      subscriber.resume();
    }
  }

  void handleReply(
      PacketWriter writer, MqttMessageType type, MqttPubReplyMessageVariableHeader reply) {
    // Reason codes from 0x80, which are negative as bytes, report a failure.
    flow.handleReply(writer, type, reply.messageId(), reply.reasonCode() >= 0);
    resume();
  }

  void subscribe(
      PacketWriter writer,
      Permissions permissions,
      MqttSubscribeMessage packet,
      Subscription.@Nullable Start from) {
    List<MqttTopicSubscription> requests = packet.payload().topicSubscriptions();
    if (requests.isEmpty()) {
      throw MqttException.createProtocolError("SUBSCRIBE has no filter");
    }
    int identifier =
        (int)
            new PacketProperties(packet.idAndPropertiesVariableHeader().properties())
                .getPositiveInteger(
                    MqttProperties.SUBSCRIPTION_IDENTIFIER,
                    "Subscription Identifier",
                    TopicSubscriptions.NO_IDENTIFIER);
    TopicSubscriptions changed = subscriptions.copy();
    List<SubAck> codes = new ArrayList<>();
    List<String> reasons = new ArrayList<>();
    for (MqttTopicSubscription request : requests) {
      codes.add(addFilter(changed, request, identifier, writer, permissions, reasons));
    }
    if (from != null) {
      seek(from);
    }
    try {
      applyFilters(changed);
    } catch (SessionException e) {
      Collections.fill(codes, SubAck.QUOTA_EXCEEDED);
      reasons.addFirst(e.getMessage());
      applyFilters(subscriptions);
    }
    int packetId = packet.variableHeader().messageId();
    pendingAcks.add(
        () ->
            writer.writeSubscribeAck(packetId, codes, reasons.isEmpty() ? "" : reasons.getFirst()));
    writeAcksIfPositioned();
  }

  void unsubscribe(PacketWriter writer, MqttUnsubscribeMessage packet) {
    if (packet.payload().topics().isEmpty()) {
      throw MqttException.createProtocolError("UNSUBSCRIBE has no filter");
    }
    List<UnsubAck> codes = new ArrayList<>();
    for (String filter : packet.payload().topics()) {
      codes.add(subscriptions.remove(filter) ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED);
    }
    if (subscriptions.isEmpty() && subscriber != null) {
      seek(new Subscription.Start.Latest());
    }
    applyFilters(subscriptions);
    flow.removeUnsent(outbound -> match(outbound.message()) == null);
    int packetId = packet.variableHeader().messageId();
    pendingAcks.add(() -> writer.writeUnsubscribeAck(packetId, codes));
    writeAcksIfPositioned();
    resume();
  }

  long computeRetainedBytes() {
    return subscriptions.computeRetainedBytes() + flow.computeRetainedBytes();
  }

  @Override
  public boolean isReady() {
    return flow.isReady();
  }

  @Override
  public void accept(Delivery delivery) {
    try {
      if (delivery instanceof Delivery.Opened) {
        writeAcksIfPositioned();
        closeIfDetached();
      } else if (delivery instanceof Delivery.Selection selection) {
        send(selection);
      } else if (delivery instanceof Delivery.Lost(Subscription.Lost loss)) {
        if (unreportedLosses.size() < MAX_REPORTED_LOSSES) {
          unreportedLosses.add(loss.range());
        }
      } else if (delivery instanceof Delivery.Failure(SessionException cause)) {
        failureHandler.accept(cause);
      }
    } catch (MqttException e) {
      failureHandler.accept(e);
    }
  }

  private void send(Delivery.Selection selection) {
    for (Delivery.Message message : selection.messages()) {
      TopicSubscriptions.Match match = match(message);
      if (match != null) {
        flow.add(
            OutboundMessage.create(
                services.getConfig().clusterId(),
                selection,
                message,
                match,
                List.copyOf(unreportedLosses)));
        unreportedLosses.clear();
      }
    }
    flow.sendMessages();
  }

  private TopicSubscriptions.@Nullable Match match(Delivery.Message message) {
    return subscriptions.match(message.subject(), isOwnProducer.test(message.id().producer()));
  }

  private SubAck addFilter(
      TopicSubscriptions target,
      MqttTopicSubscription request,
      int identifier,
      PacketWriter writer,
      Permissions permissions,
      List<String> reasons) {
    MqttSubscriptionOption option = request.option();
    if (!writer.isVersion5() && !option.equals(MqttSubscriptionOption.onlyFromQos(option.qos()))) {
      throw MqttException.createProtocolError("SUBSCRIBE has reserved option bits");
    }
    if (request.topicFilter().startsWith("$share/")) {
      reasons.add("shared subscriptions are unavailable: they would split one causal order");
      return SubAck.SHARED_SUBSCRIPTIONS_NOT_SUPPORTED;
    }
    try {
      SubjectFilter filter =
          Subscriber.parseFilter(request.topicFilter(), services.getConfig(), permissions);
      target.put(
          new TopicSubscriptions.Entry(
              filter, option.qos().value(), option.isNoLocal(), identifier));
      return SubAck.valueOf((byte) option.qos().value());
    } catch (SessionException e) {
      reasons.add(e.getMessage());
      return e.getCode() == ErrorCode.NOT_AUTHORIZED
          ? SubAck.NOT_AUTHORIZED
          : SubAck.TOPIC_FILTER_INVALID;
    }
  }

  /** Changes nothing if a limit forbids {@code changed}. */
  private void applyFilters(TopicSubscriptions changed) {
    if (subscriber != null) {
      subscriber.setFilters(changed.getFilters());
    } else if (!changed.isEmpty()) {
      subscriber = new Subscriber(services, executor, start, changed.getFilters(), false, this);
    }
    subscriptions = changed;
  }

  private void seek(Subscription.Start position) {
    closeSubscriber();
    flow.removeUnsent(_ -> true);
    start = position;
  }

  /** A client may disconnect right after SUBSCRIBE, so the subscriber first gets its position. */
  private void closeIfDetached() {
    if (!flow.isAttached() && subscriber != null && subscriber.getCursor() != null) {
      closeSubscriber();
    }
  }

  private void closeSubscriber() {
    if (subscriber != null) {
      Frontier cursor = subscriber.getCursor();
      if (cursor != null) {
        start = new Subscription.Start.After(cursor);
      }
      subscriber.close();
      subscriber = null;
    }
  }

  private void writeAcksIfPositioned() {
    if (subscriber == null || subscriber.getCursor() != null) {
      pendingAcks.forEach(Runnable::run);
      pendingAcks.clear();
    }
  }
}
