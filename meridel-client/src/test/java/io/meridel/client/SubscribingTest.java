package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.RetainedPage;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SubscribingTest {
  private static final long STREAM = 7;
  private static final ProducerId PRODUCER = new ProducerId(1, 2);
  private static final Frontier START = Frontier.of(3, 3);

  @AutoClose private final ScriptedServer server = new ScriptedServer();
  @AutoClose private final MeridelClient client = MeridelClient.connect(server.getAddress());
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();

  SubscribingTest() throws IOException {}

  @Test
  void resumesAfterTheLastReceivedFrameWithTheUnusedCredit() throws Exception {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    long id =
        openSubscription(
            new SubscriptionOptions().startAtLatest().setWindowBytes(2000),
            message -> {
              messages.add(message);
              unblocked.join();
            });
    ServerFrame.BatchDelivery delivery = createDelivery(id, Frontier.EMPTY);
    server.sendFrame(delivery);
    Message first = messages.take();
    assertThat(client.getToken().frontier().covers(first.getToken().frontier())).isTrue();
    server.closeConnection();

    ClientFrame.Subscribe resumed = server.takeFrame(ClientFrame.Subscribe.class);
    assertThat(resumed.start()).isEqualTo(ClientFrame.StartPosition.AFTER_CURSOR);
    assertThat(resumed.cursor()).isEqualTo(START.advance(STREAM, 12));
    assertThat(resumed.creditBytes()).isEqualTo(2000 - delivery.computeCostBytes());
    unblocked.complete(true);
    assertThat(server.takeFrame(ClientFrame.Credit.class).bytes())
        .isEqualTo(delivery.computeCostBytes());
    assertThat(first.getSubject()).isEqualTo("track/1");
    assertThat(first.getPayload()).hasSize(601);
    assertThat(first.getId()).isEqualTo(new MessageId(PRODUCER, 2));
    assertThat(first.getCursor().frontier()).isEqualTo(START.advance(STREAM, 11));
    assertThat(messages).extracting(Message::getSubject).containsExactly("track/2");
  }

  @Test
  void aRepeatedStateRequestNamesTheFirstView() throws Exception {
    CompletableFuture<RetainedState> state =
        CompletableFuture.supplyAsync(() -> client.getRetainedState("#"));
    long id = server.takeFrame(ClientFrame.GetRetained.class).id();
    for (List<Long> members : List.of(List.of(1L, 2L), List.of(2L))) {
      server.sendFrame(new ServerFrame.RetainedView(id, members));
      server.sendFrame(new ServerFrame.Failure(id, ErrorCode.UNAVAILABLE, "behind"));
      assertThat(server.takeFrame(ClientFrame.RepeatRetained.class).viewMembers())
          .containsExactly(1L, 2L);
    }
    server.sendFrame(new ServerFrame.RetainedValues(id, true, START, createPage("a", 9)));

    assertThat(state.get().messages()).hasSize(1);
  }

  @Test
  void aStateThatIsInterruptedStartsAgainAndArrivesInCausalOrder() throws Exception {
    CompletableFuture<ClientSubscription> subscription =
        CompletableFuture.supplyAsync(
            () -> client.subscribe(new SubscriptionOptions().startAtState(), messages::add));
    long id = server.takeFrame(ClientFrame.GetRetained.class).id();
    server.sendFrame(
        new ServerFrame.RetainedValues(id, false, Frontier.EMPTY, createPage("old", 1)));
    server.closeConnection();
    server.takeFrame(ClientFrame.GetRetained.class);
    server.sendFrame(new ServerFrame.RetainedValues(id, false, Frontier.EMPTY, createPage("a", 9)));
    server.sendFrame(new ServerFrame.RetainedValues(id, true, START, createPage("b", 8)));
    ClientFrame.Subscribe request = server.takeFrame(ClientFrame.Subscribe.class);
    assertThat(request.start()).isEqualTo(ClientFrame.StartPosition.AFTER_CURSOR);
    assertThat(request.cursor()).isEqualTo(START);
    server.sendFrame(new ServerFrame.Subscribed(request.id(), START));
    subscription.get();
    server.sendFrame(createDelivery(request.id(), Frontier.EMPTY));

    List<Message> received = List.of(messages.take(), messages.take(), messages.take());
    assertThat(received).extracting(Message::getSubject).containsExactly("b", "a", "track/1");
    assertThat(received)
        .extracting(message -> message.getCursor().frontier())
        .containsExactly(Frontier.EMPTY, START, START.advance(STREAM, 11));
  }

  private static byte[] createPage(String subject, long rank) {
    return RetainedPage.encodeMessages(
        List.of(
            new RetainedMessage(
                subject,
                new MessageId(PRODUCER, 1),
                new RetainedMessage.Origin(3, "site", Frontier.EMPTY, 0),
                1,
                Frontier.EMPTY,
                rank,
                new byte[0],
                new byte[1],
                "")));
  }

  @Test
  void aBorrowedMessageHasNoContentAfterItsCallback() throws Exception {
    server.sendFrame(
        createDelivery(
            openSubscription(new SubscriptionOptions().setBorrowMessages(true), messages::add),
            Frontier.EMPTY));
    Message first = messages.take();
    messages.take();
    assertThatThrownBy(first::getPayload).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aTrimmedCursorIsReportedAfterTheEarlierMessages() throws Exception {
    CompletableFuture<MeridelException> failure = new CompletableFuture<>();
    long id =
        openSubscription(
            new SubscriptionOptions(),
            new SubscriptionListener() {
              @Override
              public void onMessage(Message message) {
                messages.add(message);
              }

              @Override
              public void onError(MeridelException error) {
                failure.complete(error);
              }
            });
    server.sendFrame(createDelivery(id, Frontier.EMPTY));
    server.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"));
    assertThat(failure.get().getCode()).isEqualTo(ErrorCode.CURSOR_TRIMMED);
    assertThat(messages).hasSize(2);
  }

  @Test
  void anUnavailableSubscriptionResumesInANewConnection() throws Exception {
    long id = openSubscription(new SubscriptionOptions(), messages::add);
    server.sendFrame(new ServerFrame.Failure(id, ErrorCode.UNAVAILABLE, "under repair"));
    assertThat(server.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(START);
  }

  @Test
  void aResumptionIsTrimmedOnlyAfterEveryServerHasSaidSo() throws Exception {
    try (ScriptedServer first = new ScriptedServer();
        ScriptedServer second = new ScriptedServer();
        MeridelClient moving =
            MeridelClient.connect(first.getAddress() + "," + second.getAddress())) {
      CompletableFuture<MeridelException> failure = new CompletableFuture<>();
      SubscriptionListener listener =
          new SubscriptionListener() {
            @Override
            public void onMessage(Message message) {
              messages.add(message);
            }

            @Override
            public void onError(MeridelException error) {
              failure.complete(error);
            }
          };
      CompletableFuture<ClientSubscription> opened =
          CompletableFuture.supplyAsync(
              () -> moving.subscribe(new SubscriptionOptions(), listener));
      long id = first.takeFrame(ClientFrame.Subscribe.class).id();
      first.sendFrame(new ServerFrame.Subscribed(id, START));
      opened.get();
      first.closeConnection();

      for (ScriptedServer next : List.of(second, first)) {
        assertThat(next.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(START);
        assertThat(failure).isNotDone();
        next.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"));
      }

      assertThat(failure.get().getCode()).isEqualTo(ErrorCode.CURSOR_TRIMMED);
    }
  }

  @Test
  void aTrimmedResumptionRetriesAnUnresponsiveServer() throws Exception {
    try (ScriptedServer first = new ScriptedServer();
        ScriptedServer second = new ScriptedServer();
        MeridelClient moving =
            MeridelClient.connect(first.getAddress() + "," + second.getAddress())) {
      CompletableFuture<Object> result = new CompletableFuture<>();
      SubscriptionListener listener =
          new SubscriptionListener() {
            @Override
            public void onMessage(Message message) {
              result.complete(message);
            }

            @Override
            public void onError(MeridelException error) {
              result.complete(error.getCode());
            }
          };
      CompletableFuture<ClientSubscription> opened =
          CompletableFuture.supplyAsync(
              () -> moving.subscribe(new SubscriptionOptions(), listener));
      long id = first.takeFrame(ClientFrame.Subscribe.class).id();
      first.sendFrame(new ServerFrame.Subscribed(id, START));
      opened.get();
      first.stopResponding();
      first.closeConnection();

      second.takeFrame(ClientFrame.Subscribe.class);
      second.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"));
      second.takeFrame(ClientFrame.Subscribe.class);
      first.resumeResponding();
      second.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"));

      assertThat(first.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(START);
      first.sendFrame(createDelivery(id, Frontier.EMPTY));
      assertThat(result.get()).isInstanceOf(Message.class);
    }
  }

  @Test
  void aSubscriptionThatWaitsForItsCursorMovesToAServerThatHasDeliveredIt() throws Exception {
    try (ScriptedServer first = new ScriptedServer();
        ScriptedServer second = new ScriptedServer();
        MeridelClient moving =
            MeridelClient.connect(first.getAddress() + "," + second.getAddress())) {
      CompletableFuture<ClientSubscription> opened =
          CompletableFuture.supplyAsync(
              () -> moving.subscribe(new SubscriptionOptions(), messages::add));
      long id = first.takeFrame(ClientFrame.Subscribe.class).id();
      first.sendFrame(new ServerFrame.Waiting(id, "the cursor is ahead"));
      first.sendFrame(new ServerFrame.Subscribed(id, START));
      opened.get();

      ClientFrame.CheckMove declined = second.takeFrame(ClientFrame.CheckMove.class);
      assertThat(declined.waiting()).isTrue();
      assertThat(declined.cursors()).containsExactly(START);
      second.sendFrame(new ServerFrame.Failure(declined.id(), ErrorCode.UNAVAILABLE, "behind"));
      second.sendFrame(new ServerFrame.Done(second.takeFrame(ClientFrame.CheckMove.class).id()));

      assertThat(second.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(START);
    }
  }

  @Test
  void aNewSubscriptionContinuesAtAServerThatHasItsMessages() throws Exception {
    try (ScriptedServer first = new ScriptedServer();
        ScriptedServer second = new ScriptedServer();
        MeridelClient moving =
            MeridelClient.connect(first.getAddress() + "," + second.getAddress())) {
      CompletableFuture<ClientSubscription> opened =
          CompletableFuture.supplyAsync(
              () -> moving.subscribe(new SubscriptionOptions(), messages::add));
      long id = first.takeFrame(ClientFrame.Subscribe.class).id();

      first.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed"));

      assertThat(second.takeFrame(ClientFrame.Subscribe.class).id()).isEqualTo(id);
      second.sendFrame(new ServerFrame.Subscribed(id, START));
      assertThat(opened.get()).isNotNull();
    }
  }

  @Test
  void aTrimmedStartDoesNotMoveAnotherSubscription() throws Exception {
    try (ScriptedServer first = new ScriptedServer();
        ScriptedServer second = new ScriptedServer();
        MeridelClient moving =
            MeridelClient.connect(first.getAddress() + "," + second.getAddress())) {
      Supplier<ClientSubscription> subscribe =
          () -> moving.subscribe(new SubscriptionOptions(), messages::add);
      CompletableFuture<ClientSubscription> reading = CompletableFuture.supplyAsync(subscribe);
      first.sendFrame(
          new ServerFrame.Subscribed(first.takeFrame(ClientFrame.Subscribe.class).id(), START));
      reading.get();

      CompletableFuture<ClientSubscription> trimmed = CompletableFuture.supplyAsync(subscribe);
      long id = first.takeFrame(ClientFrame.Subscribe.class).id();
      first.sendFrame(new ServerFrame.Failure(id, ErrorCode.CURSOR_TRIMMED, "trimmed here"));

      assertThatThrownBy(trimmed::get)
          .cause()
          .isInstanceOfSatisfying(
              MeridelException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CURSOR_TRIMMED));
    }
  }

  @Test
  void aCheckedExceptionOfTheListenerIsReported() throws Exception {
    CompletableFuture<MeridelException> failure = new CompletableFuture<>();
    SubscriptionListener listener =
        new SubscriptionListener() {
          @Override
          public void onMessage(Message message) {
            SubscribingTest.<RuntimeException>throwUnchecked(new IOException("disk full"));
          }

          @Override
          public void onError(MeridelException error) {
            failure.complete(error);
          }
        };
    server.sendFrame(
        createDelivery(openSubscription(new SubscriptionOptions(), listener), Frontier.EMPTY));
    assertThat(failure.get()).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aCallbackWaitsUntilAThreadCanBeStarted() throws Exception {
    AtomicInteger failureCount = new AtomicInteger();
    SerialExecutor executor =
        new SerialExecutor(
            CallbackExecutors.createExecutor(
                task -> {
                  if (failureCount.getAndDecrement() > 0) {
                    throw new OutOfMemoryError("unable to create native thread");
                  }
                  return ClientOptions.createDaemonThread(task);
                }));
    failureCount.set(3);
    BlockingQueue<Integer> results = new LinkedBlockingQueue<>();

    executor.execute(
        () -> SubscribingTest.<RuntimeException>throwUnchecked(new IOException("expected")));
    executor.execute(() -> results.add(1));

    assertThat(results.take()).isOne();
  }

  @Test
  void onDrainedFollowsTheLastMessageWhileTheTimerOfAWaitIsQueued() throws Exception {
    CompletableFuture<Integer> drainedCount = new CompletableFuture<>();
    SubscriptionListener listener =
        new SubscriptionListener() {
          @Override
          public void onMessage(Message message) {
            messages.add(message);
            LockSupport.parkNanos(700_000_000);
          }

          @Override
          public void onDrained() {
            drainedCount.complete(messages.size());
          }
        };
    long id = openSubscription(new SubscriptionOptions(), listener);
    server.sendFrame(new ServerFrame.Waiting(id, "behind"));
    server.sendFrame(new ServerFrame.Waiting(id, ""));
    server.sendFrame(createDelivery(id, Frontier.EMPTY));
    assertThat(drainedCount.get()).isEqualTo(2);
  }

  @SuppressWarnings("unchecked") // Other JVM languages throw checked exceptions in this way.
  private static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
    throw (T) failure;
  }

  @Test
  void aLargeContextIsCompacted() throws Exception {
    Frontier dependencies =
        Frontier.copyOf(
            LongStream.range(100, 200)
                .boxed()
                .collect(Collectors.toMap(stream -> stream, stream -> 1L)));
    server.sendFrame(
        createDelivery(openSubscription(new SubscriptionOptions(), messages::add), dependencies));
    server.sendFrame(
        new ServerFrame.Compacted(
            server.takeFrame(ClientFrame.Compact.class).id(), Frontier.of(STREAM, 12)));
    while (client.getToken().frontier().size() > 1) {
      LockSupport.parkNanos(100_000);
    }
    assertThat(client.getToken().frontier()).isEqualTo(Frontier.of(STREAM, 12));
  }

  @Test
  void comparesLocallyOnlyWhenTheEntriesProveTheOrder() throws Exception {
    Token token = new Token(ScriptedServer.CLUSTER_ID, Frontier.of(1, 5).advance(2, 5));
    assertThat(client.compareTokens(token, new Token(token.clusterId(), Frontier.of(1, 4))))
        .isCompletedWithValue(CausalOrder.AFTER);
    CompletableFuture<CausalOrder> order =
        client.compareTokens(token, new Token(token.clusterId(), Frontier.of(1, 5)));
    server.takeFrame(ClientFrame.Compare.class);
    server.closeConnection();
    server.sendFrame(
        new ServerFrame.Compared(
            server.takeFrame(ClientFrame.Compare.class).id(), CausalOrder.EQUAL));
    assertThat(order.get()).isEqualTo(CausalOrder.EQUAL);
  }

  @Test
  void anAdminRequestIsNotRepeated() throws Exception {
    CompletableFuture<String> response = client.sendAdminRequest("{}");
    server.takeFrame(ClientFrame.Admin.class);
    server.closeConnection();
    assertThatThrownBy(response::get).hasMessageContaining("may have taken effect");
  }

  @Test
  void stripedFramesKeepTheirPositionAndALostOneIsRequestedAgain() throws Exception {
    long id = openSubscription(new SubscriptionOptions(), messages::add);
    server.sendFrame(new ServerFrame.StripeOffer(2, "key"));
    Frontier afterBatch = START.advance(STREAM, 20);
    try (Socket stripe = server.acceptStripe()) {
      assertThat(server.takeFrame(ClientFrame.JoinStripe.class).key()).isEqualTo("key");
      server.sendFrame(new ServerFrame.Striped(2));
      server.sendFrame(new ServerFrame.Progress(id, afterBatch));
      server.sendFrame(new ServerFrame.Striped(2));
      server.sendFrame(new ServerFrame.Progress(id, START.advance(STREAM, 30)));
      ScriptedServer.sendFrame(stripe, createDelivery(id, Frontier.EMPTY));
    }
    assertThat(server.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(afterBatch);
    assertThat(messages.take().getSubject()).isEqualTo("track/1");
    assertThat(messages.take().getSubject()).isEqualTo("track/2");
  }

  @Test
  void theFailureOfAnUnusedStripeKeepsTheConnection() throws Exception {
    long id = openSubscription(new SubscriptionOptions(), messages::add);
    server.sendFrame(new ServerFrame.StripeOffer(0, "key"));
    try (Socket stripe = server.acceptStripe()) {
      stripe.shutdownOutput();
      assertThat(stripe.getInputStream().read()).isEqualTo(-1);
    }
    server.takeFrame(ClientFrame.JoinStripe.class);
    server.sendFrame(createDelivery(id, Frontier.EMPTY));
    assertThat(messages.take().getSubject()).isEqualTo("track/1");
    assertThat(client.getStatus()).isNotDone();
    // A new connection would have started with Subscribe.
    server.takeFrame(ClientFrame.GetStatus.class);
  }

  @Test
  void aBatchWithAWrongChecksumIsRequestedAgain() throws Exception {
    long id = openSubscription(new SubscriptionOptions(), messages::add);
    ServerFrame.BatchDelivery delivery = createDelivery(id, Frontier.EMPTY);
    ByteBuffer bytes = delivery.batch().bytes().getView();
    bytes.put(bytes.limit() - 1, (byte) ~bytes.get(bytes.limit() - 1));
    server.sendFrame(delivery);
    assertThat(server.takeFrame(ClientFrame.Subscribe.class).cursor()).isEqualTo(START);
    assertThat(messages).isEmpty();
  }

  private long openSubscription(SubscriptionOptions options, SubscriptionListener listener)
      throws Exception {
    CompletableFuture<ClientSubscription> subscription =
        CompletableFuture.supplyAsync(() -> client.subscribe(options, listener));
    long id = server.takeFrame(ClientFrame.Subscribe.class).id();
    server.sendFrame(new ServerFrame.Subscribed(id, START));
    assertThat(subscription.get().getCursor().frontier()).isEqualTo(START);
    return id;
  }

  /** Delivers the last two of a compressed batch's three messages. */
  private static ServerFrame.BatchDelivery createDelivery(long id, Frontier dependencies) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    IntStream.range(0, 3)
        .forEach(index -> block.add("track/" + index, List.of(), new byte[600 + index]));
    BatchHeader header =
        new BatchHeader(
            STREAM,
            10,
            1,
            "site",
            false,
            5,
            List.of(),
            0,
            dependencies,
            List.of(),
            0,
            List.of(new ProducerRun(PRODUCER, 1, 3)),
            List.of());
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      return new ServerFrame.BatchDelivery(
          id, STREAM, 11, 2, START, 5, 5, assembler.assemble(header, List.of(block.build())));
    }
  }
}
