package io.meridel.server.session;

import io.meridel.core.node.FrontierAnswers;
import io.meridel.protocol.Publisher;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.FrameDecoder;
import io.meridel.server.net.NettyBuffer;
import io.meridel.server.security.Permissions;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.NamedIds;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's side of one native connection: the handshake, heartbeats and publishing. */
public final class NativeConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(NativeConnection.class);

  /** A session has one query at a time, but that of an ended session may still be pending. */
  private static final int MAX_FRONTIER_QUERIES = 4;

  private static final long UPLOAD_NOTICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final SessionServices services;
  private final ClientChannel client;
  private final NativeOutput output;
  private final FrameDecoder decoder = new FrameDecoder(ClientProtocol.MAX_HELLO_BYTES);
  private @Nullable Session session;
  private @Nullable PublishSession publishSession;
  private long sessionNumber;
  private long continuingSessionNumber;
  private ClientFrame.@Nullable DeclareUnknownPast pastDeclaration;
  private ClientFrame.@Nullable DeclarePreviousOutcome outcomeDeclaration;
  private int frontierQueryCount;

  /** When the partly read frame began or was last reported to the client, or 0 without one. */
  private long partialFrameNanos;

  private record Session(
      int version,
      ProducerId producer,
      String user,
      Permissions permissions,
      NativeRequests requests) {}

  private NativeConnection(Channel channel, SessionServices services) {
    this.services = services;
    this.client = new ClientChannel(channel, services, FrameLengthParser.createNative());
    this.output = new NativeOutput(client);
  }

  /** Adds the protocol's handlers to an accepted channel, after its TLS handler if it has one. */
  public static void initializeChannel(Channel channel, SessionServices services) {
    NativeConnection connection = new NativeConnection(channel, services);
    channel.pipeline().addLast(connection.decoder, connection);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (client.isClosing()) {
      return;
    }
    client.recordPacket();
    partialFrameNanos = 0;
    ClientFrame frame = ClientFrame.CODEC.decode(NettyBuffer.wrap(bytes));
    if (session == null) {
      if (!(frame instanceof ClientFrame.Hello hello)) {
        throw new MalformedDataException(
            "the first frame is " + frame.getClass().getSimpleName() + ", expected Hello");
      }
      handleHello(hello);
    } else if (frame instanceof ClientFrame.Publish publish) {
      PublishSession target = selectSession(session, publish.session());

      target.publish(
          session.permissions,
          publish.firstSequence(),
          publish.count(),
          publish.token(),
          publish.block());
      updateBackpressure();
    } else if (frame instanceof ClientFrame.PublishNamed) {
      throw createNamedProducerError();
    } else if (frame instanceof ClientFrame.GetFrontier query) {
      answerFrontierQuery(query);
    } else if (frame instanceof ClientFrame.ContinueProducer continuation) {
      continuingSessionNumber = continuation.session();
    } else if (frame instanceof ClientFrame.DeclareUnknownPast declaration) {
      pastDeclaration = declaration;
    } else if (frame instanceof ClientFrame.DeclarePreviousOutcome declaration) {
      SessionException.checkLimit(
          "token entries", declaration.token().size(), SessionConfig.MAX_TOKEN_ENTRIES);
      outcomeDeclaration = declaration;
    } else if (frame instanceof ClientFrame.ResendRetained resend) {
      selectSession(session, resend.session()).markNextRunResent(resend.firstToken());
    } else if (frame instanceof ClientFrame.DeclareEntryMarks declaration) {
      SessionException.checkLimit(
          "entry marks", declaration.marks().size(), ClientProtocol.MAX_ENTRY_MARKS);
      selectSession(session, declaration.session()).setNextEntryMarks(declaration.marks());
    } else if (frame instanceof ClientFrame.Ping) {
      answerPing();
    } else {
      session.requests.handleFrame(frame);
    }
  }

  /** A client's pings queue behind a large frame on a slow link, so its progress replaces pongs. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (session != null && decoder.hasPartialFrame() && !client.isClosing()) {
      long nowNanos = System.nanoTime();
      if (partialFrameNanos == 0) {
        partialFrameNanos = nowNanos;
      } else if (nowNanos - partialFrameNanos >= UPLOAD_NOTICE_INTERVAL_NANOS) {
        partialFrameNanos = nowNanos;
        client.recordPartialPacket();
        client.runAfterNodeCycle(() -> output.send(new ServerFrame.PublishWaiting(0)));
      }
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (session != null && client.isWritable()) {
      session.requests.resumeSubscriptions();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseResources();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    switch (cause) {
      case SessionException failure -> fail(failure.getCode(), failure.getMessage());
      case MalformedDataException _ ->
          fail(ErrorCode.MALFORMED_FRAME, String.valueOf(cause.getMessage()));
      // The socket or its TLS session is broken, so no frame can be sent.
      case IOException _, DecoderException _ -> {
        LOG.debug(
            "connection from {} failed: {}", context.channel().remoteAddress(), cause.toString());
        client.abort();
      }
      default -> {
        LOG.error("connection from {} failed", context.channel().remoteAddress(), cause);
        fail(ErrorCode.INTERNAL_ERROR, "the server's log has the cause");
      }
    }
  }

  private void handleHello(ClientFrame.Hello hello) {
    SessionConfig config = services.getConfig();
    if (hello.version() < ClientProtocol.MIN_VERSION || hello.version() > ClientProtocol.VERSION) {
      throw new SessionException(
          ErrorCode.UNSUPPORTED_VERSION,
          "protocol version "
              + hello.version()
              + " is not supported; expected "
              + ClientProtocol.MIN_VERSION
              + ".."
              + ClientProtocol.VERSION
              + (hello.version() < ClientProtocol.MIN_VERSION ? "; upgrade the client" : ""));
    }
    Login login = Login.authenticate(services.getAuthenticator(), hello.user(), hello.password());
    Permissions permissions = login.getPermissions();
    if (hello.clusterId() != Ids.NONE && hello.clusterId() != config.clusterId()) {
      throw new SessionException(
          ErrorCode.WRONG_CLUSTER,
          "the client's outbox, token or cursor is from another cluster: its cluster id is "
              + Ids.format(hello.clusterId())
              + ", and this server's is "
              + Ids.format(config.clusterId()));
    }
    ProducerId producer = hello.producer().bindToUser(hello.user());
    if (producer.isControl() || NamedIds.isNamed(producer)) {
      throw new SessionException(
          ErrorCode.INVALID_REQUEST, "producer id " + producer + " is reserved for servers");
    }

    client.admitClient(hello.user());
    client.watchLogin(login, cause -> fail(cause.getCode(), cause.getMessage()));
    session =
        new Session(
            hello.version(),
            producer,
            hello.user(),
            permissions,
            new NativeRequests(
                services, client, output, permissions, hello.user(), producer, hello.version()));
    decoder.setMaxFrameBytes(ClientProtocol.computeMaxClientFrameBytes(config.messageLimits()));
    client.setIdleTimeout(
        ClientProtocol.IDLE_TIMEOUT_MILLIS,
        () ->
            fail(
                ErrorCode.UNAVAILABLE,
                "no frame for " + ClientProtocol.IDLE_TIMEOUT_MILLIS + " ms"));
    output.send(
        new ServerFrame.Welcome(
            ClientProtocol.SERVER_VERSION,
            config.clusterId(),
            config.server().name(),
            config.server().site(),
            config.messageLimits(),
            SessionConfig.PUBLISH_WINDOW_BYTES));
  }

  /** A pong states that the node runs, so that clients leave a server whose node has stopped. */
  private void answerPing() {
    if (services.getLoop().hasCycledRecently()) {
      output.send(new ServerFrame.Pong());
    } else {
      client.recordRequest();
      client.runAfterNodeCycle(() -> output.send(new ServerFrame.Pong()));
    }
  }

  static SessionException createNamedProducerError() {
    return new SessionException(
        ErrorCode.UNSUPPORTED_VERSION,
        "named producers were removed in Meridel 0.4.0: upgrade the client, and replace setProducer with setOutbox, or --producer with --outbox; see Upgrading in the changelog");
  }

  private void answerFrontierQuery(ClientFrame.GetFrontier query) {
    NodeLoop loop = services.getLoop();
    ServerFrame immediate =
        loop.hasCycledRecently()
            ? FrontierAnswers.findImmediateAnswer(loop.getNode(), query)
            : null;
    if (immediate != null) {
      output.send(immediate);
      return;
    }
    SessionException.checkLimit(
        "pending frontier queries in a connection", ++frontierQueryCount, MAX_FRONTIER_QUERIES);
    Executor executor = client.getChannel().eventLoop();
    // The query precedes the node's queued runs, since a publisher waits for it.
    loop.executeControl(
        () ->
            FrontierAnswers.answerQuery(
                loop.getNode(),
                query,
                () -> Tasks.post(executor, () -> output.send(new ServerFrame.PublishWaiting(0))),
                answer ->
                    Tasks.post(
                        executor,
                        () -> {
                          frontierQueryCount--;
                          output.send(answer);
                        })));
  }

  private PublishSession selectSession(Session session, long number) {
    if (number < sessionNumber) {
      throw new MalformedDataException(
          "publish session " + number + " is below the previous " + sessionNumber);
    }
    if (publishSession == null || number > sessionNumber) {
      session.requests.enableMoveAdvice();
      closePublishSession();
      client.recordRequest();
      sessionNumber = number;
      publishSession =
          new PublishSession(
              services,
              client.getChannel().eventLoop(),
              session.producer,
              session.user,
              new OutcomeWriter());
    }
    return publishSession;
  }

  private void updateBackpressure() {
    client.setPaused(
        ClientChannel.PauseReason.PUBLISH_WINDOW,
        publishSession != null && publishSession.needsBackpressure());
  }

  private void fail(ErrorCode code, String message) {
    LOG.debug("closing the connection from {}: {}", client.getChannel().remoteAddress(), message);
    output.send(new ServerFrame.Failure(ClientProtocol.CONNECTION_ID, code, message));
    client.closeAfterWrites();
    releaseResources();
  }

  private void releaseResources() {
    closePublishSession();
    if (session != null) {
      session.requests.close();
    }
  }

  private void closePublishSession() {
    if (publishSession != null) {
      publishSession.close();
    }
  }

  /** A closed session reports nothing, so every outcome belongs to {@code sessionNumber}. */
  private final class OutcomeWriter implements PublishSession.Listener {
    @Override
    public boolean isPredecessorInToken() {
      return sessionNumber == continuingSessionNumber;
    }

    @Override
    public PreviousServers getPreviousServers() {
      return pastDeclaration != null && pastDeclaration.session() == sessionNumber
          ? pastDeclaration.past().servers()
          : PreviousServers.NONE;
    }

    @Override
    public boolean isPacedByClient() {
      return true;
    }

    @Override
    public Frontier getPreviousOutcomeToken() {
      return outcomeDeclaration != null && outcomeDeclaration.session() == sessionNumber
          ? outcomeDeclaration.token()
          : Frontier.EMPTY;
    }

    @Override
    public boolean needsFirstCopies() {
      // Protocol version 2 has no frame for them.
      return session != null && session.version > 2;
    }

    @Override
    public void onWaiting(int windowBytes) {
      output.send(new ServerFrame.PublishWaiting(windowBytes));
    }

    @Override
    public void onStored(Publisher.Stored stored) {
      ServerFrame.Stored frame =
          new ServerFrame.Stored(
              sessionNumber,
              stored.firstSequence(),
              stored.count(),
              stored.stream(),
              stored.streamSequence(),
              stored.dependencies(),
              stored.storedOn(),
              stored.held());
      stored.firstCopies().forEach(copy -> output.send(new ServerFrame.FirstCopyFound(copy)));
      output.send(frame);
      updateBackpressure();
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason, String detail) {
      output.send(new ServerFrame.Refused(sessionNumber, firstSequence, reason));
      updateBackpressure();
    }
  }
}
