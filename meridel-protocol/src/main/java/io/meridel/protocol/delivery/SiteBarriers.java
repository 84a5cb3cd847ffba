package io.meridel.protocol.delivery;

import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.SiteBarrierAnswer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The answers to the undelivered {@link ControlRecord.SiteBarrier}s.
 *
 * <p>A barrier orders only deliveries. No token implies its answers, since those also follow
 * messages that are concurrent with the barrier's successors.
 */
public final class SiteBarriers implements ReplicatedStateMachine {
  private final StreamTable streams;
  private final Set<SiteBarrierAnswer> deliveredAnswers = new LinkedHashSet<>();
  private final Map<SiteBarrierAnswer, ControlRecord.SiteBarrier> barriersByAwaitedAnswer =
      new LinkedHashMap<>();

  public SiteBarriers(StreamTable streams) {
    this.streams = streams;
  }

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof SiteBarrierAnswer answer) {
      deliveredAnswers.add(answer);
      deliveredAnswers.removeIf(this::isObsolete);
      barriersByAwaitedAnswer.remove(answer);
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    deliveredAnswers.removeIf(this::isObsolete);
    return List.copyOf(deliveredAnswers);
  }

  /** Returns the sites whose answers the batch of {@code header} waits for. */
  public List<String> listAwaitedSites(BatchHeader header) {
    return header.sideStream()
            && !header.controlRecords().isEmpty()
            && header.controlRecords().getFirst() instanceof ControlRecord.SiteBarrier barrier
        ? barrier.sites().stream()
            .filter(
                site -> !deliveredAnswers.contains(new SiteBarrierAnswer(header.stream(), site)))
            .toList()
        : List.of();
  }

  void recordWait(BatchHeader header, List<String> sites) {
    ControlRecord.SiteBarrier barrier =
        (ControlRecord.SiteBarrier) header.controlRecords().getFirst();
    sites.forEach(
        site -> barriersByAwaitedAnswer.put(new SiteBarrierAnswer(header.stream(), site), barrier));
  }

  Map<SiteBarrierAnswer, ControlRecord.SiteBarrier> getAwaitedAnswers() {
    // An adopted baseline can cover a barrier and its answers.
    barriersByAwaitedAnswer.keySet().removeIf(this::isObsolete);
    return barriersByAwaitedAnswer;
  }

  boolean hasDeliveredLastFrontier(ControlRecord.SiteBarrier barrier) {
    return streams.covers(StreamState::getDelivered, barrier.lastFrontier());
  }

  String getWriterSite(SiteBarrierAnswer answer) {
    return streams.get(answer.stream()).getSite();
  }

  private boolean isObsolete(SiteBarrierAnswer answer) {
    return streams.get(answer.stream()).getDeliveryAppended() > 0;
  }
}
