package io.meridel.services.admin;

import static io.meridel.services.admin.DurableSubscriptions.MAX_COPY_COUNT;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.CopyReplicator;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.SharedCopies;
import io.meridel.wire.ControlRecord.DurableCopy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

/** Creates a copy here for a subscription that has too few, or no complete one. */
final class CopyTakeovers {
  private static final int MAX_TAKEOVERS_PER_TICK = 64;

  private final Context context;
  private final Roster roster;
  private final DurablePins pins;
  private final Peers peers;
  private final SharedCopies shared;
  private final CopyReplicator replicator;
  private final CopyPlacement placement;
  private final CopyCoverage coverage;
  private final LocalCopies localCopies;
  private final CopyRescues rescues;

  /** The names that may lack a copy. */
  private final LinkedHashSet<String> orphanedNames = new LinkedHashSet<>();

  private Predicate<String> isOwnerRemoved = _ -> false;

  CopyTakeovers(DurableParts parts, LocalCopies localCopies) {
    context = parts.context;
    roster = parts.roster;
    pins = parts.pins;
    peers = parts.peers;
    shared = parts.shared;
    replicator = parts.replicator;
    placement = parts.placement;
    coverage = parts.coverage;
    this.localCopies = localCopies;
    rescues = new CopyRescues(parts.context, placement);
  }

  void noteIfOrphaned(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null && local.id() == copy.id()) {
      replicator.markAdvanced(copy.name());
    } else if (copy.server() == context.getSelfId()
        || !roster.contains(copy.server())
        || (local == null
            && (placement.needsCopy(copy.name()) || placement.lacksCompleteCopy(copy.name())))) {
      orphanedNames.add(copy.name());
    }
  }

  void acceptHandOver(DurableCopy copy) {
    if (pins.findCopy(copy.name()) == null
        && peers.isReady()
        && pins.getCopyCount() < MAX_COPY_COUNT
        && coverage.isAfterFloor(copy)) {
      localCopies.inheritCopy(List.of(copy));
    }
  }

  void tick() {
    for (int count = Math.min(orphanedNames.size(), MAX_TAKEOVERS_PER_TICK); count > 0; count--) {
      takeOverCopies(orphanedNames.removeFirst());
    }
    if (peers.isReady()) {
      rescues.runDueTurns(MAX_TAKEOVERS_PER_TICK, this::rescueCopy);
    }
  }

  void markOrphaned(String name) {
    orphanedNames.add(name);
  }

  /** No copy of an owner that {@code isRemoved} accepts is taken over. */
  void setRemovedOwners(Predicate<String> isRemoved) {
    isOwnerRemoved = isRemoved;
  }

  private void takeOverCopies(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    if (!peers.isReady()
        && copies.stream()
            .anyMatch(copy -> shared.isLegacy(copy) && copy.server() != context.getSelfId())) {
      orphanedNames.add(name);
      return;
    }
    if (pins.findCopy(name) != null || placement.isResponsibleFor(name)) {
      replicator.markChanged(name);
    }
    if (placement.needsCopy(name) && canInherit(copies)) {
      localCopies.inheritCopy(copies);
    } else {
      rescues.scheduleIfNeeded(name);
    }
  }

  private void rescueCopy(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    if (canInherit(copies) && copies.stream().anyMatch(coverage::isAfterFloor)) {
      localCopies.inheritCopy(copies);
    }
  }

  private boolean canInherit(List<DurableCopy> copies) {
    return pins.findCopy(copies.getFirst().name()) == null
        && pins.getCopyCount() < MAX_COPY_COUNT
        && !isOwnerRemoved.test(copies.getFirst().owner());
  }
}
