package io.meridel.services.retained;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.CausalPast;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.peer.RetainedFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the retained state: a <em>base</em> snapshot, and the later deliveries applied to it. The
 * base comes from this server's files. Whenever the log cannot continue it, for any reason, a
 * peer's snapshot becomes the base.
 */
public final class RetainedStore implements RetainedSource {
  private static final int MAX_BATCHES_PER_STEP = 64;

  /** A request for the state before the journal record at {@code endIndex}. */
  private record Request(
      long endIndex, Frontier cursor, ObjLongConsumer<@Nullable RetainedSnapshot> callback) {}

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final Links links;
  private final RetainedBatches batches;
  private final BooleanSupplier isAdopting;
  private final BatchApplier applier;
  private final StateFiles files;
  private final StateServer server;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private volatile RetainedState state = RetainedState.EMPTY;
  private StateFiles.@Nullable Loaded loaded;
  private @Nullable StateDownload download;

  /** The missing frontier as it was when the base was found to cover it. */
  private Frontier supplied = Frontier.EMPTY;

  /** The messages that the base has by a copy that is a duplicate here. */
  private Map<ProducerId, Long> baseMarks = Map.of();

  private boolean tombstonesRemoved;
  private Set<String> changedSubjects = new HashSet<>();
  private volatile boolean hasBase;
  private boolean baseSaved = true;
  private boolean stalled;
  private boolean applying;
  private boolean saveRequested;

  /** {@code isAdopting} is whether the stream table lacks streams of a baseline. */
  public RetainedStore(
      Context context,
      StreamTable streams,
      Journal journal,
      Links links,
      RetainedBatches batches,
      GapStarts gapStarts,
      BatchSource batchSource,
      IntPredicate hasReserve,
      BooleanSupplier isAdopting) {
    this.context = context;
    this.streams = streams;
    this.journal = journal;
    this.links = links;
    this.batches = batches;
    this.applier =
        new BatchApplier(context.getLog(), streams, journal, gapStarts, batchSource, isAdopting);
    this.isAdopting = isAdopting;
    this.files = new StateFiles(context.getLog(), journal, batches, hasReserve);
    this.server = new StateServer(context);
  }

  public void completeRecovery() {
    files.loadState(result -> loaded = result);
  }

  @Override
  public RetainedState getLatestState() {
    return state;
  }

  @Override
  public boolean isComplete() {
    return hasBase;
  }

  @Override
  public void requestSnapshot(Consumer<@Nullable RetainedSnapshot> callback) {
    if (links.getState(context.getSelfId()).ready()) {
      addRequest((snapshot, _) -> callback.accept(snapshot));
    } else {
      callback.accept(null);
    }
  }

  @Override
  public CausalPast computePast(Frontier position, Frontier cursor) {
    return CausalPast.compute(streams, position, cursor);
  }

  /** Must precede the adoption of the checkpoint with {@code localEvents} at {@code delivered}. */
  public void prepareAdoption(List<JournalRecord.Event> localEvents, Frontier delivered) {
    if (localEvents.stream().anyMatch(JournalRecord.RetainedUnsaved.class::isInstance)) {
      JournalRecord.Event event = new JournalRecord.RetainedUnsaved(List.of(), delivered);
      batches.applyEvent(event);
      journal.append(event);
    }
  }

  /**
   * Returns whether the state is not in memory or not on this disk, and some peer may supply it.
   */
  public boolean isRestoring() {
    return !stalled && !isOnDisk();
  }

  /** Returns whether the files and the log restore the whole state without a peer. */
  public boolean isOnDisk() {
    return hasBase && batches.getMissing().isEmpty();
  }

  /**
   * Returns the size of each other server's incomplete state, from a round of requests that began
   * at {@code since} or later and found no whole one. Returns null until there is such a round.
   */
  public @Nullable Map<Long, Long> findRemainders(long since) {
    return download == null ? null : download.findRemainders(since);
  }

  /** Makes the next save replace all files, and requests it. */
  public void rewriteFiles() {
    baseSaved = false;
  }

  /** Makes the incomplete state in memory the base. Only an operator may decide this. */
  public void acceptRemainder() {
    context.logWarning("an operator declares the rest of the retained state lost");
    baseSaved = false;
    acceptState();
  }

  /** Returns the first journal index whose batches must stay in the log, or the maximum. */
  public long getPinIndex() {
    return batches.unsaved.isEmpty() || (download != null && download.isReceiving())
        ? Long.MAX_VALUE
        : batches.unsaved.element().journalIndex();
  }

  /**
   * Returns whether no reachable server has the whole state. The log may then have the only record
   * of the later changes, and stays pinned.
   */
  public boolean isStalled() {
    return download != null && download.isStalled();
  }

  public void onFrame(Peer peer, RetainedFrame frame) {
    if (frame instanceof RetainedFrame.StateRequest request) {
      answerRequest(peer, request);
    } else if (download != null && frame instanceof RetainedFrame.StatePage page) {
      download.onPage(peer, page);
    } else if (download != null && frame instanceof RetainedFrame.StatePageSent sent) {
      download.onPageSent(peer, sent);
    } else if (download != null && frame instanceof RetainedFrame.StateRefusal refusal) {
      download.onRefusal(peer, refusal);
    }
  }

  /** {@code namedMessagesEnded} is whether no named message remains to be delivered. */
  public void runCycle(boolean namedMessagesEnded) {
    server.tick();
    if (!applying && !isAdopting.getAsBoolean()) {
      updateBase();
      if (hasBase) {
        requestSaveIfDue();
        serveRequests();
        applyNextDeliveries();
        if (namedMessagesEnded) {
          removeTombstones();
        }
      }
    }
    files.runCycle();
  }

  private void updateBase() {
    Frontier savedCursor = batches.getSaved().cursor();
    if (loaded != null && streams.covers(StreamState::getDelivered, savedCursor)) {
      state = loaded.state();
      if (loaded.damaged()) {
        context.logWarning("a file of the retained state is damaged or unreadable");
        batches.addMissing(savedCursor);
      }
      if (loaded.damaged() || !tryInstall(new RetainedSnapshot(state, savedCursor))) {
        batches.unapplied.clear();
        batches.unapplied.addAll(batches.unsaved);
        startDownload();
      }
      loaded = null;
    } else if (hasBase && !batches.getMissing().equals(supplied)) {
      startDownload();
    } else if (hasBase && baseSaved && !files.isSaving()) {
      batches.clearMissing();
      supplied = Frontier.EMPTY;
      stalled = false;
    }
    if (download != null) {
      continueDownload(download);
    }
  }

  private void startDownload() {
    context.logInfo("the log cannot rebuild the retained state; fetching it from a peer");
    hasBase = false;
    download = new StateDownload(context, links, this::computeRequired);
  }

  private void continueDownload(StateDownload current) {
    while (!batches.unsaved.isEmpty()
        && batches.unsaved.element().journalIndex() < journal.getStart()) {
      batches.markMissing(batches.unsaved.element());
    }
    RetainedSnapshot result = current.getResult();
    if (result != null) {
      if (!files.isSaving() && streams.covers(StreamState::getDelivered, result.cursor())) {
        baseSaved = false;
        if (!tryInstall(result)) {
          startDownload();
        }
      } else if (current.isExpired()) {
        // A split can keep this server from ever reaching the cursor.
        startDownload();
      }
    } else {
      current.tick();
      stalled |= current.isStalled();
      if (current.isStalled()) {
        files.retryLoad(context.getNow(), reloaded -> loaded = hasBase ? null : reloaded);
      }
      while (current.isStalled() && !requests.isEmpty()) {
        requests.remove().callback().accept(null, 0);
      }
    }
  }

  /** Returns what a base must cover, since only the unsaved deliveries can be applied to it. */
  private Frontier computeRequired() {
    return batches.getMissing().join(batches.getSaved().cursor());
  }

  /** This server must have delivered the cursor of {@code base}. */
  private boolean tryInstall(RetainedSnapshot base) {
    if (!streams.implies(base.cursor(), computeRequired())) {
      return false;
    }
    Map<ProducerId, Long> marks = new HashMap<>();
    batches.unapplied.clear();
    for (UnsavedDelivery delivery : batches.unsaved) {
      if (streams.implies(
          base.cursor(), Frontier.of(delivery.stream(), delivery.firstSequence()))) {
        delivery
            .duplicates()
            .forEach(run -> marks.merge(run.producer(), run.getLastSequence(), Math::max));
      } else {
        batches.unapplied.add(delivery);
      }
    }
    state = base.state();
    tombstonesRemoved = false;
    baseMarks = marks;
    acceptState();
    return true;
  }

  private void acceptState() {
    hasBase = true;
    download = null;
    loaded = null;
    supplied = batches.getMissing();
    // The state may be ahead of the positions that were requested.
    for (int remaining = requests.size(); remaining > 0; remaining--) {
      addRequest(requests.remove().callback());
    }
  }

  private void addRequest(ObjLongConsumer<@Nullable RetainedSnapshot> callback) {
    requests.add(
        new Request(journal.getDurableEnd(), journal.getDurableHead().delivered(), callback));
  }

  private void serveRequests() {
    while (!requests.isEmpty() && !hasUnappliedBefore(requests.element().endIndex())) {
      Request request = requests.remove();
      request.callback().accept(new RetainedSnapshot(state, request.cursor()), request.endIndex());
    }
  }

  private boolean hasUnappliedBefore(long endIndex) {
    return !batches.unapplied.isEmpty() && batches.unapplied.element().journalIndex() < endIndex;
  }

  private void applyNextDeliveries() {
    long endIndex = requests.isEmpty() ? journal.getDurableEnd() : requests.element().endIndex();
    if (!hasUnappliedBefore(endIndex)) {
      return;
    }
    List<UnsavedDelivery> deliveries = new ArrayList<>();
    while (deliveries.size() < MAX_BATCHES_PER_STEP && hasUnappliedBefore(endIndex)) {
      deliveries.add(batches.unapplied.remove());
    }
    applying = true;
    ReplacementRule rule = new ReplacementRule(state, changedSubjects);
    applier.applyDeliveries(
        deliveries,
        baseMarks,
        rule,
        result -> {
          applying = false;
          state = rule.getState();
          if (!result.applied()) {
            deliveries.reversed().forEach(batches.unapplied::push);
          }
          if (!result.unreadable().isEmpty()) {
            result.unreadable().forEach(batches::markMissing);
            startDownload();
          }
        });
  }

  private void removeTombstones() {
    if (tombstonesRemoved || applying || !batches.unapplied.isEmpty()) {
      return;
    }
    tombstonesRemoved = true;
    if (GapTombstones.hasTombstones(state)) {
      applying = true;
      ReplacementRule rule = new ReplacementRule(state, changedSubjects);
      applier.removeTombstones(
          rule,
          () -> {
            applying = false;
            state = rule.getState();
          });
    }
  }

  private void requestSaveIfDue() {
    if (saveRequested
        || files.isSaving()
        || (baseSaved && !files.isSaveDue(changedSubjects.size()))) {
      return;
    }
    saveRequested = true;
    addRequest(
        (snapshot, endIndex) -> {
          saveRequested = false;
          if (snapshot != null) {
            files.startSave(snapshot, endIndex, baseSaved ? changedSubjects : null);
            changedSubjects = new HashSet<>();
            baseSaved = true;
          }
        });
  }

  private void answerRequest(Peer peer, RetainedFrame.StateRequest request) {
    if (server.continueTransfer(peer, request)) {
      return;
    }
    if (hasBase
        && request.pageIndex() == 0
        && streams.covers(StreamState::getDelivered, request.required())) {
      addRequest(
          (snapshot, _) -> {
            if (snapshot != null) {
              server.startTransfer(peer, request, snapshot);
            }
          });
    } else {
      boolean incomplete = download != null && !download.isReceiving();
      peer.send(
          new RetainedFrame.StateRefusal(request.transferId(), incomplete, state.getByteCount()));
    }
  }
}
