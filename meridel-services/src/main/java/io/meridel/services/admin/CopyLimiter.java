package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.createLimitError;

import io.meridel.protocol.runtime.Context;
import io.meridel.services.admin.Attachments.Attached;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.CatchUpState;
import java.util.Objects;

/** Ends a copy at its limit, and suspends one that keeps an empty disk from catching up. */
final class CopyLimiter {

  private final Context context;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final CopyPlacement placement;
  private final CursorExchange exchange;
  private final Attachments attachments;
  private final LocalCopies localCopies;

  /** Whether a catch-up from an empty disk, which suspends copies, has run since the start. */
  private boolean maySuspendCopies;

  CopyLimiter(DurableParts parts, Attachments attachments, LocalCopies localCopies) {
    context = parts.context;
    pins = parts.pins;
    space = parts.space;
    peers = parts.peers;
    placement = parts.placement;
    exchange = parts.exchange;
    this.attachments = attachments;
    this.localCopies = localCopies;
  }

  /**
   * The cursor of a copy without a client may be out of date, so its server asks the others first.
   * A client that has moved here names its own.
   */
  void onLimitExceeded(DurableCopy copy) {
    Attached attached = attachments.findAttached(copy.name());
    if (attached != null) {
      Frontier cursor = attached.acknowledgedCursor();
      if (localCopies.canAcknowledge(cursor)) {
        localCopies.followRange(copy, new DurableRange(attached.resumption().skipped(), cursor));
      }
      if (copy.equals(pins.findCopy(copy.name()))) {
        endAtLimit(copy);
      }
      return;
    }
    exchange.fetchCursors(
        copy.name(),
        () -> {
          if (copy.equals(pins.findCopy(copy.name()))) {
            endAtLimit(copy);
          }
        });
  }

  /**
   * A server whose disk was empty must catch up to restore its custody. A copy that fills its log
   * meanwhile keeps nothing until then, if another server has the messages, and so becomes
   * incomplete.
   */
  void suspendRestoredCopies() {
    boolean pending = peers.links().getState(context.getSelfId()).catchUp() == CatchUpState.PENDING;
    maySuspendCopies |= pending;
    if (peers.isReady() && maySuspendCopies) {
      // A suspended copy is stored like one that has exceeded its limit.
      maySuspendCopies = false;
      pins.listCopies().stream()
          .filter(copy -> copy.limitExceeded() && !placement.listCompleteHolders(copy).isEmpty())
          .forEach(copy -> localCopies.scheduleRevival(copy.name()));
    } else if (pending && !peers.isReady() && !space.hasFreeSpace()) {
      for (String name : pins.listLimitingNames()) {
        DurableCopy copy = Objects.requireNonNull(pins.findCopy(name));
        if (attachments.findAttached(name) == null
            && !placement.listCompleteHolders(copy).isEmpty()) {
          localCopies.storeChange(copy.withLimit(copy.limitBytes(), true));
        }
      }
    }
  }

  private void endAtLimit(DurableCopy copy) {
    AdminException error =
        createLimitError(localCopies.storeChange(copy.withLimit(copy.limitBytes(), true)));
    context.logWarning(String.valueOf(error.getMessage()));
    attachments.endAttachment(copy.name(), error);
  }
}
