package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.services.session.SessionUpdate.State;
import io.meridel.wire.Frontier;

/**
 * Ends the sessions that have had no connection for their expiry interval. Only a quorum's answers
 * show that a session has not continued elsewhere, so no other server's clock or view ends it.
 */
final class SessionExpiry {
  private final SessionTable table;
  private final QuorumRounds rounds;
  private final LocalLeases leases;
  private final SessionWriter writer;

  SessionExpiry(SessionTable table, QuorumRounds rounds, LocalLeases leases, SessionWriter writer) {
    this.table = table;
    this.rounds = rounds;
    this.leases = leases;
    this.writer = writer;
  }

  void tick() {
    for (State state : table.pollExpired()) {
      rounds.confirm(
          state.quorums(),
          Frontier.EMPTY,
          () -> !isLatest(state),
          confirmed -> {
            if (confirmed && !leases.isWriting(state.key())) {
              writer.add(SessionWriter.SERVER_ACCOUNT, state.markEnded(0), _ -> {});
            } else {
              table.postponeExpiry(state.key(), 10 * Context.SECOND);
            }
          });
    }
  }

  private boolean isLatest(State state) {
    State latest = table.find(state.key());
    return latest != null && State.PRECEDENCE.compare(latest, state) == 0;
  }
}
