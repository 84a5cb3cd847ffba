package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.createLimitError;
import static io.meridel.services.admin.DurableSubscriptions.MAX_NAME_CHARACTERS;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.DurableSubscriptions.Caller;
import io.meridel.services.admin.DurableSubscriptions.Request;
import io.meridel.services.admin.DurableSubscriptions.Resumption;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.FilterQuota;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.List;

/** Creates the copy that a request needs at this server. */
final class CopyCreator {

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final DurablePins pins;
  private final LogSpace space;
  private final Tombstones tombstones;
  private final FilterQuota filterQuota;
  private final CopyPlacement placement;
  private final Attachments attachments;
  private final LocalCopies localCopies;
  private final RequestChecks checks;

  CopyCreator(
      DurableParts parts, Attachments attachments, LocalCopies localCopies, RequestChecks checks) {
    context = parts.context;
    journal = parts.journal;
    streams = parts.streams;
    pins = parts.pins;
    space = parts.space;
    tombstones = parts.tombstones;
    filterQuota = parts.filterQuota;
    placement = parts.placement;
    this.attachments = attachments;
    this.localCopies = localCopies;
    this.checks = checks;
  }

  DurableCopy requireLocalCopy(List<DurableCopy> known) {
    if (known.stream().allMatch(DurableCopy::limitExceeded)) {
      List<Long> holders = placement.listCompleteHolders(known.getFirst());
      throw holders.isEmpty()
          ? createLimitError(known.getFirst())
          : attachments.createRedirection(known.getFirst().name(), holders);
    }
    DurableCopy local = pins.findCopy(known.getFirst().name());
    if (local != null) {
      return local;
    }
    checks.checkCopyCount();
    return localCopies.inheritCopy(known);
  }

  DurableCopy createCopy(String name, Caller caller, Request request) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_CHARACTERS
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new AdminException(
          ErrorCode.INVALID_REQUEST,
          "a durable name must have 1 to "
              + MAX_NAME_CHARACTERS
              + " characters and no control character");
    }
    if (!caller.mayCreate()) {
      throw new AdminException(
          ErrorCode.NOT_AUTHORIZED,
          "user "
              + caller.user()
              + " has no permission to create durable subscriptions; see meridel user add --durable");
    }
    checks.checkMember(ErrorCode.UNAVAILABLE);
    if (!filterQuota.hasSpace(request.filters())) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "the large filters of all durable subscriptions would exceed the limit of "
              + FilterQuota.MAX_BYTES
              + " bytes of memory");
    }
    long logBytes = filterQuota.estimateLogBytes(name, request.filters());
    long unpinnedBytes = context.getLog().getBudgetBytes() - space.getPinnedBytes();
    if (logBytes > unpinnedBytes) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "the records of all durable subscriptions can take "
              + logBytes
              + " bytes of the log, which has "
              + unpinnedBytes
              + " unpinned bytes; see log.pinnedBy in the status, or raise logBudget");
    }
    checks.checkCopyCount();
    Frontier cursor =
        switch (request.start()) {
          case Subscription.Start.Earliest _ -> pins.getFloor();
          case Subscription.Start.Latest _ -> journal.getDurableHead().delivered();
          case Subscription.Start.After after -> compactCursor(after.cursor());
        };
    boolean afterGap = request.start().isGap(cursor);
    if (afterGap && !request.acceptsGap()) {
      throw new AdminException(ErrorCode.CURSOR_TRIMMED, Subscription.Start.GAP_MESSAGE);
    }
    CursorOrigin origin = CursorOrigin.START;
    if (afterGap || request.start() instanceof Subscription.Start.Latest) {
      checks.checkDelivering(name);
      origin = afterGap ? CursorOrigin.UNCONFIRMED_GAP : CursorOrigin.UNCONFIRMED_START;
    }
    Frontier skipped = cursor;
    Resumption resumption = request.resumption();
    if (resumption != null && resumption.acknowledged()) {
      skipped = resumption.skipped();
      origin = skipped.covers(cursor) ? origin : CursorOrigin.ACKNOWLEDGEMENT;
    }
    DurableIdentity identity = request.getIdentity();
    if (identity == null) {
      List<Long> generations = tombstones.listOpenGenerations(name, caller.user());
      identity =
          new DurableIdentity(
              caller.user(), generations.isEmpty() ? context.generateId() : generations.getFirst());
    }
    return localCopies.storeChange(
        new DurableCopy(
            context.generateId(),
            context.getSelfId(),
            name,
            identity.owner(),
            identity.generation(),
            request.filters(),
            skipped,
            cursor,
            origin,
            caller.limitBytes(),
            false));
  }

  private Frontier compactCursor(Frontier cursor) {
    Frontier compact = streams.compact(cursor);
    RequestChecks.checkCursorSize(compact);
    return compact;
  }
}
