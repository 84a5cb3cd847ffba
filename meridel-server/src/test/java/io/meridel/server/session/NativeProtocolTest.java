package io.meridel.server.session;

import static io.meridel.server.session.RawClient.createHello;
import static io.meridel.server.session.RawClient.createPublish;
import static io.meridel.server.session.RawClient.createSubscribe;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.client.ServerFrame;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The handshake, publishing, requests, limits and bad input. */
class NativeProtocolTest {
  private static final Frontier FIRST = Frontier.of(FakeNode.STREAM, 1);

  @RegisterExtension final SessionFixture server = new SessionFixture();

  /** A frame on a stripe would take the position of the next batch. */
  @Test
  void onlyAConnectionThatPublishesIsAdvisedToMove() throws IOException {
    RawClient stripe = RawClient.connect(server, "");
    RawClient publisher = RawClient.connect(server, "");
    publisher.send(RawClient.createPublish(1, 1, "track/1", 10));
    publisher.receive(ServerFrame.Stored.class);

    server.changeNode(node -> node.moveReason = "the server lags");

    for (int count = 0; count < 3; count++) {
      assertThat(publisher.receive(ServerFrame.Waiting.class))
          .isEqualTo(new ServerFrame.Waiting(ClientProtocol.MOVE_ADVICE_ID, "the server lags"));
    }
    stripe.send(new ClientFrame.Ping());
    stripe.receive(ServerFrame.Pong.class);
  }

  @Test
  void aSlowUploadGetsNoticesOfProgress() throws IOException, InterruptedException {
    RawClient client = RawClient.connect(server, "");
    byte[] frame = RawClient.encode(RawClient.createPublish(1, 1, "track/1", 100_000));
    int offset = 0;
    while (client.socket().getInputStream().available() == 0 && offset < frame.length - 100) {
      client.socket().getOutputStream().write(frame, offset, 100);
      offset += 100;
      Thread.sleep(10);
    }
    assertThat(client.socket().getInputStream().available()).isPositive();
    assertThat(client.receive(ServerFrame.PublishWaiting.class).windowBytes()).isZero();
  }

  @Test
  void namedProducerGetsAnErrorThatNamesTheUpgrade() throws IOException {
    RawClient client = RawClient.connect(server, "");
    client.send(new ClientFrame.GetLastSequence(1, ProducerId.hashName("yard")));
    client.expectFailure(1, ErrorCode.UNSUPPORTED_VERSION, "setOutbox");
    client.send(
        new ClientFrame.PublishNamed(
            1,
            1,
            1,
            0,
            Frontier.EMPTY,
            ((ClientFrame.Publish) createPublish(1, 1, "a", 1)).block()));
    client.expectFailure(0, ErrorCode.UNSUPPORTED_VERSION, "--outbox");

    sendFirst(new ClientFrame.Hello(1, 0, new ProducerId(1, 1), "", ""))
        .expectFailure(0, ErrorCode.UNSUPPORTED_VERSION, "upgrade the client");
    sendFirst(new ClientFrame.Hello(ClientProtocol.VERSION, 0, NamedIds.END_KEY, "", ""))
        .expectFailure(0, ErrorCode.INVALID_REQUEST, "reserved");
  }

  /** Otherwise a user could suppress another user's messages as duplicates. */
  @Test
  void equalProducerIdsAreOneProducerOnlyWithinAUser() throws IOException {
    for (String user :
        List.of(SessionFixture.RESTRICTED_USER, "", SessionFixture.RESTRICTED_USER)) {
      RawClient client = RawClient.connect(server, user);
      client.send(createPublish(1, 1, "crew/1", 1));
      client.receive(ServerFrame.Stored.class);
    }
    List<ProducerId> producers =
        server.queryNode(
            node -> node.runs.stream().map(stored -> stored.run().producer()).toList());
    assertThat(producers.getFirst()).isEqualTo(producers.getLast()).isNotEqualTo(producers.get(1));
  }

  @Test
  void handshakeFailuresNameTheCause() throws IOException {
    ProducerId producer = new ProducerId(1, 1);
    sendFirst(new ClientFrame.Hello(99, 0, producer, "", ""))
        .expectFailure(0, ErrorCode.UNSUPPORTED_VERSION, "99");
    sendFirst(new ClientFrame.Hello(ClientProtocol.VERSION, 5, producer, "", ""))
        .expectFailure(0, ErrorCode.WRONG_CLUSTER, "another cluster");
    sendFirst(new ClientFrame.Hello(ClientProtocol.VERSION, 0, ProducerId.createControl(0), "", ""))
        .expectFailure(0, ErrorCode.INVALID_REQUEST, "reserved");
    sendFirst(createHello("unknown")).expectFailure(0, ErrorCode.AUTHENTICATION_FAILED, "password");
    sendFirst(new ClientFrame.Ping()).expectFailure(0, ErrorCode.MALFORMED_FRAME, "expected Hello");
    sendFirst(createPublish(1, 1, "a", 60_000))
        .expectFailure(0, ErrorCode.MALFORMED_FRAME, "frame length");
  }

  @Test
  void connectionOverTheLimitIsRefused() throws IOException {
    for (int count = 0; count < SessionFixture.MAX_CONNECTIONS; count++) {
      RawClient.connect(server, "");
    }
    sendFirst(createHello("")).expectFailure(0, ErrorCode.LIMIT_EXCEEDED, "maxConnections");
  }

  @Test
  void socketOverTheLimitIsClosedBeforeItsHandshake() throws IOException {
    int maxSockets = server.getServices().getConfig().computeMaxSockets();
    for (int count = 0; count < maxSockets; count++) {
      server.connectNative();
    }
    // The kernel can queue a later connection for accept() before an earlier one.
    server.waitUntil(
        "the other sockets are open", () -> server.getUsage().connectionCount() == maxSockets);
    assertThat(server.connectNative().getInputStream().read()).isEqualTo(-1);
    assertThat(server.getUsage().connectionCount()).isEqualTo(maxSockets);
  }

  @Test
  void refusalEndsTheSessionButNotEarlierRuns() throws IOException {
    RawClient client = RawClient.connect(server, "");
    server.changeNode(node -> node.setWritesPaused(true));
    client.send(
        createPublish(1, 1, "a", 1),
        createPublish(1, 2, "a", SessionFixture.MAX_PAYLOAD_BYTES + 1),
        createPublish(1, 3, "a", 1));
    assertThat(client.receive(ServerFrame.Refused.class))
        .isEqualTo(new ServerFrame.Refused(1, 2, RefusalReason.TOO_LARGE));
    server.changeNode(node -> node.setWritesPaused(false));
    assertThat(client.receive(ServerFrame.Stored.class).firstSequence()).isEqualTo(1);
    client.send(createPublish(2, 2, "a", 1));
    assertThat(client.receive(ServerFrame.Stored.class).streamSequence()).isEqualTo(2);
    client.send(createPublish(2, 9, "a", 1));
    client.expectFailure(0, ErrorCode.MALFORMED_FRAME, "expected 3");
  }

  @Test
  void permissionsApplyToEveryOperation() throws IOException {
    RawClient client = RawClient.connect(server, SessionFixture.RESTRICTED_USER);
    client.send(createPublish(1, 1, "track/1", 1));
    assertThat(client.receive(ServerFrame.Refused.class).reason())
        .isEqualTo(RefusalReason.NOT_AUTHORIZED);
    client.send(
        createSubscribe(1, 0, 1),
        new ClientFrame.JoinGroup(2, "track", "x"),
        new ClientFrame.Admin(3, "{}"),
        createPublish(2, 1, "crew/1", 1));
    client.expectFailure(1, ErrorCode.NOT_AUTHORIZED, "#");
    client.expectFailure(2, ErrorCode.NOT_AUTHORIZED, "track");
    client.expectFailure(3, ErrorCode.NOT_AUTHORIZED, "administrator");
    client.receive(ServerFrame.Stored.class);
  }

  @Test
  void groupMemberHasTheAuthenticatedUser() throws IOException {
    RawClient client = RawClient.connect(server, SessionFixture.RESTRICTED_USER);
    client.send(
        new ClientFrame.JoinGroup(1, "crew", "desk\0admin"),
        new ClientFrame.JoinGroup(2, "crew", "desk"));
    client.expectFailure(1, ErrorCode.INVALID_REQUEST, "control character");
    assertThat(client.receive(ServerFrame.Members.class).members())
        .containsExactly(new GroupMember("desk", SessionFixture.RESTRICTED_USER, "a"));
  }

  @Test
  void totalOfPublishedBytesStopsReadingButNotOtherClients() throws IOException {
    int runCount = 100;
    server.changeNode(node -> node.setWritesPaused(true));
    RawClient flooder = RawClient.connect(server, "");
    byte[] flood =
        RawClient.encode(
            IntStream.rangeClosed(1, runCount)
                .mapToObj(sequence -> createPublish(1, sequence, "a", 60_000))
                .toArray(ClientFrame[]::new));
    CompletableFuture<Void> sent =
        CompletableFuture.runAsync(
            () -> {
              try {
                flooder.socket().getOutputStream().write(flood);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    server.waitUntil(
        "the total is used", () -> server.getUsage().publishBytes() >= SessionFixture.BUFFER_BYTES);
    RawClient other = RawClient.connect(server, "");
    other.send(new ClientFrame.Ping());
    other.receive(ServerFrame.Pong.class);
    assertThat(server.getUsage().publishBytes())
        .isLessThan(SessionFixture.BUFFER_BYTES + 2 * 61_000);
    server.changeNode(node -> node.setWritesPaused(false));
    for (int sequence = 1; sequence <= runCount; sequence++) {
      assertThat(flooder.receive(ServerFrame.Stored.class).firstSequence()).isEqualTo(sequence);
    }
    sent.join();
  }

  @Test
  void stalledFramesStayWithinTheirTotalAndYieldToAnotherClient() throws IOException {
    byte[] frame = RawClient.encode(createPublish(1, 1, "a", 60_000));
    int admittedCount = SessionFixture.BUFFER_BYTES / frame.length;
    List<RawClient> stalled = new ArrayList<>();
    for (int index = 0; index < admittedCount; index++) {
      stalled.add(RawClient.connect(server, ""));
    }
    RawClient other = RawClient.connect(server, "");
    for (RawClient client : stalled) {
      long usedBytes = server.getUsage().partialFrameBytes();
      client.socket().getOutputStream().write(frame, 0, 100);
      server.waitUntil(
          "the frame is reserved", () -> server.getUsage().partialFrameBytes() > usedBytes);
    }

    RawClient otherUser = RawClient.connect(server, SessionFixture.RESTRICTED_USER);
    otherUser.socket().getOutputStream().write(frame, 0, 100);
    server.waitUntil(
        "another user's frame is reserved above the total",
        () -> server.getUsage().partialFrameBytes() > SessionFixture.BUFFER_BYTES);
    otherUser.socket().close();
    server.waitUntil(
        "that frame is released",
        () -> server.getUsage().partialFrameBytes() <= SessionFixture.BUFFER_BYTES);

    other.send(
        createPublish(1, 1, "a", 1), createPublish(1, 2, "a", 60_000), createPublish(1, 3, "a", 1));
    for (int sequence = 1; sequence <= 3; sequence++) {
      assertThat(other.receive(ServerFrame.Stored.class).firstSequence()).isEqualTo(sequence);
      assertThat(server.getUsage().partialFrameBytes())
          .isLessThanOrEqualTo(SessionFixture.BUFFER_BYTES);
    }
    int failedCount = 0;
    for (RawClient client : stalled) {
      if (client.socket().getInputStream().available() > 0) {
        client.expectFailure(0, ErrorCode.LIMIT_EXCEEDED, "partly read frames");
        failedCount++;
      }
    }
    assertThat(failedCount).isPositive();
  }

  @Test
  void pongAndFrontierWaitForANodeThreadThatHasStopped() throws IOException {
    RawClient client = RawClient.connect(server, "");
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    server
        .getServices()
        .getLoop()
        .execute(
            () -> {
              blocked.complete(null);
              unblocked.join();
            });
    // A pong can overtake a task that is only queued.
    blocked.join();
    server.waitUntil("the node is late", () -> !server.getServices().getLoop().hasCycledRecently());
    client.send(
        new ClientFrame.Ping(),
        new ClientFrame.GetFrontier(1, List.of(), PreviousServers.NONE),
        new ClientFrame.GetStatus(1));
    try {
      client.receive(ServerFrame.Json.class);
    } finally {
      unblocked.complete(null);
    }
    client.receive(ServerFrame.Pong.class);
    client.receive(ServerFrame.SessionFrontier.class);
  }

  @Test
  void frontierCoversEachMessageThatTheServerHasDelivered() throws IOException {
    RawClient client = RawClient.connect(server, "");
    for (int sequence = 1; sequence <= 20; sequence++) {
      server.deliver("hold");
      client.send(new ClientFrame.GetFrontier(1, List.of(), PreviousServers.NONE));
      assertThat(client.receive(ServerFrame.SessionFrontier.class))
          .isEqualTo(
              new ServerFrame.SessionFrontier(1, Frontier.of(FakeNode.STREAM, sequence), true));
    }
  }

  @Test
  void requestsAreAnsweredWhenTheNodeCanDecide() throws IOException {
    server
        .getServices()
        .getAdminCommands()
        .register(
            "echo",
            request ->
                CompletableFuture.completedFuture(Map.of("value", request.path("value").asInt())));
    RawClient client = RawClient.connect(server, "");
    server.deliver("a");
    client.send(
        new ClientFrame.AwaitStable(1, FIRST),
        new ClientFrame.AwaitStable(2, FIRST),
        new ClientFrame.Cancel(1),
        new ClientFrame.Compare(3, FIRST, FIRST));
    assertThat(client.receive(ServerFrame.Compared.class).order()).isEqualTo(CausalOrder.EQUAL);
    server.changeNode(FakeNode::stabilizeAll);
    assertThat(client.receive(ServerFrame.Done.class).id()).isEqualTo(2);
    client.send(new ClientFrame.JoinGroup(4, "crew", "desk"));
    assertThat(client.receive(ServerFrame.Members.class).members())
        .containsExactly(new GroupMember("desk", "", "a"));
    client.send(new ClientFrame.Admin(5, "{\"command\": \"echo\", \"value\": 3}"));
    assertThat(client.receive(ServerFrame.Json.class).text()).isEqualTo("{\"value\":3}");
    client.send(
        new ClientFrame.Admin(6, "{\"command\": \"other\"}"), createSubscribe(7, 0, 1, "a/#/b"));
    client.expectFailure(6, ErrorCode.INVALID_REQUEST, "[echo]");
    client.expectFailure(7, ErrorCode.INVALID_REQUEST, "a/#/b");
  }

  @Test
  void mutatedFramesNeverCauseAnInternalErrorOrHarmAnotherClient() throws IOException {
    byte[] valid =
        RawClient.encode(
            createHello(""),
            createSubscribe(1, 1, 1 << 20, "a/+", "b/#"),
            createPublish(1, 1, "a/b", 8),
            createPublish(1, 2, "b", 8),
            new ClientFrame.Credit(1, 100),
            new ClientFrame.JoinGroup(2, "a", "b"),
            new ClientFrame.AwaitStable(3, FIRST),
            new ClientFrame.Compare(4, FIRST, Frontier.EMPTY),
            new ClientFrame.Compact(5, FIRST),
            new ClientFrame.Admin(6, "{}"),
            new ClientFrame.Cancel(1),
            new ClientFrame.Ping());
    RawClient otherClient = RawClient.connect(server, "");
    Random random = new Random(1);
    Set<ErrorCode> codes = EnumSet.noneOf(ErrorCode.class);
    for (int round = 1; round <= 1000; round++) {
      try (Socket socket = server.connectNative()) {
        socket.getOutputStream().write(SessionFixture.mutate(valid, random));
        socket.shutdownOutput();
        DataInputStream replies =
            new DataInputStream(new ByteArrayInputStream(socket.getInputStream().readAllBytes()));
        while (replies.available() > 0) {
          if (ServerFrame.CODEC.decode(replies.readNBytes(replies.readInt()))
              instanceof ServerFrame.Failure failure) {
            codes.add(failure.code());
          }
        }
      }
      otherClient.send(createPublish(1, round, "c", 1));
      assertThat(otherClient.receive(ServerFrame.Stored.class).firstSequence()).isEqualTo(round);
    }
    assertThat(codes).contains(ErrorCode.MALFORMED_FRAME).doesNotContain(ErrorCode.INTERNAL_ERROR);
  }

  private RawClient sendFirst(ClientFrame frame) throws IOException {
    RawClient client = new RawClient(server.connectNative());
    client.send(frame);
    return client;
  }
}
