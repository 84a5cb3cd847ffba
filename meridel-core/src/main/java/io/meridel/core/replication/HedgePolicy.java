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
 * Moves a live stream to a third site as soon as its wide-area parent is unusually silent, before
 * any batch is known to be missing. See journal/hedged-rerouting.md.
 */
record HedgePolicy(Context context, Links links, StreamState stream, FetchRequest request) {
  /** A stream that has been idle for longer probably has no batch in flight. */
  private static final long MAX_IDLE_DURATION = 250 * MILLISECOND;

  /** A site whose link is newer is probably still catching up. */
  private static final long MIN_LINK_AGE = SECOND;

  /** Returns the link to fetch from now, or null to keep the parent. */
  @Nullable Peer selectLink(long idleDuration) {
    Peer parent = request.getParent();
    if (parent == null
        || parent.isLocal()
        || request.isBacklog()
        || idleDuration > MAX_IDLE_DURATION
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
