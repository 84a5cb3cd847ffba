package io.meridel.benchmarks.clients;

import io.meridel.server.config.Address;
import io.meridel.server.net.IoThreads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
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
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A minimal MQTT 5 client, so that the server and not a client library is the limit. */
final class MqttApp extends SimpleChannelInboundHandler<MqttMessage> implements App {
  private static final int MAX_PACKET_BYTES = 2 << 20;
  private static final long CONNECT_TIMEOUT_SECONDS = 60;

  private static final Set<String> REPORTED_REASONS = ConcurrentHashMap.newKeySet();

  private final Options options;
  private final String filter;
  private final Consumer<ByteBuffer> receiver;
  private final CompletableFuture<Channel> subscribed = new CompletableFuture<>();
  private final Queue<Outgoing> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private int sendQuota;
  private int lastPacketId;

  private record Outgoing(String topic, ByteBuf payload) {}

  /** The QoS is 1 or 2, in both directions. */
  record Options(int qos, boolean persistent) {}

  private MqttApp(Options options, String filter, Consumer<ByteBuffer> receiver) {
    this.options = options;
    this.filter = filter;
    this.receiver = receiver;
  }

  static App connect(
      IoThreads io,
      Options options,
      String addressText,
      String subject,
      Consumer<ByteBuffer> receiver) {
    MqttApp app = new MqttApp(options, subject, receiver);
    Address address = Address.parse(addressText);
    io.createBootstrap(
            io.getGroup().next(),
            channel ->
                channel
                    .pipeline()
                    .addLast(new MqttDecoder(MAX_PACKET_BYTES), MqttEncoder.INSTANCE, app))
        .connect(address.host(), address.port())
        .syncUninterruptibly();
    app.subscribed.orTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return app;
  }

  @Override
  public void publish(String subject, byte[] payload) {
    unsent.add(new Outgoing(subject, Unpooled.wrappedBuffer(payload)));
    if (!sendScheduled.getAndSet(true)) {
      Channel channel = subscribed.resultNow();
      channel
          .eventLoop()
          .execute(
              () -> {
                sendScheduled.set(false);
                sendMessages(channel);
              });
    }
  }

  @Override
  public void close() {
    var _ = subscribed.resultNow().close();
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
  public void channelInactive(ChannelHandlerContext context) {
    subscribed.completeExceptionally(
        new IOException("the server closed the connection of " + filter));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
    switch (packet) {
      case MqttConnAckMessage ack -> {
        sendQuota =
            ack.variableHeader().properties().getProperty(MqttProperties.RECEIVE_MAXIMUM)
                    instanceof MqttProperties.IntegerProperty maximum
                ? maximum.value()
                : Character.MAX_VALUE;
        var _ =
            context.write(
                MqttMessageBuilders.subscribe()
                    .messageId(1)
                    .addSubscription(MqttQoS.valueOf(options.qos), filter)
                    .build());
      }
      case MqttSubAckMessage _ -> subscribed.complete(context.channel());
      case MqttPublishMessage message -> {
        receiver.accept(message.payload().nioBuffer());
        writeReply(
            context,
            options.qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC,
            message.variableHeader().packetId());
      }
      case MqttMessage _
          when packet.variableHeader()
              instanceof MqttReasonCodeAndPropertiesVariableHeader disconnect ->
          reportDisconnect(disconnect);
      default -> {
        int packetId = ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
        switch (packet.fixedHeader().messageType()) {
          case PUBREC -> writeReply(context, MqttMessageType.PUBREL, packetId);
          case PUBREL -> writeReply(context, MqttMessageType.PUBCOMP, packetId);
          default -> sendQuota++;
        }
      }
    }
  }

  private static void writeReply(
      ChannelHandlerContext context, MqttMessageType type, int packetId) {
    MqttQoS flags = MqttQoS.valueOf(type == MqttMessageType.PUBREL ? 1 : 0);
    var _ =
        context.write(
            new MqttMessage(
                new MqttFixedHeader(type, false, flags, false, 0),
                MqttMessageIdVariableHeader.from(packetId)),
            context.voidPromise());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    sendMessages(context.channel());
  }

  /** The app does not reconnect, so its later messages count as missing. */
  private static void reportDisconnect(MqttReasonCodeAndPropertiesVariableHeader disconnect) {
    if (disconnect.properties().getProperty(MqttProperties.REASON_STRING)
            instanceof MqttProperties.StringProperty reason
        && REPORTED_REASONS.add(reason.value())) {
      System.err.println("the server disconnected an app: " + reason.value());
    }
  }

  private void sendMessages(Channel channel) {
    for (; sendQuota > 0 && !unsent.isEmpty(); sendQuota--) {
      Outgoing message = unsent.remove();
      lastPacketId = lastPacketId % Character.MAX_VALUE + 1;
      var _ =
          channel.write(
              new MqttPublishMessage(
                  new MqttFixedHeader(
                      MqttMessageType.PUBLISH, false, MqttQoS.valueOf(options.qos), false, 0),
                  new MqttPublishVariableHeader(message.topic, lastPacketId),
                  message.payload),
              channel.voidPromise());
    }
    channel.flush();
  }
}
