package io.meridel.testing.simulation;

import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.RunBlock;
import io.meridel.core.node.FrontierAnswers;
import io.meridel.protocol.Publisher;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.RetainedBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A client's connection to one process, and the {@link Publisher} behind it. */
final class PublishSession implements Publisher.Listener {
  private static final long DELAY_MICROS = 150;

  private final Environment environment;
  private final Oracle oracle;
  private final ServerProcess process;
  private final ProducerId producer;
  private final BiConsumer<Long, Publisher.Stored> storedHandler;
  private final Consumer<ServerFrame.Refused> refusedHandler;
  private final IntConsumer waitingHandler;
  private @Nullable Publisher publisher;
  private @Nullable List<Runnable> delayedRequests;
  private long sessionId;
  private boolean predecessorInToken;
  private UnknownPast unknownPast = UnknownPast.DEFAULT;
  private boolean closed;

  PublishSession(
      Simulation simulation,
      ServerProcess process,
      ProducerId producer,
      BiConsumer<Long, Publisher.Stored> storedHandler,
      Consumer<ServerFrame.Refused> refusedHandler,
      IntConsumer waitingHandler) {
    this.waitingHandler = waitingHandler;
    this.environment = simulation.getEnvironment();
    this.oracle = simulation.getOracle();
    this.process = process;
    this.producer = producer;
    this.storedHandler = storedHandler;
    this.refusedHandler = refusedHandler;
  }

  void queryFrontier(ClientFrame.GetFrontier query, Consumer<ServerFrame.SessionFrontier> handler) {
    Runnable request =
        () ->
            FrontierAnswers.answerQuery(
                process.getNode(),
                query,
                () -> onWaiting(0),
                answer -> sendToClient(() -> handler.accept(answer)));
    environment.schedule(DELAY_MICROS, () -> process.executeControl(request));
  }

  void transmit(ProducerState.Transmission<List<SentMessage>> transmission) {
    List<SentMessage> messages = transmission.run().messages();
    MessageBlockBuilder builder = new MessageBlockBuilder();
    messages.forEach(message -> message.appendTo(builder));
    ByteBuffer bytes = ByteBuffer.allocate(builder.size());
    builder.writeTo(bytes);
    transmit(
        transmission,
        bytes.array(),
        messages.stream().anyMatch(message -> message.retainedSubject != null));
  }

  /** Refuses a run as the server's validation does, before the node sees it. */
  void refuse(ProducerState.Transmission<?> transmission, RefusalReason reason) {
    sessionId = transmission.session();
    sendToServer(() -> onRefused(transmission.run().firstSequence(), reason));
  }

  static ServerFrame.Stored createFrame(long session, Publisher.Stored stored) {
    return new ServerFrame.Stored(
        session,
        stored.firstSequence(),
        stored.count(),
        stored.stream(),
        stored.streamSequence(),
        stored.dependencies(),
        stored.storedOn(),
        stored.held());
  }

  void transmit(ProducerState.Transmission<?> transmission, byte[] bytes, boolean hasRetained) {
    if (sessionId == 0) {
      unknownPast = transmission.unknownPast();
    }
    sessionId = transmission.session();
    predecessorInToken |= transmission.continuesProducer();
    ProducerState.Run<?> run = transmission.run();
    RetainedBlocks.Context retainedContext =
        RetainedBlocks.Context.createForResend(transmission.firstToken())
            .withEntryMarks(
                run.messages() instanceof RunBlock messages
                    ? messages.entryMarks()
                    : Frontier.EMPTY);
    sendToServer(
        () ->
            process
                .getBuffers()
                .lend(
                    bytes,
                    "a client",
                    block -> {
                      SharedBuffer accepted =
                          hasRetained
                              ? RetainedBlocks.createEnvelope(block, retainedContext)
                              : block;
                      getPublisher()
                          .publish(
                              run.firstSequence(), run.count(), transmission.token(), accepted);
                    }));
  }

  /** Ends the client's side at once. What it has already sent still reaches the server. */
  void close() {
    closed = true;
    sendToServer(
        () -> {
          if (publisher != null) {
            publisher.close();
          }
        });
  }

  boolean isProcessAlive() {
    return process.isAlive();
  }

  @Override
  public void onStored(Publisher.Stored stored) {
    oracle.checkAcknowledgement(stored);
    sendToClient(() -> storedHandler.accept(sessionId, stored));
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason) {
    sendToClient(
        () -> refusedHandler.accept(new ServerFrame.Refused(sessionId, firstSequence, reason)));
  }

  @Override
  public boolean isPredecessorInToken() {
    return predecessorInToken;
  }

  @Override
  public PreviousServers getPreviousServers() {
    return unknownPast.servers();
  }

  @Override
  public void onWaiting(int windowBytes) {
    sendToClient(() -> waitingHandler.accept(windowBytes));
  }

  private Publisher getPublisher() {
    if (publisher == null) {
      publisher = process.getNode().openPublisher(producer, this);
    }
    return publisher;
  }

  /** Keeps the runs and the close on their way to the server until the result is run. */
  Runnable delayRuns() {
    List<Runnable> requests = new ArrayList<>();
    delayedRequests = requests;
    return () -> {
      delayedRequests = null;
      // A close in the same cycle would discard the runs before they are submitted.
      for (int index = 0; index < requests.size(); index++) {
        Runnable request = requests.get(index);
        environment.schedule(index * EventQueue.SECOND / 10, () -> sendToServer(request));
      }
    };
  }

  private void sendToServer(Runnable request) {
    if (delayedRequests != null) {
      delayedRequests.add(request);
    } else {
      environment.schedule(DELAY_MICROS, () -> process.execute(request));
    }
  }

  private void sendToClient(Runnable response) {
    environment.schedule(
        DELAY_MICROS,
        () -> {
          if (!closed) {
            response.run();
          }
        });
  }
}
