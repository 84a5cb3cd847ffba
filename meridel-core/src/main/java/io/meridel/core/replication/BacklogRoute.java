package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the site from which a gateway fetches one stream's backlog. It follows a site that is
 * ahead over an idle link. That avoids a narrow link, and lets the sites of one side each fetch
 * other streams across the cut. See journal/backlog-routes.md.
 */
final class BacklogRoute {
  private static final long SAMPLE_INTERVAL = SECOND / 2;

  /** A link's rate from the time when other streams shared it says little once it is idle. */
  private static final long IDLE_LINK_RATE_VALIDITY = 2 * SECOND;

  /** A rate is only one stream's share of a link, so smaller differences mean nothing. */
  private static final double MIN_SPEEDUP = 2;

  private final Context context;
  private final StreamState stream;
  private final FetchRequest request;
  private final Standbys standbys;
  private final LinkRates linkRates;
  private @Nullable Peer relayParent;
  private long sampledAt;
  private long sampledSequence;
  private long sampledBytes;

  /** The messages that the last sample gained, or -1 if the current parent has had no sample. */
  private long gainedCount = -1;

  private double bytesPerSecond;

  BacklogRoute(
      Context context,
      StreamState stream,
      FetchRequest request,
      Standbys standbys,
      LinkRates linkRates) {
    this.context = context;
    this.stream = stream;
    this.request = request;
    this.standbys = standbys;
    this.linkRates = linkRates;
  }

  /** Returns whether the parent was chosen here, and so must not give way to the stream's site. */
  boolean isRelayed() {
    return request.isBacklog() && request.hasParent(relayParent);
  }

  /** Changes to a standby in another site if its link promises a higher rate. */
  void selectLink() {
    Source current = request.getSource();
    if (current == null
        || current.peer().isLocal()
        || !request.isBacklog()
        || request.getWindowBytes() == 0
        || !context.isEnabled(Rule.BACKLOG_AVOIDS_NARROW_LINK)
        || !sampleRate(current.peer())) {
      return;
    }
    Peer parent = current.peer();
    Source better =
        standbys.findBest(
            source ->
                source.isRemote()
                    && !source.isForwarded()
                    && !source.peer().getInfo().site().equals(parent.getInfo().site())
                    && isFarAhead(standbys.getSequence(source))
                    && isBetterLink(parent, source.peer()));
    if (better != null) {
      relayParent = isOrigin(better.peer()) ? null : better.peer();
      request.start(better, standbys.getSequence(better));
    }
  }

  /** Measures the rate from {@code parent}, and returns whether that completed a sample. */
  private boolean sampleRate(Peer parent) {
    long elapsed = context.getAge(sampledAt);
    if (elapsed < SAMPLE_INTERVAL) {
      return false;
    }
    boolean complete = request.getStartedAt() <= sampledAt && elapsed < 2 * SAMPLE_INTERVAL;
    long appendedBytes = request.getLeadEstimator().getAppendedBytes();
    gainedCount = complete ? stream.getReceived() - sampledSequence : -1;
    bytesPerSecond = (double) (appendedBytes - sampledBytes) * SECOND / elapsed;
    sampledSequence = stream.getReceived();
    sampledBytes = appendedBytes;
    sampledAt = context.getNow();
    // The rate of a stream that yields, or that waits for its parent, is not that of the link.
    if (gainedCount > 0
        && request.getLeadEstimator().hasShortLead()
        && isFarAhead(request.getOffered())) {
      linkRates.recordRate(parent, bytesPerSecond);
    }
    return complete && gainedCount > 0;
  }

  /**
   * Nobody knows the capacity of an unused link, so an idle one counts as fast until it is tried.
   */
  private boolean isBetterLink(Peer parent, Peer holder) {
    boolean idleLink = linkRates.isIdle(holder, request.getLeadEstimator().hasShortLead());
    boolean startsRelay = idleLink && isOrigin(parent);
    double holderRate =
        linkRates
            .findRate(holder, startsRelay ? IDLE_LINK_RATE_VALIDITY : LinkRates.VALIDITY)
            .orElse(idleLink || isOrigin(holder) ? Double.POSITIVE_INFINITY : 0);
    double parentRate =
        isFarAhead(request.getOffered())
            ? linkRates.findRate(parent, LinkRates.VALIDITY).orElse(bytesPerSecond)
            : bytesPerSecond;
    return startsRelay
        ? MIN_SPEEDUP * holderRate > parentRate
        : request.getLeadEstimator().hasShortLead() && holderRate > MIN_SPEEDUP * parentRate;
  }

  private boolean isOrigin(Peer peer) {
    return peer.getInfo().site().equals(stream.getSite());
  }

  private boolean isFarAhead(long received) {
    return received > stream.getReceived() + gainedCount;
  }
}
