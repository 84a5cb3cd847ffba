package io.meridel.core.delivery;

import io.meridel.core.link.Links;
import io.meridel.core.runtime.Context;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.SiteBarrierAnswer;
import io.meridel.wire.peer.ServerState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** At a site's leader, answers the barriers that wait for that site or for a retired one. */
public final class SiteBarrierResponder {
  private final Context context;
  private final Links links;
  private final SiteBarriers siteBarriers;
  private final ComponentBarrier componentBarrier;
  private final Consumer<ControlRecord> controlPublisher;
  private final Set<SiteBarrierAnswer> startedAnswers = new HashSet<>();

  public SiteBarrierResponder(
      Context context,
      Links links,
      SiteBarriers siteBarriers,
      ComponentBarrier componentBarrier,
      Consumer<ControlRecord> controlPublisher) {
    this.context = context;
    this.links = links;
    this.siteBarriers = siteBarriers;
    this.componentBarrier = componentBarrier;
    this.controlPublisher = controlPublisher;
  }

  public void tick() {
    Set<SiteBarrierAnswer> awaitedAnswers = siteBarriers.getAwaitedAnswers();
    startedAnswers.retainAll(awaitedAnswers);
    ServerState state = links.getState(context.getSelfId());
    if (!state.ready() || state.leader() != context.getSelfId()) {
      return;
    }
    for (SiteBarrierAnswer answer : awaitedAnswers) {
      // The messages of a retired site can be at any other.
      boolean retired = links.getRoster().getSiteMembers(answer.site()).isEmpty();
      if ((retired || answer.site().equals(context.getSelf().site()))
          && canAnswer(answer)
          && startedAnswers.add(answer)) {
        componentBarrier.add(
            site -> retired || site.equals(answer.site()),
            passed -> {
              if (passed && canAnswer(answer)) {
                controlPublisher.accept(answer);
              } else {
                startedAnswers.remove(answer);
              }
            });
      }
    }
  }

  /**
   * Two absent servers can be the only holders of a message. An app that has stayed in this site
   * does not wait for them.
   */
  private boolean canAnswer(SiteBarrierAnswer answer) {
    Set<Long> absentServers = new HashSet<>(links.getRoster().getSiteMembers(answer.site()));
    absentServers.remove(context.getSelfId());
    links.getLiveSitePeers().forEach(peer -> absentServers.remove(peer.getId()));
    return absentServers.size() < 2 || answer.site().equals(siteBarriers.getWriterSite(answer));
  }
}
