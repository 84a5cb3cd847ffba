package io.meridel.core.status;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.backlog.LinkLimits;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.DeliveryReport;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes that this server has delivered and a site outside its view has not, and the
 * time that a merge needs for them. Such a site has what this server had when the site left the
 * view, and what it has reported since. See journal/backlog-limit.md.
 */
public final class MergeForecast {
  /** A mean size of this many messages applies to any number of others. */
  private static final long MIN_SAMPLE_COUNT = 1000;

  /** The first seconds of a merge open the window of its link. */
  private static final double MIN_MEASURED_SECONDS = 3;

  private static final double RATE_TIME_CONSTANT_SECONDS = 10;

  /** A merge above this share of its limit says nothing about the link's capacity. */
  private static final double MAX_SHARE_OF_LIMIT = 0.8;

  /** A null component is unknown. */
  record Estimate(@Nullable Long owedBytes, @Nullable Double mergeSeconds) {
    static final Estimate NOTHING_OWED = new Estimate(0L, 0.0);
    static final Estimate UNKNOWN = new Estimate(null, null);
  }

  /** What this server has delivered between two samples. */
  private record Interval(double seconds, long messageCount, long byteCount) {}

  /** An exponentially weighted rate. */
  private static final class Rate {
    double count;
    double seconds;

    void addSample(double sampleCount, double sampleSeconds) {
      double decay = Math.exp(-sampleSeconds / RATE_TIME_CONSTANT_SECONDS);
      count = count * decay + sampleCount;
      seconds = seconds * decay + sampleSeconds;
    }

    double computePerSecond() {
      return seconds == 0 ? 0 : count / seconds;
    }
  }

  /** The time for which one site is outside the view. Its counts and rates are of messages. */
  private static final class Absence {
    final Rate growth = new Rate();
    Rate progress = new Rate();
    Frontier delivered;
    Frontier reported = Frontier.EMPTY;
    Map<StreamState, Long> coveredByStream = Map.of();
    long owedCount;
    long sampledCount;
    long sampledBytes;

    /** Whether {@link #delivered} includes a report over the present link. */
    boolean merging;

    Absence(Frontier delivered) {
      this.delivered = delivered;
    }
  }

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final CurrentView view;
  private final Journal journal;
  private final LinkLimits limits;
  private final LongSupplier deliveredBytes;
  private final Predicate<String> isReachable;
  private final Map<String, Absence> absencesBySite = new HashMap<>();
  private final Map<String, Double> measuredBytesPerSecondBySite = new HashMap<>();
  private final Map<String, Estimate> estimatesBySite = new HashMap<>();
  private @Nullable Frontier sampledFrontier;

  /** The sample before {@link #sampledFrontier}, since a cut precedes its view change. */
  private Frontier previousFrontier = Frontier.EMPTY;

  private long sampledBytes;
  private long sampledAt;

  /** {@code deliveredBytes} is a counter of the stored size of the delivered batches. */
  public MergeForecast(
      Context context,
      Links links,
      StreamTable streams,
      CurrentView view,
      Journal journal,
      LinkLimits limits,
      LongSupplier deliveredBytes,
      Predicate<String> isReachable) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.view = view;
    this.journal = journal;
    this.limits = limits;
    this.deliveredBytes = deliveredBytes;
    this.isReachable = isReachable;
  }

  Estimate getEstimate(String site) {
    return estimatesBySite.getOrDefault(site, Estimate.UNKNOWN);
  }

  void onReport(Peer peer, DeliveryReport report) {
    Absence absence = absencesBySite.get(peer.getInfo().site());
    if (absence != null) {
      absence.reported = absence.reported.join(report.delivered());
    }
  }

  void tick() {
    if (context.getAge(sampledAt) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    Frontier delivered = journal.getDurableHead().delivered();
    Interval interval = null;
    for (String site : links.getRoster().getSites()) {
      if (isInView(site)) {
        absencesBySite.remove(site);
        estimatesBySite.put(site, Estimate.NOTHING_OWED);
        continue;
      }
      Absence absence = absencesBySite.computeIfAbsent(site, _ -> new Absence(previousFrontier));
      interval = interval == null ? measureInterval() : interval;
      sampleAbsence(site, absence, interval);
      estimatesBySite.put(site, estimateMerge(site, absence));
      sendReports(site, delivered);
    }
    previousFrontier = sampledFrontier == null ? Frontier.EMPTY : sampledFrontier;
    sampledFrontier = delivered;
    sampledBytes = deliveredBytes.getAsLong();
    sampledAt = context.getNow();
  }

  private boolean isInView(String site) {
    return site.equals(context.getSelf().site())
        || links.getRoster().getSiteMembers(site).stream().anyMatch(view::contains);
  }

  private void sendReports(String site, Frontier delivered) {
    for (Peer peer : links.getLivePeers()) {
      if (peer.getInfo().site().equals(site)) {
        peer.send(new DeliveryReport(delivered));
      }
    }
  }

  private Interval measureInterval() {
    double seconds = (double) context.getAge(sampledAt) / SECOND;
    return sampledFrontier == null
        ? new Interval(0, 0, 0)
        : new Interval(
            seconds,
            countMessagesAfter(collectCoveredPrefixes(sampledFrontier)),
            deliveredBytes.getAsLong() - sampledBytes);
  }

  private void sampleAbsence(String site, Absence absence, Interval interval) {
    boolean reachable = isReachable.test(site);
    // During a merge this server also delivers the site's own messages, whose sizes can differ.
    if (!reachable || absence.sampledBytes == 0) {
      absence.sampledCount += interval.messageCount();
      absence.sampledBytes += interval.byteCount();
    }
    boolean reported = !absence.reported.isEmpty();
    absence.delivered = absence.delivered.join(absence.reported);
    absence.reported = Frontier.EMPTY;
    Map<StreamState, Long> coveredByStream = collectCoveredPrefixes(absence.delivered);
    long progressCount = 0;
    for (Map.Entry<StreamState, Long> previous : absence.coveredByStream.entrySet()) {
      StreamState stream = previous.getKey();
      progressCount +=
          coveredByStream.getOrDefault(stream, stream.getDelivered()) - previous.getValue();
    }
    long previousCount = absence.owedCount;
    absence.coveredByStream = coveredByStream;
    absence.owedCount = countMessagesAfter(coveredByStream);
    if (!reachable) {
      absence.growth.addSample((double) interval.messageCount(), interval.seconds());
      absence.progress = new Rate();
    } else if (absence.merging) {
      absence.growth.addSample(
          (double) (absence.owedCount - previousCount + progressCount), interval.seconds());
      absence.progress.addSample((double) progressCount, interval.seconds());
    }
    absence.merging = reachable && (absence.merging || reported);
  }

  private Estimate estimateMerge(String site, Absence absence) {
    if (absence.owedCount == 0) {
      return Estimate.NOTHING_OWED;
    }
    if ((isReachable.test(site) && links.findSiteLink(site) == null)
        || absence.sampledCount < Math.clamp(absence.owedCount / 2, 1, MIN_SAMPLE_COUNT)) {
      return Estimate.UNKNOWN;
    }
    double messageBytes = (double) absence.sampledBytes / (double) absence.sampledCount;
    double netBytesPerSecond =
        estimateBytesPerSecond(site, absence, messageBytes)
            - absence.growth.computePerSecond() * messageBytes;
    double owedBytes = absence.owedCount * messageBytes;
    return new Estimate(
        (long) owedBytes, netBytesPerSecond > 0 ? owedBytes / netBytesPerSecond : null);
  }

  /** Returns the rate of a running merge, or else that of the last one or the limit, or 0. */
  private double estimateBytesPerSecond(String site, Absence absence, double messageBytes) {
    long limit = limits.getBytesPerSecond(site);
    if (absence.progress.seconds >= MIN_MEASURED_SECONDS) {
      double rate = absence.progress.computePerSecond() * messageBytes;
      // Only a backlog of several seconds shows what the link can carry.
      if (absence.owedCount > 2 * absence.growth.computePerSecond()
          && rate > 0
          && (limit == 0 || rate < MAX_SHARE_OF_LIMIT * limit)) {
        measuredBytesPerSecondBySite.put(site, rate);
      }
      return rate;
    }
    double rate = measuredBytesPerSecondBySite.getOrDefault(site, (double) limit);
    return limit == 0 ? rate : Math.min(rate, (double) limit);
  }

  /** Returns the prefixes that are stable or in {@code frontier}, where more is delivered here. */
  private Map<StreamState, Long> collectCoveredPrefixes(Frontier frontier) {
    Frontier expanded = streams.expand(frontier);
    Map<StreamState, Long> coveredByStream = new HashMap<>();
    for (StreamState stream : streams.getUnstable()) {
      if (stream.getDelivered() <= stream.getStable()) {
        continue;
      }
      long covered = Math.max(stream.getStable(), expanded.get(stream.getId()));
      if (covered < stream.getDelivered()) {
        coveredByStream.put(stream, covered);
      }
    }
    return coveredByStream;
  }

  private static long countMessagesAfter(Map<StreamState, Long> coveredByStream) {
    return coveredByStream.entrySet().stream()
        .mapToLong(covered -> covered.getKey().getDelivered() - covered.getValue())
        .sum();
  }
}
