package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import org.jspecify.annotations.Nullable;

/** What is known about the part of a stream that has not arrived: who has it, and who needs it. */
final class MissingRange {
  /** Without news of a reachable holder for this long, the missing data is taken as unreachable. */
  private static final long OFFER_DURATION = 5 * SECOND / 2;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final FetchRequest request;
  private long offeredAt;
  private long requiredAt;
  private long unconfirmedSequence;
  private String holderSite = "";
  private long holderSequence;

  MissingRange(Context context, Links links, StreamState stream, FetchRequest request) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.request = request;
  }

  /** Returns the highest sequence number that exists, or that a held batch has lately named. */
  long getEnd() {
    return Math.max(
        stream.getKnown(), context.getAge(requiredAt) < SECOND ? unconfirmedSequence : 0);
  }

  /** Returns whether a reachable server has lately had the missing data. */
  boolean isOffered() {
    return context.getAge(offeredAt) < OFFER_DURATION;
  }

  /** Returns whether nobody has offered or needed the missing data for some time. */
  boolean isUnclaimed() {
    return context.getAge(Math.max(offeredAt, requiredAt)) > 2 * OFFER_DURATION;
  }

  /** Notes that a held batch waits for the missing data. */
  void markRequired() {
    unconfirmedSequence = context.getAge(requiredAt) < SECOND ? unconfirmedSequence : 0;
    requiredAt = context.getNow();
  }

  /** Notes that a held batch waits for {@code sequence}, which no server is known to have. */
  void markUnconfirmed(long sequence) {
    markRequired();
    unconfirmedSequence = Math.max(unconfirmedSequence, sequence);
  }

  /** Notes a holder of the prefix {@code sequence}, in {@code site} if that is not empty. */
  void markOffered(long sequence, String site) {
    offeredAt = context.getNow();
    // The latest news is the least likely to have come over a link that is cut by now.
    Peer link = links.findSiteLink(site);
    if (link != null && !request.hasParent(link) && (link.isSteady() || findHolder() == null)) {
      holderSite = site;
      holderSequence = sequence;
    }
  }

  /** Returns a link, other than the parent, to a site that is known to have the next batch. */
  @Nullable Peer findHolder() {
    Peer link = holderSequence > stream.getReceived() ? links.findSiteLink(holderSite) : null;
    return link != null && link.isResponsive() && !request.hasParent(link) ? link : null;
  }

  void forgetHolder() {
    holderSite = "";
  }
}
