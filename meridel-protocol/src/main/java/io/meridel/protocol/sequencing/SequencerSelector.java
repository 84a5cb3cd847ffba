package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the sequencer for this server's clients. All servers of a site rank the candidates in the
 * same order, so the next in that order is a standby that needs no announcement. A busy site uses
 * several candidates, and a busy server sequences for itself.
 */
final class SequencerSelector {
  private static final long SUSPICION_DURATION = 5 * SECOND;

  private final Context context;
  private final Links links;

  private final Map<Long, Long> suspectedAt = new HashMap<>();
  private final StreamScaler scaler = new StreamScaler();
  private long selected;
  private boolean arrivalsLate;

  /** Whether this server is ejected, and another sequencer's batches have reached it late. */
  private boolean lagging;

  SequencerSelector(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  /** Avoids {@code server} for a while, because it made no progress. */
  void suspect(long server) {
    suspectedAt.put(server, context.getNow());
  }

  /** Outcomes wait for arrivals, so an ejected server with late ones sequences for itself. */
  void setArrivalsLate(boolean arrivalsLate) {
    this.arrivalsLate = arrivalsLate;
  }

  long select() {
    selected = computeSelection();
    return selected;
  }

  /** Returns the candidate after this server, or this server if there is no other. */
  long selectPeer() {
    List<Long> candidates = rankCandidates();
    return candidates.isEmpty()
        ? context.getSelfId()
        : candidates.get((candidates.indexOf(context.getSelfId()) + 1) % candidates.size());
  }

  private long computeSelection() {
    long self = context.getSelfId();
    List<Long> candidates = rankCandidates();
    boolean ownStream = scaler.updateOwnStream(links.getState(self).publishRate());
    lagging = (lagging || arrivalsLate) && !candidates.contains(self) && canWriteStream();
    if (candidates.isEmpty()
        || lagging
        || (ownStream && selected == self && canKeepOwnStream())
        || ((ownStream || context.getConfig().streamPerServer()) && candidates.contains(self))) {
      return self;
    }
    long siteRate =
        Stream.concat(Stream.of(self), links.getLiveSitePeers().stream().map(Peer::getId))
            .mapToLong(server -> links.getState(server).publishRate())
            .filter(rate -> rate < StreamScaler.OWN_STREAM_RATE)
            .sum();
    int streamCount = scaler.updateSequencerCount(siteRate);
    List<Long> sequencers = candidates.subList(0, Math.min(streamCount, candidates.size()));
    return sequencers.contains(self) ? self : sequencers.get(links.getRank() % sequencers.size());
  }

  /** Returns the number of streams for this server's clients. */
  int selectStripeCount() {
    return scaler.updateStripeCount(
        links.getState(context.getSelfId()).publishRate(), links.getRoster().getSites().size());
  }

  /** Returns whether this server is next in line after the site's sequencers. */
  boolean isStandby() {
    // The rest of the site does not rank a server that is in sync with none of it.
    return !links.getState(context.getSelfId()).singleton()
        && rankCandidates().indexOf(context.getSelfId()) == scaler.getSequencerCount();
  }

  /**
   * A busy server keeps its stream while it is ejected. Its uncompressed runs would cost it more
   * than sequencing does, and would overload the next server too.
   */
  private boolean canKeepOwnStream() {
    return canWriteStream() && !links.getState(context.getSelfId()).hasStalledDisk();
  }

  private boolean canWriteStream() {
    return links.getState(context.getSelfId()).freePermille() > 0
        && !links.isLeaving(context.getSelfId());
  }

  /** The present sequencer stays a candidate while its frames are only late. */
  private List<Long> rankCandidates() {
    Peer present = links.find(selected);
    boolean late =
        present != null
            && present.isLive()
            && !present.isResponsive()
            && !present.getState().ejected();
    return Stream.concat(
            links.getServingSiteMembers().stream(), late ? Stream.of(selected) : Stream.empty())
        .distinct()
        .filter(
            server ->
                links.getState(server).freePermille() > 0
                    && context.getAge(suspectedAt.getOrDefault(server, 0L)) > SUSPICION_DURATION)
        .sorted(Comparator.comparingLong(Roster::computeSequencerOrder))
        .toList();
  }
}
