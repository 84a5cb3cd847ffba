package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.MessageReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PublishingTest {
  private static final byte[] PAYLOAD = {1, 2, 3};

  @AutoClose private final ScriptedServer server = new ScriptedServer();
  @AutoClose private final ScriptedServer standby = new ScriptedServer();

  PublishingTest() throws IOException {}

  @Test
  void resendsTheSameBytesToTheNextServerAfterSilence() throws Exception {
    try (MeridelClient client =
        MeridelClient.connect(server.getAddress() + "," + standby.getAddress())) {
      CompletableFuture<PublishOutcome> outcome = client.publish("hold", PAYLOAD);
      ClientFrame.Publish original = server.takeFrame(ClientFrame.Publish.class);
      server.stopResponding();
      ClientFrame.Publish resent = standby.takeFrame(ClientFrame.Publish.class);
      assertThat(resent.block().getView()).isEqualTo(original.block().getView());
      standby.sendStored(resent);
      PublishOutcome.Stored stored = (PublishOutcome.Stored) outcome.get();
      assertThat(stored.getId()).isEqualTo(new MessageId(client.getProducerId(), 1));
      assertThat(client.getToken()).isEqualTo(stored.getToken());
    }
  }

  @Test
  void declaresTheTokenOfItsLastOutcomeToTheNextServer() throws Exception {
    try (MeridelClient client =
        MeridelClient.connect(server.getAddress() + "," + standby.getAddress())) {
      CompletableFuture<PublishOutcome> hold = client.publish("hold", PAYLOAD);
      ClientFrame.Publish holdRun = server.takeFrame(ClientFrame.Publish.class);
      CompletableFuture<PublishOutcome> release = client.publish("release", PAYLOAD);
      server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.FirstCopyFound(new FirstCopy(1, 1, 99, 5, Frontier.EMPTY)));
      server.sendStored(holdRun);
      assertThat(hold.get()).isInstanceOf(PublishOutcome.Stored.class);
      server.stopResponding();

      standby.takeFrame(ClientFrame.ContinueProducer.class);
      assertThat(standby.takeFrame(ClientFrame.DeclarePreviousOutcome.class).token())
          .isEqualTo(Frontier.of(99, 5));
      standby.sendStored(standby.takeFrame(ClientFrame.Publish.class));
      assertThat(release.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void resendsARetainedMessageWithTheTokenOfItsFirstTransmission() throws Exception {
    try (MeridelClient client =
        MeridelClient.connect(server.getAddress() + "," + standby.getAddress())) {
      CompletableFuture<PublishOutcome> earlier = client.publish("earlier", PAYLOAD);
      ClientFrame.Publish earlierRun = server.takeFrame(ClientFrame.Publish.class);
      CompletableFuture<PublishOutcome> outcome =
          client.publish(OutgoingMessage.of("hold", PAYLOAD).withRetain());
      server.takeFrame(ClientFrame.ResendRetained.class);
      ClientFrame.Publish original = server.takeFrame(ClientFrame.Publish.class);
      server.sendStored(earlierRun);
      assertThat(earlier.get()).isInstanceOf(PublishOutcome.Stored.class);
      server.stopResponding();

      standby.takeFrame(ClientFrame.ContinueProducer.class);
      standby.takeFrame(ClientFrame.DeclarePreviousOutcome.class);
      assertThat(standby.takeFrame(ClientFrame.ResendRetained.class).firstToken())
          .isEqualTo(original.token());
      ClientFrame.Publish resent = standby.takeFrame(ClientFrame.Publish.class);
      assertThat(resent.token()).isNotEqualTo(original.token());
      standby.sendStored(resent);
      assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void staysWithAWaitingServerAndRefusesItsOwnBacklogAsOverloaded() throws Exception {
    try (MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(server.getAddress() + "," + standby.getAddress())
                .setOverloadTimeout(Duration.ofSeconds(1)))) {
      CompletableFuture<PublishOutcome> sent = client.publish("sent", PAYLOAD);
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.PublishWaiting(1));
      server.sendFrame(new ServerFrame.Refused(run.session(), 1, RefusalReason.OVERLOADED));
      ClientFrame.Publish resent = server.takeFrame(ClientFrame.Publish.class);

      CompletableFuture<PublishOutcome> queued = client.publish("queued", PAYLOAD);
      while (!client.publish("later", PAYLOAD).isDone()) {
        server.sendFrame(new ServerFrame.PublishWaiting(1));
        Thread.sleep(20);
      }

      server.sendStored(resent);
      assertRefused(queued, "overloaded");
      assertThat(sent.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void appThatKeepsPublishingWaitsForAdmissionByDefault() throws Exception {
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      client.publish(OutgoingMessage.of("sent", PAYLOAD), outcome -> {});
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.PublishWaiting(1));
      server.sendFrame(new ServerFrame.Refused(run.session(), 1, RefusalReason.OVERLOADED));
      server.takeFrame(ClientFrame.Publish.class);

      for (int count = 0; count < 25; count++) {
        assertThat(client.publish("queued", PAYLOAD)).isNotDone();
        server.sendFrame(new ServerFrame.PublishWaiting(1));
        Thread.sleep(100);
      }

      client.close(Duration.ZERO);
    }
  }

  @Test
  void refusesNoMessageBehindWhichTheAppHasBlocked() throws Exception {
    Duration overloadTimeout = Duration.ofSeconds(1);
    try (MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(server.getAddress())
                .setOverloadTimeout(overloadTimeout)
                .setMaxBufferedBytes(2 << 20))) {
      client.publish(OutgoingMessage.of("sent", new byte[200_000]), outcome -> {});
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.PublishWaiting(1));
      server.sendFrame(new ServerFrame.Refused(run.session(), 1, RefusalReason.OVERLOADED));
      ClientFrame.Publish resent = server.takeFrame(ClientFrame.Publish.class);
      AtomicBoolean publishing = new AtomicBoolean(true);
      Thread app =
          new Thread(
              () -> {
                while (publishing.get()) {
                  client.publish(OutgoingMessage.of("queued", new byte[8000]), outcome -> {});
                }
              });
      app.start();
      while (app.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      publishing.set(false);
      server.sendStored(resent);
      app.join();

      for (int count = 0; count < 60; count++) {
        server.sendFrame(new ServerFrame.PublishWaiting(1));
        Thread.sleep(overloadTimeout.toMillis() / 50);
      }

      assertThat(client.publish("later", PAYLOAD)).isNotDone();
      client.close(Duration.ZERO);
    }
  }

  @Test
  void reportsARefusalAfterTheOutcomesThatItOvertakes() throws Exception {
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      CompletableFuture<PublishOutcome> earlier = client.publish("earlier", PAYLOAD);
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      CompletableFuture<PublishOutcome> later = client.publish("later", PAYLOAD);
      server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.Refused(run.session(), 2, RefusalReason.BUDGET_FULL));
      waitUntilRefusing(client);
      assertThat(later).isNotDone();
      client.resumePublishing();
      assertRefused(client.publish("release", PAYLOAD), "budget_full");

      CompletableFuture<Boolean> ordered = later.thenApply(outcome -> earlier.isDone());
      server.sendStored(run);
      assertThat(ordered.get()).isTrue();
      assertRefused(later, "budget_full");
      assertThat(earlier.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void resumeHasNoEffectBeforeTheCallbackOfARefusal() throws Exception {
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      CompletableFuture<Boolean> callbackEnd = new CompletableFuture<>();
      client.publish(OutgoingMessage.of("earlier", PAYLOAD), outcome -> callbackEnd.join());
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      server.sendStored(run);
      CompletableFuture<PublishOutcome> hold = client.publish("hold", PAYLOAD);
      server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.Refused(run.session(), 2, RefusalReason.BUDGET_FULL));
      waitUntilRefusing(client);

      client.resumePublishing();
      CompletableFuture<PublishOutcome> release = client.publish("release", PAYLOAD);
      boolean refusedAtOnce = release.isDone();
      callbackEnd.complete(true);

      assertThat(refusedAtOnce).isTrue();
      assertRefused(hold, "budget_full");
    }
  }

  @Test
  void closeReportsOutcomesInOrder() throws Exception {
    List<Class<?>> outcomes = new CopyOnWriteArrayList<>();
    MeridelClient client = MeridelClient.connect(server.getAddress());
    OutgoingMessage message = OutgoingMessage.of("hold", PAYLOAD);
    client.publish(message, outcome -> outcomes.add(outcome.getClass()));
    server.takeFrame(ClientFrame.Publish.class);
    server.stopResponding();
    client.publish(message, outcome -> outcomes.add(outcome.getClass()));
    client.close(Duration.ZERO);
    assertThat(client.awaitOutcomes(Duration.ofSeconds(20))).isTrue();
    assertThat(outcomes)
        .containsExactly(PublishOutcome.Unknown.class, PublishOutcome.Refused.class);
  }

  @Test
  void closeWaitsForOutcomesInACallback() throws Exception {
    MeridelClient client = MeridelClient.connect(server.getAddress());
    CompletableFuture<Thread> closingThread = new CompletableFuture<>();
    client.publish(
        OutgoingMessage.of("hold", PAYLOAD),
        outcome -> {
          closingThread.complete(Thread.currentThread());
          client.close(Duration.ofSeconds(20));
        });
    ClientFrame.Publish first = server.takeFrame(ClientFrame.Publish.class);
    CompletableFuture<PublishOutcome> release = client.publish("release", PAYLOAD);
    ClientFrame.Publish second = server.takeFrame(ClientFrame.Publish.class);
    server.sendStored(first);
    assertStoredDuringClose(closingThread.get(), second, release);
  }

  @Test
  void closeWaitsForOutcomesInAnInterruptedThread() throws Exception {
    MeridelClient client = MeridelClient.connect(server.getAddress());
    CompletableFuture<PublishOutcome> outcome = client.publish("release", PAYLOAD);
    ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
    CompletableFuture<Boolean> interruptedAfterClose = new CompletableFuture<>();
    Thread closingThread =
        new Thread(
            () -> {
              Thread.currentThread().interrupt();
              client.close(Duration.ofSeconds(20));
              interruptedAfterClose.complete(Thread.interrupted());
            });
    closingThread.start();
    assertStoredDuringClose(closingThread, run, outcome);
    assertThat(interruptedAfterClose.get()).isTrue();
  }

  @Test
  void everyCopyDependsOnTheFrontierOfTheFirstServer() throws Exception {
    server.setFrontier(Frontier.of(1, 5));
    standby.setFrontier(Frontier.of(2, 9));
    try (MeridelClient client =
        MeridelClient.connect(server.getAddress() + "," + standby.getAddress())) {
      client.publish(OutgoingMessage.createDeletion("hold"), outcome -> {});
      for (ScriptedServer target : List.of(server, standby)) {
        assertThat(target.takeFrame(ClientFrame.ResendRetained.class).firstToken())
            .isEqualTo(Frontier.of(1, 5));
        assertThat(target.takeFrame(ClientFrame.Publish.class).token())
            .isEqualTo(Frontier.of(1, 5));
        target.closeConnection();
      }
      client.close(Duration.ZERO);
    }
  }

  @Test
  void entryThatTheRelayFindsDuringItsEnqueueFollowsTheFirstServer(@TempDir Path directory)
      throws Exception {
    try (FileOutbox outbox = FileOutbox.open(directory.resolve("outbox"));
        MeridelClient client =
            MeridelClient.connect(
                new ClientOptions(server.getAddress() + "," + standby.getAddress())
                    .setOutbox(outbox))) {
      OutboxStore store = outbox.getStore();
      OutgoingMessage release = OutgoingMessage.createDeletion("hold");
      outbox.runEnqueue(
          () -> {
            store.appendEntries(
                List.of(outbox.createEntry(release, store.readSnapshot().context()).entry()));
            server.takeFrame(ClientFrame.GetCurrentFrontier.class);
          });

      server.closeConnection();

      assertThat(standby.takeFrame(ClientFrame.GetCurrentFrontier.class).firstServer().ids())
          .hasSize(1);
      client.close(Duration.ZERO);
    }
  }

  @Test
  void anUnpairedSurrogateIsRejectedInHeaders() throws Exception {
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      for (Header header : List.of(new Header("\uD800", "a"), new Header("a", "b\uDC00"))) {
        assertRefused(
            client.publish(OutgoingMessage.of("hold", PAYLOAD).withHeaders(List.of(header))),
            "invalid_message");
        client.resumePublishing();
      }
    }
  }

  @Test
  void aTokenBeyondTheLimitIsNeverDroppedSilently() throws Exception {
    Map<Long, Long> entries = new HashMap<>();
    LongStream.rangeClosed(1, ClientProtocol.MAX_TOKEN_ENTRIES + 1)
        .forEach(stream -> entries.put(stream, 1L));
    Token token = new Token(ScriptedServer.CLUSTER_ID, Frontier.copyOf(entries));
    OutgoingMessage message = OutgoingMessage.of("release", PAYLOAD);
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      assertThatThrownBy(() -> client.includeToken(token)).hasMessageContaining("16384 entries");
      assertRefused(client.publish(message.withAfter(token)), "too_large");
      assertRefused(client.publish(message), "too_large");
    }
  }

  @Test
  void reportsUnknownAndLaterTheFinalOutcome() throws Exception {
    try (MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(server.getAddress()).setPublishTimeout(Duration.ofMillis(50)))) {
      PublishOutcome.Unknown unknown =
          (PublishOutcome.Unknown) client.publish("hold", PAYLOAD).get();
      server.sendStored(server.takeFrame(ClientFrame.Publish.class));
      assertThat(unknown.finalOutcome().get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void refusesUntilResumedAndThenOpensANewSession() throws Exception {
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      CompletableFuture<PublishOutcome> hold = client.publish("hold", PAYLOAD);
      ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
      server.sendFrame(new ServerFrame.Refused(run.session(), 1, RefusalReason.BUDGET_FULL));
      assertRefused(hold, "budget_full");
      assertRefused(client.publish("release", PAYLOAD), "budget_full");
      client.resumePublishing();
      CompletableFuture<PublishOutcome> retry = client.publish("hold", PAYLOAD);
      ClientFrame.Publish next = server.takeFrame(ClientFrame.Publish.class);
      assertThat(next.session()).isGreaterThan(run.session());
      assertThat(next.firstSequence()).isEqualTo(1);
      server.sendStored(next);
      assertThat(retry.get()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  @Test
  void anInvalidMessageRefusesItsSuccessorsButNotItsPredecessors() throws Exception {
    Map<String, OutgoingMessage> invalidMessages =
        Map.of(
            "too_large", OutgoingMessage.of("hold", new byte[(1 << 20) + 1]),
            "invalid_message", OutgoingMessage.of("hold/#", PAYLOAD),
            "wrong_cluster",
                OutgoingMessage.of("hold", PAYLOAD).withAfter(new Token(43, Frontier.of(1, 1))));
    try (MeridelClient client = MeridelClient.connect(server.getAddress())) {
      for (Map.Entry<String, OutgoingMessage> invalid : invalidMessages.entrySet()) {
        CompletableFuture<PublishOutcome> earlier = client.publish("earlier", PAYLOAD);
        assertRefused(client.publish(invalid.getValue()), invalid.getKey());
        assertRefused(client.publish("release", PAYLOAD), invalid.getKey());
        server.sendStored(server.takeFrame(ClientFrame.Publish.class));
        assertThat(earlier.get()).isInstanceOf(PublishOutcome.Stored.class);
        client.resumePublishing();
      }
    }
  }

  @Test
  void concurrentPublishersGetConsecutiveIdsThatNameTheirPayloads() throws Exception {
    int messageCount = 8_000;
    Map<Long, Integer> reportedIndexes = new ConcurrentHashMap<>();
    Map<Long, Integer> transmittedIndexes = new HashMap<>();
    try (MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(server.getAddress()).setMaxBufferedBytes(1 << 20))) {
      AtomicInteger nextIndex = new AtomicInteger();
      Runnable publisher =
          () ->
              IntStream.generate(nextIndex::getAndIncrement)
                  .takeWhile(index -> index < messageCount)
                  .forEach(
                      index ->
                          client.publish(
                              OutgoingMessage.of(
                                  "s",
                                  ByteBuffer.allocate(index % 500 == 0 ? 300_000 : 4 + index % 3000)
                                      .putInt(0, index)),
                              outcome ->
                                  reportedIndexes.put(
                                      ((PublishOutcome.Stored) outcome).getId().sequence(),
                                      index)));
      IntStream.range(0, 4).forEach(index -> ClientOptions.createDaemonThread(publisher).start());
      while (transmittedIndexes.size() < messageCount) {
        ClientFrame.Publish run = server.takeFrame(ClientFrame.Publish.class);
        assertThat(run.firstSequence()).isEqualTo(transmittedIndexes.size() + 1);
        MessageBlock.validate(run.block(), run.count(), MessageLimits.DEFAULT);
        for (MessageReader reader = MessageBlock.parse(run.block()).createReader();
            reader.advance(); ) {
          transmittedIndexes.put(
              run.firstSequence() + reader.getIndex(), reader.getPayloadView().getInt());
        }
        server.sendStored(run);
      }
      assertThat(client.awaitOutcomes(Duration.ofSeconds(20))).isTrue();
      assertThat(reportedIndexes).isEqualTo(transmittedIndexes);
    }
  }

  @Test
  void closeLeavesATransmittedMessageUnknown() throws Exception {
    MeridelClient client = MeridelClient.connect(server.getAddress());
    CompletableFuture<PublishOutcome> outcome = client.publish("hold", PAYLOAD);
    server.takeFrame(ClientFrame.Publish.class);
    client.close(Duration.ZERO);
    assertThatThrownBy(((PublishOutcome.Unknown) outcome.get()).finalOutcome()::get)
        .hasCauseInstanceOf(MeridelException.class);
    assertRefused(client.publish("release", PAYLOAD), "client_closed");
  }

  @Test
  void rejectedCredentialsFailTheFirstConnection() {
    server.setGreeting(
        new ServerFrame.Failure(
            ClientProtocol.CONNECTION_ID, ErrorCode.AUTHENTICATION_FAILED, "unknown user"));
    assertThatThrownBy(() -> MeridelClient.connect(server.getAddress()))
        .hasMessageContaining("unknown user")
        .isInstanceOfSatisfying(
            MeridelException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
  }

  private void assertStoredDuringClose(
      Thread closingThread, ClientFrame.Publish run, CompletableFuture<PublishOutcome> outcome)
      throws Exception {
    while (closingThread.getState() != Thread.State.TIMED_WAITING && !outcome.isDone()) {
      Thread.sleep(1);
    }
    assertThat(outcome).isNotDone();
    server.sendStored(run);
    assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
  }

  private static void waitUntilRefusing(MeridelClient client) throws InterruptedException {
    while (!client.publish("probe", PAYLOAD).isDone()) {
      Thread.sleep(1);
    }
  }

  private static void assertRefused(
      CompletableFuture<PublishOutcome> outcome, String expectedReason) throws Exception {
    assertThat(((PublishOutcome.Refused) outcome.get()).reason()).isEqualTo(expectedReason);
  }
}
