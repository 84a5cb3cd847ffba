package io.meridel.services.admin;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.CopyReplicator;
import io.meridel.services.durable.DurableLimits;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.FilterQuota;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;

/** The state and the collaborators that the classes behind {@link DurableSubscriptions} share. */
final class DurableParts {
  final Context context;
  final Roster roster;
  final Journal journal;
  final StreamTable streams;
  final SyncQueue syncQueue;
  final DurablePins pins;
  final LogSpace space;
  final Peers peers;
  final PauseCatchUp pauseCatchUp;
  final SharedCopies shared = new SharedCopies();
  final Tombstones tombstones = new Tombstones();
  final DurableLimits limits = new DurableLimits();
  final FilterQuota filterQuota = new FilterQuota();
  final DurableRanges ranges;
  final CopyStarts starts;
  final CopyReplicator replicator;
  final CopyPlacement placement;
  final CursorExchange exchange;
  final CopyCoverage coverage;
  final DeletionWaits deletionWaits;
  final MatchFetcher fetcher;

  DurableParts(
      Context context,
      Roster roster,
      CursorLocator locator,
      SyncQueue syncQueue,
      DurablePins pins,
      LogSpace space,
      Peers peers,
      PauseCatchUp pauseCatchUp) {
    this.context = context;
    this.roster = roster;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.syncQueue = syncQueue;
    this.pins = pins;
    this.space = space;
    this.peers = peers;
    this.pauseCatchUp = pauseCatchUp;
    this.ranges = new DurableRanges(streams);
    this.starts = new CopyStarts(ranges, shared);
    this.replicator = new CopyReplicator(context, roster, pins, shared, ranges, peers);
    this.placement = new CopyPlacement(context.getSelfId(), roster, shared, ranges);
    this.deletionWaits = new DeletionWaits(context, journal, syncQueue, tombstones, peers);
    this.exchange = new CursorExchange(context, peers.links(), peers::isInView, pins, shared);
    this.coverage = new CopyCoverage(context, streams, pins, space, shared, placement, peers);
    this.fetcher = new MatchFetcher(this);
  }
}
