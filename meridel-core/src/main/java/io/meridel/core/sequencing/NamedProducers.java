package io.meridel.core.sequencing;

import io.meridel.core.log.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares a named producer's message with what this server has delivered under its number. */
final class NamedProducers {
  private final Log log;
  private final Predicate<ProducerId> hasWholeHistory;
  private final Consumer<ControlRecord> controlPublisher;

  NamedProducers(
      Log log, Predicate<ProducerId> hasWholeHistory, Consumer<ControlRecord> controlPublisher) {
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

  /** Returns whether a message of {@code producer} with a digest is delivered, or announced. */
  boolean hasDigests(ProducerId producer) {
    return log.getProducerMark(NamedIds.getNumberingKey(producer)) > 0;
  }

  /** Returns the highest mark among the ids of {@code runs}, which is 0 if none is delivered. */
  long findLastDelivered(List<ProducerRun> runs) {
    return runs.stream()
        .map(run -> NamedIds.isNamed(run.producer()) ? NamedIds.getDigestKey(run) : run.producer())
        .mapToLong(log::getProducerMark)
        .max()
        .orElse(0);
  }

  /** Returns {@code messages}, of which those stored without a digest keep the id {@code name}. */
  List<ProducerRun> selectIds(ProducerId name, List<ProducerRun> messages) {
    long undigestedSequence = log.getProducerMark(name);
    if (messages.getFirst().firstSequence() > undigestedSequence) {
      return messages;
    }
    return messages.stream()
        .map(
            message ->
                message.firstSequence() > undigestedSequence
                    ? message
                    : new ProducerRun(name, message.firstSequence(), 1))
        .toList();
  }

  /**
   * Returns why any of the consecutive {@code messages} is refused, or null. A conflicting message
   * is stored too while an earlier transmission of it may still be delivered, since a refusal would
   * then be false.
   */
  @Nullable RefusalReason findRefusal(
      ProducerId name, List<ProducerRun> messages, SendHistory history) {
    long lastSequence = getLastSequence(name);
    return messages.stream()
        .takeWhile(message -> message.firstSequence() <= lastSequence)
        .filter(message -> log.getProducerMark(NamedIds.getDigestKey(message)) == 0)
        .map(message -> findReuseRefusal(name, message.firstSequence(), lastSequence, history))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable RefusalReason findReuseRefusal(
      ProducerId name, long sequence, long lastSequence, SendHistory history) {
    if (sequence <= log.getProducerMark(name)) {
      return history == SendHistory.NEVER_SENT ? RefusalReason.SEQUENCE_CONFLICT : null;
    }
    if (sequence <= log.getProducerMark(NamedIds.getExpiryKey(name))) {
      return RefusalReason.SEQUENCE_EXPIRED;
    }
    if (history == SendHistory.NEVER_SENT
        || (history == SendHistory.UNKNOWN && hasWholeHistory.test(name))) {
      return RefusalReason.SEQUENCE_CONFLICT;
    }
    // Another server may have dropped the digests of this number, and would see a duplicate.
    return sequence <= lastSequence - NamedIds.MIN_RETAINED_DIGESTS
        ? RefusalReason.SEQUENCE_EXPIRED
        : null;
  }
}
