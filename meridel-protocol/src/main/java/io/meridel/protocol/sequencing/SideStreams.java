package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns held runs to the side streams that this server writes.
 *
 * <p>Runs that add no blocker to a stream are appended at once. The others are assigned in rounds,
 * in ascending order of their blockers, so that one stream takes as many of them as {@link
 * SideStream}'s invariant allows. Only a round blocks further streams. Each blocked stream costs
 * every server a fetch and a row in each report after the heal, so such rounds become rarer as they
 * accumulate, and each then sorts more runs into one stream.
 *
 * <p>A stream of several producers is used again once it is delivered. Every server keeps state for
 * a stream until that is stable, so flapping links must not add streams while a server is absent.
 */
final class SideStreams {
  private static final long ROUND_INTERVAL_MICROS = 200 * MILLISECOND;
  private static final int MAX_NEW_STREAMS_PER_ROUND = 64;
  private static final int MAX_ROUNDS_BETWEEN_NEW_STREAMS = 10;
  private static final int MAX_REUSED_STREAMS = 64;

  /** Extends the partial order of {@link Frontier#covers}. */
  private static final Comparator<Frontier> BLOCKER_ORDER =
      Comparator.comparingInt(Frontier::size).thenComparingDouble(SideStreams::sumSequences);

  /**
   * @param predecessorJournalEnd the journal's end when the runs' producer gap was found to be
   *     closed here, or -1
   */
  private record Request(
      HeldRuns runs, InboundHeldRoute route, long arrivedAt, long predecessorJournalEnd) {}

  private record Assignment(Request request, HeldRuns runs, Frontier blockers) {}

  private final Context context;
  private final StreamTable streams;
  private final Admission admission;

  private final IntFunction<StreamWriter> writerFactory;
  private final StreamChanges changes;
  private final HeldProducers producers = new HeldProducers();
  private final Map<Long, SideStream> ownStreams = new HashMap<>();
  private final Set<SideStream> multiProducerStreams = new LinkedHashSet<>();
  private final Set<SideStream> busyStreams = new LinkedHashSet<>();
  private final Set<StreamState> heldStreams = new HashSet<>();
  private final ArrayDeque<Request> newRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> roundRequests = new ArrayDeque<>();
  private long roundAt;
  private long streamBlockedAt;

  /** {@code writerFactory} creates the writer of a side stream with a stripe index. */
  SideStreams(
      Context context,
      StreamTable streams,
      Admission admission,
      IntFunction<StreamWriter> writerFactory) {
    this.context = context;
    this.streams = streams;
    this.admission = admission;

    this.writerFactory = writerFactory;
    this.changes = streams.openChangeFeed();
  }

  /** Counts the side streams of all sequencers that are held here. */
  int countHeld() {
    return heldStreams.size();
  }

  @Nullable StreamWriter findWriter(long stream) {
    SideStream sideStream = ownStreams.get(stream);
    return sideStream == null ? null : sideStream.getWriter();
  }

  /** Takes over one reference to each block of {@code runs}. */
  void add(HeldRuns runs, InboundHeldRoute route) {
    newRequests.add(new Request(runs, route, context.getNow(), -1));
  }

  /** Writes {@code barrier} into a stream of its own. {@code onStored} gets its token. */
  void writeBarrier(
      ControlRecord.SiteBarrier barrier, Consumer<Frontier> onStored, Runnable onRejected) {
    ProducerId producer = ProducerId.generateControl(context.getRandom());
    Submission submission =
        new Submission(
            new ProducerRun(producer, 1, 1),
            "",
            List.of(barrier),
            Publishing.NO_BLOCK,
            receipt -> onStored.accept(receipt.computeToken(1)));
    SideStream stream =
        new SideStream(writerFactory.apply(Stripes.MULTI_PRODUCER_INDEX), streams, producer);
    ownStreams.put(stream.getId(), stream);
    stream.append(
        new HeldRuns(List.of(submission), Frontier.EMPTY, Frontier.EMPTY, false),
        Frontier.EMPTY,
        new InboundHeldRoute(Ids.NONE, null, _ -> onRejected.run()),
        _ -> {});
    busyStreams.add(stream);
  }

  void runCycle() {
    changes.drain(this::onStreamChanged);
    for (Assignment assignment : takeAssignable(newRequests)) {
      SideStream stream = selectStream(assignment);
      if (stream != null && stream.getBlockers().covers(assignment.blockers())) {
        append(stream, assignment);
      } else {
        roundRequests.add(assignment.request());
      }
    }
    busyStreams.forEach(stream -> stream.getWriter().runCycle());
  }

  void tick() {
    for (SideStream stream : List.copyOf(busyStreams)) {
      if (!stream.tick()) {
        busyStreams.remove(stream);
        recycleIfFinished(stream);
      }
    }
    if (!roundRequests.isEmpty() && context.getAge(roundAt) >= ROUND_INTERVAL_MICROS) {
      roundAt = context.getNow();
      runRound();
    }
  }

  private void runRound() {
    List<Assignment> assignments = takeAssignable(roundRequests);
    assignments.sort(Comparator.comparing(Assignment::blockers, BLOCKER_ORDER));
    boolean canBlockStream = context.getAge(streamBlockedAt) >= computeBlockingIntervalMicros();
    boolean hasBlockedStream = false;
    int openedCount = 0;
    for (Assignment assignment : assignments) {
      if (openedCount == MAX_NEW_STREAMS_PER_ROUND) {
        roundRequests.add(assignment.request());
        continue;
      }
      SideStream stream = selectStream(assignment);
      if (blocksFurtherStream(assignment, stream)) {
        if (!canBlockStream) {
          roundRequests.add(assignment.request());
          continue;
        }
        hasBlockedStream = true;
      }
      if (stream == null) {
        stream = openStream(assignment.runs());
        openedCount++;
      }
      append(stream, assignment);
    }
    // The next round continues one that has reached its limit.
    if (hasBlockedStream && openedCount < MAX_NEW_STREAMS_PER_ROUND) {
      streamBlockedAt = context.getNow();
    }
  }

  /** A producer gap needs a stream of its own however long it waits, and so does not count. */
  private static boolean blocksFurtherStream(Assignment assignment, @Nullable SideStream selected) {
    return !assignment.runs().producerGap()
        && !assignment.blockers().isEmpty()
        && (selected == null || selected.getBlockers().isEmpty());
  }

  private long computeBlockingIntervalMicros() {
    return ROUND_INTERVAL_MICROS
        * multiProducerStreams.stream()
            .filter(stream -> !stream.getBlockers().isEmpty())
            .limit(MAX_ROUNDS_BETWEEN_NEW_STREAMS)
            .count();
  }

  /**
   * Removes the requests that can be assigned now, and those of closed routes. The accepting
   * server's dependencies get one round interval to arrive, and then count as blockers.
   */
  private List<Assignment> takeAssignable(ArrayDeque<Request> requests) {
    List<Assignment> assignments = new ArrayList<>();
    for (int remaining = requests.size(); remaining > 0; remaining--) {
      Request request = requests.remove();
      if (request.route().isClosed()) {
        releaseBlocks(request.runs());
        continue;
      }
      if (request.predecessorJournalEnd() < 0
          && request.runs().producerGap()
          && admission.hasPredecessor(request.runs().getFirstRun())) {
        request =
            new Request(
                request.runs(),
                request.route(),
                request.arrivedAt(),
                context.getLog().getJournalEnd());
      }
      HeldRuns runs = resolveGap(request);
      Frontier unreceived =
          streams.selectAbove(
              StreamState::getReceived, streams.expandUndelivered(request.runs().dependencies()));
      if (runs == null
          || (!unreceived.isEmpty()
              && context.getAge(request.arrivedAt()) < ROUND_INTERVAL_MICROS)) {
        requests.add(request);
      } else {
        assignments.add(new Assignment(request, runs, computeBlockers(runs).join(unreceived)));
      }
    }
    return assignments;
  }

  /**
   * Replaces a producer gap by a dependency if this server has the previous message. Returns null
   * while that is not durable.
   */
  private @Nullable HeldRuns resolveGap(Request request) {
    HeldRuns runs = request.runs();
    if (request.predecessorJournalEnd() < 0) {
      return producers.resolveGap(runs);
    }
    return admission.isJournalDurable(request.predecessorJournalEnd())
        ? new HeldRuns(
            runs.submissions(),
            runs.dependencies().join(admission.getDependencies()),
            runs.missing(),
            false)
        : null;
  }

  /**
   * A message in one of this server's side streams is reachable, so its own blockers replace it.
   */
  private Frontier computeBlockers(HeldRuns runs) {
    Map<Long, Long> blockers = new HashMap<>();
    producers
        .compactMissing(runs)
        .forEach(
            (id, sequence) -> {
              SideStream own = ownStreams.get(id);
              Frontier inherited = own == null ? null : own.findBlockers(sequence);
              (inherited == null ? Frontier.of(id, sequence) : inherited)
                  .forEach((stream, blocker) -> blockers.merge(stream, blocker, Math::max));
            });
    return streams.selectAbove(StreamState::getDeliveryAppended, Frontier.copyOf(blockers));
  }

  /** Returns the stream with the highest blockers that can take the runs, or null. */
  private @Nullable SideStream selectStream(Assignment assignment) {
    HeldRuns runs = assignment.runs();
    if (runs.producerGap()) {
      return null;
    }
    SideStream previous = producers.findStream(runs.getProducer());
    if (previous != null
        && previous.canAppend(runs, assignment.blockers())
        && (!multiProducerStreams.contains(previous)
            || previous.getBlockers().covers(assignment.blockers()))) {
      return previous;
    }
    return multiProducerStreams.stream()
        .filter(stream -> stream.canAppend(runs, assignment.blockers()))
        .max(Comparator.comparing(SideStream::getBlockers, BLOCKER_ORDER))
        .orElse(null);
  }

  private SideStream openStream(HeldRuns runs) {
    SideStream stream;
    if (runs.producerGap()) {
      stream =
          new SideStream(
              writerFactory.apply(Stripes.SINGLE_PRODUCER_INDEX), streams, runs.getProducer());

    } else {
      stream = new SideStream(writerFactory.apply(Stripes.MULTI_PRODUCER_INDEX), streams, null);
      multiProducerStreams.add(stream);
    }
    ownStreams.put(stream.getId(), stream);
    return stream;
  }

  private void append(SideStream stream, Assignment assignment) {
    HeldRuns runs = assignment.runs();
    stream.append(
        runs,
        assignment.blockers(),
        assignment.request().route(),
        producers.recordAppend(runs, stream));
    releaseBlocks(runs);
    busyStreams.add(stream);
  }

  private void onStreamChanged(StreamState stream) {
    if (!stream.isSideStream()) {
      return;
    }
    if (stream.getDeliveryAppended() < stream.getReceived()) {
      heldStreams.add(stream);
    } else {
      heldStreams.remove(stream);
    }
    SideStream own = ownStreams.get(stream.getId());
    if (own != null) {
      recycleIfFinished(own);
    }
  }

  private void recycleIfFinished(SideStream stream) {
    if (!stream.isFinished()) {
      return;
    }
    if (multiProducerStreams.contains(stream)
        && multiProducerStreams.size() <= MAX_REUSED_STREAMS
        && !stream.getWriter().isClosed()) {
      stream.prepareReuse();
    } else {
      stream.getWriter().close();
      ownStreams.remove(stream.getId());
      multiProducerStreams.remove(stream);
    }
    producers.removeFinished();
  }

  private static void releaseBlocks(HeldRuns runs) {
    runs.submissions().forEach(submission -> submission.block().release());
  }

  private static double sumSequences(Frontier frontier) {
    double sum = 0;
    for (int index = 0; index < frontier.size(); index++) {
      sum += (double) frontier.getSequenceAt(index);
    }
    return sum;
  }
}
