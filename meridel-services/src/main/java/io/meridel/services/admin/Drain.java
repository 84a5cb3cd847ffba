package io.meridel.services.admin;

import io.meridel.protocol.custody.CoverageAudit;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.ViewInstaller;
import io.meridel.protocol.retention.CustodyTransfer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Admission;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.view.CurrentView;
import io.meridel.services.session.ClientSessions;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.AdminFrame;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The state of a server that is about to leave: it refuses sends, takes no role and hands over its
 * custody. A drain lasts, across restarts, until it is cancelled. A retired server always drains.
 */
public final class Drain {
  /** The data directory as a backup, for which a drain is the first step. */
  public interface Backup {
    /** Returns whether it has all that this server has delivered, or a baseline in its place. */
    boolean isComplete();

    /** Asks for a baseline that it lacks. Returns true while one is expected. */
    boolean requestBaseline();

    /** Names the servers that have unacknowledged messages which it lacks. */
    List<String> describeOtherHolders();
  }

  private final Roster roster;
  private final Links links;
  private final CurrentView view;
  private final SyncQueue syncQueue;
  private final Journal journal;
  private final Admission admission;
  private final Publishing publishing;
  private final ViewInstaller installer;
  private final CustodyTransfer custodyTransfer;
  private final CoverageAudit coverage;
  private final Backup backup;
  private final ClientSessions sessions;
  private final Context context;

  /** The servers whose copies do not count, with this one, or none without a drain. */
  private List<Long> leavingServers = List.of();

  private List<Long> appliedServers = List.of();

  /** The journal index after the last change of {@code leavingServers}. */
  private long changeEndIndex;

  public Drain(
      Context context,
      Roster roster,
      Links links,
      CurrentView view,
      SyncQueue syncQueue,
      Journal journal,
      Admission admission,
      Publishing publishing,
      ViewInstaller installer,
      CustodyTransfer custodyTransfer,
      CoverageAudit coverage,
      Backup backup,
      ClientSessions sessions) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.view = view;
    this.syncQueue = syncQueue;
    this.journal = journal;
    this.admission = admission;
    this.publishing = publishing;
    this.installer = installer;
    this.custodyTransfer = custodyTransfer;
    this.coverage = coverage;
    this.backup = backup;
    this.sessions = sessions;
  }

  /** Returns whether this server is draining or retired. */
  public boolean isLeaving() {
    return !leavingServers.isEmpty() || roster.isRetired(context.getSelfId());
  }

  /** Ends the drain, if there is one. */
  public void cancel(Runnable onDurable) {
    if (roster.isRetired(context.getSelfId())) {
      throw AdminException.createConflict(
          context.getSelf().name() + " is retired, which is permanent");
    }

    setLeavingServers(List.of());
    syncQueue.runWhenDurable(onDurable);
  }

  /** Returns the end of a command's result, which is empty if a backup needs no other server. */
  public String describeOtherBackups() {
    List<String> holders = backup.describeOtherHolders();
    return holders.isEmpty() ? "" : "; a backup also needs " + String.join(", ", holders);
  }

  /** Creates the operation that drains this server. */
  Operation createOperation() {
    List<Long> self = List.of(context.getSelfId());
    return new Operation(context, roster, links, publishing) {
      private boolean started;

      @Override
      void advance() {
        if (!isLeaving()) {
          if (started) {
            throw AdminException.createConflict("the drain was cancelled");
          }
          // A peer's last state can predate the command, and the end of that peer's drain.
          if (countCustodians(self) < 2
              && context.getAge(startedAt) < Timing.DISCOVERY_TIMEOUT_MICROS) {
            report("waiting for two other servers that can be custodians");
            return;
          }
          requireTwoCustodians(self);
        }
        started = true;
        AdminFrame.DrainProgress progress =
            pollHandOver(new AdminFrame.DrainQuery(Ids.NONE, self, List.of(), true));
        if (progress.done() && (backup.requestBaseline() || isBaselineDue(startedAt))) {
          report("waiting for a baseline of the trimmed history");
        } else if (progress.done()) {
          finish(
              "drained "
                  + context.getSelf().name()
                  + ", which handed over "
                  + progress.transferredBytes()
                  + " bytes"
                  + (backup.isComplete()
                      ? ""
                      : "; its data directory is no complete backup until all servers are in its view")
                  + describeOtherBackups());
        } else {
          report(describe(context.getSelf().name(), progress));
        }
      }
    };
  }

  /** A checkpoint from an absence that has just ended is old, and is about to become stable. */
  private boolean isBaselineDue(long drainStartedAt) {
    return view.getDigest() == roster.getDigest()
        && !backup.isComplete()
        && context.getAge(drainStartedAt) < Timing.MAX_MEMBER_LAG_MICROS;
  }

  /** Answers a command that retires this server, whose disk is discarded afterwards. */
  AdminFrame.DrainProgress answer(AdminFrame.DrainQuery query) {
    AdminFrame.DrainProgress progress = pollHandOver(query);
    if (query.start()) {
      sessions.evictClients();
    }
    return progress.done()
        ? new AdminFrame.DrainProgress(
            query.queryId(),
            true,
            progress.transferredBytes(),
            0,
            "",
            Stream.concat(
                    coverage
                        .pollRetirement(query.queryId(), leavingServers, query.addedServers())
                        .stream(),
                    sessions.listRetirementDeficits().stream())
                .toList(),
            progress.sessionDeficit())
        : progress;
  }

  private AdminFrame.DrainProgress pollHandOver(AdminFrame.DrainQuery query) {
    boolean included = leavingServers.containsAll(query.leavingServers());
    if (query.start() && !included) {
      setLeavingServers(
          Stream.concat(leavingServers.stream(), query.leavingServers().stream())
              .distinct()
              .toList());
    }
    CustodyTransfer.Progress progress = custodyTransfer.getProgress();
    return new AdminFrame.DrainProgress(
        query.queryId(),
        included && progress.done() && journal.getDurableEnd() >= changeEndIndex,
        progress.transferredBytes(),
        progress.remainingBytes(),
        progress.blockReason(),
        List.of(),
        describeSessionDeficit(query.leavingServers()));
  }

  private String describeSessionDeficit(List<Long> servers) {
    String remedy = leavingServers.isEmpty() ? "" : "; its client needs drain --cancel there";
    return sessions.describeSoleSession(servers).map(deficit -> deficit + remedy).orElse("");
  }

  static String describe(String server, AdminFrame.DrainProgress progress) {
    return "draining "
        + server
        + ": "
        + progress.transferredBytes()
        + " bytes handed over, at most "
        + progress.remainingBytes()
        + " left"
        + (progress.blockReason().isEmpty() ? "" : "; " + progress.blockReason());
  }

  List<Long> getLeavingServers() {
    return leavingServers;
  }

  void restore(List<Long> servers) {
    leavingServers = servers;
  }

  void tick() {
    boolean retired = roster.isRetired(context.getSelfId());
    List<Long> servers =
        retired && leavingServers.isEmpty() ? List.of(context.getSelfId()) : leavingServers;
    if (!servers.equals(appliedServers)) {
      appliedServers = servers;
      admission.setDraining(!servers.isEmpty());
      if (servers.isEmpty()) {
        custodyTransfer.cancelHandOver();
      } else {
        custodyTransfer.startHandOver(Set.copyOf(servers));
      }
    }
    if (servers.isEmpty() || !custodyTransfer.getProgress().done()) {
      coverage.resetRetirements();
    }
    if (retired && view.getMembers().size() > 1) {
      context.logWarning("this server is retired; it serves its data and takes no sends");
      installer.start();
    }
  }

  private void setLeavingServers(List<Long> servers) {
    if (!servers.equals(leavingServers)) {
      leavingServers = servers;
      journal.append(new JournalRecord.DrainChanged(servers));
      changeEndIndex = context.getLog().getJournalEnd();
      context.logInfo(servers.isEmpty() ? "the drain is cancelled" : "draining");
      tick();
    }
  }
}
