package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.SequenceWaiters;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sessions that wait for predecessors, and decides whether those are late or unreachable.
 *
 * <p>A predecessor is unreachable when every live neighbour has answered that it is not available
 * there. A slow answer only delays that verdict. One query at a time serves all sessions.
 */
public final class PredecessorProbe {

  private static final int MAX_WAITS_PER_QUERY = 1024;

  /** The other entries of a token are queried once these have arrived. */
  private static final int MAX_ENTRIES_PER_WAIT = 32;

  /** One session's wait. */
  final class Wait {
    private final Runnable wake;
    private long queuedAt = context.getNow();
    private Frontier missing = Frontier.EMPTY;
    private final ProducerRun run;
    private boolean unreachable;

    private Wait(ProducerRun run, Runnable wake) {
      this.run = run;
      this.wake = wake;
    }

    boolean isUnreachable() {
      return unreachable;
    }

    /** Waits for {@code entries}, or for the producer's previous message if there are none. */
    void await(Frontier entries) {
      missing = entries;
      if (entries.isEmpty()) {
        gapWaits.add(this);
      } else {
        streamWaits.register(this, entries.getStreamAt(0), entries.getSequenceAt(0));
      }
    }

    void cancel() {
      queue.remove(this);
      queried.remove(this);
      gapWaits.remove(this);
      streamWaits.cancel(this);
    }
  }

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final PredecessorAvailability availability;
  private final StreamChanges changes;
  private final SequenceWaiters<Long, Wait> streamWaits = new SequenceWaiters<>();
  private final LinkedHashSet<Wait> gapWaits = new LinkedHashSet<>();
  private final LinkedHashSet<Wait> queue = new LinkedHashSet<>();

  /** The waits of the open query, each with the entries that it requires. */
  private final Map<Wait, Frontier> queried = new LinkedHashMap<>();

  private final Set<Peer> unansweredPeers = new LinkedHashSet<>();
  private final Map<ProducerId, Long> marks = new HashMap<>();
  private Frontier available = Frontier.EMPTY;
  private SequencingFrame.@Nullable PredecessorQuery query;
  private long queriedAt;
  private long sentAt;

  PredecessorProbe(
      Context context, Links links, StreamTable streams, PredecessorAvailability availability) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.availability = availability;
    this.changes = streams.openChangeFeed();
  }

  /**
   * Starts a wait of the session that began with {@code run}. {@code wake} runs when it may be
   * over.
   */
  Wait startWait(ProducerRun run, Runnable wake) {
    Wait wait = new Wait(run, wake);
    queue.add(wait);
    return wait;
  }

  public void onQuery(Peer sender, SequencingFrame.PredecessorQuery received) {
    sender.send(answerQuery(received));
  }

  public void onAnswer(Peer sender, SequencingFrame.PredecessorAnswer answer) {
    if (query != null && answer.id() == query.id() && unansweredPeers.remove(sender)) {
      addAnswer(query, answer);
      finishIfAnswered(query);
    }
  }

  void runCycle() {
    changes.drain(
        stream ->
            streamWaits
                .removeReached(stream.getId(), stream.getDeliveryAppended())
                .forEach(wait -> wait.wake.run()));
  }

  void tick() {
    for (int remaining = Math.min(gapWaits.size(), MAX_WAITS_PER_QUERY);
        remaining > 0;
        remaining--) {
      gapWaits.removeFirst().wake.run();
    }
    if (query == null
        && isFirstWaitDue()
        && context.getAge(queriedAt) >= Timing.RETRY_INTERVAL_MICROS) {
      startQuery();
    }
    if (query == null) {
      return;
    }
    unansweredPeers.removeIf(peer -> !peer.isLive());
    // A frame can be lost. The interval between repetitions doubles.
    boolean due =
        context.getAge(sentAt) >= Math.max(Timing.RETRY_INTERVAL_MICROS, sentAt - queriedAt);
    for (Peer peer : unansweredPeers) {
      peer.requireFastPings();
      if (due) {
        sentAt = context.getNow();
        peer.send(query);
      }
    }
    finishIfAnswered(query);
  }

  private SequencingFrame.PredecessorAnswer answerQuery(SequencingFrame.PredecessorQuery asked) {
    return new SequencingFrame.PredecessorAnswer(
        asked.id(),
        availability.findAvailable(asked.nextSequences()),
        asked.producers().stream().map(context.getLog()::getProducerMark).toList());
  }

  private boolean isFirstWaitDue() {
    // Most predecessors arrive sooner, and cause no query.
    return !queue.isEmpty()
        && context.getAge(queue.getFirst().queuedAt) >= Timing.RETRY_INTERVAL_MICROS;
  }

  private void startQuery() {
    Map<Long, Long> nextSequences = new HashMap<>();
    List<ProducerId> producers = new ArrayList<>();
    while (isFirstWaitDue() && queried.size() < MAX_WAITS_PER_QUERY) {
      Wait wait = queue.removeFirst();
      Frontier required = selectRequired(wait.missing);
      queried.put(wait, required);
      required.forEach((id, _) -> nextSequences.put(id, streams.get(id).getReceived() + 1));
      if (required.isEmpty()) {
        producers.add(wait.run.producer());
      }
    }
    query =
        new SequencingFrame.PredecessorQuery(
            context.generateId(), Frontier.copyOf(nextSequences), producers);
    queriedAt = context.getNow();
    sentAt = 0;
    unansweredPeers.addAll(links.getLivePeers());
  }

  private Frontier selectRequired(Frontier missing) {
    Frontier required = Frontier.EMPTY;
    for (int index = 0; index < Math.min(missing.size(), MAX_ENTRIES_PER_WAIT); index++) {
      long stream = missing.getStreamAt(index);
      required =
          required
              .advance(stream, missing.getSequenceAt(index))
              .join(availability.findRootDependency(stream));
    }
    return required;
  }

  private void addAnswer(
      SequencingFrame.PredecessorQuery asked, SequencingFrame.PredecessorAnswer answer) {
    available = available.join(answer.available());
    for (int index = 0;
        index < Math.min(asked.producers().size(), answer.marks().size());
        index++) {
      marks.merge(asked.producers().get(index), answer.marks().get(index), Math::max);
    }
  }

  private void finishIfAnswered(SequencingFrame.PredecessorQuery asked) {
    if (!unansweredPeers.isEmpty()) {
      return;
    }
    addAnswer(asked, answerQuery(asked));
    queried.forEach(this::decideWait);
    queried.clear();
    marks.clear();
    available = Frontier.EMPTY;
    query = null;
  }

  private void decideWait(Wait wait, Frontier required) {
    wait.unreachable =
        required.isEmpty()
            ? marks.getOrDefault(wait.run.producer(), 0L) < wait.run.firstSequence() - 1
            : !available.covers(required);
    if (wait.unreachable) {
      wait.wake.run();
    } else {
      wait.queuedAt = context.getNow();
      queue.add(wait);
    }
  }
}
