package io.meridel.core.node;

import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.membership.InitialCatchUp;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.replication.ReserveGate;
import io.meridel.protocol.sequencing.Admission;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.function.LongPredicate;

/** Supplies this server's answers to frontier queries. */
record QueryWiring(
    String site,
    StreamTable streams,
    Journal journal,
    Readiness readiness,
    InitialCatchUp initialCatchUp,
    Admission admission,
    Deliverer deliverer,
    ReserveGate gate)
    implements FrontierQueries.Source {
  @Override
  public boolean isReady() {
    return readiness.isReady();
  }

  @Override
  public boolean isPartial() {
    return !initialCatchUp.getState().hasBeenComplete();
  }

  @Override
  public boolean hasDelivered(Frontier token) {
    return streams.covers(StreamState::getDelivered, token);
  }

  @Override
  public Frontier getDelivered() {
    return journal.getDurableHead().delivered();
  }

  /** The stored batches stand for an accepting server that has failed since it acknowledged. */
  @Override
  public Frontier getAcknowledged(LongPredicate sequencers) {
    return admission
        .getDependencies()
        .join(
            streams.collectUndelivered(
                stream ->
                    !stream.isSideStream()
                            && stream.getSite().equals(site)
                            && sequencers.test(stream.getSequencer())
                        ? stream.getDurable()
                        : 0));
  }

  @Override
  public Frontier getStored() {
    return streams.collectUndelivered(StreamState::getDurable);
  }

  @Override
  public boolean isDeliveredOrBlocked(Frontier stored) {
    return stored.allMatch(
        (id, sequence) -> {
          StreamState stream = streams.get(id);
          return stream.getDelivered() >= sequence || isBlocked(stream);
        });
  }

  private boolean isBlocked(StreamState stream) {
    return stream.getDelivered() == stream.getDeliveryAppended()
        && !deliverer.isPaused()
        && (stream.getReceived() > stream.getDelivered()
            ? deliverer.lacksPredecessor(stream)
            : gate.lacksPredecessor(stream));
  }
}
