package io.meridel.core.delivery;

import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.stream.Stripes;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The message that precedes each side stream that starts after a gap in its producer's numbers. No
 * frontier names that dependency, so tokens would compare as concurrent without it.
 *
 * <p>The stream's sequencer and custodians publish that message's token when they deliver it, so
 * that all servers compare alike. The sequencer opens no such stream if it has that message. If a
 * stable stream has no record, a comparison finds the message in this server's journal.
 */
public final class GapPredecessors {
  /** {@code appliedAt} is the time of the delivery, or of its recovery. */
  private record DeliveredGap(ControlRecord.GapStart start, long appliedAt) {}

  private final Context context;
  private final StreamTable streams;
  private final Consumer<ControlRecord> controlPublisher;
  private final Map<Long, Frontier> tokensByStream = new LinkedHashMap<>();

  /** For a producer's high half, the number that each stream waits for. */
  private final Map<Long, Map<Long, Long>> awaitedNumbers = new HashMap<>();

  /** The delivered streams that are not in {@link #tokensByStream}. */
  private final Map<Long, DeliveredGap> unrecordedGaps = new HashMap<>();

  private @Nullable GapSearch search;
  private long searchedAt;

  public GapPredecessors(
      Context context, StreamTable streams, Consumer<ControlRecord> controlPublisher) {
    this.context = context;
    this.streams = streams;
    this.controlPublisher = controlPublisher;
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  public void apply(ControlRecord record) {
    if (record instanceof ControlRecord.GapPredecessor(long stream, Frontier token)) {
      addToken(stream, token);
    } else if (record instanceof ControlRecord.GapStart start
        && !tokensByStream.containsKey(start.stream())) {
      unrecordedGaps.putIfAbsent(start.stream(), new DeliveredGap(start, context.getNow()));
    }
  }

  /** Returns records from which {@link #apply} restores this state. */
  public List<ControlRecord> listRecords() {
    return tokensByStream.entrySet().stream()
        .<ControlRecord>map(
            entry -> new ControlRecord.GapPredecessor(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Like {@link StreamTable#compare}. It is also null while a gap may still order the tokens. */
  public @Nullable CausalOrder compare(Frontier first, Frontier second) {
    CausalOrder order = streams.compare(first, second);
    if (order != CausalOrder.CONCURRENT) {
      return order;
    }
    if (streams.implies(second, first, tokensByStream)) {
      return CausalOrder.BEFORE;
    }
    if (streams.implies(first, second, tokensByStream)) {
      return CausalOrder.AFTER;
    }
    List<Long> openGaps = listOpenGaps(first.join(second));
    if (openGaps.isEmpty()) {
      return order;
    }
    return openGaps.stream().noneMatch(this::isRecordDue) && continueSearch()
        ? compare(first, second)
        : null;
  }

  void onBlocked(BatchHeader header) {
    if (startsAfterGap(header)
        && (header.sequencer() == context.getSelfId()
            || header.custodians().contains(context.getSelfId()))) {
      awaitPredecessor(header.stream(), header.runs().getFirst());
    }
  }

  /** Publishes the record of {@code stream} when the message before {@code run} is delivered. */
  public void awaitPredecessor(long stream, ProducerRun run) {
    ProducerId key = run.producer().getNumberingKey();
    if (context.getLog().getProducerMark(key) < run.firstSequence() - 1) {
      awaitedNumbers
          .computeIfAbsent(key.high(), _ -> new LinkedHashMap<>())
          .put(stream, run.firstSequence() - 1);
    }
  }

  void onDelivered(BatchHeader header) {
    if (startsAfterGap(header)) {
      ProducerId producer = header.runs().getFirst().producer();
      if (awaitedNumbers.getOrDefault(producer.high(), Map.of()).containsKey(header.stream())) {
        // The predecessor is declared lost, or came with a baseline.
        controlPublisher.accept(new ControlRecord.GapPredecessor(header.stream(), Frontier.EMPTY));
        removeAwaited(producer, header.stream());
      }
    }
    if (awaitedNumbers.isEmpty()) {
      return;
    }
    long sequence = header.firstSequence();
    for (ProducerRun run : header.runs()) {
      Map<Long, Long> awaited = awaitedNumbers.getOrDefault(run.producer().high(), Map.of());
      for (Map.Entry<Long, Long> entry : new LinkedHashMap<>(awaited).entrySet()) {
        long offset = entry.getValue() - run.firstSequence();
        if (offset >= 0 && offset < run.count()) {
          controlPublisher.accept(
              new ControlRecord.GapPredecessor(entry.getKey(), header.getToken(sequence + offset)));
          removeAwaited(run.producer(), entry.getKey());
        }
      }
      sequence += run.count();
    }
  }

  private static boolean startsAfterGap(BatchHeader header) {
    return header.firstSequence() == 1 && Stripes.hasSingleProducer(header);
  }

  private void removeAwaited(ProducerId producer, long stream) {
    awaitedNumbers.computeIfPresent(
        producer.high(),
        (_, awaited) -> {
          awaited.remove(stream);
          return awaited.isEmpty() ? null : awaited;
        });
  }

  /** Returns the streams in the past of {@code token} that start after a gap and have no record. */
  private List<Long> listOpenGaps(Frontier token) {
    Map<Long, Long> starts = new HashMap<>();
    Stream.concat(
            streams.getUndelivered().stream()
                .filter(
                    stream ->
                        stream.isSideStream()
                            && Stripes.decodeIndex(stream.getId()) == Stripes.SINGLE_PRODUCER_INDEX
                            && stream.getDeliveryAppended() == 0)
                .map(StreamState::getId),
            unrecordedGaps.keySet().stream())
        .filter(stream -> !tokensByStream.containsKey(stream))
        .forEach(stream -> starts.put(stream, 1L));
    Frontier past = streams.expandUpTo(token, Frontier.copyOf(starts), tokensByStream);
    return starts.keySet().stream().filter(stream -> past.get(stream) > 0).toList();
  }

  /**
   * The publishers can get the predecessor much later than this server. Once they have delivered
   * the stream, its record is lost by their crash, or is behind their backlog.
   */
  private boolean isRecordDue(long stream) {
    DeliveredGap gap = unrecordedGaps.get(stream);
    return gap == null
        || streams.get(stream).getStable() == 0
        || context.getAge(gap.appliedAt()) <= Timing.REQUEST_TIMEOUT_MICROS;
  }

  /** Returns whether the search has ended. It runs one step in a cycle, for all comparisons. */
  private boolean continueSearch() {
    if (search == null) {
      List<ControlRecord.GapStart> starts =
          unrecordedGaps.values().stream()
              .map(DeliveredGap::start)
              .filter(start -> !isRecordDue(start.stream()))
              .toList();
      search = new GapSearch(context.getLog(), streams, starts, this::addToken);
    } else if (searchedAt == context.getNow()) {
      return false;
    }
    searchedAt = context.getNow();
    if (search.runStep()) {
      search = null;
    }
    return search == null;
  }

  private void addToken(long stream, Frontier token) {
    tokensByStream.merge(stream, token, Frontier::join);
    unrecordedGaps.remove(stream);
  }
}
