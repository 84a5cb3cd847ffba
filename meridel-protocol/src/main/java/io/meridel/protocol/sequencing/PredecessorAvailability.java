package io.meridel.protocol.sequencing;

import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.Log;
import io.meridel.wire.Frontier;
import java.util.function.Predicate;

/** Says which messages this server has delivered, or will deliver with no further heal. */
public final class PredecessorAvailability {
  private final Log log;
  private final StreamTable streams;
  private final Deliverer deliverer;
  private final Predicate<StreamState> isOffered;

  /** {@code isOffered} tests whether a reachable server has the next batch of a stream. */
  public PredecessorAvailability(
      Log log, StreamTable streams, Deliverer deliverer, Predicate<StreamState> isOffered) {
    this.log = log;
    this.streams = streams;
    this.deliverer = deliverer;
    this.isOffered = isOffered;
  }

  /** Returns the prefixes that a server can get from here if it lacks {@code nextSequences}. */
  Frontier findAvailable(Frontier nextSequences) {
    return nextSequences.map(this::findAvailablePrefix);
  }

  /** Returns the message that the received batches of {@code stream} finally wait for, if any. */
  Frontier findRootDependency(long stream) {
    return deliverer.findRootBlockReason(stream) instanceof DeliveryRule.MissingDependency missing
        ? Frontier.of(missing.stream(), missing.sequence())
        : Frontier.EMPTY;
  }

  private long findAvailablePrefix(long id, long nextSequence) {
    StreamState stream = streams.find(id);
    if (stream == null
        || (nextSequence <= stream.getReceived() && log.findBatch(id, nextSequence) == null)) {
      return 0;
    }
    DeliveryRule.BlockReason root = deliverer.findRootBlockReason(id);
    return root == null
            || (root instanceof DeliveryRule.MissingDependency missing && isArriving(missing))
        ? getArrivingPrefix(stream)
        : stream.getDeliveryAppended();
  }

  private boolean isArriving(DeliveryRule.MissingDependency missing) {
    StreamState stream = streams.get(missing.stream());
    return stream.getReceived() < missing.sequence()
        && missing.sequence() <= getArrivingPrefix(stream);
  }

  private long getArrivingPrefix(StreamState stream) {
    return isOffered.test(stream) ? stream.getKnown() : stream.getReceived();
  }
}
