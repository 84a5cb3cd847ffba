package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.log.ProducerMark;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the digests of named messages. A digest is needed while a different message with its
 * number can still arrive. No server accepts such a message once it has delivered {@link
 * NamedIds#MIN_RETAINED_DIGESTS} later numbers, so the digest expires when those are stable and
 * nothing that was accepted earlier is outstanding.
 *
 * <p>A round selects expiry marks, waits until all that was delivered then is stable, and then
 * waits for the delivery of all that a whole view knows of the shared streams.
 */
public final class DigestExpiry {
  /** Digests that could expire are kept up to one for this many bytes of the log budget. */
  private static final int BUDGET_BYTES_PER_DIGEST = 768;

  private static final long MAX_SPARE_DIGESTS = 1 << 22;

  private final Log log;
  private final StreamTable streams;
  private List<ProducerMark> selected = List.of();
  private Frontier delivered = Frontier.EMPTY;
  private @Nullable Frontier known;

  DigestExpiry(Log log, StreamTable streams) {
    this.log = log;
    this.streams = streams;
  }

  /**
   * {@code hasWholeHistory} says whether all servers are in the view and no held message may be of
   * a name.
   */
  public void tick(Predicate<ProducerId> hasWholeHistory) {
    if (selected.isEmpty()) {
      startRound();
    } else if (known != null) {
      finishRound(known, hasWholeHistory);
    } else if (streams.covers(StreamState::getStable, delivered)) {
      selected = selected.stream().filter(mark -> hasWholeHistory.test(mark.producer())).toList();
      known =
          captureFrontier(
              streams.getUndelivered(), stream -> stream.isSideStream() ? 0 : stream.getKnown());
    }
  }

  private void startRound() {
    long spareCount = Math.min(MAX_SPARE_DIGESTS, log.getBudgetBytes() / BUDGET_BYTES_PER_DIGEST);
    long excessCount = log.getExpirableDigests().getTotalCount() - spareCount;
    if (excessCount > 0) {
      selected = log.getExpirableDigests().selectExpiryMarks(excessCount);
      delivered = captureFrontier(streams.getUnstable(), StreamState::getDeliveryAppended);
      known = null;
    }
  }

  /** A known message is forgotten if its only copy has vanished. */
  private void finishRound(Frontier awaited, Predicate<ProducerId> hasWholeHistory) {
    if (awaited.allMatch(
        (id, sequence) -> {
          StreamState stream = streams.get(id);
          return stream.isSideStream()
              || stream.getDeliveryAppended() >= Math.min(sequence, stream.getKnown());
        })) {
      selected.stream()
          .filter(mark -> hasWholeHistory.test(mark.producer()))
          .forEach(mark -> log.setProducerMark(mark.producer(), mark.sequence()));
      selected = List.of();
    }
  }

  private static Frontier captureFrontier(
      Collection<StreamState> states, ToLongFunction<StreamState> position) {
    return Frontier.copyOf(
        states.stream()
            .filter(stream -> position.applyAsLong(stream) > 0)
            .collect(Collectors.toMap(StreamState::getId, position::applyAsLong)));
  }
}
