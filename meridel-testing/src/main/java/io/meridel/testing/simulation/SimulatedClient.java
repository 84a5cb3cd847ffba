package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;

import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.ProducerState;
import io.meridel.core.node.FrontierAnswers;
import io.meridel.protocol.Publisher;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A publishing app on the client library's own resend, refusal and context logic. */
public final class SimulatedClient {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final long FAILOVER_TIMEOUT_MICROS = 500 * MILLISECOND;
  private static final long SINGLE_SERVER_TIMEOUT_MICROS = 5000 * MILLISECOND;
  private static final long RETRY_DELAY_MICROS = 50 * MILLISECOND;

  private final Simulation simulation;
  private final Environment environment;
  private final List<SimulatedServer> servers;
  private final ProducerId producer;
  private final SenderHistory history;
  private final Stamp stamp = new Stamp();
  private final List<SentMessage> messages = new ArrayList<>();

  /** The messages that were not refused, by producer sequence. */
  private final List<SentMessage> outbox = new ArrayList<>();

  private final List<Frontier> newCauseTokens = new ArrayList<>();
  private CausalContext context = new CausalContext();
  private ProducerState<List<SentMessage>> state;
  private SimulatedServer server;
  private @Nullable PublishSession session;
  private Predicate<Publisher.Stored> acknowledgementFilter = stored -> true;
  private @Nullable SimulatedServer contactServer;
  private long contactIncarnation;

  private long overloadTimeoutMicros = Long.MAX_VALUE;
  private long answeredSequence;
  private long progressMicros;
  private long retryMicros;
  private int consecutiveTimeoutCount;

  SimulatedClient(Simulation simulation, int index, List<SimulatedServer> servers) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.servers = new ArrayList<>(servers);
    this.server = servers.getFirst();
    this.producer = ProducerId.generate(environment.random());
    this.history =
        new SenderHistory(index, simulation.getSettings().maxClientCount, Environment.FAIL);
    this.state = new ProducerState<>(servers.size(), context, new OutcomeListener());
  }

  /** Gives up messages that have waited this long for admission. By default they keep waiting. */
  public void setOverloadTimeout(long micros) {
    overloadTimeoutMicros = micros;
  }

  /** Publishes one small message. */
  public SentMessage publish() {
    return publish(1, 0).getFirst();
  }

  /**
   * Publishes one run, after resuming from any refusal. A payload is never shorter than its stamp.
   */
  public List<SentMessage> publish(int count, int payloadBytes) {
    if (state.getRefusal() != null) {
      state.resume();
    }
    List<SentMessage> run = new ArrayList<>(count);
    while (run.size() < count) {
      run.add(createMessage(payloadBytes));
    }
    trace(
        () -> "publishes " + count + " from " + run.getFirst() + " after " + context.getFrontier());
    updateContact();
    state.enqueue(run.size(), sumPayloadBytes(run), run);
    transmitRuns();
    return run;
  }

  /** Publishes evenly spaced runs until the result is run. */
  public Runnable startTraffic(int runsPerSecond, int messagesPerRun, int payloadBytes) {
    long intervalMicros = EventQueue.SECOND / runsPerSecond;
    return simulation.repeat(() -> intervalMicros, () -> publish(messagesPerRun, payloadBytes));
  }

  /** Makes a received message precede whatever this client publishes next. */
  public void observe(SimulatedSubscriber.Delivery delivery) {
    observe(delivery.message(), delivery.token());
  }

  /** Does the same for a token that another app has passed on. */
  public void observe(SentMessage message, Frontier token) {
    context.include(token);
    history.recordObservation(message.client, message.counter);
    newCauseTokens.add(token);
  }

  /** Makes later messages depend on {@code token}, which names no message of the run. */
  void includeToken(Frontier token) {
    context.include(token);
  }

  void replaceServer(SimulatedServer removed, SimulatedServer successor) {
    servers.replaceAll(candidate -> candidate.equals(removed) ? successor : candidate);
    if (server.equals(removed)) {
      moveTo(successor);
    }
  }

  /** Drops the connection and resends at {@code target} whatever has no outcome. */
  public void moveTo(SimulatedServer target) {
    closeSession();
    server = target;
    transmitRuns();
  }

  /**
   * Restarts the app under its producer id with no token, which the protocol permits and an outbox
   * never does. It resends its messages, in other runs than before, from {@code repeatedCount}
   * messages before the first unacknowledged one.
   */
  public void restartWithoutToken(int repeatedCount) {
    restartWithToken(repeatedCount, Frontier.EMPTY);
  }

  /**
   * Restarts in the same way, with the token of the last outcome. Like an MQTT client, it does not
   * state that this covers its previous message, so a held message needs a side stream of its own.
   */
  public void restartWithUndeclaredToken() {
    restartWithToken(
        0,
        answeredSequence == 0 ? Frontier.EMPTY : outbox.get((int) answeredSequence - 1).getToken());
  }

  /** Restarts in the same way, and includes {@code token} before it publishes the outbox. */
  void restartWithToken(int repeatedCount, Frontier token) {
    for (SentMessage message :
        outbox.subList((int) Math.max(0, answeredSequence - repeatedCount), outbox.size())) {
      message.firstToken = Frontier.EMPTY;
      message.requiredPast = Frontier.EMPTY;
    }
    restart(repeatedCount, token, false);
  }

  /**
   * Restarts in the same way, with an outbox that keeps each message's first token and the last
   * outcome.
   */
  void restartWithFirstTokens(int repeatedCount) {
    restart(repeatedCount, Frontier.EMPTY, true);
  }

  private void restart(int repeatedCount, Frontier token, boolean keepsLastOutcome) {
    closeSession();
    answeredSequence = Math.max(0, answeredSequence - repeatedCount);
    // No outbox records the server that did not answer.
    outbox
        .subList((int) answeredSequence, outbox.size())
        .forEach(message -> message.previousSitePast = Frontier.EMPTY);
    trace(() -> "restarts from sequence " + (answeredSequence + 1));
    contactServer = null;
    context = new CausalContext();
    context.include(token);
    state = new ProducerState<>(servers.size(), context, new OutcomeListener());
    state.restart(
        answeredSequence + 1,
        keepsLastOutcome && answeredSequence > 0
            ? outbox.get((int) answeredSequence - 1).getToken()
            : Frontier.EMPTY);
    for (int start = (int) answeredSequence; start < outbox.size(); ) {
      int end = (int) Math.min(outbox.size(), start + environment.drawBetween(1, 5));
      Frontier firstToken = outbox.get(start).firstToken;
      List<SentMessage> run =
          outbox.subList(start, end).stream()
              .takeWhile(message -> Objects.equals(message.firstToken, firstToken))
              .toList();
      updateContact();
      if (firstToken == null) {
        state.enqueue(run.size(), sumPayloadBytes(run), run);
      } else {
        state.enqueueFixed(run.size(), sumPayloadBytes(run), token, firstToken, run);
      }
      start += run.size();
    }
    transmitRuns();
  }

  /**
   * Sets who sees each acknowledgement on its way. If it returns false the connection drops first.
   */
  public void setAcknowledgementFilter(Predicate<Publisher.Stored> filter) {
    acknowledgementFilter = filter;
  }

  /** Transmits nothing until the result is run. */
  Runnable suspend() {
    retryMicros = Long.MAX_VALUE;
    return () -> retryMicros = 0;
  }

  /** Delays the runs of the open session in the network until the result is run. */
  Runnable delayRuns() {
    return Objects.requireNonNull(session).delayRuns();
  }

  public List<SentMessage> getMessages() {
    return messages;
  }

  public SentMessage getMessage(long counter) {
    return messages.get(Math.toIntExact(counter - 1));
  }

  public SenderHistory getHistory() {
    return history;
  }

  public SimulatedServer getServer() {
    return server;
  }

  public long getPendingCount() {
    return outbox.size() - answeredSequence;
  }

  public boolean hasPendingMessages() {
    return answeredSequence < outbox.size();
  }

  /** Returns the number of messages that were not refused, all of which must be delivered. */
  int getUnrefusedCount() {
    return outbox.size();
  }

  /** Returns the messages that {@code run} names, which are none if it is another producer's. */
  List<SentMessage> listUnrefused(ProducerRun run) {
    return run.producer().high() == producer.high()
        ? outbox.subList((int) run.firstSequence() - 1, (int) run.getLastSequence())
        : List.of();
  }

  /** Shortens the context with the current server's help, as the client library does. */
  void compactContext() {
    if (server.isRunning()) {
      Frontier frontier = context.getFrontier();
      context.replace(frontier, server.getNode().compactToken(frontier));
    }
  }

  /** Fails over from a dead or silent server, and retries after a refusal's delay. */
  void checkProgress() {
    if (!hasPendingMessages()) {
      return;
    }
    long timeoutMicros =
        servers.size() == 1
            ? SINGLE_SERVER_TIMEOUT_MICROS
            : FAILOVER_TIMEOUT_MICROS << Math.min(consecutiveTimeoutCount, 3);
    if (!server.isRunning() || (session != null && !session.isProcessAlive())) {
      moveToNextServer();
    } else if (environment.getNowMicros() - progressMicros > timeoutMicros) {
      environment.counters().increment("client timeouts");
      consecutiveTimeoutCount++;
      moveToNextServer();
    } else {
      transmitRuns();
    }
  }

  private SentMessage createMessage(int payloadBytes) {
    long counter = history.recordSend(environment.getNowMicros(), stamp);
    byte[] payload =
        new byte[Math.max(payloadBytes, Stamp.computeMaxLength(stamp.getObservationCount()))];
    int stampLength = stamp.write(payload, 0);
    payload = Arrays.copyOf(payload, Math.max(payloadBytes, stampLength));
    Arrays.fill(payload, stampLength, payload.length, (byte) 'x');
    SentMessage message =
        new SentMessage(
            history.getClient(),
            counter,
            environment.getNowMicros(),
            payload,
            List.copyOf(newCauseTokens),
            producer,
            outbox.size() + 1L);
    if (server.isRunning()) {
      message.sendProcess = server.getProcess();
      message.deliveredAtSend = server.getNode().getDelivered();
      message.sendSiteIndex = server.getSiteIndex();
      message.previousSitePast = message.deliveredAtSend;
      if (simulation.getSettings().changesRoster) {
        message.secondCopiesAtSend = collectSecondCopies(message.deliveredAtSend);
      }
    }
    simulation.getSettings().messageDecorator.accept(message);
    newCauseTokens.clear();
    if (!hasPendingMessages()) {
      progressMicros = environment.getNowMicros();
    }
    messages.add(message);
    outbox.add(message);
    return message;
  }

  private Map<String, Frontier> collectSecondCopies(Frontier delivered) {
    return simulation.getServersExcept(List.of(server)).stream()
        .collect(
            Collectors.toMap(
                SimulatedServer::getName,
                other -> other.getObservedDisk().selectSynced(delivered)));
  }

  /** Each process of a server takes a new connection. */
  private void updateContact() {
    long incarnation = server.isRunning() ? server.getNode().getIncarnation() : contactIncarnation;
    if (!server.equals(contactServer) || incarnation != contactIncarnation) {
      contactServer = server;
      contactIncarnation = incarnation;
      state.setServer(server.getName(), server.getInfo().site());
    }
  }

  /** Gives the client its server's frontier, as the library's periodic query does. */
  void refreshFrontier() {
    updateContact();
    FrontierAnswers.answerQuery(
        server.getNode(), ProducerState.REFRESH_QUERY, () -> {}, state::onFrontier);
  }

  private static int sumPayloadBytes(List<SentMessage> run) {
    return run.stream().mapToInt(message -> message.payload.length).sum();
  }

  private void transmitRuns() {
    ServerProcess process = server.getProcess();
    if (process == null || !hasPendingMessages() || environment.getNowMicros() < retryMicros) {
      return;
    }
    PublishSession current = session;
    if (current != null
        && current.isProcessAlive()
        && !state.isSessionOpen()
        && state.getInFlightRunCount() > 0) {
      // The runs before a refused one still get their outcomes in this session.
      return;
    }
    if (current == null || !state.isSessionOpen() || !current.isProcessAlive()) {
      closeSession();
      trace(() -> "opens a session at " + server);
      updateContact();
      state.startSession();
      progressMicros = environment.getNowMicros();
      current =
          new PublishSession(
              simulation, process, producer, this::onStored, this::onRefused, this::onWaiting);
      session = current;
    }
    ClientFrame.GetFrontier query = state.pollFrontierQuery();
    if (query != null) {
      current.queryFrontier(query, this::onFrontier);
    }
    ProducerState.Transmission<List<SentMessage>> transmission;
    while ((transmission = state.pollTransmission(WINDOW_BYTES)) != null) {
      recordTransmission(transmission, process);
      current.transmit(transmission);
    }
  }

  private static void recordTransmission(
      ProducerState.Transmission<List<SentMessage>> transmission, ServerProcess process) {
    for (SentMessage message : transmission.run().messages()) {
      if (!transmission.resend()) {
        message.firstToken = transmission.firstToken();
        message.requiredPast =
            process.equals(message.sendProcess) ? message.deliveredAtSend : Frontier.EMPTY;
      }
      if (process.getServer().getSiteIndex() == message.sendSiteIndex) {
        message.previousSitePast = Frontier.EMPTY;
      }
      // The message must not keep a killed process in memory.
      message.sendProcess = null;
    }
  }

  private void onFrontier(ServerFrame.SessionFrontier answer) {
    if (state.getInFlightRunCount() == 0) {
      progressMicros = environment.getNowMicros();
    }
    if (answer.complete()) {
      outbox.subList((int) answeredSequence, outbox.size()).stream()
          .filter(
              message ->
                  message.sendSiteIndex == server.getSiteIndex()
                      && !Objects.equals(message.sendProcess, server.getProcess()))
          .forEach(message -> message.previousSitePast = Frontier.EMPTY);
    }
    state.onFrontier(answer);
    transmitRuns();
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
      state.endSession();
    }
  }

  private void moveToNextServer() {
    moveTo(servers.get((servers.indexOf(server) + 1) % servers.size()));
  }

  private void onStored(long sessionId, Publisher.Stored stored) {
    if (!acknowledgementFilter.test(stored)) {
      trace(() -> "never gets " + stored);
      environment.counters().increment("acknowledgements lost");
      closeSession();
      return;
    }
    trace(() -> "gets " + stored);
    progressMicros = environment.getNowMicros();
    consecutiveTimeoutCount = 0;
    state.onStored(PublishSession.createFrame(sessionId, stored));
    transmitRuns();
  }

  private void onWaiting(int windowBytes) {
    progressMicros = environment.getNowMicros();
    if (windowBytes > 0) {
      state.onThrottled(windowBytes);
      refuseIfOverloaded();
    }
  }

  private void refuseIfOverloaded() {
    ProducerState.Run<List<SentMessage>> head = state.findRefusableHead();
    if (head != null
        && environment.getNowMicros() - head.messages().getFirst().sendMicros
            > overloadTimeoutMicros) {
      state.refuseUnsent(ProducerState.Refusal.createFromServer(RefusalReason.OVERLOADED));
    }
  }

  private void onRefused(ServerFrame.Refused refused) {
    trace(() -> "gets " + refused + " from " + server);
    environment.counters().increment("refusals " + refused.reason().getCode());
    switch (state.onRefused(refused)) {
      case AT_NEXT_SERVER -> moveToNextServer();
      case AFTER_DELAY, AT_SAME_SERVER ->
          retryMicros = environment.getNowMicros() + RETRY_DELAY_MICROS;
      case NONE, AFTER_SPLIT -> {}
    }
  }

  private void trace(Supplier<String> description) {
    environment.trace().record(Trace.Level.CLIENTS, "client" + history.getClient(), description);
  }

  private final class OutcomeListener implements ProducerState.Listener<List<SentMessage>> {
    @Override
    public void onStored(ProducerState.Run<List<SentMessage>> run, ServerFrame.Stored stored) {
      answeredSequence = run.getLastSequence();
      long streamSequence = stored.streamSequence();
      for (SentMessage message : run.messages()) {
        history.recordStored(message.counter, stored.storedOn(), stored.held());
        if (!message.isStored()) {
          message.token = stored.dependencies().advance(stored.stream(), streamSequence);
          message.storedOn = stored.storedOn();
          message.stream = stored.stream();
          message.streamSequence = streamSequence;
          message.held = stored.held();
          simulation.getOracle().recordStored(message);
          environment.counters().increment("messages stored");
          environment.counters().add("messages stored as held", stored.held() ? 1 : 0);
        }
        streamSequence++;
      }
    }

    @Override
    public List<List<SentMessage>> splitMessages(List<SentMessage> run) {
      return run.stream().map(List::of).toList();
    }

    @Override
    public int getBlockBytes(List<SentMessage> run) {
      return sumPayloadBytes(run);
    }

    @Override
    public void onRefused(ProducerState.Run<List<SentMessage>> run, ProducerState.Refusal refusal) {
      history.recordRefused(run.messages().getFirst().counter);
      run.messages().forEach(message -> message.refused = true);
      outbox.removeIf(SentMessage::isRefused);
      environment.counters().add("messages refused", run.count());
    }
  }
}
