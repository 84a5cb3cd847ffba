package io.meridel.protocol.subscription;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Explains why a subscription waits for its start cursor, and detects that it would wait for ever.
 */
final class CursorWait {

  private enum Cause {
    UNDELIVERED("the server is catching up, or they are held or beyond a partition"),
    UNREACHABLE(
        "no server in its view has them, so they are beyond a partition, or the servers were restored from an older backup"),
    NONEXISTENT("no server of the cluster has them, as after a restore from an older backup");

    final String description;

    Cause(String description) {
      this.description = description;
    }
  }

  private final Context context;
  private final StreamTable streams;
  private final BooleanSupplier isViewComplete;
  private final Supplier<QueryRounds.Round> roundSource;
  private final Roster roster;
  private final Frontier cursor;
  private @Nullable Cause cause;
  private String reason = "";
  private long changedAtMicros;
  private QueryRounds.@Nullable Round round;
  private long askedAtMicros;

  CursorWait(
      Context context,
      StreamTable streams,
      Roster roster,
      BooleanSupplier isViewComplete,
      Supplier<QueryRounds.Round> roundSource,
      Frontier cursor) {
    this.roster = roster;
    this.roundSource = roundSource;
    this.context = context;
    this.streams = streams;
    this.isViewComplete = isViewComplete;
    this.cursor = cursor;
  }

  Subscription.Wait describeWait() {
    Cause current =
        streams.covers(StreamState::getKnown, cursor)
            ? Cause.UNDELIVERED
            : isViewComplete.getAsBoolean() ? Cause.NONEXISTENT : Cause.UNREACHABLE;
    if (current != cause) {
      cause = current;
      round = null;
      changedAtMicros = context.getNow();
      reason =
          "the cursor is ahead of server "
              + context.getSelf().name()
              + ", which has not delivered some of its messages: "
              + current.description;
    }
    return new Subscription.Wait(
        reason,
        current == Cause.NONEXISTENT
            && context.getAge(changedAtMicros) > Timing.SEARCH_TIMEOUT_MICROS
            && isAbsenceConfirmed());
  }

  /**
   * The view and the known streams may be out of date. Only every server's answer to a question
   * asked now, with all that it names delivered here, shows that nobody has the messages.
   */
  private boolean isAbsenceConfirmed() {
    if (round == null || context.getAge(askedAtMicros) > Timing.REQUEST_TIMEOUT_MICROS) {
      round = roundSource.get();
      askedAtMicros = context.getNow();
    }
    return round.isComplete(_ -> true)
        && Set.copyOf(round.listAnsweredServers()).containsAll(roster.getMembers())
        && streams.covers(StreamState::getDelivered, round.getFrontier(_ -> true));
  }
}
