package io.meridel.core.node;

import io.meridel.core.delivery.ComponentBarrier;
import io.meridel.core.link.Peer;
import io.meridel.core.session.SessionEnvironment;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects client sessions and their barrier to the other parts of the node. */
record SessionWiring(NodeAssembly parts) implements SessionEnvironment, ComponentBarrier.Component {
  @Override
  public void publish(ControlRecord.SessionUpdates record, Consumer<Frontier> onStored) {
    parts.publishing.publishControl(record, onStored);
  }

  @Override
  public @Nullable RefusalReason findSendBlockReason() {
    return parts.admission.findSendBlockReason();
  }

  @Override
  public boolean hasSpaceForRecords() {
    return parts.budget.canPublishState();
  }

  @Override
  public long getBudgetBytes() {
    return parts.context.getLog().getBudgetBytes();
  }

  @Override
  public boolean hasDelivered(Frontier token) {
    return parts.streams.covers(StreamState::getDeliveryAppended, token);
  }

  @Override
  public boolean isStable(Frontier token) {
    return parts.streams.covers(StreamState::getStable, token);
  }

  @Override
  public List<Long> getViewMembers() {
    return parts.view.getMembers();
  }

  @Override
  public void awaitSites(Predicate<String> sites, Consumer<Boolean> action) {
    parts.barrier.add(sites, action);
  }

  @Override
  public boolean isLinkSilent(long server, long micros) {
    Peer peer = parts.links.find(server);
    return peer != null && peer.getPingReceivedAt() <= micros;
  }

  @Override
  public void sendToSite(String site, SessionFrame frame) {
    Peer peer = parts.links.findSiteLink(site);
    if (peer != null) {
      peer.send(frame);
    }
  }

  @Override
  public boolean isCurrent() {
    return parts.readiness.isReady() && !parts.links.hasRecentProcessPause();
  }

  @Override
  public boolean hasOtherServers() {
    return !parts.links.getLivePeers().isEmpty();
  }

  @Override
  public long getPropagationDelayMicros() {
    return parts.control.reports.getQuietIntervalMicros()
        + parts.control.reports.computePropagationDelayMicros();
  }

  @Override
  public boolean isReachable(String site) {
    return parts.control.exchange.isReachable(site);
  }

  @Override
  public Frontier getAvailable() {
    return parts.control.exchange.getAvailable();
  }
}
