package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Rule;
import io.meridel.protocol.admission.AdmissionControl;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.peer.SequencingFrame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accepting side of a server: its producers' sessions and their route to a sequencer. */
public final class Publishing {
  static final SharedBuffer NO_BLOCK = SharedBuffer.wrap(ByteBuffer.allocate(0));
  private static final long RATE_INTERVAL = SECOND / 2;

  /**
   * Closed sessions leave their runs in the routes, so the limits on sessions do not bound those.
   */
  private static final long MAX_OUTSTANDING_BYTES = 64 << 20;

  private final Context context;
  private final Admission admission;

  private final SequencerSelector selector;
  private final IntFunction<Router> routerFactory;

  /** The first fenced producer adds the one at {@link Router#FENCED_INDEX}. */
  private final List<Router> routers = new ArrayList<>();

  private final HeldRouter heldRouter;
  private final PredecessorProbe probe;
  private final LocalControlWriter localControlWriter;
  private final Set<PublishSession> busySessions = new LinkedHashSet<>();
  private final LinkedHashSet<PublishSession> dueSessions = new LinkedHashSet<>();
  private final Set<PublishSession> sessionsAwaitingDelivery = new LinkedHashSet<>();
  private final Set<FailoverPublisher> dueFailovers = new LinkedHashSet<>();

  private final FirstCopySearch firstCopySearch;
  private final PreviousServerChecks previousServerChecks;
  private final PreviousSites previousSites;

  private final AdmissionControl admissionControl;
  private final ProducerId controlProducer;
  private final PublishSession controlSession;
  private final ArrayDeque<Consumer<Frontier>> controlCallbacks = new ArrayDeque<>();
  private int nextRouterIndex;
  private long controlSequence;
  private long publishedBytes;
  private long rateSampledAt;
  private long frontierCheckedAt;
  private int publishRate;

  public Publishing(
      Context context,
      Links links,
      StreamTable streams,
      Journal journal,
      Admission admission,
      Sequencer sequencer,
      QueryRounds rounds) {

    this.context = context;
    this.admission = admission;

    this.firstCopySearch = new FirstCopySearch(context, streams, journal);

    this.localControlWriter = new LocalControlWriter(context.getRandom(), admission, sequencer);
    this.probe = new PredecessorProbe(context, links, streams, admission.getAvailability());
    this.heldRouter =
        new HeldRouter(
            context,
            links,
            sequencer,
            () -> busySessions.forEach(PublishSession::onHeldRouteFailure));
    this.selector = new SequencerSelector(context, links);
    this.routerFactory =
        index ->
            new Router(
                index,
                context,
                links,
                streams,
                admission,
                sequencer,
                selector,
                () -> resubmitRuns(index));
    IntStream.range(0, Stripes.MAX_COUNT).mapToObj(routerFactory).forEach(routers::add);
    this.admissionControl =
        new AdmissionControl(
            context,
            links,
            this::getSequencingDelayMicros,
            () -> admission.findSendBlockReason() == null);

    this.previousServerChecks =
        new PreviousServerChecks(
            context,
            links,
            streams,
            rounds.getQueries(),
            new SiteChecks(context, links, streams, rounds, sequencer.getSideStreams()));
    this.previousSites = new PreviousSites(links.getRoster());
    this.controlProducer = ProducerId.generateControl(context.getRandom());
    this.controlSession =
        new PublishSession(
            this,
            routers.getFirst(),
            context,
            admission,
            controlProducer,
            "",
            false,
            new ControlListener());
  }

  public Publisher open(ProducerId producer, Publisher.Listener listener) {
    return admissionControl.openPublisher(
        listener, outcomes -> openSession(producer, listener, outcomes));
  }

  /** Returns what a message that is published now must follow. */
  public Frontier captureFrontier() {
    return context.isEnabled(Rule.FIX_PAST_BEFORE_FIRST_COPY)
        ? admission.getDependencies()
        : Frontier.EMPTY;
  }

  /**
   * Passes to {@code callback} a frontier that also follows the deliveries of {@code
   * previousServers}, or null if this server refuses sends.
   */
  public void captureFrontierAfter(
      PreviousServers previousServers, Runnable onWaiting, Consumer<@Nullable Frontier> callback) {

    if (!context.isEnabled(Rule.FOLLOW_PREVIOUS_SITE)) {
      callback.accept(captureFrontier());
      return;
    }
    FailoverCheck.start(
        context,
        this,
        previousServers,
        onWaiting,
        token -> callback.accept(token == null ? null : token.join(captureFrontier())));
  }

  public NodeStatus.AdmissionStatus createAdmissionStatus() {
    return admissionControl.createStatus();
  }

  private Publisher openSession(
      ProducerId producer, Publisher.Listener client, Publisher.Listener outcomes) {
    nextRouterIndex = (nextRouterIndex + 1) % Stripes.MAX_COUNT;
    Publisher.Fence fence = client.getFence();
    if (fence != null && routers.size() == Router.FENCED_INDEX) {
      routers.add(routerFactory.apply(Router.FENCED_INDEX));
    }
    PublishSession session =
        new PublishSession(
            this,
            routers.get(fence == null ? nextRouterIndex : Router.FENCED_INDEX),
            context,
            admission,
            producer,
            client.getUser(),
            client.isPredecessorInToken(),
            outcomes);
    if (fence != null) {
      session.setFence(fence);
    }
    PreviousServers previousServers = omitDrainedServers(client.getPreviousServers());
    return previousServers.isEmpty() || !context.isEnabled(Rule.FOLLOW_PREVIOUS_SITE)
        ? session
        : new FailoverPublisher(this, previousServers, session);
  }

  /**
   * Publishes a control record after all that this server has delivered. It may use the reserve,
   * and waits for a second server. {@code onStored} gets its token.
   */
  public void publishControl(ControlRecord record, Consumer<Frontier> onStored) {
    if (record instanceof ControlRecord.LostStreamRange) {
      localControlWriter.write(record, onStored);
      return;
    }
    controlCallbacks.add(onStored);
    controlSession.enqueue(
        new ProducerRun(controlProducer, ++controlSequence, 1),
        Frontier.EMPTY,
        List.of(record),
        NO_BLOCK);
  }

  /** Returns the kibibytes a second that this server's clients publish. */
  public int getPublishRate() {
    return publishRate;
  }

  /** Returns the age of the oldest run that a shared stream has not acknowledged. */
  private long getSequencingDelayMicros() {
    return routers.stream().mapToLong(Router::getDelayMicros).max().orElse(0);
  }

  public boolean isStandby() {
    return selector.isStandby();
  }

  public void onStored(SequencingFrame.ForwardStored stored) {
    routers.forEach(router -> router.onStored(stored));
    heldRouter.onReply(stored);
  }

  public void onRejected(SequencingFrame.ForwardRejected rejected) {
    routers.forEach(router -> router.onRejected(rejected));
    heldRouter.onReply(rejected);
  }

  public void onConnectionLost(Peer peer) {
    routers.forEach(router -> router.onConnectionLost(peer));
    heldRouter.onConnectionLost(peer);
  }

  public void runCycle() {
    routers.forEach(Router::completeReceived);
    sessionsAwaitingDelivery.removeIf(PublishSession::reportDelivered);
    if (firstCopySearch.runCycle()) {
      sessionsAwaitingDelivery.removeIf(PublishSession::reportDelivered);
    }

    admissionControl.runCycle();
    if (!dueFailovers.isEmpty()) {
      List<FailoverPublisher> publishers = List.copyOf(dueFailovers);
      dueFailovers.clear();
      publishers.forEach(FailoverPublisher::advanceCheck);
    }
    probe.runCycle();
    if (!dueSessions.isEmpty()) {
      dueSessions.removeIf(session -> !session.submitQueued());
    }
    if (dueSessions.size() > 1) {
      // Sessions take turns at the front, so that one cannot keep scarce space in the log to
      // itself.
      dueSessions.addLast(dueSessions.getFirst());
    }
  }

  public void tick() {
    admissionControl.tick();
    busySessions.removeIf(session -> !session.isBusy());
    selector.setArrivalsLate(routers.stream().anyMatch(Router::hasLateArrivals));
    long selected = selector.select();
    int stripeCount = selector.selectStripeCount();
    routers.forEach(router -> router.tick(router.adaptSelection(selected), stripeCount));
    heldRouter.tick(selected);
    probe.tick();

    previousServerChecks.tick(!heldRouter.isAtLimit());

    localControlWriter.resubmitIfClosed();
    if (selected == context.getSelfId()) {
      requestRoll();
    }
    long elapsed = context.getAge(rateSampledAt);
    if (elapsed >= RATE_INTERVAL) {
      publishRate = (int) ((publishRate + (publishedBytes >> 10) * SECOND / elapsed) / 2);
      publishedBytes = 0;
      rateSampledAt = context.getNow();
    }
  }

  void schedule(PublishSession session, int byteCount) {
    busySessions.add(session);
    dueSessions.add(session);
    publishedBytes += byteCount;
  }

  void awaitDelivery(PublishSession session) {
    sessionsAwaitingDelivery.add(session);
  }

  void schedule(FailoverPublisher publisher) {
    dueFailovers.add(publisher);
    context.wakeAt(context.getNow());
  }

  /** Returns why this server cannot start a check, or finish {@code check}. */
  @Nullable RefusalReason findCheckRefusal(PreviousServerChecks.@Nullable Check check) {
    return check != null && heldRouter.isAtLimit() && check.needsBarrier()
        ? RefusalReason.TOO_MANY_SIDE_STREAMS
        : admission.findRefusal();
  }

  FirstCopySearch getFirstCopySearch() {
    return firstCopySearch;
  }

  PreviousServers omitDrainedServers(PreviousServers servers) {
    return servers.isEmpty() ? servers : previousSites.omitDrainedServers(servers);
  }

  /** Runs {@code wake} at each tick, and when the check has its token. */
  PreviousServerChecks.Check startCheck(PreviousServers servers, Runnable wake) {
    return previousServerChecks.startCheck(servers, wake);
  }

  /** Returns whether runs may be submitted to {@code router} now. */
  boolean isOpen(Router router) {
    long outstandingBytes = 0;
    for (Router other : routers) {
      outstandingBytes += other.getOutstandingBytes();
    }
    return !router.isDraining() && outstandingBytes < MAX_OUTSTANDING_BYTES;
  }

  HeldRouter getHeldRouter() {
    return heldRouter;
  }

  public PredecessorProbe getProbe() {
    return probe;
  }

  /**
   * A stream rolls only with a batch, so this supplies batches while a roll would shorten cursors.
   */
  private void requestRoll() {
    if (context.getAge(frontierCheckedAt) >= RollPolicy.FAST_SAMPLE_INTERVAL_MICROS) {
      frontierCheckedAt = context.getNow();
      if (controlCallbacks.isEmpty()
          && admission.hasCompleteSideStreams()
          && admission.findSendBlockReason() == null) {
        publishControl(new ControlRecord.NoOp(), _ -> {});
      }
    }
  }

  private void resubmitRuns(int routerIndex) {
    busySessions.forEach(session -> session.onRouteFailure(routers.get(routerIndex)));
    dueSessions.addAll(busySessions);
  }

  private final class ControlListener implements Publisher.Listener {
    @Override
    public void onStored(Publisher.Stored stored) {
      controlCallbacks
          .remove()
          .accept(stored.dependencies().advance(stored.stream(), stored.streamSequence()));
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason) {
      throw new IllegalStateException(
          "control record " + firstSequence + " was refused: " + reason);
    }
  }
}
