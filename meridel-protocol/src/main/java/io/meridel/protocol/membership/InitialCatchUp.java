package io.meridel.protocol.membership;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.RepairFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a log from its empty start until it has the cluster's history, across restarts. Empty
 * servers are in sync with each other and with nobody, so only the founding or a server that has
 * history ends the wait.
 */
public final class InitialCatchUp {
  /** What a peer had delivered when it answered, during one epoch of its link. */
  private record Target(long epoch, Frontier delivered) {}

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final Journal journal;
  private final CurrentView view;
  private final Map<Long, Target> targetsByServer = new HashMap<>();
  private CatchUpState state = CatchUpState.PENDING;
  private boolean established;
  private long establishedEndIndex;
  private boolean foundHistory;
  private boolean founder;
  private boolean warnedOfFile;
  private boolean newServer;
  private long queryId;
  private long queriedAt;

  public InitialCatchUp(
      Context context, Links links, StreamTable streams, Journal journal, CurrentView view) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.journal = journal;
    this.view = view;
  }

  public CatchUpState getState() {
    return state;
  }

  public boolean isPending() {
    return state == CatchUpState.PENDING;
  }

  /** Returns whether this process has founded the cluster, alone or with others. */
  public boolean isFounder() {
    return founder;
  }

  /** Returns whether the members have been found to list this server. */
  public boolean isListed() {
    return isListed(state);
  }

  /**
   * Returns whether the log durably belongs to a founded cluster. Empty peers then wait for it, so
   * a crash must not undo that.
   */
  public boolean isEstablished() {
    return established && journal.getDurableEnd() >= establishedEndIndex;
  }

  /** Returns the events of a checkpoint. They follow its {@code established} flag. */
  public List<JournalRecord.Event> listLocalEvents() {
    return established ? List.of(createEvent()) : List.of();
  }

  /** Applies an event of the journal or of a checkpoint. Other kinds have no effect. */
  public void replay(JournalRecord.Event event) {
    if (event instanceof JournalRecord.Established) {
      established = true;
      state = CatchUpState.RESTARTED;
    } else if (event instanceof JournalRecord.CatchUpIncomplete incomplete) {
      established = true;
      state = incomplete.pending() ? CatchUpState.PENDING : CatchUpState.PARTIAL;
    }
  }

  public void onQuery(Peer sender, RepairFrame.CatchUpQuery query) {
    if (!isPending()) {
      sender.send(
          new RepairFrame.CatchUpAnswer(query.queryId(), journal.getDurableHead().delivered()));
    }
  }

  public void onAnswer(Peer sender, RepairFrame.CatchUpAnswer answer) {
    if (isPending() && answer.queryId() == queryId && findTarget(sender) == null) {
      targetsByServer.put(sender.getId(), new Target(sender.getEpoch(), answer.delivered()));
    }
  }

  /** {@code discovered} is whether this server has had the time to find its peers. */
  void tick(boolean discovered) {

    if (state == CatchUpState.COMPLETE) {
      return;
    }
    boolean bootstrap = context.getConfig().bootstrap();
    boolean wholeView = view.getDigest() == links.getRoster().getDigest();
    if (state == CatchUpState.RESTARTED) {
      state = wholeView ? CatchUpState.COMPLETE : state;
      return;
    }
    boolean hasFoundedPeer =
        links.getLivePeers().stream().anyMatch(peer -> peer.getState().established());
    // Until the log has caught up, its roster is that of a cluster file, which may be out of date.
    if (wholeView && (established ? !isPending() : !hasFoundedPeer && mayFound())) {
      founder |= !established;
      setState(CatchUpState.COMPLETE);
    } else if (!established && (bootstrap || hasFoundedPeer)) {
      setState(CatchUpState.PENDING);
    }
    if (established && isPending()) {
      advancePending(discovered, bootstrap);
    }
    if (!isListed()) {
      awaitListing();
    }
  }

  private boolean mayFound() {
    boolean outdatedFile = context.getConfig().host().outdatedFile();
    if (outdatedFile && !warnedOfFile) {
      warnedOfFile = true;
      context.logWarning(
          "an earlier data directory knew servers that the cluster file lacks; waiting for one that has the history. Use the newest cluster file, or --bootstrap for a new cluster");
    }
    return !outdatedFile;
  }

  private void advancePending(boolean discovered, boolean bootstrap) {
    List<Peer> sources =
        links.getLivePeers().stream()
            .filter(peer -> peer.getState().catchUp() != CatchUpState.PENDING)
            .toList();
    foundHistory |= !sources.isEmpty();
    queryTargets(sources);
    if (discovered && bootstrap && !foundHistory) {
      founder = true;
      setState(CatchUpState.PARTIAL);
    } else if (discovered
        && !sources.isEmpty()
        && sources.stream().allMatch(this::hasCaughtUpWith)) {
      setState(CatchUpState.UNLISTED);
    }
  }

  /** The cluster file of a new server lists all new ones, so their rosters show no addition. */
  private void awaitListing() {
    List<Peer> members =
        links.getLivePeers().stream().filter(peer -> isListed(peer.getState().catchUp())).toList();
    if (members.isEmpty()) {
      return;
    }
    // A disk that is older than its server's addition has replaced none.
    newServer |=
        members.stream().noneMatch(Peer::isListingSelf)
            && members.stream().anyMatch(peer -> peer.getState().ready())
            && links.getRoster().listRecords().stream()
                .noneMatch(
                    change ->
                        change instanceof ControlRecord.AddServer add
                            && add.server().computeId() == context.getSelfId());
    if (!isPending() && members.stream().allMatch(Peer::isListingSelf)) {
      setState(newServer ? CatchUpState.COMPLETE : CatchUpState.PARTIAL);
    }
  }

  private static boolean isListed(CatchUpState candidate) {
    return candidate != CatchUpState.PENDING && candidate != CatchUpState.UNLISTED;
  }

  private void queryTargets(List<Peer> sources) {
    if (sources.isEmpty() || context.getAge(queriedAt) < Timing.RETRY_INTERVAL_MICROS) {
      return;
    }
    queriedAt = context.getNow();
    queryId = queryId == Ids.NONE ? context.generateId() : queryId;
    sources.stream()
        .filter(peer -> findTarget(peer) == null)
        .forEach(peer -> peer.send(new RepairFrame.CatchUpQuery(queryId)));
  }

  private boolean hasCaughtUpWith(Peer source) {
    Frontier target = findTarget(source);
    return target != null && streams.covers(StreamState::getDelivered, target);
  }

  private @Nullable Frontier findTarget(Peer peer) {
    Target target = targetsByServer.get(peer.getId());
    return target != null && target.epoch() == peer.getEpoch() ? target.delivered() : null;
  }

  private void setState(CatchUpState newState) {
    state = newState;
    targetsByServer.clear();
    journal.append(createEvent());
    if (!established) {
      established = true;
      establishedEndIndex = context.getLog().getJournalEnd();
    }
  }

  /** A server that is not listed catches up again after a restart. */
  private JournalRecord.Event createEvent() {
    return state.hasBeenComplete()
        ? new JournalRecord.Established()
        : new JournalRecord.CatchUpIncomplete(!isListed());
  }
}
