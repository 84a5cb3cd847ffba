package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.DelayController;

/**
 * Paces the requests whose answers come from one site by the queueing delay of that link, so that
 * backlog takes the spare capacity and leaves the queue short for live traffic. Requests are spread
 * over the round trip, so a window smaller than one batch still has its effect.
 *
 * <p>The servers of a site request the same ranges, and each range crosses the link once. So the
 * largest of their windows bounds the whole site.
 */
final class LinkWindow {
  private static final long MAX_BURST_MICROS = 2 * MILLISECOND;
  private static final long MAX_UNEXPLAINED_LATENCY_MICROS = 200 * MILLISECOND;
  private static final double FULL_RATE_SHARE = 0.6;
  private static final long RATE_SAMPLE_INTERVAL_MICROS = 250 * MILLISECOND;
  private static final int REQUESTS_PER_WINDOW = 8;
  private static final long LARGE_BATCH_BYTES = 256 << 10;
  private static final double LARGE_ANSWER_DECAY = 0.75;

  /** Covers the request, and TCP's repair of the last segments of the preceding batch. */
  private static final int OVERLAP_ROUND_TRIPS = 4;

  private static final int STARTUP_ROUND_TRIPS = 20;

  /** BBR's startup has three round trips of data in flight, and more waits behind a loss. */
  private static final int STARTUP_WINDOW_ROUND_TRIPS = 5;

  /** The answers to a request are sent at once, and take about this long of the link. */
  private static final long MAX_REQUEST_MICROS = 10 * MILLISECOND;

  /** The window outlives short outages, so that each short connection starts at full speed. */
  private static final long RETENTION_MICROS = 30 * SECOND;

  /**
   * All servers pause at the same wall-clock times. A queue that never emptied would come to count
   * as the link's fixed delay, and grow by the target each minute.
   */
  private static final long DRAIN_PERIOD_MILLIS = 25_000;

  private static final long DRAIN_MILLIS = 100;

  private final Context context;
  private final Links links;
  private final String site;
  private final LinkLimit limit;
  private final LinkController controller;
  private long inFlightBytes;
  private long lastRequestBytes;
  private long nextRequestAt;
  private long roundTripMicros;
  private long delayMicros;
  private double growthBytesPerSecond;
  private double arrivalBytesPerSecond;
  private double peakBytesPerSecond;
  private long rateSampledAt;
  private long answeredAt;
  private long usedAt;
  private long startupEndsAt;
  private long startupRoundTripMicros;

  /** The recent large answers, and the time for which they were the next to arrive. */
  private double largeAnswerBytes;

  private double largeAnswerMicros;

  LinkWindow(Context context, Links links, String site, LinkLimit limit) {
    this.limit = limit;
    this.links = links;
    this.site = site;
    this.context = context;
    this.controller = new LinkController(site.equals(context.getSelf().site()));
    this.usedAt = context.getNow();
  }

  boolean isExpired() {
    return inFlightBytes == 0 && context.getAge(usedAt) > RETENTION_MICROS;
  }

  /** Sets the rate at which the streams grow whose backlog takes this link. */
  void setGrowth(double bytesPerSecond) {
    growthBytesPerSecond = bytesPerSecond;
  }

  long computeRequestBytes() {
    return Math.min(
        limit.computeMaxRequestBytes(),
        (long) computeWindowBytes()
            / Math.max(REQUESTS_PER_WINDOW, roundTripMicros / MAX_REQUEST_MICROS));
  }

  /** Returns whether a request may be sent now. Otherwise the caller must try in the next cycle. */
  boolean isOpen() {
    if (!limit.isOpen()
        || Math.floorMod(context.getWallMillis(), DRAIN_PERIOD_MILLIS) < DRAIN_MILLIS) {
      return false;
    }
    if ((inFlightBytes < computeWindowBytes() && isRequestDue()) || isLargeBatchEnding()) {
      return true;
    }
    // A window that is mostly unused is unproven, even if its pace delays a burst of requests.
    if (2 * Math.max(inFlightBytes, lastRequestBytes) >= computeWindowBytes()) {
      controller.markLimiting(context.getNow());
    }
    if (inFlightBytes < computeWindowBytes()) {
      context.wakeAt(nextRequestAt);
    }
    return false;
  }

  /** Returns whether the open requests have had no answer for two round trips. */
  boolean isIdle() {
    return inFlightBytes > 0
        && context.getAge(Math.max(usedAt, answeredAt)) > 2 * roundTripMicros
        && limit.isOpen();
  }

  String describeUse() {
    return "%d of %d KiB of the window of %s in use"
        .formatted(inFlightBytes >> 10, (long) computeWindowBytes() >> 10, site);
  }

  void onRequest(long byteCount, long pathRoundTripMicros) {
    limit.onRequest(byteCount);
    roundTripMicros = pathRoundTripMicros;
    usedAt = context.getNow();
    lastRequestBytes = byteCount;
    nextRequestAt =
        Math.clamp(nextRequestAt, context.getNow() - MAX_BURST_MICROS, context.getNow())
            + (long) (byteCount / computeWindowBytes() * roundTripMicros);
  }

  void addInFlightBytes(long changeBytes) {
    inFlightBytes += changeBytes;
  }

  /**
   * Takes an answer that has met {@code measuredDelayMicros} in queues of the network, or {@code
   * totalDelayMicros} with the task queues of the servers.
   */
  void onAnswer(LinkController.Arrival answer, long measuredDelayMicros, long totalDelayMicros) {
    double timeConstantMicros = (double) Math.max(SECOND, 2 * roundTripMicros);
    arrivalBytesPerSecond =
        arrivalBytesPerSecond * Math.exp(-context.getAge(answeredAt) / timeConstantMicros)
            + answer.length() * (SECOND / timeConstantMicros);
    if (answer.length() > LARGE_BATCH_BYTES) {
      largeAnswerBytes = LARGE_ANSWER_DECAY * largeAnswerBytes + answer.length();
      largeAnswerMicros =
          LARGE_ANSWER_DECAY * largeAnswerMicros
              + Math.min(context.getAge(answeredAt), answer.latencyMicros());
    }
    sustainStartup();
    answeredAt = context.getNow();
    sampleRate();
    limit.onAnswer(answer.latencyMicros());
    // A large answer delays the pings by itself. Only the time that it has waited shows a queue.
    long ownMicros = (long) (answer.length() / arrivalBytesPerSecond * SECOND) - MAX_REQUEST_MICROS;
    long waitMicros =
        answer.latencyMicros() - (roundTripMicros - measuredDelayMicros) - Math.max(0, ownMicros);
    delayMicros = Math.clamp(waitMicros, 0, measuredDelayMicros);
    if (answer.latencyMicros() > roundTripMicros + MAX_UNEXPLAINED_LATENCY_MICROS) {
      // Subtracting a busy server's task queue can hide a full link, so the window stops growing.
      delayMicros = Math.max(delayMicros, Math.min(LinkController.TARGET_DELAY, totalDelayMicros));
    }
    controller.update(context.getNow(), answer, delayMicros, roundTripMicros);
  }

  /**
   * The window carries more than the streams grow, whatever the delay. Delay from busy processors
   * would otherwise keep a server that once fell behind from catching up. A link that is narrower
   * than the growth gets no more than that multiple of what it carries.
   */
  double computeWindowBytes() {
    return Math.max(
        controller.getWindowBytes(),
        DelayController.MIN_RATE_TO_GROWTH
            * Math.min(growthBytesPerSecond, arrivalBytesPerSecond)
            * (roundTripMicros + Math.min(delayMicros, MAX_UNEXPLAINED_LATENCY_MICROS))
            / SECOND);
  }

  /** A batch that exceeds the window is alone in flight, so the link would idle after each. */
  private boolean isLargeBatchEnding() {
    return largeAnswerBytes > 0
        && lastRequestBytes > Math.max(LARGE_BATCH_BYTES, controller.getWindowBytes())
        && inFlightBytes > lastRequestBytes / 2
        && inFlightBytes < 3 * lastRequestBytes / 2
        && context.getAge(Math.max(usedAt, answeredAt))
            > inFlightBytes * largeAnswerMicros / largeAnswerBytes
                - OVERLAP_ROUND_TRIPS * roundTripMicros;
  }

  /**
   * BBR ends its startup only after three round trips in which it has filled the queue. A window
   * that yielded to that queue would keep it there, sending bursts at three times the link's rate.
   */
  private void sustainStartup() {
    Peer link = links.findSiteLink(site);
    if (link == null || !link.isLongPath()) {
      return;
    }
    long minRoundTripMicros = link.getMinRoundTrip();
    if (answeredAt < link.getLiveSince() || minRoundTripMicros > 2 * startupRoundTripMicros) {
      startupRoundTripMicros = minRoundTripMicros;
      startupEndsAt = context.getNow() + STARTUP_ROUND_TRIPS * minRoundTripMicros;
    }
    if (context.getNow() < startupEndsAt) {
      controller.raiseWindow(
          STARTUP_WINDOW_ROUND_TRIPS * arrivalBytesPerSecond * minRoundTripMicros / SECOND);
    }
  }

  private void sampleRate() {
    if (context.getAge(rateSampledAt) >= RATE_SAMPLE_INTERVAL_MICROS) {
      rateSampledAt = context.getNow();
      peakBytesPerSecond = Math.max(peakBytesPerSecond, arrivalBytesPerSecond);
      if (arrivalBytesPerSecond >= FULL_RATE_SHARE * peakBytesPerSecond) {
        links.recordFullRate(site);
      }
    }
  }

  /**
   * A batch that exceeds the window stands for many round trips, in which the window gets no
   * sample. So the rest of that wait applies only while the path has a queue.
   */
  private boolean isRequestDue() {
    Peer link = links.findSiteLink(site);
    return context.getNow() >= nextRequestAt
        || (inFlightBytes == 0
            && controller.getWindowBytes() < lastRequestBytes
            && (link == null || link.getQueueingDelay() < LinkController.BUSY_DELAY));
  }
}
