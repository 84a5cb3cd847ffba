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
 * that all servers compare alike. The sequencer opens no such stream if it has that message.
 */
public final class GapPredecessors {
  private final Context context;
  private final StreamTable streams;
  private final Consumer<ControlRecord> controlPublisher;
  private final Map<Long, Frontier> tokensByStream = new LinkedHashMap<>();

  /** For a producer's high half, the number that each stream waits for. */
  private final Map<Long, Map<Long, Long>> awaitedNumbers = new HashMap<>();

  /** When this server delivered the first batch of each stream whose record may still come. */
  private final Map<Long, Long> deliveredAtMicros = new LinkedHashMap<>();

  public GapPredecessors(
      Context context, StreamTable streams, Consumer<ControlRecord> controlPublisher) {
    this.context = context;
    this.streams = streams;
    this.controlPublisher = controlPublisher;
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  public void apply(ControlRecord record) {
    if (record instanceof ControlRecord.GapPredecessor(long stream, Frontier token)) {
      tokensByStream.merge(stream, token, Frontier::join);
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
    return followsOpenGap(first.join(second)) ? null : order;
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
      deliveredAtMicros.entrySet().removeIf(entry -> !isRecordDue(entry));
      deliveredAtMicros.put(header.stream(), context.getNow());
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

  private boolean followsOpenGap(Frontier token) {
    Frontier past = streams.expand(token);
    return Stream.concat(
            streams.getUndelivered().stream()
                .filter(
                    stream ->
                        stream.isSideStream()
                            && Stripes.decodeIndex(stream.getId()) == Stripes.SINGLE_PRODUCER_INDEX
                            && stream.getDeliveryAppended() == 0),
            deliveredAtMicros.entrySet().stream()
                .filter(this::isRecordDue)
                .map(entry -> streams.get(entry.getKey())))
        .map(StreamState::getId)
        .anyMatch(stream -> !tokensByStream.containsKey(stream) && past.get(stream) > 0);
  }

  /**
   * The publishers can get the predecessor much later than this server. Once they have delivered
   * the stream, only their crash or an earlier version leaves it without a record.
   */
  private boolean isRecordDue(Map.Entry<Long, Long> delivery) {
    return !tokensByStream.containsKey(delivery.getKey())
        && (streams.get(delivery.getKey()).getStable() == 0
            || context.getAge(delivery.getValue()) <= Timing.REQUEST_TIMEOUT_MICROS);
  }
}
