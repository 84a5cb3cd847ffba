package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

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
  /** A parent that is still fetching the backlog itself sends it with gaps. */
  static final long STALL_TIMEOUT = SECOND;

  private static final long SAMPLE_INTERVAL = SECOND / 2;

  /** A link's rate from the time when other streams shared it says little once it is idle. */
  private static final long IDLE_LINK_RATE_VALIDITY = 2 * SECOND;

  /** A rate is only one stream's share of a link, so smaller differences mean nothing. */
  private static final double MIN_SPEEDUP = 2;

  private final Context context;
  private final StreamState stream;
  private final FetchRequest request;
  private final LinkRates linkRates;
  private @Nullable Peer detourParent;
  private long sampledAt;
  private long sampledSequence;
  private long sampledBytes;

  /** The messages that the last sample gained, or -1 if the current parent has had no sample. */
  private long gainedCount = -1;

  private double bytesPerSecond;

  BacklogRoute(Context context, StreamState stream, FetchRequest request, LinkRates linkRates) {
    this.context = context;
    this.stream = stream;
    this.request = request;
    this.linkRates = linkRates;
  }

  /** Returns whether the parent was chosen here, and so must not give way to the stream's site. */
  boolean isDetour() {
    return request.isBacklog() && request.hasParent(detourParent);
  }

  /** Measures the rate from {@code parent}, and returns whether to ask the other sites now. */
  boolean sampleRate(Peer parent) {
    long elapsed = context.getAge(sampledAt);
    if (elapsed < SAMPLE_INTERVAL) {
      return false;
    }
    boolean complete = request.getStartedAt() <= sampledAt && elapsed < 2 * SAMPLE_INTERVAL;
    long appendedBytes = request.getReadAhead().getAppendedBytes();
    gainedCount = complete ? stream.getReceived() - sampledSequence : -1;
    bytesPerSecond = (double) (appendedBytes - sampledBytes) * SECOND / elapsed;
    sampledSequence = stream.getReceived();
    sampledBytes = appendedBytes;
    sampledAt = context.getNow();
    // The rate of a stream that yields, or that waits for its parent, is not that of the link.
    if (gainedCount > 0
        && request.getReadAhead().hasShortLead()
        && isFarAhead(request.getOffered())) {
      linkRates.recordRate(parent, bytesPerSecond);
    }
    // Thousands of side streams can wait at once.
    return complete && (gainedCount > 0 || !stream.isSideStream());
  }

  /**
   * Returns whether to change to {@code holder}, which has the prefix {@code received}. {@code
   * idleLink} is whether no backlog that is as urgent needs the link to its site.
   */
  boolean selectParent(Peer holder, long received, boolean idleLink) {
    Peer parent = request.getParent();
    if (parent == null
        || parent.isLocal()
        || holder.isLocal()
        || holder.getInfo().site().equals(parent.getInfo().site())
        || gainedCount < 0
        || context.getAge(sampledAt) > SAMPLE_INTERVAL
        || !isFarAhead(received)
        || !isBetterLink(parent, holder, idleLink)) {
      return false;
    }
    detourParent = isOrigin(holder) ? null : holder;
    gainedCount = -1;
    // The new parent would otherwise repeat the batches that are in flight.
    request.closeWindowFor(parent.getRoundTrip());
    return true;
  }

  /**
   * Nobody knows the capacity of an unused link, so an idle one counts as fast until it is tried.
   */
  private boolean isBetterLink(Peer parent, Peer holder, boolean idleLink) {
    boolean startsDetour = idleLink && isOrigin(parent);
    double holderRate =
        linkRates
            .findRate(holder, startsDetour ? IDLE_LINK_RATE_VALIDITY : LinkRates.VALIDITY)
            .orElse(idleLink || isOrigin(holder) ? Double.POSITIVE_INFINITY : 0);
    double parentRate =
        isFarAhead(request.getOffered())
            ? linkRates.findRate(parent, LinkRates.VALIDITY).orElse(bytesPerSecond)
            : bytesPerSecond;
    return startsDetour
        ? MIN_SPEEDUP * holderRate > parentRate
        : request.getReadAhead().hasShortLead() && holderRate > MIN_SPEEDUP * parentRate;
  }

  private boolean isOrigin(Peer peer) {
    return peer.getInfo().site().equals(stream.getSite());
  }

  private boolean isFarAhead(long received) {
    return received > stream.getReceived() + gainedCount;
  }
}
