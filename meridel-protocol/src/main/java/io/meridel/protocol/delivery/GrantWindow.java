package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.DelayController;
import java.util.ArrayDeque;

/**
 * Limits the backlog's work that is granted and that the pacing subscribers have not processed.
 * Subscribers that stop therefore stop the grant at once, and a window that is too large causes a
 * bounded lag. See journal/nothing-waits-for-the-slowest.md.
 */
final class GrantWindow {
  private static final long MIN_TARGET_LAG_MICROS = 40 * MILLISECOND;
  private static final long MAX_BASELINE_LAG_MICROS = 300 * MILLISECOND;

  /**
   * The view's grant is the lowest of its members', so the highest of their noisy lags sets it.
   * Each doubling of the members above {@link #SMALL_VIEW_SIZE} therefore adds this to the target.
   */
  private static final long TARGET_LAG_PER_DOUBLING_MICROS = 45 * MILLISECOND;

  private static final int SMALL_VIEW_SIZE = 8;

  /** The baseline rises faster than it falls, and so settles near the peaks of the lag. */
  private static final double BASELINE_RISE_SECONDS = 0.3;

  private static final double BASELINE_FALL_SECONDS = 2;
  private static final double INITIAL_WORK = 768 << 10;

  /** With no subscriber to overrun, the first window bounds only the server's own queue. */
  private static final double INITIAL_WORK_WITHOUT_SUBSCRIBERS = 64 << 20;

  /** Subscribers that show no lag at all are mostly idle, so the window quadruples. */
  private static final double IDLE_GAIN = 3;

  /** Soon after a lag above the target, the window is near the subscribers' limit. */
  private static final double IDLE_GAIN_AFTER_LAG = 0.5;

  /** A pause of the merge, which has another cause than the window, does not shrink it. */
  private static final double PEAK_RATE_SECONDS = 5;

  /** The lead that builds up during a pause is delivered in one burst. */
  private static final double MAX_LEAD_FEEDBACK_DELAYS = 2;

  private static final double MIN_WORK = 64 << 10;
  private static final double MAX_WINDOWS_PER_FEEDBACK_DELAY = 2;

  private record Delivery(long timeMicros, double work) {}

  /** The deliveries that the slowest subscriber has not reached. */
  private final ArrayDeque<Delivery> queuedDeliveries = new ArrayDeque<>();

  private final DelayController controller = new DelayController();
  private double queuedWork;

  /** The granted work that is not delivered. It is negative after a batch that exceeded it. */
  private double leadWork;

  private double windowWork = INITIAL_WORK;
  private double initialWork = INITIAL_WORK;
  private double peakWorkPerSecond;
  private long laggedAt = Long.MIN_VALUE / 2;
  private double baselineLagMicros;
  private double targetMicros = MIN_TARGET_LAG_MICROS;
  private long updatedAt;
  private boolean smallView = true;
  private double maxWorkPerSecond = Double.POSITIVE_INFINITY;

  /**
   * Takes a sample outside a merge. Its lag is the baseline, which no slower merge could remove.
   * The first window is {@code liveWork}, which the subscribers process in one feedback delay
   * anyway.
   */
  void recordBaseline(long lagMicros, double liveWork, double seconds) {
    controller.reset();
    initialWork =
        lagMicros < 0 ? INITIAL_WORK_WITHOUT_SUBSCRIBERS : Math.max(INITIAL_WORK, liveWork);
    windowWork = Math.max(windowWork, initialWork);
    double change = Math.clamp(lagMicros, 0, MAX_BASELINE_LAG_MICROS) - baselineLagMicros;
    baselineLagMicros +=
        change * seconds / (change > 0 ? BASELINE_RISE_SECONDS : BASELINE_FALL_SECONDS);
  }

  /**
   * Takes the work delivered since the previous call, and its recent mean for each second. While
   * one window is processed, the window doubles if the subscribers are mostly idle, and otherwise
   * moves to the size that gives the target lag. It grows only while it is {@code limiting}
   * delivery.
   */
  void update(
      long now,
      double deliveredWork,
      double workPerSecond,
      long lagMicros,
      long feedbackMicros,
      boolean limiting) {
    double seconds = (double) Math.min(now - updatedAt, SECOND / 10) / SECOND;
    peakWorkPerSecond =
        Math.max(workPerSecond, peakWorkPerSecond * (1 - seconds / PEAK_RATE_SECONDS));
    double processedWork = updateQueue(now, deliveredWork, lagMicros);
    double delayMicros = Math.max(0, lagMicros) - baselineLagMicros;
    double gain = controller.computeGain(now, delayMicros, targetMicros, (double) feedbackMicros);
    laggedAt = delayMicros > 0 ? now : laggedAt;
    if (now - laggedAt > feedbackMicros) {
      gain = gain < 1 ? Math.max(gain, IDLE_GAIN_AFTER_LAG) : IDLE_GAIN;
    }
    // An unused window is unproven, and would cause a burst when another limit is lifted.
    double provenRate = Math.max(Math.max(1, gain) * workPerSecond, peakWorkPerSecond);
    double provenWork = Math.max(initialWork, 2 * provenRate * feedbackMicros / SECOND);
    windowWork =
        Math.clamp(
            windowWork + (limiting ? gain : Math.min(0, gain)) * processedWork,
            MIN_WORK,
            provenWork);
    // A window that is granted at once would return as one burst in every round.
    double stepWork =
        Math.min(
            maxWorkPerSecond * seconds,
            MAX_WINDOWS_PER_FEEDBACK_DELAY * windowWork * (now - updatedAt) / feedbackMicros);
    updatedAt = now;
    double maxLeadWork = MAX_LEAD_FEEDBACK_DELAYS * maxWorkPerSecond * feedbackMicros / SECOND;
    leadWork =
        Math.min(
            Math.clamp(windowWork - queuedWork, 0, maxLeadWork),
            Math.max(-Math.min(windowWork, maxLeadWork), leadWork - deliveredWork) + stepWork);
  }

  void setMaxWorkPerSecond(double workPerSecond) {
    maxWorkPerSecond = workPerSecond;
  }

  void setViewSize(int memberCount) {
    smallView = memberCount <= SMALL_VIEW_SIZE;
    double doublingCount = Math.log((double) memberCount / SMALL_VIEW_SIZE) / Math.log(2);
    targetMicros =
        MIN_TARGET_LAG_MICROS + TARGET_LAG_PER_DOUBLING_MICROS * Math.max(0, doublingCount);
  }

  /**
   * Returns the lag above which the merge may wait for a subscriber that the quantiles ignore. A
   * large view always has one that is recovering, so it waits for none.
   */
  long getEpisodeLagMicros() {
    return smallView ? getTargetLagMicros() : Long.MAX_VALUE;
  }

  /** Returns the subscribers' lag above which the window shrinks. */
  private long getTargetLagMicros() {
    return (long) (baselineLagMicros + targetMicros);
  }

  @Override
  public String toString() {
    return "a window of %d KiB for a lag of %d ms"
        .formatted((long) windowWork >> 10, getTargetLagMicros() / MILLISECOND);
  }

  /** Returns how far the grant may run ahead of delivery. */
  double computeLeadWork() {
    return Math.max(0, leadWork);
  }

  /** Returns the work that has left the queue. */
  private double updateQueue(long now, double deliveredWork, long lagMicros) {
    if (deliveredWork > 0) {
      queuedDeliveries.add(new Delivery(now, deliveredWork));
      queuedWork += deliveredWork;
    }
    // A lag shows up to two ticks after the delivery that causes it.
    long processedUntil = now - Math.max(0, lagMicros) - 3 * Links.TICK_INTERVAL / 2;
    double processedWork = 0;
    while (!queuedDeliveries.isEmpty()
        && queuedDeliveries.element().timeMicros() < processedUntil) {
      processedWork += queuedDeliveries.remove().work();
    }
    queuedWork -= processedWork;
    return processedWork;
  }
}
