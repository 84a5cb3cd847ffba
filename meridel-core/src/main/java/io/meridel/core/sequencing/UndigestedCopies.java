package io.meridel.core.sequencing;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.wire.Batch;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageDigests;
import io.meridel.wire.message.MessageReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digests of a name's held messages that were stored without one. An equal resend
 * takes the id of such a copy, and so is delivered once.
 */
final class UndigestedCopies {
  private final Log log;
  private final ProducerId name;
  private final Runnable wake;
  private final Map<Long, Long> lastReadByStream = new HashMap<>(0);
  private final Set<ProducerRun> digestIds = new HashSet<>(0);
  private boolean reading;
  private boolean closed;

  UndigestedCopies(Log log, ProducerId name, Runnable wake) {
    this.log = log;
    this.name = name;
    this.wake = wake;
  }

  /** Returns the ids of {@code messages}, or null until {@code wake} runs after a read. */
  @Nullable List<ProducerRun> selectIds(List<ProducerRun> messages, List<HeldNames.Span> spans) {
    if (reading || spans.stream().filter(HeldNames.Span::undigested).anyMatch(this::startRead)) {
      return null;
    }
    return digestIds.isEmpty()
        ? messages
        : messages.stream()
            .map(id -> digestIds.remove(id) ? new ProducerRun(name, id.firstSequence(), 1) : id)
            .toList();
  }

  void close() {
    closed = true;
  }

  /** Returns false if no readable batch of {@code span} is left. */
  private boolean startRead(HeldNames.Span span) {
    long next =
        Math.max(span.firstSequence(), lastReadByStream.getOrDefault(span.stream(), 0L) + 1);
    BatchLocation location = next > span.lastSequence() ? null : log.findBatch(span.stream(), next);
    if (location == null) {
      return false;
    }
    reading = true;
    lastReadByStream.put(span.stream(), location.lastSequence());
    log.readBatch(
        location,
        batch -> {
          reading = false;
          if (batch != null && !closed) {
            addDigests(batch);
          }
          wake.run();
        });
    return true;
  }

  private void addDigests(Batch batch) {
    MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
    int firstIndex = 0;
    for (ProducerRun run : batch.header().runs()) {
      for (int offset = 0; run.producer().equals(name) && offset < run.count(); offset++) {
        reader.advanceTo(firstIndex + offset);
        digestIds.add(MessageDigests.computeRun(name, run.firstSequence() + offset, reader));
      }
      firstIndex += run.count();
    }
  }
}
