package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.createCatchingUpError;
import static io.meridel.services.admin.DurableErrors.createDeletedError;
import static io.meridel.services.admin.DurableErrors.createEarlierStartError;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.Attachments.Attached;
import io.meridel.services.durable.CopyReplicator;
import io.meridel.services.durable.DurableLimits;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.FilterQuota;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Stores, advances and removes this server's copies. */
final class LocalCopies {

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final DurablePins pins;
  private final SharedCopies shared;
  private final Tombstones tombstones;
  private final DurableLimits limits;
  private final FilterQuota filterQuota;
  private final DurableRanges ranges;
  private final CopyStarts starts;
  private final CopyReplicator replicator;
  private final CursorExchange exchange;
  private final CopyCoverage coverage;
  private final Attachments attachments;

  /**
   * The copies with a cursor from another server, for which the journal has no record of their own.
   */
  private final Set<String> unloggedNames = new HashSet<>();

  /** The copies that must ask the servers of the others for their cursors. */
  private final Set<String> staleNames = new LinkedHashSet<>();

  /** The copies that exceeded their limits at a cursor that has since proved to be out of date. */
  private final Set<String> revivedNames = new LinkedHashSet<>();

  /** The copies without filters whose subscriptions may have got some. */
  private final Set<String> unfilteredNames = new LinkedHashSet<>();

  /** The copies of which a neighbour has said, since the start, that they are not deleted. */
  private final Set<String> confirmedNames = new HashSet<>();

  private Consumer<String> removalListener = _ -> {};

  LocalCopies(DurableParts parts, Attachments attachments) {
    context = parts.context;
    journal = parts.journal;
    streams = parts.streams;
    pins = parts.pins;
    shared = parts.shared;
    tombstones = parts.tombstones;
    limits = parts.limits;
    filterQuota = parts.filterQuota;
    ranges = parts.ranges;
    starts = parts.starts;
    replicator = parts.replicator;
    exchange = parts.exchange;
    coverage = parts.coverage;
    this.attachments = attachments;
  }

  /** {@code listener} gets the name of each removed copy, before its attachment ends. */
  void setRemovalListener(Consumer<String> listener) {
    removalListener = listener;
  }

  /** Returns whether this server has delivered the record of a copy of its own. */
  boolean isPublished(String name) {
    return shared.listUndeleted(name).stream()
        .anyMatch(copy -> copy.server() == context.getSelfId());
  }

  /** Adds {@code range} to {@code copy}, which must cover what that has skipped. */
  void storeAcknowledgement(DurableCopy copy, DurableRange range) {
    DurableCopy advanced = extendCopy(copy, range);
    if (unloggedNames.remove(copy.name()) || !advanced.equals(copy)) {
      journal.append(pins.putCopy(advanced));
      replicator.markAdvanced(copy.name());
    }
  }

  boolean canAcknowledge(Frontier cursor) {
    return streams.covers(StreamState::getKnown, cursor);
  }

  Optional<DurableCopy> findLocalCopy(String name, List<Long> ids) {
    return Optional.ofNullable(pins.findCopy(name)).filter(copy -> ids.contains(copy.id()));
  }

  Stream<DurableCopy> streamCopies(String name) {
    return Stream.concat(
        Stream.ofNullable(pins.findCopy(name)), shared.listUndeleted(name).stream());
  }

  boolean isKnown(String name, DurableIdentity identity) {
    return streamCopies(name).anyMatch(copy -> copy.getIdentity().equals(identity))
        || tombstones.listOpenGenerations(name, identity.owner()).contains(identity.generation());
  }

  DurableCopy storeChange(DurableCopy changed) {
    DurableCopy copy = limits.applyLimit(changed);
    filterQuota.addCopy(copy);
    journal.append(pins.putCopy(copy, coverage.computeProgress(copy)));
    replicator.markChanged(copy.name());
    return copy;
  }

  /** Continues from the cursor that {@code others} permit. */
  DurableCopy inheritCopy(List<DurableCopy> others) {
    DurableCopy template =
        Collections.min(
            others,
            Comparator.comparing(DurableCopy::limitExceeded)
                .thenComparing(copy -> copy.server() != context.getSelfId()));
    List<DurableCopy> copies = others.stream().filter(template::isSameGeneration).toList();
    DurableCopy merged = starts.mergeCursors(template, copies);
    // A restored copy keeps its id, which the later records of its former disk name. The published
    // progress of that id holds only from its cursor on.
    long id =
        copies.stream()
            .filter(copy -> copy.server() == context.getSelfId())
            .filter(copy -> streams.implies(merged.cursor(), copy.cursor()))
            .mapToLong(DurableCopy::id)
            .findFirst()
            .orElseGet(context::generateId);
    return storeNewCopy(id, merged);
  }

  void removeLocalCopy(String name) {
    DurableCopy local = pins.findCopy(name);
    if (local != null) {
      shared.markDeleted(local.id());
    }
    pins.removeCopy(name);
    removalListener.accept(name);
    unloggedNames.remove(name);
    replicator.markChanged(name);
    confirmedNames.remove(name);
    starts.removeAnswers(name);
    releaseFilters(name);
    Attached attached = attachments.findAttached(name);
    boolean mayRetry = attached != null && attached.isFirst() && !attached.confirmed();
    attachments.endAttachment(
        name, mayRetry ? createCatchingUpError(name) : createDeletedError(name));
  }

  void releaseFilters(String name) {
    if (pins.findCopy(name) == null && shared.getCopies(name).isEmpty()) {
      filterQuota.removeName(name);
    }
  }

  /**
   * A record of another generation may precede its own deletion in a backlog, so only its server's
   * answer is followed.
   */
  void followCopy(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local == null || copy.limitExceeded() || shared.isDeleted(copy.id())) {
      return;
    }
    if (copy.isSameGeneration(local)) {
      followRange(local, copy.getRange());
    } else if (copy.isSameSubscription(local)) {
      staleNames.add(copy.name());
    }
  }

  void followRange(DurableCopy local, DurableRange range) {
    if (range.skipped().covers(range.cursor())
        || !ranges.covers(local.getRange(), range.skipped())) {
      return;
    }
    DurableCopy extended = extendCopy(local, range);
    if (extended.getRange().equals(local.getRange())) {
      return;
    }
    if (local.limitExceeded() && !extended.cursor().equals(local.cursor())) {
      revivedNames.add(local.name());
    }
    if (!extended.skipped().equals(local.skipped())) {
      replicator.markAdvanced(local.name());
    }
    unloggedNames.add(local.name());
    pins.putCopy(extended);
  }

  DurableCopy extendCopy(DurableCopy local, DurableRange range) {
    return local.withRange(
        ranges.extend(local.getRange(), range),
        ranges.covers(range, local.skipped()) ? CursorOrigin.ACKNOWLEDGEMENT : local.origin());
  }

  /**
   * A subscription that was created twice continues from the cursor that both creations permit. A
   * cursor never moves back, so the copy with the later start is replaced. If this server's history
   * lacks that cursor, the copy keeps its messages, and the result has the cursor. A client whose
   * start it does not cover is ended.
   */
  Optional<DurableCopy> rewindCopy(DurableCopy local) {
    if (!local.isConfirmed()) {
      adoptConfirmedStart(local);
      return Optional.empty();
    }
    Optional<DurableCopy> earlier =
        local.limitExceeded() ? Optional.empty() : starts.findEarlierCursor(local);
    if (earlier.isEmpty()) {
      return earlier;
    }
    Attached attached = attachments.findAttached(local.name());
    if (attached != null
        && attached.confirmed()
        && !ranges.covers(earlier.get().getRange(), attached.resumption().skipped())) {
      attachments.endAttachment(local.name(), createEarlierStartError(local.name()));
    }
    if (!coverage.isAfterFloor(earlier.get())) {
      return earlier;
    }
    storeNewCopy(context.generateId(), earlier.get());
    return Optional.empty();
  }

  /** A copy of release 0.1.0 takes the filters that another copy has got from the client. */
  void adoptFilters() {
    for (String name : unfilteredNames) {
      DurableCopy local = pins.findCopy(name);
      if (local != null && local.filters().isEmpty()) {
        shared.listSameGeneration(local).stream()
            .filter(copy -> !copy.filters().isEmpty())
            .findFirst()
            .ifPresent(copy -> storeChange(local.withFilters(copy.filters())));
      }
    }
    unfilteredNames.clear();
  }

  void reviveCopies() {
    for (String name : revivedNames) {
      DurableCopy copy = pins.findCopy(name);
      if (copy != null && copy.limitExceeded()) {
        storeChange(copy.withLimit(copy.limitBytes(), false));
      }
    }
    revivedNames.clear();
  }

  /** A gap may close by a cursor that another server has not published. */
  void onCompletenessChanged(String name) {
    replicator.markChanged(name);
    staleNames.add(name);
  }

  void fetchStaleCursors() {
    staleNames.forEach(name -> exchange.fetchCursors(name, () -> {}));
    staleNames.clear();
  }

  /**
   * Returns whether the journal lacks the cursor of {@code name}, which the caller then appends.
   */
  boolean clearUnlogged(String name) {
    return unloggedNames.remove(name);
  }

  void scheduleRevival(String name) {
    revivedNames.add(name);
  }

  void cancelRevival(String name) {
    revivedNames.remove(name);
  }

  void markUnfiltered(String name) {
    unfilteredNames.add(name);
  }

  void markConfirmedByPeer(String name) {
    confirmedNames.add(name);
  }

  boolean isConfirmedByPeer(String name) {
    return confirmedNames.contains(name);
  }

  private DurableCopy storeNewCopy(long id, DurableCopy template) {
    return storeChange(
        new DurableCopy(
            id,
            context.getSelfId(),
            template.name(),
            template.owner(),
            template.generation(),
            template.filters(),
            template.skipped(),
            streams.compactFully(template.cursor()),
            template.origin(),
            template.limitBytes(),
            template.limitExceeded()));
  }

  /** A creation whose client has left before the answer yields to any other. */
  private void adoptConfirmedStart(DurableCopy local) {
    List<DurableCopy> confirmed = starts.listConfirmed(local);
    if (!confirmed.isEmpty()) {
      DurableCopy merged = starts.mergeCursors(local, confirmed);
      boolean advances = streams.implies(merged.cursor(), local.cursor());
      storeNewCopy(advances ? local.id() : context.generateId(), merged);
    }
  }
}
