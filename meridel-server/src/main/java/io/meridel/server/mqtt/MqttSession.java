package io.meridel.server.mqtt;

import io.meridel.core.Subscription;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.Login;
import io.meridel.server.session.SessionException;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state of one client identifier: its connection, its will and its expiry. It is confined to
 * one event loop, to which a connection moves before it attaches.
 */
final class MqttSession implements InboundFlow.Listener {
  private static final long MAX_EXPIRY_SECONDS = TimeUnit.DAYS.toSeconds(7);
  private static final long BASE_RETAINED_BYTES = 2048;

  /** How long a failed connection stays open for the acknowledgements of earlier messages. */
  private static final long ACK_TIMEOUT_MILLIS = 2_000;

  private final MqttServer server;
  private final MqttServer.SessionKey key;
  private final EventLoop executor;
  private InboundFlow inbound;

  /** Null before the first connection and after the session ends. */
  private @Nullable SessionReader reader;

  private @Nullable Attachment attachment;
  private @Nullable PendingWill will;
  private @Nullable Future<?> willTimer;
  private @Nullable Future<?> expiryTimer;
  private long expirySeconds;
  private long offlineBytes;

  private static final class Attachment {
    final PacketWriter writer;
    final ConnectRequest request;
    final TopicAliases topicAliases = new TopicAliases();

    /** Once set, the connection's packets are ignored. */
    @Nullable MqttException failure;

    Attachment(PacketWriter writer, ConnectRequest request) {
      this.writer = writer;
      this.request = request;
    }
  }

  private record PendingWill(ConnectRequest.Will will, Login login) {}

  MqttSession(MqttServer server, MqttServer.SessionKey key, EventLoop executor) {
    this.server = server;
    this.key = key;
    this.executor = executor;
    this.inbound = new InboundFlow(server.services, executor, key.user(), this);
  }

  EventLoop getExecutor() {
    return executor;
  }

  /** Takes the session over from any earlier connection and sends CONNACK. */
  void attach(PacketWriter writer, ConnectRequest request) {
    if (attachment != null) {
      attachment.writer.close(
          new MqttException(
              Disconnect.SESSION_TAKEN_OVER, "another connection has this client identifier"));
      enterOfflineState();
    }
    if (request.cleanStart()) {
      endSession();
    }
    leaveOfflineState();
    boolean sessionPresent = reader != null;
    if (reader == null) {
      if (inbound.isIdle()) {
        inbound.closePublishSession();
        inbound = new InboundFlow(server.services, executor, key.user(), this);
      }
      reader =
          new SessionReader(server, executor, inbound::isOwnProducer, this::handleReaderFailure);
    }
    attachment = new Attachment(writer, request);
    will = request.will() == null ? null : new PendingWill(request.will(), request.login());
    expirySeconds = Math.min(request.expirySeconds(), MAX_EXPIRY_SECONDS);
    writer.writeConnectAck(sessionPresent, createConnectProperties(request));
    inbound.attach(!sessionPresent);
    addDependencies(request.after(), request.from());
    try {
      reader.attach(writer, request);
    } catch (SessionException e) {
      handleReaderFailure(e);
    }
  }

  /** Handles any packet after CONNECT. An exception that it throws leads to {@link #fail}. */
  void handlePacket(PacketWriter writer, MqttMessage packet) {
    Attachment current = getAttachment(writer);
    if (current == null || current.failure != null || reader == null) {
      return;
    }
    MqttMessageType type = packet.fixedHeader().messageType();
    switch (type) {
      case PUBLISH -> handlePublish(current, (MqttPublishMessage) packet);
      case PUBACK, PUBREC, PUBCOMP ->
          reader.handleReply(
              writer, type, (MqttPubReplyMessageVariableHeader) packet.variableHeader());
      case PUBREL ->
          handleRelease(
              writer, ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId());
      case SUBSCRIBE -> {
        MqttSubscribeMessage subscribe = (MqttSubscribeMessage) packet;
        PacketProperties properties =
            new PacketProperties(subscribe.idAndPropertiesVariableHeader().properties());
        long clusterId = server.services.getConfig().clusterId();
        Subscription.Start from = properties.parseFrom(clusterId);
        addDependencies(properties.parseAfter(clusterId), from);
        writer.getClient().recordRequest();
        reader.subscribe(writer, current.request.permissions(), subscribe, from);
      }
      case UNSUBSCRIBE -> reader.unsubscribe(writer, (MqttUnsubscribeMessage) packet);
      case PINGREQ -> {
        ClientChannel client = writer.getClient();
        client.recordRequest();
        client.runAfterNodeRoundTrip(() -> client.write(MqttMessage.PINGRESP));
      }
      case DISCONNECT ->
          handleDisconnect(
              writer, (MqttReasonCodeAndPropertiesVariableHeader) packet.variableHeader());
      default -> throw MqttException.createProtocolError("unexpected " + type + " packet");
    }
  }

  /** Publishes the messages of the last read as one run. */
  void flush() {
    inbound.flush();
    onOutcome();
  }

  void resumeDelivery() {
    if (reader != null) {
      reader.resume();
    }
  }

  /** Closes the connection with {@code cause} once its earlier messages are acknowledged. */
  void fail(PacketWriter writer, MqttException cause) {
    Attachment current = getAttachment(writer);
    if (current != null && current.failure == null) {
      current.failure = cause;
      var _ =
          executor.schedule(() -> closeFailed(current), ACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      flush();
    }
  }

  /** Reports that the connection of {@code writer} has ended. */
  void detach(PacketWriter writer) {
    if (getAttachment(writer) != null) {
      enterOfflineState();
      releaseIfUnused();
    }
  }

  @Override
  public void onOutcome() {
    Attachment current = attachment;
    if (current == null) {
      releaseIfUnused();
    } else if (current.failure != null && inbound.isIdle()) {
      closeFailed(current);
    } else {
      current
          .writer
          .getClient()
          .setPaused(ClientChannel.PauseReason.PUBLISH_WINDOW, inbound.needsBackpressure());
    }
  }

  @Override
  public void onRefusal(MqttException cause) {
    Attachment current = attachment;
    if (current != null) {
      // The refused message precedes any packet that has already failed.
      current.failure = null;
      fail(current.writer, cause);
    }
  }

  private void handlePublish(Attachment current, MqttPublishMessage packet) {
    MqttFixedHeader flags = packet.fixedHeader();
    MqttPublishVariableHeader header = packet.variableHeader();
    Permissions permissions = current.request.permissions();
    Publication message =
        Publication.parse(
            server.services.getConfig(),
            permissions,
            current.request.producer(),
            flags,
            current.topicAliases.resolveTopic(header),
            header.properties(),
            packet.payload().nioBuffer());
    int qos = flags.qosLevel().value();
    inbound.add(
        message,
        permissions,
        qos == 0
            ? null
            : new InboundFlow.Packet(
                current.writer,
                header.packetId(),
                qos,
                flags.isDup(),
                current.writer.isTokenRequested(header.properties())));
  }

  private void handleRelease(PacketWriter writer, int packetId) {
    MqttReasonCodes.PubComp code =
        inbound.release(packetId)
            ? MqttReasonCodes.PubComp.SUCCESS
            : MqttReasonCodes.PubComp.PACKET_IDENTIFIER_NOT_FOUND;
    writer.writeReply(
        MqttMessageType.PUBCOMP, packetId, code.byteValue(), MqttProperties.NO_PROPERTIES);
  }

  private void handleDisconnect(
      PacketWriter writer, MqttReasonCodeAndPropertiesVariableHeader header) {
    long seconds =
        new PacketProperties(header.properties())
            .getInteger(MqttProperties.SESSION_EXPIRY_INTERVAL, expirySeconds);
    if (expirySeconds == 0 && seconds != 0) {
      throw MqttException.createProtocolError(
          "DISCONNECT sets a Session Expiry Interval that was 0 in CONNECT");
    }
    expirySeconds = Math.min(seconds, MAX_EXPIRY_SECONDS);
    if (header.reasonCode() == Disconnect.NORMAL_DISCONNECT.byteValue()) {
      will = null;
    }
    writer.getClient().closeAfterWrites();
    detach(writer);
  }

  /** A session that cannot continue from its cursor ends, so that CONNACK next reports its loss. */
  private void handleReaderFailure(RuntimeException cause) {
    if (attachment == null) {
      return;
    }
    if (cause instanceof SessionException failure) {
      if (failure.getCode() == ErrorCode.CURSOR_TRIMMED
          || failure.getCode() == ErrorCode.NOT_AUTHORIZED) {
        expirySeconds = 0;
      }
      fail(attachment.writer, MqttException.fromFailure(failure));
    } else {
      fail(attachment.writer, (MqttException) cause);
    }
  }

  /** A cursor names what the client has received, possibly from another server. */
  private void addDependencies(Frontier after, Subscription.@Nullable Start from) {
    inbound.addDependency(
        from instanceof Subscription.Start.After(Frontier cursor) ? after.join(cursor) : after);
  }

  private void closeFailed(Attachment failed) {
    if (getAttachment(failed.writer) != null) {
      server.closeConnection(failed.writer, Objects.requireNonNull(failed.failure));
      detach(failed.writer);
    }
  }

  private void enterOfflineState() {
    attachment = null;
    inbound.flush();
    SessionReader detached = Objects.requireNonNull(reader);
    detached.detach();
    long willBytes = will == null ? 0 : will.will.message().computeBlockBytes();
    offlineBytes =
        BASE_RETAINED_BYTES
            + willBytes
            + detached.computeRetainedBytes()
            + inbound.computeRetainedBytes();
    server.offlineBytes.charge(offlineBytes);
    if (expirySeconds == 0 || server.offlineBytes.isExhausted()) {
      endSession();
      return;
    }
    expiryTimer = schedule(this::endSession, expirySeconds);
    if (will != null && will.will.delaySeconds() == 0) {
      publishWill();
    } else if (will != null) {
      willTimer = schedule(this::publishWill, will.will.delaySeconds());
    }
  }

  private void leaveOfflineState() {
    server.offlineBytes.release(offlineBytes);
    offlineBytes = 0;
    if (willTimer != null) {
      willTimer.cancel(false);
    }
    if (expiryTimer != null) {
      expiryTimer.cancel(false);
    }
  }

  private void endSession() {
    leaveOfflineState();
    publishWill();
    reader = null;
  }

  private void publishWill() {
    PendingWill pending = will;
    will = null;
    if (pending != null
        && pending.login.canPublishNow(
            new String(pending.will.message().subject(), StandardCharsets.UTF_8))) {
      inbound.attach(false);
      inbound.add(pending.will.message(), pending.login.getPermissions(), null);
      inbound.flush();
    }
  }

  private void releaseIfUnused() {
    if (attachment == null && inbound.isIdle()) {
      inbound.closePublishSession();
      if (reader == null) {
        server.sessions.remove(key, this);
      }
    }
  }

  private Future<?> schedule(Runnable task, long delaySeconds) {
    return executor.schedule(
        () -> {
          task.run();
          releaseIfUnused();
        },
        delaySeconds,
        TimeUnit.SECONDS);
  }

  @SuppressWarnings("ReferenceEquality") // A writer stands for its connection.
  private @Nullable Attachment getAttachment(PacketWriter writer) {
    return attachment != null && attachment.writer == writer ? attachment : null;
  }

  private MqttProperties createConnectProperties(ConnectRequest request) {
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.RETAIN_AVAILABLE, 0));
    properties.add(new IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
    properties.add(new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, server.maxPacketBytes));
    properties.add(new IntegerProperty(MqttProperties.TOPIC_ALIAS_MAXIMUM, TopicAliases.MAX_ALIAS));
    if (expirySeconds != request.expirySeconds()) {
      properties.add(
          new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, (int) expirySeconds));
    }
    if (request.clientIdAssigned()) {
      properties.add(
          new MqttProperties.StringProperty(
              MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, request.clientId()));
    }
    return properties;
  }
}
