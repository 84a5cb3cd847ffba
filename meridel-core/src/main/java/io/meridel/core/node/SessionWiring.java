package io.meridel.core.node;

import io.meridel.core.delivery.ComponentBarrier;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.log.Log;
import io.meridel.core.query.MessageRouter;
import io.meridel.core.retention.Budget;
import io.meridel.core.sequencing.Admission;
import io.meridel.core.sequencing.Publishing;
import io.meridel.core.session.SessionEnvironment;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects client sessions to the other parts of the node. */
record SessionWiring(
    Log log,
    Links links,
    StreamTable streams,
    CurrentView view,
    Budget budget,
    Admission admission,
    Publishing publishing,
    ComponentBarrier.Component component,
    ComponentBarrier barrier,
    MessageRouter router)
    implements SessionEnvironment {
  @Override
  public void publish(ControlRecord.SessionUpdates record, Consumer<Frontier> onStored) {
    publishing.publishControl(record, onStored);
  }

  @Override
  public @Nullable RefusalReason findSendBlockReason() {
    return admission.findSendBlockReason();
  }

  @Override
  public boolean hasSpaceForRecords() {
    return budget.canPublishState();
  }

  @Override
  public long getBudgetBytes() {
    return log.getBudgetBytes();
  }

  @Override
  public boolean hasDelivered(Frontier token) {
    return streams.covers(StreamState::getDeliveryAppended, token);
  }

  @Override
  public boolean isStable(Frontier token) {
    return streams.covers(StreamState::getStable, token);
  }

  @Override
  public List<Long> getViewMembers() {
    return view.getMembers();
  }

  @Override
  public void awaitSites(Predicate<String> sites, Consumer<Boolean> action) {
    barrier.add(sites, action);
  }

  @Override
  public boolean isLinkSilent(long server, long micros) {
    Peer peer = links.find(server);
    return peer != null && peer.getPingReceivedAt() <= micros;
  }

  @Override
  public boolean isReachable(String site) {
    return component.isReachable(site);
  }

  @Override
  public boolean isCurrent() {
    return component.isCurrent();
  }

  @Override
  public void sendToSite(String site, SessionFrame frame) {
    router.sendToSite(site, frame);
  }
}
