package io.meridel.protocol.membership;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Decides when a started server has caught up with the servers that it reaches. A ready server of
 * its own site stands for the other sites, unless the log was empty. A server that reaches none is
 * ready for reads until it meets one, provided that its {@link InitialCatchUp} is not pending.
 */
public final class Readiness {
  private static final int MAX_PROBED_SERVERS = 32;

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final InitialCatchUp initialCatchUp;
  private final PeerReports reports;

  /** Counts ticks, since neither recovery nor a pause gives links the time to come up. */
  private long discoveryDuration;

  private boolean startedEmpty;
  private boolean caughtUp;
  private boolean isolated;
  private boolean probed;
  private boolean adopting;
  private boolean restoringRetained;

  public Readiness(
      Context context,
      Roster roster,
      Links links,
      InitialCatchUp initialCatchUp,
      PeerReports reports) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.initialCatchUp = initialCatchUp;
    this.reports = reports;
  }

  public boolean isReady() {
    return (caughtUp || isolated) && !adopting && !restoringRetained;
  }

  /** Withdraws readiness while a peer's baseline is being adopted. */
  public void setAdopting(boolean adopting) {
    this.adopting = adopting;
  }

  /** Withdraws readiness while the retained state is read from files or copied from a peer. */
  public void setRestoringRetained(boolean restoringRetained) {
    this.restoringRetained = restoringRetained;
  }

  /** Returns false for a new server until the members list it. */
  public boolean isListed() {
    return initialCatchUp.isListed();
  }

  /** Returns whether the log belongs to a founded cluster. */
  public boolean isEstablished() {
    return initialCatchUp.isEstablished();
  }

  public void tick() {
    if (caughtUp) {
      initialCatchUp.tick(true);
      return;
    }
    startedEmpty |= initialCatchUp.isPending();
    discoveryDuration += Links.TICK_INTERVAL;
    boolean hasReadySitePeer =
        links.getLiveSitePeers().stream().anyMatch(peer -> peer.getState().ready());
    boolean foundAllSites = links.getSiteLinks().size() + 1 >= roster.getSites().size();
    boolean foundAll =
        foundAllSites
            && links.getLiveSitePeers().size() + 1
                >= roster.getSiteMembers(context.getSelf().site()).size();
    boolean discovered = foundAll || discoveryDuration > Timing.DISCOVERY_TIMEOUT_MICROS;
    initialCatchUp.tick(discovered);
    if (initialCatchUp.isPending() || !discovered) {
      return;
    }
    if (!probed && !foundAllSites && !hasReadySitePeer && !startedEmpty) {
      probeUnlinkedSites();
      return;
    }
    List<Peer> sources =
        hasReadySitePeer && !startedEmpty ? links.getLiveSitePeers() : links.getLivePeers();
    boolean wasIsolated = isolated;
    // A link that fails briefly during the catch-up does not make the server ready.
    isolated = sources.isEmpty() && links.getIsolationDuration() >= Timing.DISCOVERY_TIMEOUT_MICROS;
    if (isolated && !wasIsolated) {
      context.logWarning("no other server is reachable; serving reads, which may be out of date");
    }
    if (!sources.isEmpty() && sources.stream().allMatch(reports::isInSyncWith)) {
      caughtUp = true;
      context.logInfo("caught up with " + sources.size() + " servers and ready");
    }
  }

  /** The usual links try two servers of a site at a time, and both may be down. */
  private void probeUnlinkedSites() {
    probed = true;
    discoveryDuration = 0;
    List<Long> candidates = new ArrayList<>();
    for (String site : roster.getSites()) {
      if (links.findSiteLink(site) == null && !site.equals(context.getSelf().site())) {
        candidates.addAll(roster.getSiteMembers(site));
      }
    }
    Collections.shuffle(candidates, context.getRandom());
    candidates.stream().limit(MAX_PROBED_SERVERS).forEach(links::require);
  }
}
