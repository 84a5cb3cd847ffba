package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a live stream has lost its path, before any batch is known to be missing. See
 * journal/hedged-rerouting.md.
 */
final class OutageDetector {
  /** A stream that resumes within this time can still keep the latency limit of live traffic. */
  private static final long MAX_OUTAGE_DURATION = SECOND;

  /** A hedged request has had its answer by then. */
  private static final long MIN_OUTAGE_DURATION = 200 * MILLISECOND;

  /** A stream that has been idle for longer probably has no batch in flight. */
  private static final long MAX_IDLE_DURATION = 250 * MILLISECOND;

  /** A site whose link is newer is probably still catching up. */
  private static final long MIN_LINK_AGE = SECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final FetchRequest request;
  private long appendedAt;
  private long liveAppendedAt;

  OutageDetector(Context context, Links links, StreamState stream, FetchRequest request) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.request = request;
  }

  void recordAppend(boolean backlog) {
    appendedAt = context.getNow();
    liveAppendedAt = backlog ? liveAppendedAt : appendedAt;
  }

  /** Returns the time since the stream's last batch. */
  long getIdleDuration() {
    return context.getAge(appendedAt);
  }

  boolean wasLiveRecently() {
    return context.getAge(liveAppendedAt) < MAX_OUTAGE_DURATION;
  }

  /** Returns whether the stream has stopped at a gateway that has no link to its site. */
  boolean hasLostPath(RelayTree tree) {
    Peer origin = tree.parent();
    return tree.gateway()
        && (origin == null || !origin.isResponsive())
        && !stream.getSite().equals(context.getSelf().site())
        && !request.isBacklog()
        && getIdleDuration() > MIN_OUTAGE_DURATION
        && context.getAge(request.getStartedAt()) > 2 * request.getParentRoundTrip();
  }

  /** If that gateway is also the site's leader, no news of missing batches arrives either. */
  boolean hasGatewayLostParent(RelayTree tree) {
    return !request.isCrossingSites(tree)
        && !request.isParentRooted()
        && !request.isBacklog()
        && !stream.isSideStream()
        && context.getAge(Math.max(appendedAt, request.getStartedAt())) > MIN_OUTAGE_DURATION;
  }

  /** Returns a link to a third site if the wide-area parent is unusually silent, or else null. */
  @Nullable Peer selectHedgeLink() {
    Peer parent = request.getParent();
    if (parent == null
        || parent.isLocal()
        || request.isBacklog()
        || getIdleDuration() > MAX_IDLE_DURATION
        || !parent.isUnusuallySilent()) {
      return null;
    }
    // Each site takes its successor, so that among many sites few choose each other.
    String site = context.getSelf().site();
    return links.getSiteLinks().stream()
        .filter(link -> isCandidate(link, parent))
        .min(
            Comparator.comparing((Peer link) -> link.getInfo().site().compareTo(site) < 0)
                .thenComparing(link -> link.getInfo().site()))
        .orElse(null);
  }

  /** A link that fell silent at about the same time as the parent's is probably cut too. */
  private boolean isCandidate(Peer link, Peer parent) {
    return link.getSilenceDuration() < parent.getSilenceDuration() / 3
        && context.getAge(link.getLiveSince()) > MIN_LINK_AGE
        && link.getState().ready()
        && !link.getState().degraded()
        && !link.getInfo().site().equals(parent.getInfo().site());
  }
}
