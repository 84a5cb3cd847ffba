package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.BatchEncoder;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.Log;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Seals runs into the batches of one stream at a time. No other writer ever appends to it. */
final class StreamWriter {
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_RUNS = 1024;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 32 << 20;
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;
  private static final int MAX_BATCHES_PER_CYCLE = 64;

  private record Pending(
      Submission submission, Frontier dependencies, long routeEpoch, long batchGroup) {}

  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final CurrentView view;
  private final Budget budget;
  private final Custody custody;
  private final Replicator replicator;
  private final BatchEncoder encoder;
  private final Context context;
  private final boolean sideStream;
  private final int stripeIndex;
  private final CustodianSelector selector;
  private final RollPolicy rollPolicy;
  private final SealInterval sealInterval;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();

  /** Encoded batches by first sequence number, until those before them are appended. */
  private final Map<Long, Batch> encoded = new HashMap<>();

  private AcknowledgementTracker tracker;
  private long nextSequence = 1;
  private long pendingBytes;

  private Frontier dependencies = Frontier.EMPTY;
  private Frontier compactDependencies = Frontier.EMPTY;
  private long batchGroup;
  private boolean rollDue;
  private long sealedAt;
  private long timestampMillis;
  private long viewId;
  private long reachableSince;
  private boolean closed;

  StreamWriter(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      CurrentView view,
      Budget budget,
      Custody custody,
      Replicator replicator,
      BatchEncoder encoder,
      boolean sideStream,
      int stripeIndex) {
    this.stripeIndex = stripeIndex;
    this.roster = roster;
    this.links = links;
    this.streams = streams;
    this.view = view;
    this.budget = budget;
    this.custody = custody;
    this.replicator = replicator;
    this.encoder = encoder;
    this.context = context;
    this.sideStream = sideStream;
    this.selector = new CustodianSelector(context, links);
    this.rollPolicy = new RollPolicy(streams, context.getRandom());
    this.sealInterval =
        new SealInterval(
            sideStream, id -> streams.get(id).getSite().equals(context.getSelf().site()));
    this.tracker = createTracker();
  }

  AcknowledgementTracker getTracker() {
    return tracker;
  }

  /** Returns whether the writer has stopped. Its unacknowledged runs must be submitted again. */
  boolean isClosed() {
    return closed;
  }

  boolean isActive() {
    return !closed && context.getAge(sealedAt) < 2 * SECOND;
  }

  /** Queues a run that depends on the causally closed frontier {@code runDependencies}. */
  void append(Submission submission, Frontier runDependencies, long routeEpoch) {
    if (!closed) {
      submission.block().retain();
      pending.add(new Pending(submission, runDependencies, routeEpoch, batchGroup));
      pendingBytes += submission.computeBytes();
    }
  }

  /** Keeps the runs that are appended from now on out of the batches of earlier runs. */
  void endBatch() {
    batchGroup++;
  }

  /** A writer that was idle may depend on streams that only a chain of later ones implies. */
  void compactDependenciesFully() {
    dependencies = streams.compactFully(dependencies);
  }

  /** Drops the unsealed runs of a route that has failed, since their sessions submit them again. */
  void discardRoute(long routeEpoch) {
    for (int remaining = pending.size(); remaining > 0; remaining--) {
      Pending entry = pending.remove();
      if (entry.routeEpoch() == routeEpoch) {
        pendingBytes -= entry.submission().computeBytes();

        entry.submission().block().release();
      } else {
        pending.add(entry);
      }
    }
  }

  /** Seals full batches, and a partial one at most once in the seal interval. */
  void runCycle() {
    if (pending.isEmpty()) {
      return;
    }
    long interval =
        sealInterval.computeMicros(roster.getMembers().size(), context.getBatchingFactor().get());
    Log log = context.getLog();
    // No server can release an unacknowledged batch, so the last ones of a dead stream must fit a
    // reserve.
    long maxUnacknowledgedBytes = Math.min(MAX_UNACKNOWLEDGED_BYTES, budget.getMaxPendingBytes());
    int batchCount = 0;
    while (!pending.isEmpty()
        && tracker.getUnacknowledgedBytes() < maxUnacknowledgedBytes
        && log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES) {
      if (batchCount++ == MAX_BATCHES_PER_CYCLE) {
        context.wakeAt(context.getNow());
        return;
      }
      if (pending.element().batchGroup() == batchGroup
          && pendingBytes < getMaxBatchBytes()
          && pending.size() < MAX_BATCH_RUNS
          && context.getAge(sealedAt) < interval) {
        context.wakeAt(sealedAt + interval);
        return;
      }
      if ((rollDue && !tryRoll()) || !trySeal()) {
        return;
      }
    }
  }

  void tick() {
    tracker.tick();
    recordAcknowledged();
    if (links.getLivePeers().isEmpty()) {
      reachableSince = context.getNow();
    }
    // Neighbours that are far behind in this stream can store a new stream at once. If one is in
    // sync
    // and only slow, a new stream would just add the resent runs to its load.
    if (Math.min(tracker.getStallDuration(), context.getAge(reachableSince))
            > Timing.MAX_MEMBER_LAG_MICROS
        && isOwnDiskResponsive()
        && hasIdleCandidate()
        && !tracker.hasInSyncNeighbour()) {
      context.logWarning(
          "closing stream "
              + Ids.format(tracker.getStream())
              + ": no two servers have stored its next batch in 3 s");
      close();
    }
    sealInterval.sampleActivity(dependencies, context.getNow());
    // Until the second batch, the dependencies are the opening frontier.
    if (!sideStream && compactDependencies.get(tracker.getStream()) > 0) {
      rollDue |= rollPolicy.sampleDependencies(dependencies, context.getNow());
    }
  }

  void close() {
    closed = true;
    pending.forEach(entry -> entry.submission().block().release());
    pending.clear();
    encoded.values().forEach(this::releaseEncoded);
    encoded.clear();
    tracker.clear();
    recordAcknowledged();
  }

  private void recordAcknowledged() {
    if (tracker.getAcknowledgedSequence() > 0) {
      streams.get(tracker.getStream()).advanceAcknowledged(tracker.getAcknowledgedSequence());
    }
  }

  /** A batch must fit into the replication reserve with space to spare. */
  private long getMaxBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, budget.getMaxPendingBytes() / 4);
  }

  private boolean isOwnDiskResponsive() {
    return !links.getState(context.getSelfId()).hasStalledDisk();
  }

  private boolean hasIdleCandidate() {
    return links.getLivePeers().stream()
        .anyMatch(peer -> !peer.getState().hasStalledDisk() && peer.getState().freePermille() > 0);
  }

  /** Continues in a new stream, whose opening frontier implies the entries that went idle. */
  private boolean tryRoll() {
    if (!tracker.isEmpty()) {
      return false;
    }
    streams.get(tracker.getStream()).advanceAcknowledged(nextSequence - 1);
    dependencies = dependencies.advance(tracker.getStream(), nextSequence - 1);
    tracker = createTracker();
    nextSequence = 1;
    viewId = Ids.NONE;
    rollDue = false;
    return true;
  }

  private AcknowledgementTracker createTracker() {
    return new AcknowledgementTracker(
        context, links, custody, selector, Stripes.encodeIndex(context.generateId(), stripeIndex));
  }

  private boolean trySeal() {
    List<Long> custodians = selector.selectPair((int) Math.min(pendingBytes, getMaxBatchBytes()));
    int firstLength = pending.element().submission().computeBytes();
    boolean control = pending.element().submission().isControl();
    int requiredBytes = firstLength + (int) tracker.getUnacknowledgedBytes();
    if (custodians.isEmpty()
        || !budget.hasReserve((int) Math.min(pendingBytes, getMaxBatchBytes()))
        || !budget.canPin(requiredBytes, pending.element().submission().controlRecords())) {
      return false;
    }
    List<Submission> submissions = new ArrayList<>();
    int length = 0;

    Frontier joined = Frontier.EMPTY;
    // A batch has one kind. Runs pass those of the other kind, but never one of their own route.
    ArrayDeque<Pending> passed = new ArrayDeque<>(0);
    Set<Long> passedRoutes = new HashSet<>();
    long group = pending.element().batchGroup();
    while (!pending.isEmpty()
        && pending.element().batchGroup() == group
        && submissions.size() < MAX_BATCH_RUNS) {
      if (pending.element().submission().isControl() != control
          || (!passed.isEmpty() && passedRoutes.contains(pending.element().routeEpoch()))) {
        passedRoutes.add(pending.element().routeEpoch());
        passed.push(pending.remove());
        continue;
      }
      int blockSize = pending.element().submission().computeBytes();
      if (!submissions.isEmpty() && length + blockSize > getMaxBatchBytes()) {
        break;
      }
      Pending next = pending.remove();
      if (!next.dependencies().equals(joined)) {
        joined = next.dependencies();
        dependencies = dependencies.join(joined);
      }
      submissions.add(next.submission());
      length += blockSize;
    }
    passed.forEach(pending::push);
    pendingBytes -= length;

    BatchHeader header = createHeader(submissions, custodians);
    streams.get(header.stream()).describe(header);
    nextSequence = header.computeLastSequence() + 1;
    // The passed runs were due too, so they do not wait for another interval.
    sealedAt = passed.isEmpty() ? context.getNow() : sealedAt;
    tracker.add(header, length, submissions);
    List<SharedBuffer> blocks = submissions.stream().map(Submission::block).toList();
    int encodingBytes = length;
    budget.addEncodingBytes(encodingBytes);
    encoder.encode(
        header,
        control ? List.of() : blocks,
        header.hasUsers() ? submissions.stream().map(Submission::user).toList() : List.of(),
        batch -> {
          blocks.forEach(SharedBuffer::release);
          budget.addEncodingBytes(-encodingBytes);
          appendInOrder(batch);
        });
    return true;
  }

  private BatchHeader createHeader(List<Submission> submissions, List<Long> custodians) {
    long stream = tracker.getStream();
    compactDependencies =
        streams.compact(dependencies.advance(stream, nextSequence - 1), compactDependencies);
    dependencies = compactDependencies.map((id, sequence) -> id == stream ? 0 : sequence);
    timestampMillis = Math.max(timestampMillis, context.getWallMillis());
    List<Long> viewMembers = viewId == view.getId() ? List.of() : view.getMembers();
    viewId = view.getId();
    long flags = 0;
    for (Submission submission : submissions) {
      flags |= RetainedBlocks.isEnvelope(submission.block()) ? BatchHeader.RETAINED_FLAG : 0;
      flags |= submission.user().isEmpty() ? 0 : BatchHeader.USERS_FLAG;
    }
    return new BatchHeader(
        stream,
        nextSequence,
        context.getSelfId(),
        context.getSelf().site(),
        sideStream,
        viewId,
        viewMembers,
        timestampMillis,
        dependencies,
        custodians,
        tracker.getAcknowledgedSequence() | flags,
        submissions.stream().map(Submission::run).toList(),
        submissions.stream().flatMap(submission -> submission.controlRecords().stream()).toList());
  }

  private void appendInOrder(Batch batch) {
    if (closed) {
      return;
    }
    batch.bytes().retain();
    budget.addEncodingBytes(batch.bytes().size());
    encoded.put(batch.header().firstSequence(), batch);
    StreamState stream = streams.get(batch.header().stream());
    for (Batch next = encoded.remove(stream.getReceived() + 1);
        next != null;
        next = encoded.remove(stream.getReceived() + 1)) {
      replicator.appendOwn(next);
      releaseEncoded(next);
    }
  }

  private void releaseEncoded(Batch batch) {
    budget.addEncodingBytes(-batch.bytes().size());
    batch.bytes().release();
  }
}
