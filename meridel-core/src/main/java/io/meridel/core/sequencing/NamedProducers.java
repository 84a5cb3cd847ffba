package io.meridel.core.sequencing;

import io.meridel.core.log.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares a named producer's message with what this server has delivered under its number. */
final class NamedProducers {
  private final Log log;
  private final BooleanSupplier hasWholeHistory;
  private final Consumer<ControlRecord> controlPublisher;

  NamedProducers(
      Log log, BooleanSupplier hasWholeHistory, Consumer<ControlRecord> controlPublisher) {
    this.log = log;
    this.hasWholeHistory = hasWholeHistory;
    this.controlPublisher = controlPublisher;
  }

  long getLastSequence(ProducerId name) {
    return Math.max(log.getProducerMark(name), log.getProducerMark(NamedIds.getNumberingKey(name)));
  }

  /** Tells all servers of the numbers that {@code name} has stored without digests, if any. */
  void announceUndigestedPrefix(ProducerId name) {
    long lastSequence = log.getProducerMark(name);
    if (lastSequence > log.getProducerMark(NamedIds.getNumberingKey(name))) {
      controlPublisher.accept(new ControlRecord.UndigestedPrefix(name, lastSequence));
    }
  }

  /** Returns the id of the run. A number that is stored without a digest keeps its id. */
  ProducerId selectId(ProducerId name, long sequence, ProducerId digestId) {
    return sequence <= log.getProducerMark(name) ? name : digestId;
  }

  /**
   * Returns why the message is refused, or null. A conflicting message is stored too while an
   * earlier transmission of it may still be delivered, since a refusal would then be false.
   */
  @Nullable RefusalReason findRefusal(
      ProducerId name, long sequence, ProducerId digestId, SendHistory history) {
    long lastSequence = getLastSequence(name);
    if (sequence > lastSequence || log.getProducerMark(digestId) > 0) {
      return null;
    }
    if (sequence <= log.getProducerMark(name)) {
      return history == SendHistory.NEVER_SENT ? RefusalReason.SEQUENCE_CONFLICT : null;
    }
    if (sequence <= log.getProducerMark(NamedIds.getExpiryKey(name))) {
      return RefusalReason.SEQUENCE_EXPIRED;
    }
    if (history == SendHistory.NEVER_SENT
        || (history == SendHistory.UNKNOWN && hasWholeHistory.getAsBoolean())) {
      return RefusalReason.SEQUENCE_CONFLICT;
    }
    // Another server may have dropped the digests of this number, and would see a duplicate.
    return sequence <= lastSequence - NamedIds.MIN_RETAINED_DIGESTS
        ? RefusalReason.SEQUENCE_EXPIRED
        : null;
  }
}
