package io.meridel.mqtt;

import io.meridel.protocol.Subscription;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.SessionException;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.services.session.Wills;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection's use of a session, from its claim to its last write and its will. Between
 * connections a session exists only in the log. It is confined to the connection's event loop.
 */
final class MqttSession
    implements SessionRecorder.Listener, SessionReader.Listener, InboundFlow.Listener {
  /** How long a failed connection stays open for the acknowledgements of earlier messages. */
  private static final long ACK_TIMEOUT_MILLIS = 2_000;

  private enum Phase {
    /** The node has not granted the lease. */
    CLAIMING,
    /** CONNACK waits for the first write. */
    ATTACHING,
    CONNECTED,
    /** The connection has ended, and its messages await their outcomes. */
    DETACHING,
    /** The last write is in flight. */
    FINISHING,
    CLOSED
  }

  private final MqttServer server;
  private final ConnectRequest request;
  private final PacketWriter writer;
  private final ClientChannel client;
  private final EventLoop executor;
  private final Runnable onAccepted;
  private final SessionRecorder recorder;
  private final InboundReceipts receipts;
  private final RetainedReceipts retainedReceipts;
  private final InboundFlow inbound;
  private final SessionReader reader;
  private final PublishRequests publishRequests;
  private final SubscriptionRequests subscriptionRequests;
  private Phase phase = Phase.CLAIMING;
  private long expirySeconds;
  private StoredSession.Names storedNames = StoredSession.Names.NONE;
  private @Nullable TopicSubscriptions storedSubscriptions;
  private Map.@Nullable Entry<Long, Frontier> reportedCursor;

  /** Once set, the connection's packets are ignored. */
  private @Nullable MqttException failure;

  /** {@code onAccepted} runs after a successful CONNACK. */
  MqttSession(MqttServer server, ConnectRequest request, PacketWriter writer, Runnable onAccepted) {
    this.server = server;
    this.request = request;
    this.writer = writer;
    this.client = writer.getClient();
    this.executor = client.getChannel().eventLoop();
    this.onAccepted = onAccepted;
    expirySeconds = ConnectRequest.limitExpiry(request.expirySeconds());
    SessionLease.Request claim =
        new SessionLease.Request(
            new SessionKey(request.login().getOwner(), request.clientId()),
            !request.cleanStart(),
            expirySeconds > 0,
            request.clientIdAssigned(),
            !request.permissions().publish().isEmpty(),
            request.from() != null);
    receipts = new InboundReceipts(claim.key());
    retainedReceipts = new RetainedReceipts(receipts::hasReceipt, System.nanoTime());
    recorder = new SessionRecorder(server.services.getLoop(), executor, claim, this);
    inbound =
        new InboundFlow(
            server.services, writer, recorder, receipts, retainedReceipts, request.login(), this);
    reader = new SessionReader(server, writer, recorder, request, this);
    publishRequests = new PublishRequests(server, request, writer, inbound, reader);
    subscriptionRequests =
        new SubscriptionRequests(server.services.getConfig(), request, writer, reader, recorder);
  }

  void open() {
    server.sessions.add(executor, this);
    ConnectRequest.Will will = request.will();
    recorder.claim(
        will == null
            ? null
            : StoredWill.create(
                will, request.login(), receipts.generateFirstId().producer(), expirySeconds));
  }

  /** Handles any packet after CONNACK. An exception that it throws leads to {@link #fail}. */
  void handlePacket(MqttMessage packet) {
    if (failure != null) {
      return;
    }
    MqttMessageType type = packet.fixedHeader().messageType();
    switch (type) {
      case PUBLISH -> {
        if (packet instanceof MqttPublishMessage publish) {
          publishRequests.publish(publish);
        } else {
          publishRequests.refuseOversized(packet.fixedHeader());
        }
      }
      case PUBACK, PUBREC, PUBCOMP ->
          reader.handleReply(type, (MqttPubReplyMessageVariableHeader) packet.variableHeader());
      case PUBREL ->
          inbound.release(((MqttMessageIdVariableHeader) packet.variableHeader()).messageId());
      case SUBSCRIBE -> handleSubscribe((MqttSubscribeMessage) packet);
      case UNSUBSCRIBE -> subscriptionRequests.unsubscribe((MqttUnsubscribeMessage) packet);
      case PINGREQ -> {
        reader.handlePing();
        client.recordRequest();
        client.runAfterNodeRoundTrip(() -> writer.write(MqttMessage.PINGRESP));
      }
      case DISCONNECT ->
          handleDisconnect((MqttReasonCodeAndPropertiesVariableHeader) packet.variableHeader());
      default -> throw MqttException.createProtocolError("unexpected " + type + " packet");
    }
  }

  /** Publishes the messages of the last read as one run. */
  void flush() {
    inbound.flush();
    onPublishProgress();
  }

  void resumeDelivery() {
    if (phase == Phase.CONNECTED) {
      reader.resume();
    }
  }

  /** Closes the connection with {@code cause} once its earlier messages are acknowledged. */
  void fail(MqttException cause) {
    if (failure == null && phase.compareTo(Phase.CONNECTED) <= 0) {
      failure = cause;
      var _ = executor.schedule(this::closeIfFailed, ACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      flush();
    }
  }

  void shutDown() {
    fail(new MqttException(Disconnect.SERVER_SHUTTING_DOWN, "the server is stopping"));
    onPublishProgress();
  }

  /** Reports that the connection has ended. */
  void detach() {
    if (phase == Phase.CLAIMING) {
      close();
    } else if (phase == Phase.ATTACHING || phase == Phase.CONNECTED) {
      if (phase == Phase.ATTACHING) {
        recorder.takeWill(Wills.Will::remove);
      }
      phase = Phase.DETACHING;
      // A client may disconnect right after SUBSCRIBE, so the reader first gets its position.
      reader.runWhenPositioned(reader::close);
      flush();
    }
  }

  /**
   * Runs about once a second. Frees the memory of a client that takes nothing while memory is
   * short, and adds the acknowledged cursor of a persistent session to {@code cursorsByVersion}.
   */
  void runMaintenance(Map<Long, Frontier> cursorsByVersion, boolean memoryExhausted) {
    boolean stalled = !writer.pollProgress() && phase == Phase.CONNECTED;
    reader.checkHiddenProgress(stalled);
    String moveReason = server.services.getMoveAdvisor().getReason();
    // A client that does not keep up would only hold back the next server too.
    if (moveReason != null && request.movable() && isConnected() && reader.isReady()) {
      fail(new MqttException(Disconnect.USE_ANOTHER_SERVER, "unavailable: " + moveReason));
    }
    if (stalled
        && (memoryExhausted || server.unsentMemory.quota.isHalfUsed())
        && !reader.releaseMemory()
        && memoryExhausted) {
      fail(
          new MqttException(
              Disconnect.QUOTA_EXCEEDED,
              "limit_exceeded: the client does not read, and the memory for unsent bytes is full"));
    } else if (stalled) {
      resumeDelivery();
    }
    Frontier cursor = recorder.getStoredVersion() == 0 ? null : reader.findAcknowledgedCursor();
    if (cursor != null) {
      reportedCursor = Map.entry(recorder.getStoredVersion(), cursor);
    }
    if (reportedCursor != null && phase != Phase.CLOSED) {
      cursorsByVersion.put(reportedCursor.getKey(), reportedCursor.getValue());
    }
  }

  @Override
  public void onGranted(SessionLease.@Nullable Restored session) {
    if (phase != Phase.CLAIMING) {
      return;
    }
    phase = Phase.ATTACHING;
    if (session != null) {
      StoredSession stored = StoredSession.restore(session);
      reader.restore(stored, TopicSubscriptions.decode(session.content().subscriptions()));
      receipts.restore(stored.receipts());
      retainedReceipts.restore(stored.retained());
      storedNames = stored.names();
      inbound.addDependency(stored.dependencies());
    }
    recorder.runWhenStored(() -> accept(session != null));
  }

  @Override
  public void onLeaseLost(MqttException cause) {
    if (recorder.isWriteRefused()) {
      inbound.discardWaitingRuns();
    }
    fail(cause);
    closeIfFailed();
    onPublishProgress();
  }

  @Override
  public void onCursorOutdated() {
    if (isConnected()) {
      reader.skipControlRecords();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each change replaces the subscriptions.
  public SessionContent captureContent() {
    boolean unchanged = storedSubscriptions == reader.getSubscriptions();
    storedSubscriptions = reader.getSubscriptions();
    return new SessionContent(
        expirySeconds,
        unchanged ? new byte[0] : storedSubscriptions.encode(),
        new StoredSession(
                reader.capturePosition(),
                reader.captureWindow(),
                receipts.capture(),
                inbound.captureDependencies(phase == Phase.FINISHING),
                retainedReceipts.capture(phase == Phase.FINISHING),
                storedNames,
                reader.getPositionGeneration(),
                reader.captureRemovedFilters())
            .encode());
  }

  @Override
  public boolean isOwnMessage(long stream, MessageId id) {
    return inbound.isOwnProducer(id.producer()) || storedNames.containsMessage(stream, id);
  }

  /**
   * A session that no server can continue from its cursor ends, so that CONNACK next reports its
   * loss.
   */
  @Override
  public void onReadFailure(RuntimeException cause) {
    if (cause instanceof SessionException error
        && phase == Phase.CONNECTED
        && (error.getCode() == ErrorCode.CURSOR_TRIMMED
            || error.getCode() == ErrorCode.MESSAGE_LOST
            || error.getCode() == ErrorCode.NOT_AUTHORIZED)) {
      expirySeconds = 0;
    }
    fail(MqttException.convert(cause));
  }

  @Override
  public boolean isConnected() {
    return phase == Phase.CONNECTED && failure == null;
  }

  @Override
  public void onPublishProgress() {
    if (phase == Phase.CONNECTED) {
      client.setPaused(ClientChannel.PauseReason.PUBLISH_WINDOW, inbound.needsBackpressure());
    }
    if (!inbound.isIdle()) {
      return;
    }
    if (phase == Phase.DETACHING) {
      phase = Phase.FINISHING;
      SessionStatus status = expirySeconds == 0 ? SessionStatus.ENDED : SessionStatus.DETACHED;
      reader.runWhenPositioned(() -> recorder.finish(status, this::scheduleWill));
    } else {
      closeIfFailed();
    }
  }

  @Override
  public void onRefusal(MqttException cause) {
    // The refused message precedes any packet that has already failed.
    failure = null;
    fail(cause);
  }

  private void accept(boolean sessionPresent) {
    if (phase != Phase.ATTACHING) {
      return;
    }
    phase = Phase.CONNECTED;
    writer.writeConnectAck(sessionPresent, createAckProperties());
    recorder.accept();
    try {
      addDependencies(request.after(), request.from());

      subscriptionRequests.authorizeFilters();
      if (request.from() != null) {
        reader.seek(request.from());
      }
      reader.open();
    } catch (SessionException e) {
      onReadFailure(e);
    }
    onAccepted.run();
  }

  private MqttProperties createAckProperties() {
    MqttProperties properties = request.createAckProperties(server.maxPacketBytes);
    if (request.propertiesEnabled()) {
      HeaderMapping.addToken(
          properties,
          MeridelProperties.TOKEN,
          new Token(server.services.getConfig().clusterId(), recorder.getGrantedFrontier()));
      if (!recorder.isPersistent()) {
        properties.add(
            new MqttProperties.UserProperty(
                MeridelProperties.PRODUCER, inbound.getIssuedProducer()));
      }
    }
    return properties;
  }

  private void handleSubscribe(MqttSubscribeMessage packet) {
    PacketProperties properties =
        new PacketProperties(packet.idAndPropertiesVariableHeader().properties());
    if (!request.propertiesEnabled()) {
      RemovedProperties.rejectRequests(properties, MeridelProperties.Packet.SUBSCRIBE);
    }
    MeridelProperties own =
        new MeridelProperties(
            properties,
            MeridelProperties.Packet.SUBSCRIBE,
            request.propertiesEnabled(),
            server.services.getConfig().clusterId());
    Subscription.Start from = own.parseFrom();
    addDependencies(own.parseAfter(), from);
    client.recordRequest();
    if (own.parseFlag(MeridelProperties.PROGRESS)) {
      reader.enableProgress();
    }
    subscriptionRequests.subscribe(packet, from);
  }

  private void handleDisconnect(MqttReasonCodeAndPropertiesVariableHeader header) {
    long seconds =
        new PacketProperties(header.properties())
            .getInteger(MqttProperties.SESSION_EXPIRY_INTERVAL, expirySeconds);
    if (expirySeconds == 0 && seconds != 0) {
      throw MqttException.createProtocolError(
          "DISCONNECT sets a Session Expiry Interval that was 0 in CONNECT");
    }
    expirySeconds = ConnectRequest.limitExpiry(seconds);
    if (header.reasonCode() == Disconnect.NORMAL_DISCONNECT.byteValue()) {
      recorder.takeWill(Wills.Will::remove);
    }
    writer.close();
    detach();
  }

  /** A cursor names what the client has received, possibly from another server. */
  private void addDependencies(Frontier after, Subscription.@Nullable Start from) {
    inbound.addDependency(
        from instanceof Subscription.Start.After start ? after.join(start.cursor()) : after);
  }

  private void closeIfFailed() {
    if (failure != null && phase.compareTo(Phase.CONNECTED) <= 0) {
      server.closeConnection(writer, failure);
      detach();
    }
  }

  private void scheduleWill() {
    long finalExpirySeconds = expirySeconds;
    Frontier dependencies = inbound.captureDependencies(true);
    recorder.takeWill(will -> server.wills.schedule(will, finalExpirySeconds, dependencies));
    close();
  }

  private void close() {
    phase = Phase.CLOSED;
    inbound.closePublishSession();
    recorder.close();
    server.sessions.remove(executor, this);
  }
}
