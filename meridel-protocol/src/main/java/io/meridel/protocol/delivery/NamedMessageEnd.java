package io.meridel.protocol.delivery;

import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.Log;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import org.jspecify.annotations.Nullable;

/**
 * Finds that this server has delivered all named messages of earlier releases, so that their
 * digests and tombstones can be dropped. No server that answers a query stores a further one, so
 * the answers of the whole roster cover them all.
 */
public final class NamedMessageEnd {
  /** Each round reaches all servers, so this keeps the load of each server constant. */
  private static final long INTERVAL_PER_SERVER_MICROS = 250 * Context.MILLISECOND;

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final QueryRounds rounds;
  private QueryRounds.@Nullable Round round;
  private long requestedAtMicros;
  private boolean reached;

  public NamedMessageEnd(Context context, Roster roster, StreamTable streams, QueryRounds rounds) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.rounds = rounds;
  }

  public boolean isReached() {
    return reached;
  }

  public void tick() {
    if (reached
        || context.getAge(requestedAtMicros)
            < Timing.REQUEST_TIMEOUT_MICROS
                + INTERVAL_PER_SERVER_MICROS * roster.getMembers().size()) {
      return;
    }
    requestedAtMicros = context.getNow();
    Log log = context.getLog();
    Frontier answered = round == null ? null : round.findRosterFrontier();
    if (answered != null && streams.covers(StreamState::getDelivered, answered)) {
      log.setProducerMark(NamedIds.END_KEY, 1);
      log.requestCheckpoint();
      context.logInfo(
          "all named messages of earlier releases are delivered; dropping their digests");
    }
    reached = log.getProducerMark(NamedIds.END_KEY) > 0;
    round =
        !reached && log.hasDigestMarks() && rounds.countAbsentServers() == 0
            ? rounds.requestRound(_ -> true).includeStored()
            : null;
  }
}
