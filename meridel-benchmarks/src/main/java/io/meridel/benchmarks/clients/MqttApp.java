package io.meridel.benchmarks.clients;

import io.meridel.server.config.Address;
import io.meridel.server.net.IoThreads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A minimal MQTT 5 client, so that the server and not a client library is the limit. With a
 * persistent session it moves to the next server when its connection ends, and never subscribes
 * again. Otherwise its later messages count as missing.
 */
@ChannelHandler.Sharable
final class MqttApp extends SimpleChannelInboundHandler<MqttMessage> implements App {
  private static final int MAX_PACKET_BYTES = 2 << 20;
  private static final long CONNECT_TIMEOUT_SECONDS = 60;
  private static final long RECONNECT_DELAY_MILLIS = 100;
  private static final Set<String> REPORTED_REASONS = ConcurrentHashMap.newKeySet();

  /** The QoS is 1 or 2, in both directions. */
  record Options(int qos, boolean persistent) {}

  private record Outgoing(String topic, ByteBuf payload) {}

  private final IoThreads io;
  private final EventLoop executor;
  private final Options options;
  private final List<String> addresses;
  private final String filter;
  private final Consumer<ByteBuffer> receiver;
  private final CompletableFuture<Boolean> subscribed = new CompletableFuture<>();
  private final Queue<Outgoing> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();

  /** The app's messages before PUBACK or PUBREC, and their identifiers until PUBCOMP. */
  private final Map<Integer, Outgoing> unacknowledged = new LinkedHashMap<>();

  private final Set<Integer> releasedIds = new LinkedHashSet<>();

  /** The server's QoS 2 messages before PUBREL. */
  private final Set<Integer> receivedIds = new HashSet<>();

  private @Nullable Channel connection;
  private int attemptCount;
  private int sendMaximum;
  private int lastPacketId;
  private volatile boolean closed;

  private MqttApp(
      IoThreads io,
      Options options,
      List<String> addresses,
      String filter,
      Consumer<ByteBuffer> receiver) {
    this.io = io;
    this.executor = io.getGroup().next();
    this.options = options;
    this.addresses = addresses;
    this.filter = filter;
    this.receiver = receiver;
  }

  static App connect(
      IoThreads io,
      Options options,
      List<String> addresses,
      String subject,
      Consumer<ByteBuffer> receiver) {
    MqttApp app = new MqttApp(io, options, addresses, subject, receiver);
    app.openConnection();
    app.subscribed.orTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return app;
  }

  @Override
  public void publish(String subject, byte[] payload) {
    unsent.add(new Outgoing(subject, Unpooled.wrappedBuffer(payload)));
    if (!sendScheduled.getAndSet(true)) {
      executor.execute(
          () -> {
            sendScheduled.set(false);
            sendMessages();
          });
    }
  }

  /** The connection closes with the I/O threads. */
  @Override
  public void close() {
    closed = true;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    MqttProperties properties = new MqttProperties();
    properties.add(
        new MqttProperties.IntegerProperty(
            MqttProperties.SESSION_EXPIRY_INTERVAL, options.persistent ? 3600 : 0));
    var _ =
        context.writeAndFlush(
            MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId(filter)
                .cleanSession(!options.persistent)
                .properties(properties)
                .build());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    reportReason(String.valueOf(cause.getMessage()));
    var _ = context.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
    Channel channel = context.channel();
    switch (packet.variableHeader()) {
      case MqttConnAckVariableHeader ack -> handleConnectAck(channel, ack);
      case MqttPublishVariableHeader header -> {
        if (options.qos == 1 || receivedIds.add(header.packetId())) {
          receiver.accept(((MqttPublishMessage) packet).payload().nioBuffer());
        }
        writeReply(
            channel,
            options.qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC,
            header.packetId());
      }
      case MqttReasonCodeAndPropertiesVariableHeader disconnect ->
          reportReason(disconnect.properties());
      default ->
          handleReply(
              channel,
              packet.fixedHeader().messageType(),
              ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    sendMessages();
  }

  private void openConnection() {
    Address address = Address.parse(addresses.get(attemptCount++ % addresses.size()));
    io.createBootstrap(
            executor,
            channel ->
                channel
                    .pipeline()
                    .addLast(new MqttDecoder(MAX_PACKET_BYTES), MqttEncoder.INSTANCE, this))
        .connect(address.host(), address.port())
        .channel()
        .closeFuture()
        .addListener(_ -> handleClose());
  }

  private void handleClose() {
    connection = null;
    if (options.persistent && !closed) {
      var _ =
          executor.schedule(this::openConnection, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      subscribed.completeExceptionally(
          new IOException("the server closed the connection of " + filter));
    }
  }

  private void handleConnectAck(Channel channel, MqttConnAckVariableHeader ack) {
    if (ack.connectReturnCode() != MqttConnectReturnCode.CONNECTION_ACCEPTED) {
      reportReason(ack.properties());
      return;
    }
    connection = channel;
    sendMaximum =
        ack.properties().getProperty(MqttProperties.RECEIVE_MAXIMUM)
                instanceof MqttProperties.IntegerProperty maximum
            ? maximum.value()
            : Character.MAX_VALUE;
    if (!subscribed.isDone()) {
      var _ =
          channel.write(
              MqttMessageBuilders.subscribe()
                  .messageId(1)
                  .addSubscription(MqttQoS.valueOf(options.qos), filter)
                  .build());
    }
    releasedIds.forEach(packetId -> writeReply(channel, MqttMessageType.PUBREL, packetId));
    unacknowledged.forEach((packetId, message) -> writePublish(channel, packetId, message, true));
  }

  private void handleReply(Channel channel, MqttMessageType type, int packetId) {
    switch (type) {
      case SUBACK -> subscribed.complete(true);
      case PUBACK -> unacknowledged.remove(packetId);
      case PUBREC -> {
        unacknowledged.remove(packetId);
        releasedIds.add(packetId);
        writeReply(channel, MqttMessageType.PUBREL, packetId);
      }
      case PUBREL -> {
        receivedIds.remove(packetId);
        writeReply(channel, MqttMessageType.PUBCOMP, packetId);
      }
      default -> releasedIds.remove(packetId);
    }
  }

  private void sendMessages() {
    Channel channel = connection;
    if (channel == null) {
      return;
    }
    while (unacknowledged.size() + releasedIds.size() < sendMaximum && !unsent.isEmpty()) {
      Outgoing message = unsent.remove();
      lastPacketId = lastPacketId % Character.MAX_VALUE + 1;
      unacknowledged.put(lastPacketId, message);
      writePublish(channel, lastPacketId, message, false);
    }
    channel.flush();
  }

  private void writePublish(Channel channel, int packetId, Outgoing message, boolean duplicate) {
    var _ =
        channel.write(
            new MqttPublishMessage(
                new MqttFixedHeader(
                    MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(options.qos), false, 0),
                new MqttPublishVariableHeader(message.topic, packetId),
                message.payload.retainedDuplicate()),
            channel.voidPromise());
  }

  private static void writeReply(Channel channel, MqttMessageType type, int packetId) {
    MqttQoS flags = MqttQoS.valueOf(type == MqttMessageType.PUBREL ? 1 : 0);
    var _ =
        channel.write(
            new MqttMessage(
                new MqttFixedHeader(type, false, flags, false, 0),
                MqttMessageIdVariableHeader.from(packetId)),
            channel.voidPromise());
  }

  private static void reportReason(MqttProperties properties) {
    if (properties.getProperty(MqttProperties.REASON_STRING)
        instanceof MqttProperties.StringProperty reason) {
      reportReason(reason.value());
    }
  }

  private static void reportReason(String reason) {
    if (REPORTED_REASONS.add(reason)) {
      System.err.println("the server disconnected an app: " + reason);
    }
  }
}
