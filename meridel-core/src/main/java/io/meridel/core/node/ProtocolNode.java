package io.meridel.core.node;

import io.meridel.core.status.StatusReporter;
import io.meridel.protocol.BatchEncoder;
import io.meridel.protocol.Network;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Rule;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.services.admin.Administration;
import io.meridel.services.group.Groups;
import io.meridel.services.investigation.Investigation;
import io.meridel.services.retained.RetainedSource;
import io.meridel.services.session.SessionStore;
import io.meridel.storage.Log;
import io.meridel.storage.StreamRange;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ServerState;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The node: it dispatches events to its parts and runs them in the order that they depend on. */
public final class ProtocolNode implements Node {
  private final Context context;
  private final NodeAssembly parts;
  private final StatusReporter statusReporter;
  private final FrameDispatcher dispatcher;
  private final long incarnation;
  private long nextTickAt;
  private boolean acceptedSends;
  private volatile boolean servingAfterLastCycle;

  /** Recovers from {@code log}. {@code monotonicMicros} is the clock of {@link #setTime}. */
  public ProtocolNode(
      NodeConfig config,
      Log log,
      Network network,
      BatchEncoder encoder,
      RandomGenerator random,
      NodeListener listener,
      long monotonicMicros) {
    context = new Context(config, log, random, listener, monotonicMicros);
    incarnation = context.generateId();
    parts = new NodeAssembly(context, network, encoder);
    statusReporter = parts.createStatusReporter();
    dispatcher = new FrameDispatcher(parts, statusReporter);
    Recovery.recover(parts, new LogEvents());
  }

  @Override
  public void setTime(long monotonicMicros, long wallMillis) {
    context.setTime(monotonicMicros, wallMillis);
    parts.links.detectOwnPause();
  }

  @Override
  public void recordDelays(long queueDelayMicros, long backlogDelayMicros, long syncMicros) {
    // An event that arrives while the process is stopped seems new, but the tick is then late.
    long timerDelayMicros = nextTickAt == 0 ? 0 : context.getAge(nextTickAt);
    context
        .getLoad()
        .recordDelays(
            Math.max(queueDelayMicros, timerDelayMicros),
            backlogDelayMicros,
            syncMicros,
            context.getNow());
  }

  @Override
  public long runCycle() {
    context.resetDeadline(Long.MAX_VALUE);
    parts.syncQueue.runDue();
    if (context.getNow() >= nextTickAt) {
      nextTickAt = context.getNow() + Links.TICK_INTERVAL;
      tick();
    }
    context.wakeAt(nextTickAt);
    parts.custody.runCycle(parts.retention.rangeFetcher);
    parts.replicator.admitWaiting();
    parts.deliverer.runCycle();
    parts.installer.runCycle();
    parts.replicator.runCycle();
    parts.queries.runCycle();
    parts.sessions.runCycle();
    parts.publishing.runCycle();
    parts.sequencer.runCycle();
    parts.retained.runCycle(parts.namedMessageEnd.isReached());
    parts.readiness.setRestoringRetained(parts.retained.isRestoring());
    parts.retention.runCycle();
    context.getLog().commit();
    servingAfterLastCycle = isServing();
    return context.getExternalDeadline();
  }

  @Override
  public boolean hasDeferredBacklog() {
    return parts.deliverer.hasDeferredBacklog() || parts.replicator.getBacklog().hasDeferredWork();
  }

  @Override
  public double getBatchingFactor() {
    return context.getBatchingFactor().get();
  }

  private void tick() {
    context.getBatchingFactor().recordSample(parts.counts.getDeliveredCount(), context.getNow());
    parts.syncQueue.tick();
    parts.links.tick(describeState());
    parts.links.pollReconnectedPeers().forEach(peer -> onConnectionLost(peer.getInfo()));
    parts.control.tick();
    parts.readiness.tick();
    parts.subscriptions.paceReplays(
        parts.syncQueue.getSyncDelay(), parts.counts.getDeliveredCount());
    parts.replicator.tick(parts.view.getDigest() == parts.roster.getDigest());
    parts.sequencer.tick();
    parts.publishing.tick();
    if (parts.readiness.isReady()) {
      parts.namedMessageEnd.tick();
    }
    parts.groups.tick(parts.publishing);
    parts.queries.tick();
    parts.queryRounds.tick();
    parts.siteBarrierResponder.tick();
    parts.barrier.tick();
    parts.sessions.tick();
    parts.retention.tick();
    parts.services.runTimers();
    statusReporter.tick();
    acceptedSends = acceptedSends || parts.admission.findSendBlockReason() == null;
  }

  private ServerState describeState() {
    int syncDelayMillis =
        (int)
            Math.min(
                Integer.MAX_VALUE / 4,
                context.getLoad().getRecentSyncMicros() / Context.MILLISECOND);
    return new ServerState(
        parts.readiness.isReady(),
        parts.readiness.isEstablished(),
        parts.initialCatchUp.getState(),
        parts.budget.getFreePermille(),
        parts.budget.getOfferedKibibytes(),
        syncDelayMillis,
        parts.publishing.getPublishRate(),
        parts.control.election.getLeaderId(),
        parts.control.election.getGroup(),
        parts.control.election.isSingleton(),
        parts.administration.drain.isLeaving(),
        parts.control.ejection.isEjected());
  }

  @Override
  public long getIncarnation() {
    return incarnation;
  }

  @Override
  public void onFrame(ServerInfo sender, long senderIncarnation, PeerFrame frame) {
    Peer peer = parts.links.acceptFrame(sender, senderIncarnation);
    if (peer != null) {
      dispatcher.dispatchFrame(peer, frame);
    }
  }

  @Override
  public void onPartialFrame(ServerInfo server, Lane lane, long ageMicros) {
    Peer peer = parts.links.find(server.computeId());
    if (peer != null) {
      peer.onPartialFrame(lane, ageMicros);
    }
  }

  @Override
  public void onBacklogAcknowledged(ServerInfo server) {
    Peer peer = parts.links.find(server.computeId());
    if (peer != null) {
      // Backlog is sent only on request, so this ends soon after the peer's process has stopped.
      peer.recordArrival();
    }
  }

  @Override
  public void onConnected(ServerInfo server, long roundTripMicros) {
    parts.links.onConnected(server, roundTripMicros);
    parts.services.onConnected(server.computeId());
  }

  @Override
  public void onConnectionLost(ServerInfo server) {
    Peer peer = parts.links.find(server.computeId());
    if (peer != null && peer.isUsable()) {
      peer.onConnectionLost();
      parts.replicator.onConnectionLost(peer);
      parts.publishing.onConnectionLost(peer);
    }
  }

  @Override
  public Publisher openPublisher(ProducerId producer, Publisher.Listener listener) {
    return parts.publishing.open(producer, listener);
  }

  @Override
  public Frontier captureFrontier() {
    return parts.publishing.captureFrontier();
  }

  @Override
  public void captureFrontierAfter(
      PreviousServers previousServers, Runnable onWaiting, Consumer<@Nullable Frontier> callback) {

    parts.publishing.captureFrontierAfter(previousServers, onWaiting, callback);
  }

  @Override
  public boolean isServing() {
    return parts.readiness.isReady()
        && parts.readiness.isListed()
        && !parts.roster.isRetired(parts.context.getSelfId());
  }

  @Override
  public boolean hasAcceptedSends() {
    return acceptedSends;
  }

  @Override
  public @Nullable Frontier findServingFrontier() {
    boolean followsRules =
        context.isEnabled(Rule.FIX_PAST_BEFORE_FIRST_COPY)
            && context.isEnabled(Rule.DEPEND_ONLY_ON_TWO_COPIES);
    return servingAfterLastCycle && followsRules ? getDelivered() : null;
  }

  @Override
  public @Nullable Frontier findCurrentFrontier() {
    return parts.readiness.isReady() ? captureFrontier() : null;
  }

  @Override
  public boolean hasDeliveredRun(ProducerRun run) {
    return parts.context.getLog().getProducerMark(run.producer()) >= run.getLastSequence();
  }

  @Override
  public Subscription openSubscription(Subscription.Start start, boolean withViews) {
    return parts.subscriptions.open(start, withViews);
  }

  @Override
  public Subscription resumeSubscription(Subscription.Start.After start, List<String> filters) {
    return hasDelivered(start.cursor())
        ? openSubscription(start, false)
        : parts.retention.sessionPins.openWaitingReader(
            start.cursor(),
            filters,
            cursor -> openSubscription(new Subscription.Start.After(cursor), false));
  }

  @Override
  public void renewCursorLease(String key, CursorLeases.Client client, Frontier cursor) {
    parts.subscriptions.getCursorLeases().renewLease(key, client, cursor);
  }

  @Override
  public void releaseCursorLease(String key) {
    parts.subscriptions.getCursorLeases().releaseLease(key);
  }

  @Override
  public boolean attachSubscriber(long id, Frontier cursor) {
    boolean hasHistory = parts.streams.implies(cursor, parts.retention.pins.getFloor());
    if (hasHistory) {
      parts.leases.getOwnSubscribers().addSubscriber(id, cursor);
      parts.leases.getMoveLeases().completeMove(cursor);
    }
    return hasHistory;
  }

  @Override
  public void detachSubscriber(long id) {
    parts.leases.getOwnSubscribers().removeSubscriber(id);
  }

  @Override
  public @Nullable String findMoveReason() {
    return new ClientMoves(parts).findMoveReason();
  }

  @Override
  public boolean acceptMove(String server, List<Frontier> cursors, boolean waiting) {
    return new ClientMoves(parts).acceptMove(server, cursors, waiting);
  }

  @Override
  public boolean isCatchUpPending() {
    return parts.initialCatchUp.isPending();
  }

  @Override
  public Frontier getDelivered() {
    return parts.journal.getDurableHead().delivered();
  }

  @Override
  public boolean hasDelivered(Frontier token) {
    return parts.streams.covers(StreamState::getDelivered, token);
  }

  @Override
  public boolean isStable(Frontier token) {
    return parts.streams.covers(StreamState::getStable, token);
  }

  @Override
  public boolean coversLostMessage(Frontier token) {
    return parts.losses.isCoveredBy(token, parts.streams);
  }

  @Override
  public @Nullable CausalOrder compareTokens(Frontier first, Frontier second) {
    // An adoption delivers a stream before the archived streams that it implies.
    return parts.retention.adoption.isPending() ? null : parts.streams.compare(first, second);
  }

  @Override
  public Frontier compactToken(Frontier token) {
    return parts.streams.compactFully(token);
  }

  @Override
  public void awaitComponent(Consumer<Boolean> action) {
    parts.barrier.add(_ -> true, action);
  }

  @Override
  public void awaitViewSites(List<Long> previousMembers, Consumer<Boolean> action) {
    parts.barrier.addForView(previousMembers, action);
  }

  @Override
  public List<Long> getViewMembers() {
    return List.copyOf(parts.view.getMembers());
  }

  @Override
  public RetainedSource getRetained() {
    return parts.retained;
  }

  @Override
  public SessionStore getSessions() {
    return parts.sessions;
  }

  @Override
  public Runnable joinGroup(
      String group, String name, String user, Consumer<List<Groups.Member>> listener) {
    return parts.groups.join(group, name, user, listener);
  }

  @Override
  public long getLogBudgetBytes() {
    return parts.retention.budgetAdjuster.getTargetBytes();
  }

  @Override
  public Investigation getInvestigation() {
    return parts.investigation;
  }

  @Override
  public Administration getAdministration() {
    return parts.administration;
  }

  @Override
  public <T extends ReplicatedStateMachine> T getService(Class<T> type) {
    return parts.services.getService(type);
  }

  @Override
  public int getFeatureLevel() {
    return context.getFeatureLevel();
  }

  @Override
  public NodeStatus getStatus() {
    return statusReporter.createStatus();
  }

  /** Returns the parts, for the oracles of the simulator. */
  public NodeAssembly getParts() {
    return parts;
  }

  private final class LogEvents implements Log.Listener {
    /** The cycle that follows every event serves the sync queue. */
    @Override
    public void onDurable() {}

    @Override
    public void onDamage(long stream, long firstSequence, long lastSequence, String description) {
      parts.retention.repair.onDamage(
          new StreamRange(stream, firstSequence, lastSequence), description);
    }

    /** {@link Recovery} has left the lost records out of the state, or queued their repair. */
    @Override
    public void onUnidentifiedDamage(String description) {
      context.logWarning("the log is damaged, and what it lost is fetched again: " + description);
    }
  }
}
