package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.LoadSignals;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Limits what this server's producers publish to what its view delivers promptly. Excess load waits
 * here or in its client, where it costs the cluster nothing and can still be refused.
 */
public final class AdmissionControl {
  /** Several reports fit into a client's default failover timeout. */
  private static final long REPORT_INTERVAL_MICROS = 120 * MILLISECOND;

  /** After this long without an outcome, another server may serve the client better. */
  private static final long MAX_REPORTED_STALL_MICROS = 10 * SECOND;

  /** The longest wait of a run for its batch to be sealed, which is no sign of load. */
  private static final long SEAL_DELAY_MICROS = 40 * MILLISECOND;

  /** What each doubling of the servers above {@link #SMALL_CLUSTER_SIZE} adds to the target. */
  private static final long RELAY_DELAY_MICROS = 45 * MILLISECOND;

  /** A merge keeps live traffic at its target, and the promised latency does not grow with size. */
  private static final long MAX_MERGE_RELAY_DELAY_MICROS = 3 * RELAY_DELAY_MICROS;

  private static final int SMALL_CLUSTER_SIZE = 16;

  /** What all servers together admit before they have any measurement. */
  private static final int INITIAL_CLUSTER_BYTES_PER_SECOND = 32 << 20;

  private static final int MIN_INITIAL_BYTES_PER_SECOND = 256 << 10;

  /** A delivery passes about this many times the queues of an acknowledgement. */
  private static final int LAG_PER_DELAY = 2;

  /**
   * A server's own queues get this many more relay delays. In a large cluster most of its work is
   * the others' load, so if it alone is slow, throttling its producers would only starve them.
   */
  private static final int OWN_RELAY_DELAY_COUNT = 2;

  /** Excess load yields before a relay's queue gets it ejected, since each move stalls delivery. */
  private static final double EXCESS_LAG_WEIGHT = 1.5;

  /**
   * A merge follows the same delay, with seconds of feedback. The load that flowed before it
   * tolerates this many times as much, so that backlog yields first.
   */
  private static final int MERGE_TOLERANCE_FACTOR = 2;

  /** The share of the limit for which the delivery window is sized when nothing is delivered. */
  private static final double MIN_WINDOW_SHARE = 0.25;

  /** A producer is light if the view's heaviest send this many times as much. */
  private static final int LIGHT_PRODUCER_RATIO = 16;

  private final Context context;
  private final Links links;
  private final LongSupplier sequencingDelayMicros;
  private final BooleanSupplier canAcknowledge;
  private final RateController controller = new RateController();
  private final FairQueue queue = new FairQueue();

  /** Light producers cannot relieve a congestion, so only the limit's slow term applies to them. */
  private final FairQueue lightQueue = new FairQueue();

  private final DeliveryWindow deliveryWindow =
      new DeliveryWindow(LAG_PER_DELAY * RateController.TARGET_DELAY_MICROS);
  private final ProducerRates rates = new ProducerRates();
  private final Set<QueuedPublisher> busyPublishers = new LinkedHashSet<>();
  private long windowBytes = Long.MAX_VALUE;
  private long tickedAt;
  private long refilledAt;
  private long reportedAt;
  private long refusalCount;

  /** The cost of the admitted runs that have no outcome. */
  private long inFlightBytes;

  /**
   * @param sequencingDelayMicros the age of the oldest run that a sequencer has not acknowledged
   * @param canAcknowledge whether this server takes sends and has a second server
   */
  public AdmissionControl(
      Context context,
      Links links,
      LongSupplier sequencingDelayMicros,
      BooleanSupplier canAcknowledge) {
    this.context = context;
    this.links = links;
    this.sequencingDelayMicros = sequencingDelayMicros;
    this.canAcknowledge = canAcknowledge;
  }

  /** Returns a publisher whose admitted runs go to one that {@code targetFactory} creates. */
  public Publisher openPublisher(
      Publisher.Listener listener, Function<Publisher.Listener, Publisher> targetFactory) {
    return new QueuedPublisher(this, context, listener, targetFactory);
  }

  public void runCycle() {
    admitRuns();
    if (countWaiting() > 0) {
      context.wakeAt(context.getNow() + Links.TICK_INTERVAL / 4);
    }
  }

  public void tick() {
    long elapsedMicros = context.getAge(tickedAt);
    tickedAt = context.getNow();
    rates.setViewOverloaded(
        EXCESS_LAG_WEIGHT * context.getLoad().getSiteLagMicros() / LAG_PER_DELAY
            > RateController.TARGET_DELAY_MICROS / 2.0 + computeRelayDelayMicros());
    rates.advanceTime(
        elapsedMicros,
        RateController.TARGET_DELAY_MICROS + computePropagationMicros(),
        queue.countFlows() > 0);
    context.getLoad().setOwnProducerRate((int) (rates.getProducerRate() / 1024));
    long fixedDelayMicros = computeFixedDelayMicros();
    long sequencingMicros =
        sequencingDelayMicros.getAsLong() - fixedDelayMicros - SEAL_DELAY_MICROS;
    boolean acknowledging = canAcknowledge.getAsBoolean();
    context.getLoad().setSequencingLagMicros(acknowledging ? LAG_PER_DELAY * sequencingMicros : 0);
    long rawDelayMicros =
        acknowledging ? computeDelayMicros(sequencingMicros, fixedDelayMicros) : 0;
    double scaledDelayMicros = rawDelayMicros / computeToleranceFactor();
    double mergeDelayMicros =
        scaledDelayMicros
            + (double) Math.max(0, computeRelayDelayMicros() - MAX_MERGE_RELAY_DELAY_MICROS);
    context
        .getLoad()
        .setCongestionRatio(
            areSitePeersFull() ? 0 : mergeDelayMicros / RateController.TARGET_DELAY_MICROS);
    if (context.getLoad().isMerging() && !rates.hasExcessLoad()) {
      long relayDelayMicros = computeRelayDelayMicros();
      scaledDelayMicros =
          (scaledDelayMicros + (double) relayDelayMicros) / MERGE_TOLERANCE_FACTOR
              - (double) relayDelayMicros;
    }
    // Fairness lets a limit grow, but never by slow start.
    long delayMicros =
        Math.max(
            (long) scaledDelayMicros,
            Math.min(rawDelayMicros, RateController.TARGET_DELAY_MICROS * 2 / 3));
    controller.update(
        new RateController.Sample(
            delayMicros,
            computePropagationMicros(),
            computeUsedRate(),
            deliveryWindow.getDeliveredRate(),
            computeInitialRate()),
        elapsedMicros);
    deliveryWindow.update(
        context.getNow(),
        LAG_PER_DELAY * delayMicros,
        controller.getIntegratedLimit() * MIN_WINDOW_SHARE);
    windowBytes =
        !acknowledging || sequencingMicros < RateController.TARGET_DELAY_MICROS / 3
            ? Long.MAX_VALUE
            : (long)
                (controller.getIntegratedLimit()
                    * (double)
                        (RateController.TARGET_DELAY_MICROS
                            + OWN_RELAY_DELAY_COUNT * computeRelayDelayMicros()
                            + fixedDelayMicros)
                    / SECOND);
    if (context.getAge(reportedAt) >= REPORT_INTERVAL_MICROS) {
      reportedAt = context.getNow();
      reportWaits(acknowledging && links.getServingSiteMembers().contains(context.getSelfId()));
    }
  }

  public NodeStatus.AdmissionStatus createStatus() {
    return new NodeStatus.AdmissionStatus(
        (long) rates.getAcceptedRate(),
        (long) controller.getLimit(),
        context.getLoad().getMedianLagMicros() / MILLISECOND,
        sequencingDelayMicros.getAsLong() / MILLISECOND,
        countWaiting(),
        refusalCount,
        computeBusyLagMicros() / MILLISECOND,
        context.getLoad().getMeanWaitMicros() / MILLISECOND,
        links.getState(context.getSelfId()).ejected());
  }

  void onQueued(QueuedPublisher publisher) {
    busyPublishers.add(publisher);
    queueNextRun(publisher);
    admitRuns();
  }

  void queueNextRun(QueuedPublisher publisher) {
    (isLight(publisher) ? lightQueue : queue).addFlow(publisher);
  }

  /** The view's rates trail by over a second, so a bulk producer that has just begun counts too. */
  private boolean isLight(FairQueue.Flow flow) {
    return (rates.getRecentBytes(flow) + flow.peekCostBytes()) * LIGHT_PRODUCER_RATIO
        < Math.max(1024L * context.getLoad().getMaxProducerRate(), rates.getMaxRecentBytes());
  }

  private int countWaiting() {
    return queue.countFlows() + lightQueue.countFlows();
  }

  void onAdmitted(QueuedPublisher publisher, int costBytes) {
    rates.addBytes(publisher, costBytes);
    inFlightBytes += costBytes;
    deliveryWindow.addBytes(costBytes);
  }

  void onRefused(int costBytes) {
    rates.addRefusedBytes(costBytes);
  }

  void onCompleted(int costBytes) {
    inFlightBytes -= costBytes;
  }

  /**
   * A delay shows only as it passes, so a window bounds what a limit that is far too high admits
   * meanwhile. It applies only while sequencing is slow, since runs also wait for predecessors.
   */
  private boolean isWindowOpen() {
    return inFlightBytes < windowBytes && deliveryWindow.isOpen();
  }

  private void admitRuns() {
    queue.addTokens(controller.getLimit(), context.getAge(refilledAt));
    lightQueue.addTokens(controller.getIntegratedLimit(), context.getAge(refilledAt));
    refilledAt = context.getNow();
    lightQueue.admitItems(() -> true);
    queue.admitItems(this::isWindowOpen);
  }

  /** A server that is not {@code healthy} stays silent on a stall, so that its clients move. */
  private void reportWaits(boolean healthy) {
    // Each producer may queue its share of one target delay, which outlasts its next outcome.
    long queueBytes =
        (long)
            (controller.getLimit()
                / Math.max(1, queue.countFlows())
                * RateController.TARGET_DELAY_MICROS
                / SECOND);
    for (QueuedPublisher publisher : busyPublishers) {
      publisher.reportWait(
          REPORT_INTERVAL_MICROS,
          healthy ? MAX_REPORTED_STALL_MICROS : REPORT_INTERVAL_MICROS,
          queueBytes);
      refusalCount += publisher.refuseIfTimedOut() ? 1 : 0;
    }
    busyPublishers.removeIf(QueuedPublisher::isIdle);
    queue.removeEmptyFlows();
    queue.moveFlows(this::isLight, lightQueue);
    lightQueue.removeEmptyFlows();
  }

  private long computeDelayMicros(long sequencingMicros, long fixedDelayMicros) {
    LoadSignals load = context.getLoad();
    long lagMicros =
        (Math.max(load.getMedianLagMicros(), computeBusyLagMicros()) - fixedDelayMicros)
            / LAG_PER_DELAY;
    return Math.max(
            Math.max(sequencingMicros, load.getQueueDelayMicros())
                - OWN_RELAY_DELAY_COUNT * computeRelayDelayMicros(),
            lagMicros)
        - computeRelayDelayMicros();
  }

  /** A single site needs no reports from others, and its acknowledgements show its load at once. */
  private long computePropagationMicros() {
    return links.getRoster().getSites().size() == 1
        ? 0
        : context.getLoad().getPropagationDelayMicros();
  }

  private long computeBusyLagMicros() {
    return Math.max(context.getLoad().getBusyLagMicros(), computeExcessLagMicros());
  }

  /**
   * A minority of sites, or most subscribers, can limit excess load, but never the rate that was
   * flowing before it. Nor can subscribers reduce the initial limit: the log absorbs a slow app.
   */
  private long computeExcessLagMicros() {
    if (!rates.hasExcessLoad()) {
      return 0;
    }
    LoadSignals load = context.getLoad();
    long subscriberLagMicros =
        controller.getLimit() > computeInitialRate() ? load.getCommonSubscriberLagMicros() : 0;
    // A message passes both queues in turn.
    return (long) (EXCESS_LAG_WEIGHT * (load.getSiteLagMicros() + subscriberLagMicros));
  }

  private int computeInitialRate() {
    return Math.max(
        MIN_INITIAL_BYTES_PER_SECOND,
        INITIAL_CLUSTER_BYTES_PER_SECOND / Math.max(1, links.getRoster().getMembers().size()));
  }

  /** Returns the delay that the deeper relay trees of a large cluster add at any load. */
  private long computeRelayDelayMicros() {
    double sizeRatio =
        Math.max(1, (double) links.getRoster().getMembers().size() / SMALL_CLUSTER_SIZE);
    return (long) (Math.log(sizeRatio) / Math.log(2) * RELAY_DELAY_MICROS);
  }

  /** Sends then wait for space, which a slower merge would keep pinned for longer. */
  private boolean areSitePeersFull() {
    return !links.getLiveSitePeers().isEmpty()
        && links.getLiveSitePeers().stream().allMatch(peer -> peer.getState().freePermille() == 0);
  }

  /** Returns the delay that less load would not remove: distant custodians, and slow disks. */
  private long computeFixedDelayMicros() {
    long[] syncMicros =
        LongStream.concat(
                LongStream.of(context.getLoad().getRecentSyncMicros()),
                links.getLiveSitePeers().stream()
                    .mapToLong(peer -> peer.getState().syncDelayMillis() * MILLISECOND))
            .sorted()
            .toArray();
    long slowSyncMicros =
        Math.max(0, syncMicros[syncMicros.length / 2] - RateController.TARGET_DELAY_MICROS / 3);
    return 2 * slowSyncMicros + (links.getLiveSitePeers().isEmpty() ? links.getMaxRoundTrip() : 0);
  }

  /**
   * Servers tolerate more delay the lighter their producers are than the view's heaviest. So the
   * heaviest yield first, and all that wait converge to one rate within a small factor.
   */
  private double computeToleranceFactor() {
    LoadSignals load = context.getLoad();
    double ratio = (load.getMaxProducerRate() + 1.0) / (load.getOwnProducerRate() + 1.0);
    return Math.max(1, Math.sqrt(ratio / 1.5));
  }

  /** The clients of any site peer may fail over to this server. */
  private double computeUsedRate() {
    double rate = rates.getTotalRate();
    for (Peer peer : links.getLiveSitePeers()) {
      rate = Math.max(rate, 1024.0 * peer.getState().publishRate());
    }
    return rate;
  }
}
