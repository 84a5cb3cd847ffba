package io.meridel.core.sequencing;

import io.meridel.core.query.QueryRounds;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a message which this server has not delivered is not stored elsewhere either. A view
 * outlasts a cut, so the proof needs answers that servers gave after the question.
 */
final class HistoryChecks {
  /** A stored message is on two disks, so one silent server cannot hide it. */
  static final int MAX_SILENT_SERVERS = 1;

  private static final int UNKNOWN_COUNT = Integer.MAX_VALUE;

  /** The questions that share a query round. */
  final class Check {
    private final long startedAtMicros = context.getNow();
    private final List<Runnable> wakeActions = new ArrayList<>();
    private @Nullable Frontier target;
    private int silentCount = UNKNOWN_COUNT;
    private boolean done;

    boolean isDone() {
      return done;
    }

    /**
     * Returns whether this server has delivered what all servers but {@code maxSilentCount} had in
     * their shared streams at the question.
     */
    boolean hasPassed(int maxSilentCount) {
      return done && silentCount <= maxSilentCount;
    }

    private void advance(QueryRounds.Round round) {
      if (target == null && round.isComplete(_ -> true)) {
        target = round.getFrontier(_ -> true);
        // The frontier leaves out the answers of a site that has left the view.
        Set<Long> answered = Set.copyOf(round.listAnsweredServers());
        silentCount = countMembers(server -> !answered.contains(server) || !view.contains(server));
      }
      done = target != null && streams.covers(StreamState::getDelivered, target);
      if (!done && context.getAge(startedAtMicros) > Timing.MAX_MEMBER_LAG_MICROS) {
        silentCount = UNKNOWN_COUNT;
        done = true;
      }
    }
  }

  private final Context context;
  private final Roster roster;
  private final CurrentView view;
  private final StreamTable streams;
  private final QueryRounds rounds;
  private final Map<QueryRounds.Round, Check> pending = new LinkedHashMap<>();

  HistoryChecks(
      Context context, Roster roster, CurrentView view, StreamTable streams, QueryRounds rounds) {
    this.context = context;
    this.roster = roster;
    this.view = view;
    this.streams = streams;
    this.rounds = rounds;
  }

  /**
   * Asks all servers, and runs {@code wake} at the end. The check fails at once if the view lacks
   * more than {@code maxSilentCount} of them.
   */
  Check startCheck(int maxSilentCount, Runnable wake) {
    if (countAbsent() > maxSilentCount) {
      Check failed = new Check();
      failed.done = true;
      return failed;
    }
    Check check = pending.computeIfAbsent(rounds.requestRound(_ -> true), _ -> new Check());
    check.wakeActions.add(wake);
    return check;
  }

  /** Counts the servers of the roster that the view lacks. */
  int countAbsent() {
    return rounds.countAbsentServers();
  }

  void tick() {
    pending.forEach((round, check) -> check.advance(round));
    List<Check> ended = pending.values().stream().filter(Check::isDone).toList();
    pending.values().removeIf(Check::isDone);
    ended.forEach(check -> check.wakeActions.forEach(Runnable::run));
  }

  private int countMembers(Predicate<Long> selected) {
    return (int) roster.getMembers().stream().filter(selected).count();
  }
}
