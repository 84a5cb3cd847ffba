package io.meridel.core.node;

import io.meridel.protocol.delivery.ComponentBarrier;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.query.MessageRouter;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.sequencing.Admission;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.sequencing.Sequencer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.services.admin.LocalSettings;
import io.meridel.services.session.SessionEnvironment;
import io.meridel.storage.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects client sessions to the other parts of the node. */
record SessionWiring(
    long selfId,
    Log log,
    Journal journal,
    Links links,
    StreamTable streams,
    CurrentView view,
    Budget budget,
    Admission admission,
    Publishing publishing,
    Sequencer sequencer,
    ComponentBarrier.Component component,
    ComponentBarrier barrier,
    MessageRouter router,
    FrontierQueries queries,
    Supplier<LocalSettings> localSettings)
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
  public void fenceRuns(long owner) {
    sequencer.fenceRuns(owner);
  }

  @Override
  public boolean isViewWhole() {
    return view.getDigest() == links.getRoster().getDigest();
  }

  @Override
  public @Nullable String findLocalValue(String key) {
    return localSettings.get().getValues().get(key);
  }

  @Override
  public void storeLocalValue(String key, String value) {
    localSettings.get().setValue(key, value);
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
  public boolean hasDurablyDelivered(Frontier token) {
    return streams.covers(StreamState::getDelivered, token);
  }

  @Override
  public Frontier getDelivered() {
    return journal.getHead().delivered();
  }

  @Override
  public Frontier collectUnstable(Predicate<String> sites) {
    return Frontier.copyOf(
        streams.getUnstable().stream()
            .filter(stream -> stream.getDelivered() > stream.getStable())
            .filter(stream -> sites.test(stream.getSite()))
            .collect(Collectors.toMap(StreamState::getId, StreamState::getDelivered)));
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
  public boolean hasRecentPause() {
    return links.hasRecentProcessPause();
  }

  @Override
  public boolean isInView(long server) {
    return view.contains(server);
  }

  @Override
  public boolean isConnected(long server) {
    Peer peer = links.find(server);
    return server == selfId || view.contains(server) || (peer != null && peer.isLive());
  }

  @Override
  public void queryDelivered(long server, Frontier token, Consumer<Frontier> onAnswer) {
    queries.queryDelivered(server, token, onAnswer);
  }

  @Override
  public boolean isReachable(String site) {
    return component.isReachable(site);
  }

  @Override
  public void sendToServer(long server, SessionFrame frame) {
    router.sendToServer(server, frame);
  }

  @Override
  public void sendToSite(String site, SessionFrame frame) {
    router.sendToSite(site, frame);
  }
}
