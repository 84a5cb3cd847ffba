package io.meridel.core.sequencing;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frontier that every server had delivered before it stored any message that this one lacks. So a
 * possible resend may replace its values, wherever an earlier copy is.
 *
 * <p>A sample of this server's deliveries qualifies once it is stable, and a history check that
 * started after that has passed. The journal keeps it, since no check passes during a split.
 */
public final class CommonPast {
  /** Each check reaches all servers, so this keeps the load of each server constant. */
  private static final long INTERVAL_PER_SERVER_MICROS = 250 * Context.MILLISECOND;

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final Journal journal;
  private final Admission admission;
  private final HistoryChecks historyChecks;
  private Frontier frontier = Frontier.EMPTY;
  private Frontier sample = Frontier.EMPTY;
  private HistoryChecks.@Nullable Check check;
  private long checkedAtMicros;

  CommonPast(
      Context context,
      Roster roster,
      StreamTable streams,
      Journal journal,
      Admission admission,
      HistoryChecks historyChecks) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.journal = journal;
    this.admission = admission;
    this.historyChecks = historyChecks;
  }

  /** Returns the events of a checkpoint. */
  public List<JournalRecord.Event> listLocalEvents() {
    return frontier.isEmpty() ? List.of() : List.of(new JournalRecord.CommonPastAdvanced(frontier));
  }

  /** Applies an event of the journal or of a checkpoint. Other kinds have no effect. */
  public void replay(JournalRecord.Event event) {
    if (event instanceof JournalRecord.CommonPastAdvanced advanced) {
      frontier = advanced.frontier();
      sample = frontier;
    }
  }

  public Frontier getFrontier() {
    return frontier;
  }

  void tick() {
    if (check != null) {
      if (check.hasPassed(HistoryChecks.MAX_SILENT_SERVERS)) {
        frontier = sample;
        journal.append(new JournalRecord.CommonPastAdvanced(frontier));
      }
      if (check.isDone()) {
        check = null;
      }
      return;
    }
    if (context.getAge(checkedAtMicros) < INTERVAL_PER_SERVER_MICROS * roster.getMembers().size()) {
      return;
    }
    if (sample.equals(frontier)) {
      sample = admission.getDependencies();
    } else if (streams.covers(StreamState::getStable, sample)) {
      checkedAtMicros = context.getNow();
      check = historyChecks.startCheck(HistoryChecks.MAX_SILENT_SERVERS, () -> {});
    }
  }
}
