package io.meridel.mqtt;

import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.FrameLengthParser;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.Tasks;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.InvalidMessageException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One MQTT connection: runs the handshake and then passes packets to its session. */
final class MqttConnection extends ChannelInboundHandlerAdapter {
  /** The bound on a packet before authentication. */
  private static final int MAX_CONNECT_BYTES = 128 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(MqttConnection.class);

  /** MQTT allows one and a half times the Keep Alive. */
  private static final long IDLE_MILLIS_PER_KEEP_ALIVE_SECOND = 1_500;

  private final MqttServer server;
  private final Channel channel;
  private final MqttDecoder decoder = new MqttDecoder(MAX_CONNECT_BYTES);
  private final PacketSplitter splitter = new PacketSplitter(this::requireDecodedPacket);
  private final SendQueue sendQueue;
  private final ClientChannel client;
  private final PacketWriter writer;

  /** Packets that were read together with CONNECT. Reading pauses until they are handled. */
  private final ArrayDeque<MqttMessage> earlyPackets = new ArrayDeque<>();

  private boolean accepted;
  private boolean inputEnded;
  private boolean packetDecoded;

  /** After a failure the decoder discards its input. */
  private boolean decoderFailed;

  private @Nullable ConnectRequest connectRequest;
  private @Nullable MqttSession session;

  private MqttConnection(MqttServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    this.client = new ClientChannel(channel, server.services, FrameLengthParser.createMqtt());
    this.sendQueue = new SendQueue(client, server.unsentMemory);
    this.writer = new PacketWriter(client, sendQueue);
  }

  static void initializeChannel(MqttServer server, Channel channel) {
    MqttConnection connection = new MqttConnection(server, channel);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel
        .pipeline()
        .addLast(
            connection.splitter,
            connection.decoder,
            connection.sendQueue,
            MqttEncoder.INSTANCE,
            connection);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    MqttMessage packet = (MqttMessage) message;
    packetDecoded = true;
    decoderFailed = packet.decoderResult().isFailure();
    if (session != null && !accepted && !client.isClosing()) {
      earlyPackets.add(packet);
    } else {
      consumePacket(packet);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (session != null && !client.isClosing()) {
      session.flush();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // A write can raise this event, so the session continues in a task of its own.
    if (sendQueue.isBlocked() && client.isWritable()) {
      Tasks.post(
          channel.eventLoop(),
          () -> {
            sendQueue.resume();
            if (session != null) {
              session.resumeDelivery();
            }
          });
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (accepted || session == null) {
        client.abort();
      } else {
        abandonHandshake(session);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    earlyPackets.forEach(ReferenceCountUtil::release);
    earlyPackets.clear();
    if (session != null) {
      session.detach();
    }
  }

  /** The decoder raises no exception here: it reports failures in packets. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof SessionException failure) {
      fail(MqttException.fromFailure(failure));
    } else if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("connection from {} failed: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.error("connection from {} failed", channel.remoteAddress(), cause);
    }
    client.abort();
  }

  /** Closes the connection unless the decoder has produced a packet since the last call. */
  void requireDecodedPacket() {
    if (!packetDecoded && !client.isClosing()) {
      server.closeConnection(
          writer,
          new MqttException(
              Disconnect.MALFORMED_PACKET, "a field exceeds the packet's Remaining Length"));
    }
    packetDecoded = decoderFailed;
  }

  private void consumePacket(MqttMessage packet) {
    try {
      if (!client.isClosing()) {
        client.recordPacket();
        handlePacket(packet);
      }
    } catch (MqttException | SessionException | InvalidMessageException e) {
      fail(MqttException.convert(e));
    } finally {
      ReferenceCountUtil.release(packet);
    }
  }

  private void handlePacket(MqttMessage packet) {
    if (session == null && packet.variableHeader() instanceof MqttConnectVariableHeader header) {
      writer.configure(header);
    }
    if (packet.decoderResult().isFailure()) {
      throw convertDecoderFailure(packet.decoderResult().cause());
    } else if (session != null) {
      session.handlePacket(packet);
    } else if (packet instanceof MqttConnectMessage connect) {
      handleConnect(connect);
    } else {
      throw MqttException.createProtocolError(
          "the first packet is " + packet.fixedHeader().messageType() + ", expected CONNECT");
    }
  }

  private void handleConnect(MqttConnectMessage packet) {
    ConnectRequest request =
        ConnectRequest.parse(packet, splitter.hasBridgeFlag(), server.services);
    client.admitClient(request.user());
    client.watchLogin(request.login(), cause -> fail(MqttException.fromFailure(cause)));
    splitter.setMaxPublishBytes(server.maxPacketBytes);
    decoder.setMaxBytesInMessage(server.maxPacketBytes);
    client.setPaused(ClientChannel.PauseReason.HANDSHAKE, true);
    client.setIdleTimeout(0, client::abort);
    openSession(request);
  }

  private void openSession(ConnectRequest request) {
    connectRequest = request;
    session = new MqttSession(server, request, writer, () -> completeHandshake(request));
    session.open();
  }

  /**
   * A client that has closed before CONNACK may long be at another server, so its CONNECT must not
   * touch its session. Only its leading QoS 0 messages are stored, since it resends the others.
   */
  private void abandonHandshake(MqttSession abandoned) {
    abandoned.detach();
    boolean resendFound = false;
    for (int count = earlyPackets.size(); count > 0; count--) {
      MqttMessage packet = earlyPackets.remove();
      boolean publish =
          packet.decoderResult().isSuccess()
              && packet.fixedHeader().messageType() == MqttMessageType.PUBLISH;
      resendFound |= publish && packet.fixedHeader().qosLevel() != MqttQoS.AT_MOST_ONCE;
      if (publish && !resendFound) {
        earlyPackets.add(packet);
      } else {
        ReferenceCountUtil.release(packet);
      }
    }
    if (earlyPackets.isEmpty() || client.isClosing()) {
      client.abort();
    } else {
      openSession(Objects.requireNonNull(connectRequest).toAnonymous());
    }
  }

  private void completeHandshake(ConnectRequest request) {
    accepted = true;
    client.setIdleTimeout(
        request.keepAliveSeconds() * IDLE_MILLIS_PER_KEEP_ALIVE_SECOND,
        () ->
            fail(
                new MqttException(
                    Disconnect.KEEP_ALIVE_TIMEOUT,
                    "no packet within 1.5 times Keep Alive " + request.keepAliveSeconds() + " s")));

    while (!earlyPackets.isEmpty()) {
      consumePacket(earlyPackets.remove());
    }
    Objects.requireNonNull(session).flush();
    client.setPaused(ClientChannel.PauseReason.HANDSHAKE, false);
    if (inputEnded) {
      client.abort();
    }
  }

  private void fail(MqttException cause) {
    if (session != null) {
      session.fail(cause);
    } else {
      server.closeConnection(writer, cause);
    }
  }

  private MqttException convertDecoderFailure(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof TooLongFrameException) {
      return MqttException.fromRefusal(RefusalReason.TOO_LARGE, message);
    } else if (cause instanceof MqttUnacceptableProtocolVersionException && session == null) {
      return new MqttException(
          MqttConnectReturnCode.CONNECTION_REFUSED_UNSUPPORTED_PROTOCOL_VERSION, message);
    }
    return new MqttException(Disconnect.MALFORMED_PACKET, message);
  }
}
