package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.checkLimit;
import static io.meridel.services.admin.DurableErrors.checkOwner;
import static io.meridel.services.admin.DurableErrors.createCatchingUpError;
import static io.meridel.services.admin.DurableErrors.createDeletedError;
import static io.meridel.services.admin.DurableSubscriptions.MAX_COPY_COUNT;
import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.admin.DurableSubscriptions.Caller;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the copies that a request means, or throws the {@link AdminException} that refuses it. */
final class RequestChecks {

  private final Context context;
  private final Roster roster;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final PauseCatchUp pauseCatchUp;
  private final Tombstones tombstones;
  private final LocalCopies localCopies;

  RequestChecks(DurableParts parts, LocalCopies localCopies) {
    context = parts.context;
    roster = parts.roster;
    pins = parts.pins;
    space = parts.space;
    peers = parts.peers;
    pauseCatchUp = parts.pauseCatchUp;
    tombstones = parts.tombstones;
    this.localCopies = localCopies;
  }

  boolean isCatchingUpAfterPause() {
    return pauseCatchUp.isPending() && space.hasFreeSpace();
  }

  /** Returns this server's copy alone, or else those of other servers. */
  List<DurableCopy> listKnownCopies(
      String name, Caller caller, @Nullable DurableIdentity identity) {
    if (identity != null) {
      checkIdentity(name, caller, identity);
    }
    List<DurableCopy> copies = listOwnedCopies(name, caller);
    DurableCopy local = pins.findCopy(name);
    if (local == null) {
      return copies;
    }
    if (!copies.contains(local)) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "server "
              + context.getSelf().name()
              + " has another user's "
              + formatPinName(name)
              + "; subscribe at one of "
              + roster.getSortedNames(
                  copies.stream().map(DurableCopy::server).distinct().toList()));
    }
    return List.of(local);
  }

  /** Both sides of a split can give one name to different users. Each then sees only its own. */
  List<DurableCopy> listOwnedCopies(String name, Caller caller) {
    List<DurableCopy> copies = localCopies.streamCopies(name).toList();
    List<DurableCopy> owned =
        copies.stream()
            .filter(copy -> caller.admin() || copy.owner().equals(caller.user()))
            .toList();
    if (owned.isEmpty() && !copies.isEmpty()) {
      checkOwner(name, copies.getFirst().owner(), caller);
    }
    return owned;
  }

  /** Generations that were created concurrently merge, so the local copy may have another. */
  void checkIdentity(String name, Caller caller, DurableIdentity identity) {
    checkOwner(name, identity.owner(), caller);
    if (tombstones.findDeletion(name, identity).isPresent()) {
      throw createDeletedError(name);
    }
    if (!localCopies.isKnown(name, identity)
        && localCopies.streamCopies(name).findAny().isPresent()) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "server "
              + context.getSelf().name()
              + " has another "
              + formatPinName(name)
              + ", and has not heard of this one's creation");
    }
  }

  /**
   * A server that is catching up may lack the records of the subscription's creation, of its other
   * copies or of its deletion. If a copy has filled its log, it cannot catch up until the app
   * acknowledges, so a neighbour's answer stands in for those records.
   */
  void checkReady(String name) {
    if (isCatchingUpAfterPause()
        || (!peers.isReady() && (space.hasFreeSpace() || !localCopies.isConfirmedByPeer(name)))) {
      throw createCatchingUpError(name);
    }
  }

  /** A full server delivers no record of a creation elsewhere, and its own start would be stale. */
  void checkDelivering(String name) {
    if (!space.hasFreeSpace()) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "this server's log is full, so it cannot tell whether "
              + formatPinName(name)
              + " exists");
    }
  }

  /** A retired server publishes nothing, so no other would learn of the change. */
  void checkMember(ErrorCode code) {
    if (roster.isRetired(context.getSelfId())) {
      throw new AdminException(code, context.getSelf().name() + " is retired; use another server");
    }
  }

  void checkCopyCount() {
    checkLimit("durable subscriptions on this server", pins.getCopyCount() + 1, MAX_COPY_COUNT);
  }

  static void checkCursorSize(Frontier cursor) {
    checkLimit("cursor entries", cursor.size(), ClientProtocol.MAX_TOKEN_ENTRIES);
  }
}
