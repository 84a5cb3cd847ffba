package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;

import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.OutboxDependencies;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxEntryIds;
import io.meridel.client.protocol.OutboxRelay;
import io.meridel.client.protocol.OutboxStore.Row;
import io.meridel.client.protocol.ProducerState;
import io.meridel.core.node.Node;
import io.meridel.protocol.Publisher;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageLimits;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process of an app, which runs the client library's {@link OutboxRelay}. */
final class SimulatedRelay {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final long NETWORK_DELAY_MICROS = 150;
  private static final long FAILOVER_TIMEOUT_MICROS = 2000 * MILLISECOND;
  private static final long RETRY_DELAY_MICROS = 50 * MILLISECOND;

  private final OutboxWorkload workload;
  private final Environment environment;
  private final OutboxOracle oracle;
  private final SimulatedOutboxStore store;
  private final String name;
  private final CausalContext context = new CausalContext();
  private final OutboxRelay relay;
  private final OutboxEntryIds entryIds;
  private final ProducerState<OutboxEntry> state;
  private final long maxStoreLatencyMicros;
  private final Deque<Runnable> confirmations = new ArrayDeque<>();

  /** For a message enqueued on this connection, one that its server had delivered by then. */
  private final Map<OutboxOracle.Message, OutboxOracle.Message> serverCauses =
      new LinkedHashMap<>();

  private SimulatedServer server;
  private @Nullable ServerProcess connection;
  private long connectionCount;
  private @Nullable PublishSession session;
  private OutboxDependencies.@Nullable Query query;
  private boolean querySent;
  private boolean sessionRefused;
  private boolean crashed;
  private long pausedUntilMicros;
  private long progressMicros;
  private long retryMicros;

  SimulatedRelay(
      OutboxWorkload workload, SimulatedOutboxStore store, SimulatedServer server, String name) {
    this.workload = workload;
    this.environment = workload.getSimulation().getEnvironment();
    this.oracle = workload.getOracle();
    this.store = store;
    this.server = server;
    this.name = name;
    this.maxStoreLatencyMicros = Settings.choose(environment.random(), 1, 5, 30) * MILLISECOND;
    this.relay =
        new OutboxRelay("", 1, 200, context, environment.random().split(), new RelayListener());
    this.entryIds = new OutboxEntryIds(environment.random());
    this.state = relay.getProducerState();
    relay.setCluster(1, MessageLimits.DEFAULT);
  }

  CausalContext getContext() {
    return context;
  }

  SimulatedServer getServer() {
    return server;
  }

  /** Does what the client's {@code publish} does. */
  void submitEntry(OutboxEntry entry) {
    relay.submitEntry(entry);
    runTasks();
  }

  /** Commits the transaction of an {@code enqueue}, which draws the entry id under its lock. */
  void commitEntry(OutboxEntry entry) {
    store.commitEntries(List.of(entryIds.addHeaders(entry)));
  }

  String getName() {
    return name;
  }

  boolean isDrained() {
    return relay.isDrained(true);
  }

  void onEnqueued() {
    relay.onEnqueuing();
    relay.requestSnapshot();
  }

  /** Requires that order if this connection also makes the message's first transmission. */
  void addServerCause(OutboxOracle.Message message, OutboxOracle.Message cause) {
    if (connection != null && connection.isAlive()) {
      serverCauses.put(message, cause);
    }
  }

  void crash() {
    trace(() -> "crashes");
    crashed = true;
    disconnect();
  }

  /** Stops the process, whose pending store call and state then go stale. */
  void pause(long durationMicros) {
    pausedUntilMicros = environment.getNowMicros() + durationMicros;
  }

  void moveTo(SimulatedServer target) {
    trace(() -> "moves to " + target);
    disconnect();
    server = target;
  }

  /** Does what the client's ticker does. */
  void advanceTime() {
    if (!isRunning()) {
      return;
    }
    if (query == null && !state.hasUnsentRuns() && state.getInFlightRunCount() == 0) {
      progressMicros = environment.getNowMicros();
    }
    if (!server.isRunning()
        || (connection != null && !connection.isAlive())
        || environment.getNowMicros() - progressMicros > FAILOVER_TIMEOUT_MICROS) {
      moveTo(workload.drawServer());
    }
    if (connection == null && server.isRunning()) {
      connection = server.getProcess();
      progressMicros = environment.getNowMicros();
      state.setServer(server.getName(), server.getInfo().site());
    }
    if (environment.drawChance(0.05)) {
      relay.releaseSubmissions(environment.random().nextBoolean());
    }
    while (!confirmations.isEmpty() && environment.drawChance(0.9)) {
      confirmations.remove().run();
    }
    runTasks();
  }

  private boolean isRunning() {
    return !crashed && environment.getNowMicros() >= pausedUntilMicros;
  }

  private void runTasks() {
    if (!isRunning()) {
      return;
    }
    if (query == null) {
      query = relay.pollQuery();
      querySent = false;
    }
    OutboxRelay.Task task = relay.pollTask(environment.getNowMicros() / MILLISECOND);
    if (task != null) {
      // A call that has left the process takes effect even after a crash.
      scheduleStoreStep(
          () -> {
            Runnable result = task.execute(store);
            scheduleStoreStep(
                () -> {
                  if (!crashed) {
                    result.run();
                    runTasks();
                  }
                });
          });
    }
    if (connection != null) {
      sendQuery(connection);
      transmitRuns(connection);
    }
  }

  private void scheduleStoreStep(Runnable step) {
    environment.schedule(
        environment.drawBetween(0, maxStoreLatencyMicros),
        () ->
            environment.schedule(
                Math.max(0, pausedUntilMicros - environment.getNowMicros()), step));
  }

  private void sendQuery(ServerProcess process) {
    OutboxDependencies.Query sent = query;
    if (sent == null || querySent) {
      return;
    }
    querySent = true;
    long sentConnection = connectionCount;
    PreviousServers previous = sent.describePreviousServers();
    Consumer<@Nullable Frontier> reply =
        answer ->
            environment.schedule(
                NETWORK_DELAY_MICROS,
                () -> {
                  if (sentConnection == connectionCount) {
                    onAnswer(sent, answer);
                  }
                });
    environment.schedule(
        NETWORK_DELAY_MICROS,
        () -> process.executeControl(() -> answerQuery(process, previous, reply)));
  }

  private static void answerQuery(
      ServerProcess process, PreviousServers previous, Consumer<@Nullable Frontier> reply) {
    Node node = process.getNode();
    Frontier frontier = node.findCurrentFrontier();
    if (frontier == null
        || previous.isEmpty()
        || previous.ids().contains(process.getServer().getInfo().computeId())) {
      reply.accept(frontier);
    } else {
      node.captureFrontierAfter(previous, () -> {}, reply);
    }
  }

  private void onAnswer(OutboxDependencies.Query answered, @Nullable Frontier answer) {
    if (answer == null) {
      answered.onDeclined(state.getContact());
      moveTo(workload.drawServer());
      return;
    }
    progressMicros = state.getInFlightRunCount() == 0 ? environment.getNowMicros() : progressMicros;
    query = null;
    relay.onAnswer(answered, answer);
    runTasks();
  }

  private void transmitRuns(ServerProcess process) {
    if (!state.isSessionOpen()) {
      if (!state.hasUnsentRuns()
          || state.getInFlightRunCount() > 0
          || environment.getNowMicros() < retryMicros) {
        return;
      }
      closeSession();
      state.startSession();
      sessionRefused = false;
      session =
          new PublishSession(
              workload.getSimulation(),
              process,
              relay.getProducer(),
              this::onStored,
              this::onRefused,
              _ -> progressMicros = environment.getNowMicros());
    }
    ProducerState.Transmission<OutboxEntry> next;
    while (session != null && (next = state.pollTransmission(WINDOW_BYTES)) != null) {
      transmitRun(session, next);
    }
  }

  private void transmitRun(PublishSession target, ProducerState.Transmission<OutboxEntry> sent) {
    trace(() -> "sends " + relay.getProducer() + ":" + sent.run().firstSequence() + " " + sent);
    oracle.checkTransmission(relay.getProducer(), sent);
    OutboxEntry entry = sent.run().messages();
    List<OutboxOracle.Message> messages = oracle.identifyMessages(entry);
    for (OutboxOracle.Message message : messages) {
      message.serverCause = serverCauses.getOrDefault(message, message.serverCause);
    }
    boolean forbidden = messages.stream().anyMatch(message -> message.forbidden);
    if (sessionRefused) {
      return;
    }
    if (forbidden || workload.drawRefusal()) {
      sessionRefused = true;
      target.refuse(sent, forbidden ? RefusalReason.NOT_AUTHORIZED : RefusalReason.BUDGET_FULL);
    } else {
      byte[] block = new byte[entry.block().size()];
      entry.block().getView().get(block);
      target.transmit(sent, block, entry.hasRetained());
    }
  }

  private void onStored(long sessionId, Publisher.Stored stored) {
    if (workload.drawAcknowledgementLoss(stored)) {
      moveTo(environment.random().nextBoolean() ? server : workload.drawServer());
      return;
    }
    progressMicros = environment.getNowMicros();
    relay.onStored(PublishSession.createFrame(sessionId, stored), stored.firstCopies());
    runTasks();
  }

  private void onRefused(ServerFrame.Refused refused) {
    trace(() -> "gets " + refused + " from " + server);
    environment.counters().increment("outbox refusals " + refused.reason().getCode());
    if (relay.onRefused(refused) != ProducerState.Retry.AFTER_SPLIT) {
      retryMicros = environment.getNowMicros() + RETRY_DELAY_MICROS;
    }
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void disconnect() {
    closeSession();
    state.endSession();
    serverCauses.clear();
    connection = null;
    connectionCount++;
    querySent = false;
  }

  private void trace(Supplier<String> description) {
    environment.trace().record(Trace.Level.CLIENTS, name, description);
  }

  private final class RelayListener implements OutboxRelay.Listener {
    @Override
    public void onAppended(long position, int entryCount) {}

    @Override
    public void onAppendFailed(int uncertainCount, IOException error) {
      environment.counters().increment("outbox appends failed");
    }

    @Override
    public void onStored(
        Row row, ServerFrame.Stored stored, List<FirstCopy> firstCopies, Runnable confirmation) {
      oracle.identifyMessages(row.entry()).forEach(message -> message.acknowledged = true);
      environment
          .counters()
          .add("outbox messages stored as held", stored.held() ? stored.count() : 0);
      environment.counters().add("outbox first copies found", firstCopies.size());
      confirmations.add(confirmation);
    }

    @Override
    public boolean onRefused(Row row, long sequence, RefusalReason reason) {
      return oracle.identifyMessages(row.entry()).getFirst().forbidden
          && environment.random().nextBoolean();
    }

    @Override
    public void onDiscarded(Row row, RefusalReason reason) {
      environment.counters().increment("outbox discards");
    }

    @Override
    public void onProducerChanged() {
      environment.counters().increment("outbox producer changes");
    }

    @Override
    public void onReplaced() {
      environment.counters().increment("outbox relays replaced");
      serverCauses.clear();
    }

    @Override
    public void onStoreError(IOException error) {
      trace(error::toString);
      Environment.require(
          "the database connection was lost".equals(error.getMessage()), error::toString);
    }
  }
}
