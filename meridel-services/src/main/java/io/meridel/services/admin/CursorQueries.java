package io.meridel.services.admin;

import io.meridel.protocol.Rule;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.DurableLimits;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Answers other servers' queries about a copy, and applies their answers. */
final class CursorQueries {
  private static final int MAX_CONFIRMATIONS_PER_QUERY = 64;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final SyncQueue syncQueue;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final SharedCopies shared;
  private final Tombstones tombstones;
  private final DurableLimits limits;
  private final DurableRanges ranges;
  private final CopyStarts starts;
  private final CursorExchange exchange;
  private final CopyCoverage coverage;
  private final Attachments attachments;
  private final LocalCopies localCopies;
  private final CopyTakeovers takeovers;
  private final DurableRecords records;
  private final AttachmentArbiter arbiter;
  private long queriedAtMicros;

  CursorQueries(
      DurableParts parts,
      Attachments attachments,
      LocalCopies localCopies,
      CopyTakeovers takeovers,
      DurableRecords records,
      AttachmentArbiter arbiter) {
    this.arbiter = arbiter;
    context = parts.context;
    journal = parts.journal;
    streams = parts.streams;
    syncQueue = parts.syncQueue;
    pins = parts.pins;
    space = parts.space;
    peers = parts.peers;
    shared = parts.shared;
    tombstones = parts.tombstones;
    limits = parts.limits;
    ranges = parts.ranges;
    starts = parts.starts;
    exchange = parts.exchange;
    coverage = parts.coverage;
    this.attachments = attachments;
    this.localCopies = localCopies;
    this.takeovers = takeovers;
    this.records = records;
  }

  void onQuery(Peer sender, SubscriptionFrame.CursorQuery query) {
    DurableCopy queried = query.copy();
    String name = queried.name();
    boolean deleted = shared.isDeleted(queried.id()) || tombstones.isDeleted(queried);
    if (query.handsOver() && !deleted) {
      takeovers.acceptHandOver(queried);
    }
    DurableCopy local = pins.findCopy(name);
    // Only the server of a copy can tell that another generation has not been deleted.
    boolean merges =
        local != null
            && local.isSameSubscription(queried)
            && peers.isReady()
            && localCopies.isKnown(name, queried.getIdentity());
    // The requester lacks the opening frontiers that a compact cursor relies on. A full one, whose
    // query has no id, may have that very cursor and be unable to receive them.
    List<DurableRange> otherRanges =
        DurableRanges.groupByStart(
                localCopies
                    .streamCopies(name)
                    .filter(copy -> copy.isConfirmed() && !copy.limitExceeded())
                    .filter(
                        copy -> copy.isSameGeneration(queried) || (merges && copy.equals(local)))
                    .map(DurableCopy::getRange))
            .stream()
            .filter(
                range ->
                    !range.skipped().equals(queried.skipped())
                        || !queried
                            .cursor()
                            .covers(
                                query.queryId() == Ids.NONE
                                    ? streams.expand(range.cursor())
                                    : range.cursor()))
            .map(range -> new DurableRange(range.skipped(), streams.expand(range.cursor())))
            .toList();
    boolean follows = !deleted && local != null && local.isSameGeneration(queried);
    // Other servers' acknowledgements go on while this log is full, so it keeps them in memory.
    boolean stores =
        follows
            && space.hasFreeSpace()
            && ranges.covers(Objects.requireNonNull(local).getRange(), queried.skipped());
    boolean sharesClients = follows || (merges && !deleted);
    if (sharesClients) {
      arbiter.onRemoteClient(name, query.client());
    }
    SubscriptionFrame.CursorAnswer answer =
        new SubscriptionFrame.CursorAnswer(
            query.queryId(),
            name,
            queried.id(),
            otherRanges,
            deleted,
            stores,
            local != null
                && local.isSameSubscription(queried)
                && ranges.covers(queried.getRange(), local.skipped())
                && coverage.isConfirmable(local),
            tombstones.findDeletion(name, queried.getIdentity()).stream().toList(),
            limits.findLimit(queried).stream().toList(),
            sharesClients ? arbiter.describeClient(name) : SubscriptionFrame.AttachedClient.NONE);
    if (follows) {
      localCopies.followCopy(queried);
    }
    if (stores) {
      if (localCopies.clearUnlogged(name)) {
        journal.append(pins.putCopy(Objects.requireNonNull(pins.findCopy(name))));
      }
      syncQueue.runWhenDurable(() -> sender.send(answer));
    } else {
      sender.send(answer);
    }
  }

  void onAnswer(Peer sender, SubscriptionFrame.CursorAnswer answer) {
    localCopies
        .findLocalCopy(answer.name(), List.of(answer.id()))
        .ifPresent(local -> applyAnswer(local, answer));
    coverage.onAnswer(sender, answer);
    exchange.onAnswer(sender.getId(), answer);
  }

  /** The record that advances or deletes a copy can follow more backlog than the copy lets in. */
  void queryPinningCursors() {
    if (space.hasFreeSpace()
        || context.getAge(queriedAtMicros) < Timing.RETRY_INTERVAL_MICROS
        || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      return;
    }
    queriedAtMicros = context.getNow();
    Set<String> names = new LinkedHashSet<>(pins.listLimitingNames());
    names.forEach(attachments::endCursorWait);
    if (!peers.isReady()) {
      pins.listCopies().stream()
          .map(DurableCopy::name)
          .filter(name -> !localCopies.isConfirmedByPeer(name))
          .limit(MAX_CONFIRMATIONS_PER_QUERY)
          .forEach(names::add);
    }
    for (String name : names) {
      SubscriptionFrame.CursorQuery query =
          new SubscriptionFrame.CursorQuery(
              Ids.NONE, Objects.requireNonNull(pins.findCopy(name)), false);
      peers.links().getLivePeers().forEach(peer -> peer.send(query));
    }
  }

  private void applyAnswer(DurableCopy local, SubscriptionFrame.CursorAnswer answer) {
    if (answer.deleted()) {
      answer.deletions().forEach(records::storeDeletion);
      records.deleteCopies(answer.name(), List.of());
      return;
    }
    localCopies.markConfirmedByPeer(local.name());
    arbiter.onRemoteClient(local.name(), answer.client());
    for (DurableRange range : answer.ranges()) {
      DurableCopy current = Objects.requireNonNull(pins.findCopy(local.name()));
      starts.addAnswer(current, range);
      localCopies.followRange(current, range);
    }
    answer.limits().stream()
        .filter(
            limit ->
                limits
                    .findLimit(local)
                    .filter(known -> known.version() >= limit.version())
                    .isEmpty())
        .forEach(records::storeLimit);
  }
}
