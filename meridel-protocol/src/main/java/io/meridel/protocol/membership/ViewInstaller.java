package io.meridel.protocol.membership;

import io.meridel.protocol.Rule;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.FlushResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's part of a flush round. It logs a flush record and reports what it had delivered there,
 * and installs the view once it has delivered the cut. Sending and delivery never pause.
 *
 * <p>The cut covers every member's report, and a member installs only a view that includes its
 * report. So all members begin the new view with the same set of messages.
 */
public final class ViewInstaller {
  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final CurrentView view;
  private final Replicator replicator;
  private final Deliverer deliverer;
  private final Roster roster;
  private long flushedViewId;
  private Frontier flushedFrontier = Frontier.EMPTY;
  private long deadline;
  private JournalRecord.@Nullable Installed decided;

  public ViewInstaller(
      Context context,
      Roster roster,
      StreamTable streams,
      Journal journal,
      CurrentView view,
      Replicator replicator,
      Deliverer deliverer) {
    this.context = context;
    this.streams = streams;
    this.view = view;
    this.replicator = replicator;
    this.journal = journal;
    this.deliverer = deliverer;
    this.roster = roster;
  }

  /** Abandons a round that was open at the restart, and installs a view of this server alone. */
  public void start() {
    abandon();
    List<Long> self = List.of(context.getSelfId());
    install(
        new JournalRecord.Installed(
            CurrentView.generateId(view.getId(), context.getRandom()),
            self,
            self,
            view.getMembers(),
            journal.getHead().delivered()));
  }

  /** Moves to a view of this server alone, unless it is in one or a round is open. */
  public void leaveView() {
    if (view.getMembers().size() > 1 && !isOpen()) {
      // The round waits only for this server's disk, and so needs no timeout.
      flush(
          CurrentView.generateId(view.getId(), context.getRandom()),
          Long.MAX_VALUE - context.getNow(),
          this::onDecision);
    }
  }

  /** Opens a round in place of any other. {@code onDurable} gets this member's report. */
  public void flush(long viewId, long timeoutMicros, Consumer<FlushResult> onDurable) {
    if (viewId == flushedViewId || viewId == view.getId()) {
      return;
    }
    abandon();
    decided = null;
    flushedViewId = viewId;
    flushedFrontier = journal.getHead().delivered();
    deadline = context.getNow() + timeoutMicros;
    FlushResult report =
        new FlushResult(
            viewId,
            flushedFrontier,
            List.of(new FlushResult.TransitionalSet(view.getId(), List.of(context.getSelfId()))));
    journal.append(new JournalRecord.Flushed(viewId), () -> onDurable.accept(report));
  }

  public void onDecision(FlushResult result) {
    if (result.viewId() != flushedViewId || result.viewId() == view.getId()) {
      return;
    }
    List<Long> transitionalMembers =
        result.sets().stream()
            .filter(set -> set.previousViewId() == view.getId())
            .flatMap(set -> set.members().stream())
            .toList();
    // A round can open twice, through two leaders, and the decision may have only the first report.
    if (!transitionalMembers.contains(context.getSelfId())
        || !result.cut().covers(flushedFrontier)) {
      abandon();
      return;
    }
    Frontier cut =
        context.isEnabled(Rule.CUT_COVERS_ALL_MEMBERS) || transitionalMembers.size() > 1
            ? result.cut()
            : flushedFrontier;
    decided =
        new JournalRecord.Installed(
            result.viewId(), result.listMembers(), transitionalMembers, view.getMembers(), cut);
    if (isOpen()) {
      replicator.onDeliveredElsewhere(cut);
      deliverer.markUrgent(cut);
    }
  }

  public void runCycle() {
    boolean installable = isOpen() || !context.isEnabled(Rule.ABANDONMENT_IS_FINAL);
    if (installable
        && decided != null
        && streams.covers(StreamState::getDeliveryAppended, decided.cut())
        && decided.members().stream().allMatch(member -> roster.find(member) != null)) {
      install(decided);
    } else if (context.getNow() > deadline) {
      abandon();
    }
  }

  private boolean isOpen() {
    return journal.getHead().flushingViewId() != Ids.NONE;
  }

  private void abandon() {
    if (isOpen()) {
      context.logDebug(
          "abandoning the change to view " + Ids.format(journal.getHead().flushingViewId()));
      journal.append(new JournalRecord.Abandoned());
    }
  }

  private void install(JournalRecord.Installed installed) {
    decided = null;
    journal.append(installed);
    view.set(installed);
    context.logInfo(
        "installed view "
            + Ids.format(installed.viewId())
            + " with "
            + installed.members().size()
            + " members");
  }
}
