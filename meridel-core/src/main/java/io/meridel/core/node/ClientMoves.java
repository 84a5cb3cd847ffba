package io.meridel.core.node;

import io.meridel.protocol.membership.ClientPlacement;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advises and accepts the moves of clients. {@link ClientPlacement} compares the servers' health. A
 * subscriber that its server cannot serve may also move to an unhealthy one, since it would
 * otherwise stay until that has trimmed its cursor.
 */
record ClientMoves(NodeAssembly parts) {
  /** See {@link Node#findMoveReason}. */
  @Nullable String findMoveReason() {
    return parts.leases.isStalled() && parts.control.placement.isBlocked()
        ? "a slow subscriber has filled the log of the server"
        : parts.control.placement.findMoveReason();
  }

  /** See {@link Node#acceptMove}. */
  boolean acceptMove(String server, List<Frontier> cursors, boolean waiting) {
    Frontier floor = parts.retention.pins.getFloor();
    boolean accepted =
        (waiting ? canEndWait(server, cursors) : canTakeClientOf(server))
            && !parts.retention.adoption.isPending()
            && cursors.stream().allMatch(cursor -> parts.streams.implies(cursor, floor));
    if (accepted) {
      cursors.forEach(parts.leases.getMoveLeases()::startMove);
    }
    return accepted;
  }

  private boolean canEndWait(String server, List<Frontier> cursors) {
    return parts.control.placement.isSitePeer(server)
        && cursors.stream()
            .allMatch(cursor -> parts.streams.covers(StreamState::getDelivered, cursor));
  }

  /** A stalled server has no space for sends either, so its clients lose nothing at a full one. */
  private boolean canTakeClientOf(String server) {
    RefusalReason refusal = parts.admission.findSendBlockReason();
    return parts.leases.getMoveLeases().isStalled(Ids.hashName(server))
        ? (refusal == null || refusal == RefusalReason.BUDGET_FULL) && !parts.leases.isStalled()
        : refusal == null && parts.control.placement.canTakeClientOf(server);
  }
}
