package io.meridel.protocol.delivery;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.SiteBarrier;
import io.meridel.wire.ControlRecord.SiteBarrierAnswer;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.ServerState;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** At a site's leader, answers the barriers that wait for that site or for one without servers. */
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
    Map<SiteBarrierAnswer, SiteBarrier> awaitedAnswers = siteBarriers.getAwaitedAnswers();
    startedAnswers.retainAll(awaitedAnswers.keySet());
    ServerState state = links.getState(context.getSelfId());
    if (state.ready() && state.leader() == context.getSelfId()) {
      awaitedAnswers.forEach(this::startAnswer);
    }
  }

  private void startAnswer(SiteBarrierAnswer answer, SiteBarrier barrier) {
    if (startedAnswers.contains(answer)) {
      return;
    }
    if (isOwnSite(answer) && canAnswerFromSite(answer, barrier)) {
      componentBarrier.add(
          answer.site()::equals, prepareAnswer(answer, () -> canAnswerFromSite(answer, barrier)));
    } else if (canAnswerFromCluster(answer, barrier)) {
      componentBarrier.addForStored(
          prepareAnswer(answer, () -> canAnswerFromCluster(answer, barrier)));
    }
  }

  private boolean isOwnSite(SiteBarrierAnswer answer) {
    return answer.site().equals(context.getSelf().site());
  }

  /** Returns the action that publishes {@code answer}, if {@code precondition} still holds. */
  private Consumer<Boolean> prepareAnswer(SiteBarrierAnswer answer, BooleanSupplier precondition) {
    startedAnswers.add(answer);
    return passed -> {
      if (passed && precondition.getAsBoolean()) {
        controlPublisher.accept(answer);
      } else {
        startedAnswers.remove(answer);
      }
    };
  }

  /** An app that has stayed in this site does not wait for its absent servers. */
  private boolean canAnswerFromSite(SiteBarrierAnswer answer, SiteBarrier barrier) {
    Set<Long> absentServers =
        new HashSet<>(barrier.selectServers(links.getRoster().getSiteMembers(answer.site())));
    Stream.concat(
            Stream.of(context.getSelfId()), links.getLiveSitePeers().stream().map(Peer::getId))
        .filter(server -> !isPartial(server))
        .forEach(absentServers::remove);
    return (absentServers.isEmpty()
            && listRetiredServers(answer, barrier).isEmpty()
            && !hasServerInUnlistedSite(barrier))
        || (isWriterSite(answer) && barrier.lastFrontier().isEmpty());
  }

  private boolean isWriterSite(SiteBarrierAnswer answer) {
    return answer.site().equals(siteBarriers.getWriterSite(answer));
  }

  /** The writer of {@code barrier} does not know a site that was added during the split. */
  private boolean hasServerInUnlistedSite(SiteBarrier barrier) {
    return barrier.servers().stream()
        .map(links.getRoster()::find)
        .filter(Objects::nonNull)
        .map(ServerInfo::site)
        .anyMatch(site -> !barrier.sites().contains(site));
  }

  /** A second server has what an absent one has delivered, and that server can be in any site. */
  private boolean canAnswerFromCluster(SiteBarrierAnswer answer, SiteBarrier barrier) {
    if (!siteBarriers.hasDeliveredLastFrontier(barrier)) {
      // The previous server was behind a cut, where the roster can have further servers.
      return componentBarrier.countAbsentServers() == 0;
    }
    if (isOwnSite(answer) && isWriterSite(answer)) {
      return true;
    }
    List<Long> members = links.getRoster().getSiteMembers(answer.site());
    List<Long> retiredServers = listRetiredServers(answer, barrier);
    // An undrained retired server counts as the one absent holder.
    int maxAbsentCount =
        Collections.disjoint(retiredServers, links.getRoster().listUndrained()) ? 1 : 0;
    if (links.getRoster().isRetiredSite(answer.site())) {
      return retiredServers.isEmpty() || componentBarrier.countAbsentServers() <= maxAbsentCount;
    }
    if (!isOwnSite(answer)) {
      // A site whose only server is absent has no leader.
      return members.size() == 1
          && !componentBarrier.isInView(members.getFirst())
          && componentBarrier.countAbsentServers() == maxAbsentCount;
    }
    long partialCount =
        members.stream()
            .filter(server -> componentBarrier.isInView(server) && isPartial(server))
            .count();
    return componentBarrier.countAbsentServers() + partialCount <= maxAbsentCount;
  }

  private List<Long> listRetiredServers(SiteBarrierAnswer answer, SiteBarrier barrier) {
    return links.getRoster().selectRetired(barrier.servers(), answer.site());
  }

  /** After a wipe a server cannot answer for its previous disk, so it counts as absent. */
  private boolean isPartial(long server) {
    return !links.getState(server).catchUp().hasBeenComplete();
  }
}
