package io.meridel.services.admin;

import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SharedCopies;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Tracks which local copies of durable subscriptions are complete, and which exist only here. */
final class CopyCoverage {
  private static final int MAX_GAP_CHECKS_PER_TICK = 64;

  private final Context context;
  private final StreamTable streams;
  private final DurablePins pins;
  private final LogSpace space;
  private final SharedCopies shared;
  private final CopyPlacement placement;
  private final DurableSubscriptions.Peers peers;
  private final ArrayDeque<String> uncheckedNames = new ArrayDeque<>();

  /** The incarnations that last answered that their copies are complete, by name and server. */
  private final Map<String, Map<Long, Long>> confirmationsByName = new HashMap<>();

  private long gapsCheckedAtMicros;
  private long handedOverAtMicros;
  private long handOverCount;

  CopyCoverage(
      Context context,
      StreamTable streams,
      DurablePins pins,
      LogSpace space,
      SharedCopies shared,
      CopyPlacement placement,
      DurableSubscriptions.Peers peers) {
    this.context = context;
    this.streams = streams;
    this.pins = pins;
    this.space = space;
    this.shared = shared;
    this.placement = placement;
    this.peers = peers;
  }

  /** Passes {@code listener} each copy whose completeness differs from its published one. */
  void checkGaps(Consumer<String> listener) {
    if (uncheckedNames.isEmpty()
        && context.getAge(gapsCheckedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS) {
      gapsCheckedAtMicros = context.getNow();
      confirmationsByName.keySet().removeIf(name -> pins.findCopy(name) == null);
      pins.listCopies().forEach(copy -> uncheckedNames.add(copy.name()));
    }
    for (int count = Math.min(uncheckedNames.size(), MAX_GAP_CHECKS_PER_TICK); count > 0; count--) {
      DurableCopy copy = pins.findCopy(uncheckedNames.remove());
      if (copy == null) {
        continue;
      }
      boolean complete = pins.isComplete(copy);
      if (!complete) {
        pins.closeGap(copy.name(), computeProgress(copy));
        complete = pins.isComplete(copy);
      }
      if (complete != shared.isComplete(copy.id())) {
        listener.accept(copy.name());
      }
      requestConfirmations(copy);
    }
  }

  /** Returns whether another server may rely on {@code local}. */
  boolean isConfirmable(DurableCopy local) {
    return pins.isComplete(local)
        && peers.links().getState(context.getSelfId()).catchUp() != CatchUpState.PENDING;
  }

  void onAnswer(Peer sender, SubscriptionFrame.CursorAnswer answer) {
    Map<Long, Long> confirmations = confirmationsByName.get(answer.name());
    if (confirmations != null && answer.complete()) {
      confirmations.put(sender.getId(), sender.getIncarnation());
    } else if (confirmations != null) {
      confirmations.remove(sender.getId());
    }
  }

  private void requestConfirmations(DurableCopy copy) {
    List<Long> holders =
        placement.listCompleteHolders(copy).stream().filter(this::mayLackRecordsOf).toList();
    if (holders.isEmpty() || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      confirmationsByName.remove(copy.name());
      return;
    }
    confirmationsByName.computeIfAbsent(copy.name(), _ -> new HashMap<>());
    for (long holder : holders) {
      Peer peer =
          peers.isInView(holder) ? peers.links().require(holder) : peers.links().find(holder);
      if (peer != null && peer.isLive()) {
        peer.send(new SubscriptionFrame.CursorQuery(Ids.NONE, copy, false));
      }
    }
  }

  /** A server that is full or behind does not deliver the record of a copy's gap. */
  private boolean mayLackRecordsOf(long server) {
    return !space.hasFreeSpace() || !peers.isInView(server);
  }

  private boolean isConfirmed(String name, long server) {
    Peer peer = peers.links().find(server);
    Long incarnation = confirmationsByName.getOrDefault(name, Map.of()).get(server);
    return !mayLackRecordsOf(server)
        || (peer != null && incarnation != null && incarnation == peer.getIncarnation());
  }

  /** Returns a frontier up to which {@code copy} matches nothing after its cursor. */
  Frontier computeProgress(DurableCopy copy) {
    return shared.listSameGeneration(copy).stream()
        .filter(other -> streams.implies(copy.cursor(), other.cursor()))
        .map(other -> shared.getProgress(other.id()))
        .reduce(Frontier.EMPTY, Frontier::join);
  }

  Optional<String> describeSoleCopy(List<Long> leavingServers) {
    return streamSoleCopies(leavingServers)
        .findFirst()
        .map(
            copy ->
                "no other available server has the unacknowledged messages of "
                    + formatPinName(copy.name())
                    + "; let its app catch up, or delete it");
  }

  /**
   * Returns servers that together have the unacknowledged messages that this one lacks, each with
   * the first subscription for which it is needed.
   */
  Map<Long, String> selectBackupHolders() {
    Map<Long, String> namesByHolder = new LinkedHashMap<>();
    for (String name : shared.getNames()) {
      DurableCopy local = pins.findCopy(name);
      List<DurableCopy> copies = shared.listUndeleted(name);
      if (copies.isEmpty()
          || (local != null && pins.isComplete(local))
          || copies.stream().anyMatch(this::isAfterFloor)) {
        continue;
      }
      List<Long> holders = placement.listCompleteHolders(copies.getFirst());
      if (!holders.isEmpty() && holders.stream().noneMatch(namesByHolder::containsKey)) {
        namesByHolder.put(Collections.min(holders), name);
      }
    }
    return namesByHolder;
  }

  /** Returns whether this server's history has all that {@code copy} needs. */
  boolean isAfterFloor(DurableCopy copy) {
    return streams.implies(copy.cursor().join(computeProgress(copy)), pins.getFloor());
  }

  /** A leaving server offers the copies that only it has to its neighbours in turn. */
  void handOverCopies() {
    Links links = peers.links();
    if (!links.isLeaving(context.getSelfId())
        || context.getAge(handedOverAtMicros) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    handedOverAtMicros = context.getNow();
    List<Peer> candidates =
        links.getLivePeers().stream().filter(peer -> !links.isLeaving(peer.getId())).toList();
    List<Peer> local = candidates.stream().filter(Peer::isLocal).toList();
    // A site peer is asked first, and then every other time.
    List<Peer> asked = (local.isEmpty() || handOverCount % 2 == 1) ? candidates : local;
    for (DurableCopy copy :
        asked.isEmpty() ? List.<DurableCopy>of() : streamSoleCopies(List.of()).toList()) {
      asked
          .get(Math.floorMod(copy.id() + handOverCount / 2, asked.size()))
          .send(new SubscriptionFrame.CursorQuery(Ids.NONE, copy, true));
    }
    handOverCount++;
  }

  private Stream<DurableCopy> streamSoleCopies(List<Long> leavingServers) {
    return pins.listCopies().stream()
        .filter(DurableCopy::isConfirmed)
        .filter(
            copy ->
                placement.listCompleteHolders(copy).stream()
                        .noneMatch(
                            server ->
                                !leavingServers.contains(server)
                                    && isAvailable(server)
                                    && isConfirmed(copy.name(), server))
                    && pins.isComplete(copy));
  }

  /**
   * A server whose disk was empty may not have published its gaps yet. Only a link shows whether a
   * server is leaving, so one that is leaving itself opens it.
   */
  private boolean isAvailable(long server) {
    boolean leaving = peers.links().isLeaving(context.getSelfId());
    Peer peer = leaving ? peers.links().require(server) : peers.links().find(server);
    if (peer == null || !peer.isLive()) {
      return !leaving && peers.isInView(server);
    }
    return !peers.links().isLeaving(server) && peer.getState().catchUp() != CatchUpState.PENDING;
  }
}
