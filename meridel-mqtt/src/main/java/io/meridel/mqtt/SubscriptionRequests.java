package io.meridel.mqtt;

import io.meridel.protocol.Subscription;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.Subscriber;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.SubjectFilter;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes.SubAck;
import io.netty.handler.codec.mqtt.MqttReasonCodes.UnsubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Handles one connection's SUBSCRIBE and UNSUBSCRIBE packets. An acknowledgement waits until the
 * filters and their position are stored, so that no server misses a later message. Messages wait
 * for it.
 */
final class SubscriptionRequests {
  private final SessionConfig config;
  private final ConnectRequest connect;
  private final PacketWriter writer;
  private final SessionReader reader;
  private final SessionRecorder recorder;
  private int pendingCount;

  SubscriptionRequests(
      SessionConfig config,
      ConnectRequest connect,
      PacketWriter writer,
      SessionReader reader,
      SessionRecorder recorder) {
    this.config = config;
    this.connect = connect;
    this.writer = writer;
    this.reader = reader;
    this.recorder = recorder;
  }

  /** Throws if the user has lost the permission for a restored filter. */
  void authorizeFilters() {
    for (SubjectFilter filter : reader.getSubscriptions().getFilters()) {
      Subscriber.parseFilter(filter.toString(), config, connect.permissions());
    }
  }

  void subscribe(MqttSubscribeMessage packet, Subscription.@Nullable Start from) {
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
    TopicSubscriptions previous = reader.getSubscriptions();
    TopicSubscriptions changed = previous.copy();
    TopicSubscriptions withRetained = new TopicSubscriptions();
    List<SubAck> codes = new ArrayList<>();
    List<String> reasons = new ArrayList<>();
    for (MqttTopicSubscription request : requests) {
      codes.add(addFilter(changed, withRetained, request, identifier, reasons));
    }
    reader.setPaused(true);
    if (from != null) {
      reader.seek(from);
    }
    try {
      reader.setSubscriptions(changed);
      reader.sendRetained(withRetained, previous);
    } catch (SessionException e) {
      Collections.fill(codes, SubAck.QUOTA_EXCEEDED);
      reasons.addFirst(e.getMessage());
      reader.setSubscriptions(reader.getSubscriptions());
    }
    int packetId = packet.variableHeader().messageId();
    String reason = reasons.isEmpty() ? "" : reasons.getFirst();
    acknowledge(() -> writer.writeSubscribeAck(packetId, codes, reason));
  }

  void unsubscribe(MqttUnsubscribeMessage packet) {
    if (packet.payload().topics().isEmpty()) {
      throw MqttException.createProtocolError("UNSUBSCRIBE has no filter");
    }
    TopicSubscriptions changed = reader.getSubscriptions().copy();
    List<UnsubAck> codes = new ArrayList<>();
    for (String filter : packet.payload().topics()) {
      codes.add(changed.remove(filter) ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED);
    }
    reader.setSubscriptions(changed);
    int packetId = packet.variableHeader().messageId();
    acknowledge(() -> writer.writeUnsubscribeAck(packetId, codes));
  }

  private void acknowledge(Runnable write) {
    SessionException.checkLimit(
        "unacknowledged subscription requests",
        ++pendingCount,
        2L * SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION);
    reader.setPaused(true);
    reader.runWhenLoaded(
        () ->
            recorder.runWhenStored(
                () -> {
                  write.run();
                  reader.setPaused(--pendingCount > 0);
                }));
  }

  private SubAck addFilter(
      TopicSubscriptions target,
      TopicSubscriptions withRetained,
      MqttTopicSubscription request,
      int identifier,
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
          Subscriber.parseFilter(request.topicFilter(), config, connect.permissions());
      TopicSubscriptions.Entry entry =
          new TopicSubscriptions.Entry(
              filter,
              option.qos().value(),
              option.isNoLocal() || connect.bridge(),
              option.isRetainAsPublished() || connect.bridge(),
              identifier);
      boolean sendsRetained =
          switch (option.retainHandling()) {
            case SEND_AT_SUBSCRIBE -> true;
            case SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS -> !target.contains(filter);
            case DONT_SEND_AT_SUBSCRIBE -> false;
          };
      target.put(entry);
      if (sendsRetained) {
        target.markAwaitingRetained(filter);
        withRetained.put(entry);
      }
      return SubAck.valueOf((byte) option.qos().value());
    } catch (SessionException e) {
      reasons.add(e.getMessage());
      return e.getCode() == ErrorCode.NOT_AUTHORIZED
          ? SubAck.NOT_AUTHORIZED
          : SubAck.TOPIC_FILTER_INVALID;
    }
  }
}
