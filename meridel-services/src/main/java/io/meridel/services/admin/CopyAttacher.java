package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.checkLimit;
import static io.meridel.services.admin.DurableErrors.createCatchingUpError;
import static io.meridel.services.admin.DurableErrors.createEarlierStartError;
import static io.meridel.services.admin.DurableErrors.createMismatchError;
import static io.meridel.services.admin.DurableErrors.createRecreatedError;
import static io.meridel.services.admin.DurableErrors.createSkippedMessagesError;
import static io.meridel.services.admin.DurableErrors.createSupersededError;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.Attachments.Attached;
import io.meridel.services.admin.DurableSubscriptions.Attachment;
import io.meridel.services.admin.DurableSubscriptions.Caller;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.admin.DurableSubscriptions.Request;
import io.meridel.services.admin.DurableSubscriptions.Resumption;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.Epochs;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Attaches a client to a copy, and confirms that once the copy is durable and its cursor is
 * current.
 */
final class CopyAttacher {
  private static final int MAX_FILTER_CHARACTERS = 8192;

  private final Context context;
  private final StreamTable streams;
  private final SyncQueue syncQueue;
  private final DurablePins pins;
  private final Peers peers;
  private final LogSpace space;
  private final SharedCopies shared;
  private final Tombstones tombstones;
  private final DurableRanges ranges;
  private final CopyPlacement placement;
  private final CursorExchange exchange;
  private final CopyCoverage coverage;
  private final DeletionWaits deletionWaits;
  private final MatchFetcher fetcher;
  private final Attachments attachments;
  private final LocalCopies localCopies;
  private final RequestChecks checks;
  private final CopyCreator creator;

  CopyAttacher(
      DurableParts parts,
      Attachments attachments,
      LocalCopies localCopies,
      RequestChecks checks,
      CopyCreator creator) {
    context = parts.context;
    streams = parts.streams;
    syncQueue = parts.syncQueue;
    pins = parts.pins;
    peers = parts.peers;
    space = parts.space;
    shared = parts.shared;
    tombstones = parts.tombstones;
    ranges = parts.ranges;
    placement = parts.placement;
    exchange = parts.exchange;
    coverage = parts.coverage;
    deletionWaits = parts.deletionWaits;
    fetcher = parts.fetcher;
    this.attachments = attachments;
    this.localCopies = localCopies;
    this.checks = checks;
    this.creator = creator;
  }

  /** {@code onAccepted} runs unless this throws, and before any callback of the attachment. */
  Resumption attach(
      String name, Caller caller, Request request, Attachment attachment, Runnable onAccepted) {
    if (request.resumption() == null && checks.isCatchingUpAfterPause()) {
      throw createCatchingUpError(name);
    }
    List<DurableCopy> known = checks.listKnownCopies(name, caller, request.getIdentity());
    boolean hasCursor = request.hasReadCursor();
    if (known.isEmpty() || !hasCursor) {
      checks.checkReady(name);
    }
    List<DurableCopy> matching =
        known.stream().filter(copy -> copy.acceptsFilters(request.filters())).toList();
    if (matching.isEmpty() && !known.isEmpty()) {
      checks.checkReady(name);
      throw createMismatchError(known.getFirst(), request.filters());
    }
    checkLimit(
        "characters in the filters of a durable subscription",
        request.filters().stream().mapToInt(String::length).sum(),
        MAX_FILTER_CHARACTERS);
    checkHistory(matching, request.readCursor());
    // A client that names its position must not confirm the start of an abandoned creation.
    boolean creates =
        known.isEmpty() || (hasCursor && known.stream().noneMatch(DurableCopy::isConfirmed));
    DurableCopy copy =
        creates ? creator.createCopy(name, caller, request) : creator.requireLocalCopy(matching);
    if (request.mayResume()
        && request.start() instanceof Subscription.Start.After after
        && !known.isEmpty()
        && tombstones.isNameReused(copy)
        && !copy.isAcknowledged()
        && !streams.implies(copy.cursor(), after.cursor())) {
      throw createRecreatedError(name);
    }
    if (copy.filters().isEmpty()) {
      localCopies.storeChange(copy.withFilters(request.filters()));
    }
    Attached previous = attachments.findAttached(name);
    long minNumber = previous == null ? 0 : previous.resumption().attachmentNumber();
    Resumption resumption = request.resumption();
    long number =
        resumption == null || request.isPartitioned()
            ? Epochs.generateAbove(minNumber, context)
            : resumption.attachmentNumber();
    if (number < minNumber) {
      throw createSupersededError(name);
    }
    Resumption next =
        new Resumption(copy.getIdentity(), number, request.selectSkipped(copy), false);
    // The members of a consumer group share one attachment, which stays confirmed.
    if (!attachments.isAttached(name, attachment)) {
      attachments.endAttachment(name, createSupersededError(name));
      attachments.putAttached(
          name,
          new Attached(
              attachment,
              next,
              request.isFirst(),
              hasCursor,
              request.getAcknowledgedCursor(),
              null));
    }
    onAccepted.run();
    Runnable exchangeCursors = () -> exchangeCursors(name, request, attachment);
    if (known.isEmpty() && !copy.isConfirmed()) {
      deletionWaits.addCreationWait(
          () -> !shared.listSameGeneration(copy).isEmpty(), exchangeCursors);
    } else if (request.isFirst() && !request.isPartitioned() && mayMissNewCopy(name)) {
      deletionWaits.addCreationWait(() -> localCopies.isPublished(name), exchangeCursors);
    } else {
      exchangeCursors.run();
    }
    return next;
  }

  /**
   * Two servers that create their copies together do not know each other. Each therefore waits
   * until the view has delivered its own record, and then at least one knows the other's.
   */
  private boolean mayMissNewCopy(String name) {
    return !localCopies.isPublished(name)
        && peers.listViewMembers().size() > 1
        && peers.isReady()
        && space.hasFreeSpace();
  }

  /** The exchange also ends older clients. It is repeated if it has raised this one's number. */
  private void exchangeCursors(String name, Request request, Attachment attachment) {
    if (!attachments.isAttached(name, attachment)) {
      return;
    }
    long number = attachments.getResumption(name).attachmentNumber();
    exchange.fetchCursors(
        name,
        () -> {
          if (request.isPartitioned()
              || (attachments.isAttached(name, attachment)
                  && attachments.getResumption(name).attachmentNumber() == number)) {
            syncQueue.runWhenDurable(() -> confirmAttachment(name, request, attachment));
          } else {
            exchangeCursors(name, request, attachment);
          }
        });
  }

  private void confirmAttachment(String name, Request request, Attachment attachment) {
    DurableCopy copy = pins.findCopy(name);
    if (copy == null || !attachments.isAttached(name, attachment)) {
      return;
    }
    if (mayBeDeleted(name, request)) {
      attachments.endAttachment(name, createCatchingUpError(name));
      return;
    }
    Optional<DurableCopy> earlier = localCopies.rewindCopy(copy);
    if (!attachments.isAttached(name, attachment)) {
      return;
    }
    if (!copy.isConfirmed() && copy.equals(pins.findCopy(name))) {
      boolean afterGap = copy.origin() == CursorOrigin.UNCONFIRMED_GAP;
      localCopies.storeChange(
          copy.withCursor(copy.cursor(), afterGap ? CursorOrigin.GAP : CursorOrigin.START));
    }
    if (!copy.equals(pins.findCopy(name))) {
      syncQueue.runWhenDurable(() -> confirmAttachment(name, request, attachment));
      return;
    }
    DurableCopy merged = earlier.orElse(copy);
    Frontier skipped = request.selectSkipped(copy);
    boolean skipsMessages =
        streams.canExpand(merged.cursor()) && !ranges.covers(merged.getRange(), skipped);
    if (skipsMessages
        && !request.hasReadCursor()
        && placement.listCompleteHolders(merged).isEmpty()
        && fetcher.canFetchMatches(name, merged.cursor())) {
      attachments.markConfirmed(name, merged.skipped(), merged.cursor());
      attachment.onAttached(merged.cursor(), merged.origin() == CursorOrigin.GAP);
      return;
    }
    AdminException refusal = skipsMessages ? findLaterStartRefusal(merged, request) : null;
    if (refusal != null) {
      attachments.endAttachment(name, refusal);
      return;
    }
    Frontier cursor = request.hasReadCursor() ? request.readCursor() : copy.cursor();
    attachments.markConfirmed(name, skipsMessages ? Frontier.EMPTY : skipped, cursor);
    pins.closeGap(name, coverage.computeProgress(copy));
    // An undelivered cursor may rely on opening frontiers that this server lacks.
    if (pins.hasMatchesAfter(name, cursor)
        || !streams.covers(StreamState::getDelivered, cursor)
        || !attachments.redirectClient(name, cursor)) {
      attachment.onAttached(copy.cursor(), skipsMessages || copy.origin() == CursorOrigin.GAP);
    }
  }

  /**
   * A server that is catching up may lack the deletion of its copy, until another server answers.
   * That matters only to a request that names no identity.
   */
  private boolean mayBeDeleted(String name, Request request) {
    return request.isFirst() && !peers.isReady() && !localCopies.isConfirmedByPeer(name);
  }

  /**
   * Returns null if the client accepts a gap between the cursor of {@code merged} and its start.
   */
  private @Nullable AdminException findLaterStartRefusal(DurableCopy merged, Request request) {
    if (request.hasReadCursor()) {
      return createEarlierStartError(merged.name());
    }
    List<Long> holders = placement.listCompleteHolders(merged);
    if (!holders.isEmpty()) {
      return attachments.createRedirection(merged.name(), holders);
    }
    return request.acceptsGap() ? null : createSkippedMessagesError(merged.name());
  }

  /** A server that could only redirect the client creates no copy, which would pin its log. */
  private void checkHistory(List<DurableCopy> known, Frontier readCursor) {
    if (known.isEmpty()
        || pins.findCopy(known.getFirst().name()) != null
        || known.stream().anyMatch(coverage::isAfterFloor)
        || !streams.covers(StreamState::getDelivered, readCursor)
        || streams.implies(readCursor, pins.getFloor())) {
      return;
    }
    List<Long> holders = placement.listCompleteHolders(known.getFirst());
    if (!holders.isEmpty()
        && (readCursor.isEmpty()
            || known.stream().anyMatch(copy -> streams.implies(readCursor, copy.cursor())))) {
      throw attachments.createRedirection(known.getFirst().name(), holders);
    }
  }
}
