package io.meridel.services.admin;

import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.durable.CopyReplicator;
import io.meridel.services.durable.DurableLimits;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.FilterQuota;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableDeletion;
import io.meridel.wire.ControlRecord.DurableLimit;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Applies the control records and journal events of durable subscriptions, and stores deletions and
 * limits.
 */
final class DurableRecords {

  private final Context context;
  private final Roster roster;
  private final Journal journal;
  private final DurablePins pins;
  private final SharedCopies shared;
  private final Tombstones tombstones;
  private final DurableLimits limits;
  private final FilterQuota filterQuota;
  private final CopyStarts starts;
  private final CopyReplicator replicator;
  private final CopyPlacement placement;
  private final LocalCopies localCopies;
  private final CopyTakeovers takeovers;
  private final ConsumerGroups groups;
  private Predicate<String> isOwnerRemovedInLog = _ -> false;

  DurableRecords(
      DurableParts parts, LocalCopies localCopies, CopyTakeovers takeovers, ConsumerGroups groups) {
    this.groups = groups;
    context = parts.context;
    roster = parts.roster;
    journal = parts.journal;
    pins = parts.pins;
    shared = parts.shared;
    tombstones = parts.tombstones;
    limits = parts.limits;
    filterQuota = parts.filterQuota;
    starts = parts.starts;
    replicator = parts.replicator;
    placement = parts.placement;
    this.localCopies = localCopies;
    this.takeovers = takeovers;
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  void apply(ControlRecord record) {
    switch (record) {
      case ControlRecord.UnfilteredDurableCopy old -> {
        apply(old.upgradeFormat());
        shared.markLegacy(old.id());
      }
      case ControlRecord.PrefixDurableCopy old -> apply(old.upgradeFormat());
      case DurableCopy copy -> applyCopy(copy, true);
      case ControlRecord.IncompleteDurableCopy(DurableCopy copy) -> applyCopy(copy, false);
      case ControlRecord.DurableProgress progress -> shared.applyProgress(progress);
      case ControlRecord.DurableCopyRemoved(String name, long id) -> {
        // A successor removes a retired server's copy from the list, while a client may still use
        // it. If the retirement is void, the copy is listed again.
        if (!roster.wasRetired(context.getSelfId())) {
          localCopies
              .findLocalCopy(name, List.of(id))
              .ifPresent(_ -> localCopies.removeLocalCopy(name));
        } else {
          replicator.markChanged(name);
        }
        shared.removeCopy(name, id);
        localCopies.releaseFilters(name);
      }
      case ControlRecord.DeleteDurableCopies(String name, List<Long> ids) -> {
        localCopies.findLocalCopy(name, ids).ifPresent(_ -> localCopies.removeLocalCopy(name));
        for (DurableCopy copy : shared.getCopies(name).values()) {
          if (ids.contains(copy.id())) {
            shared.markDeleted(copy.id());
            takeovers.noteIfOrphaned(copy);
          }
        }
      }
      case ControlRecord.DurableTombstone old -> apply(old.upgradeFormat());
      case DurableDeletion deletion -> {
        tombstones.addDelivered(deletion);
        applyTombstones(deletion.name());
      }
      case DurableLimit limit -> {
        limits.addDelivered(limit);
        applyLimit(limit.name());
      }
      case ControlRecord.LimitDurableCopies(String name, List<Long> ids, long limitBytes) ->
          localCopies
              .findLocalCopy(name, ids)
              .ifPresent(
                  local ->
                      apply(
                          new DurableLimit(
                              name,
                              local.getIdentity(),
                              limitBytes,
                              limits.findLimit(local).map(DurableLimit::version).orElse(0L) + 1)));
      case ControlRecord.AddServer _,
          ControlRecord.RetireServer _,
          ControlRecord.RetireUnreachable _ -> {
        shared
            .streamCopies()
            .filter(copy -> shared.isLegacy(copy) && roster.isRetired(copy.server()))
            .toList()
            .forEach(copy -> shared.removeCopy(copy.name(), copy.id()));
        shared.getNames().forEach(takeovers::markOrphaned);
      }
      default -> {}
    }
  }

  /** Applies a journal record during recovery. Records of other kinds have no effect. */
  void replay(JournalRecord.Event event) {
    switch (event) {
      case JournalRecord.UnfilteredDurableStored old ->
          pins.replayCopy(
              new JournalRecord.DurableStored(
                  old.copy().upgradeFormat(), 0, 0, Frontier.EMPTY, false));
      case JournalRecord.PrefixDurableStored old -> replay(old.upgradeFormat());
      case JournalRecord.DurableStored stored -> {
        pins.replayCopy(stored);
        localCopies.cancelRevival(stored.copy().name());
      }
      case JournalRecord.DurableLimitStored(DurableLimit limit) -> {
        limits.addUndelivered(limit);
        applyLimit(limit.name());
      }
      case JournalRecord.PartitionCursorsStored stored -> groups.replayEvent(stored);
      case JournalRecord.SpillUnread unread -> pins.replaySpillUnread(unread);
      case JournalRecord.SpillChanged change -> pins.replaySpillChange(change);
      case JournalRecord.DurableTombstoneStored old ->
          replay(new JournalRecord.DurableDeletionStored(old.tombstone().upgradeFormat()));
      case JournalRecord.DurableDeletionStored(DurableDeletion deletion) -> {
        tombstones.addUndelivered(deletion);
        applyTombstones(deletion.name());
      }
      case JournalRecord.DurableDeleted deleted -> {
        localCopies.removeLocalCopy(deleted.name());
        deleted.remoteIds().forEach(shared::markDeleted);
      }
      default -> {}
    }
  }

  /** Returns the records from which {@link #apply} restores the shared list. */
  List<ControlRecord> listRecords() {
    return Stream.of(tombstones.listDelivered(), limits.listDelivered(), shared.listRecords())
        .<ControlRecord>flatMap(List::stream)
        .toList();
  }

  /** Returns the events from which {@link #replay} restores this server's own state. */
  List<JournalRecord.Event> listEvents() {
    List<JournalRecord.Event> events = new ArrayList<>(pins.listEvents());
    events.addAll(groups.listEvents());
    tombstones
        .listUndelivered()
        .forEach(deletion -> events.add(new JournalRecord.DurableDeletionStored(deletion)));
    limits
        .listUndelivered()
        .forEach(limit -> events.add(new JournalRecord.DurableLimitStored(limit)));
    return events;
  }

  /** Publishes again what a restart may have interrupted. */
  void completeRecovery() {
    pins.completeRecovery();
    tombstones.listUndelivered().forEach(replicator::publishCommand);
    limits.listUndelivered().forEach(replicator::publishCommand);
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
    shared.getNames().forEach(replicator::markChanged);
    shared.getNames().forEach(starts::scheduleCheck);
  }

  void clearShared() {
    shared.clearCopies();
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
  }

  void deleteRemovedOwners(Predicate<String> isRemoved, Predicate<String> isRemovedInLog) {
    takeovers.setRemovedOwners(isRemoved);
    isOwnerRemovedInLog = isRemovedInLog;
    shared.streamCopies().forEach(this::markIfOwnerRemoved);
    // An owner who was unknown may exist now.
    shared.getNames().stream().filter(placement::needsCopy).forEach(takeovers::markOrphaned);
    Map<String, Boolean> removedByOwner = new HashMap<>();
    pins.listCopies().stream()
        .filter(copy -> removedByOwner.computeIfAbsent(copy.owner(), isRemoved::test))
        .forEach(copy -> deleteCopies(copy.name(), List.of()));
  }

  void storeDeletion(DurableDeletion deletion) {
    JournalRecord.Event event = new JournalRecord.DurableDeletionStored(deletion);
    replay(event);
    journal.append(event);
    replicator.publishCommand(deletion);
  }

  void storeLimit(DurableLimit limit) {
    JournalRecord.Event event = new JournalRecord.DurableLimitStored(limit);
    replay(event);
    journal.append(event);
    replicator.publishCommand(limit);
  }

  void deleteCopies(String name, List<Long> ids) {
    JournalRecord.DurableDeleted event = new JournalRecord.DurableDeleted(name, ids);
    replay(event);
    journal.append(event);
    context.logInfo("deleted " + formatPinName(name));
  }

  private void applyLimit(String name) {
    limits.removeLimits(name, identity -> tombstones.findDeletion(name, identity).isPresent());
    DurableCopy local = pins.findCopy(name);
    if (local != null && !limits.applyLimit(local).equals(local)) {
      pins.putCopy(limits.applyLimit(local));
      replicator.markChanged(name);
    }
  }

  private void applyCopy(DurableCopy copy, boolean complete) {
    shared.putCopy(copy, complete);
    filterQuota.addCopy(copy);
    if (tombstones.isDeleted(copy)) {
      shared.markDeleted(copy.id());
    }
    markIfOwnerRemoved(copy);
    takeovers.noteIfOrphaned(copy);
    localCopies.followCopy(copy);
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null && local.filters().isEmpty()) {
      localCopies.markUnfiltered(copy.name());
    }
    if (local != null && !complete && copy.server() != context.getSelfId()) {
      // This copy's progress closes the other's gap, if nothing in it matches.
      pins.scanToHead();
      replicator.markProgressProvisional();
    }
    if (local != null && !(local.isConfirmed() && local.skipped().equals(copy.skipped()))) {
      starts.scheduleCheck(copy.name());
    }
  }

  private void markIfOwnerRemoved(DurableCopy copy) {
    if (!shared.isDeleted(copy.id()) && isOwnerRemovedInLog.test(copy.owner())) {
      shared.markDeleted(copy.id());
      takeovers.noteIfOrphaned(copy);
    }
  }

  private void applyTombstones(String name) {
    applyLimit(name);
    DurableCopy local = pins.findCopy(name);
    if (local != null && tombstones.isDeleted(local)) {
      localCopies.removeLocalCopy(name);
    }
    for (DurableCopy copy : shared.getCopies(name).values()) {
      if (tombstones.isDeleted(copy)) {
        shared.markDeleted(copy.id());
        takeovers.noteIfOrphaned(copy);
      }
    }
  }
}
