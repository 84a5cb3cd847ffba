package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import java.util.List;

/**
 * Decides when a started server may take sends: once it has caught up with the reachable servers of
 * its site. A server with an empty log must also catch up with other sites, and founds a cluster
 * only when all servers are present or the operator says so.
 */
public final class Readiness {
  private static final long DISCOVERY_TIMEOUT = 3 * SECOND / 2;

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final Journal journal;
  private final CurrentView view;
  private final Summaries summaries;

  /** Counts ticks, since neither recovery nor a pause gives links the time to come up. */
  private long discoveryDuration;

  private boolean established;
  private boolean startedEmpty = true;
  private boolean ready;
  private boolean adopting;

  public Readiness(
      Context context,
      Roster roster,
      Links links,
      Journal journal,
      CurrentView view,
      Summaries summaries) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.journal = journal;
    this.view = view;
    this.summaries = summaries;
  }

  public boolean isReady() {
    return ready && !adopting;
  }

  /** Withdraws readiness while a peer's baseline is being adopted. */
  public void setAdopting(boolean adopting) {
    this.adopting = adopting;
  }

  /** Returns whether the log belongs to a founded cluster. */
  public boolean isEstablished() {
    return established;
  }

  /** Notes that recovery found an established log. */
  public void restoreEstablished() {
    established = true;
    startedEmpty = false;
  }

  public void tick() {
    if (ready) {
      return;
    }
    if (!established
        && (context.getConfig().bootstrap()
            || view.getDigest() == roster.getDigest()
            || links.getLivePeers().stream().anyMatch(peer -> peer.getState().established()))) {
      established = true;
      journal.append(new JournalRecord.Established());
    }
    discoveryDuration += Links.TICK_INTERVAL;
    List<Peer> sources = startedEmpty ? links.getLivePeers() : links.getLiveSitePeers();
    boolean foundAll =
        links.getLiveSitePeers().size() + 1
                >= roster.getSiteMembers(context.getSelf().site()).size()
            && links.getSiteLinks().size() + 1 >= roster.getSites().size();
    if (established
        && (foundAll || discoveryDuration > DISCOVERY_TIMEOUT)
        && sources.stream().allMatch(summaries::isLevelWith)) {
      ready = true;
      context.logInfo("caught up with " + sources.size() + " servers and ready");
    }
  }
}
