package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.peer.RangeFrame;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the backlog that enters this site over each link. A server receives only the pieces that
 * it owns, so it reports those bytes to its site peers.
 */
final class LinkMeter {
  private static final long LIMITED_REPORT_INTERVAL_MICROS = 100 * MILLISECOND;
  private static final long REPORT_INTERVAL_MICROS = 500 * MILLISECOND;
  private static final long TIME_CONSTANT_MICROS = SECOND;
  private static final long CAPACITY_VALIDITY_MICROS = 60 * SECOND;
  private static final double MIN_SATURATION = 0.5;

  /** Reached after two time constants, when the rate has settled. */
  private static final double MIN_SATURATION_FOR_CAPACITY = 0.85;

  private static final int NARROW_RATIO = 3;

  private static final long PEAK_TIME_CONSTANT_MICROS = 30 * SECOND;

  private static final class Usage {
    long unreportedBytes;
    long reportedAt;
    long activeAt;
    double bytesPerSecond;

    /** The queueing delay that the last answer had met before the link. */
    long upstreamDelayMicros;

    /** The share of the recent time in which the path had a queue or a limit. */
    double saturation;

    double capacityBytesPerSecond;
    long capacityValidUntil;
  }

  private final Context context;
  private final Links links;
  private final LinkLimits limits;
  private final Map<String, Usage> usagesBySite = new TreeMap<>();
  private double maxBytesPerSecond;
  private double peakBytesPerSecond;
  private long tickedAt;

  LinkMeter(Context context, Links links, LinkLimits limits) {
    this.context = context;
    this.links = links;
    this.limits = limits;
  }

  boolean isSaturated(String site) {
    Usage usage = usagesBySite.get(site);
    return usage != null && usage.saturation >= MIN_SATURATION;
  }

  /**
   * Returns whether the link from {@code site} was full at a fraction of another link's rate. Its
   * ranges hold up the delivery of the other link's, which costs more than it adds.
   */
  boolean isNarrow(String site) {
    Usage usage = usagesBySite.get(site);
    return usage != null
        && context.getNow() < usage.capacityValidUntil
        && NARROW_RATIO * Math.max(usage.capacityBytesPerSecond, usage.bytesPerSecond)
            < maxBytesPerSecond;
  }

  /** Returns the highest recent rate of all links together. */
  double getPeakBytesPerSecond() {
    return peakBytesPerSecond;
  }

  void onAnswer(Peer sender, RangeFrame.Answer answer) {
    long byteCount = answer.batches().sumBytes();
    Usage usage = recordUsage(sender.getInfo().site(), byteCount);
    usage.unreportedBytes += byteCount;
    usage.upstreamDelayMicros = answer.delayMicros();
  }

  void onUsage(RangeFrame.LinkUsage report) {
    recordUsage(report.site(), report.byteCount());
  }

  void tick() {
    double decay = Math.exp((double) -context.getAge(tickedAt) / TIME_CONSTANT_MICROS);
    peakBytesPerSecond =
        Math.max(
            usagesBySite.values().stream().mapToDouble(usage -> usage.bytesPerSecond).sum(),
            peakBytesPerSecond
                * Math.exp((double) -context.getAge(tickedAt) / PEAK_TIME_CONSTANT_MICROS));
    tickedAt = context.getNow();
    usagesBySite
        .values()
        .removeIf(usage -> context.getAge(usage.activeAt) > CAPACITY_VALIDITY_MICROS);
    maxBytesPerSecond = 0;
    usagesBySite.forEach(
        (site, usage) -> {
          usage.bytesPerSecond *= decay;
          maxBytesPerSecond = Math.max(maxBytesPerSecond, usage.bytesPerSecond);
          usage.saturation = usage.saturation * decay + (isFull(site, usage) ? 1 - decay : 0);
          if (usage.saturation >= MIN_SATURATION_FOR_CAPACITY) {
            usage.capacityBytesPerSecond = usage.bytesPerSecond;
            usage.capacityValidUntil = context.getNow() + CAPACITY_VALIDITY_MICROS;
          }
          sendReport(site, usage);
        });
  }

  private Usage recordUsage(String site, long byteCount) {
    limits.getLimit(site).recordUsage(byteCount);
    Usage usage = usagesBySite.computeIfAbsent(site, _ -> new Usage());
    usage.bytesPerSecond += (double) byteCount * SECOND / TIME_CONSTANT_MICROS;
    usage.activeAt = context.getNow();
    return usage;
  }

  private boolean isFull(String site, Usage usage) {
    Peer link = links.findSiteLink(site);
    return link != null
        && context.getAge(usage.activeAt) < TIME_CONSTANT_MICROS
        && (limits.getLimit(site).isSet()
            || link.getQueueingDelay() + usage.upstreamDelayMicros > LinkController.BUSY_DELAY);
  }

  private void sendReport(String site, Usage usage) {
    long intervalMicros =
        limits.getLimit(site).isSet() ? LIMITED_REPORT_INTERVAL_MICROS : REPORT_INTERVAL_MICROS;
    if (usage.unreportedBytes > 0 && context.getAge(usage.reportedAt) >= intervalMicros) {
      RangeFrame report = new RangeFrame.LinkUsage(site, usage.unreportedBytes);
      links.getLiveSitePeers().forEach(peer -> peer.send(report));
      usage.unreportedBytes = 0;
      usage.reportedAt = context.getNow();
    }
  }
}
