package io.meridel.core.sequencing;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restores {@link UndeliveredSubjects} after a start, from the side streams of this site. They have
 * the held messages that this server acknowledged before.
 */
final class HeldSubjectScan {
  private static final int HEADERS_PER_READ = 128;

  private final Context context;
  private final StreamTable streams;
  private final UndeliveredSubjects subjects;
  private final ArrayDeque<StreamRange> unread = new ArrayDeque<>();
  private final ArrayDeque<BatchLocation> retainedBatches = new ArrayDeque<>();
  private boolean started;
  private boolean reading;

  HeldSubjectScan(Context context, StreamTable streams, UndeliveredSubjects subjects) {
    this.context = context;
    this.streams = streams;
    this.subjects = subjects;
  }

  boolean isComplete() {
    return started && !reading && unread.isEmpty() && retainedBatches.isEmpty();
  }

  void runCycle() {
    if (!started) {
      started = true;
      streams.getUndelivered().stream()
          .filter(stream -> stream.getDeliveryAppended() < stream.getReceived())
          .map(
              stream ->
                  new StreamRange(
                      stream.getId(), stream.getDeliveryAppended() + 1, stream.getReceived()))
          .forEach(unread::add);
    }
    if (reading || isComplete()) {
      return;
    }
    reading = true;
    if (retainedBatches.isEmpty()) {
      readHeaders(unread.remove());
    } else {
      context.getLog().readBatch(retainedBatches.remove(), this::addSubjects);
    }
  }

  private void readHeaders(StreamRange range) {
    Log log = context.getLog();
    List<BatchLocation> locations = new ArrayList<>();
    long sequence = range.firstSequence();
    while (sequence <= range.lastSequence() && locations.size() < HEADERS_PER_READ) {
      BatchLocation location = log.findBatch(range.stream(), sequence);
      if (location == null) {
        break;
      }
      locations.add(location);
      sequence = location.lastSequence() + 1;
    }
    if (locations.isEmpty()) {
      endRead();
    } else {
      log.readHeaders(locations, headers -> addHeaders(range, locations, headers));
    }
  }

  /** An unreadable batch ends the scan of its stream, and so cannot keep the server refusing. */
  private void addHeaders(
      StreamRange range, List<BatchLocation> locations, List<BatchHeader> headers) {
    if (!headers.isEmpty()
        && headers.getFirst().sideStream()
        && headers.getFirst().site().equals(context.getSelf().site())) {
      for (int index = 0; index < headers.size(); index++) {
        if (headers.get(index).hasRetained()) {
          retainedBatches.add(locations.get(index));
        }
      }
      long next = headers.getLast().computeLastSequence() + 1;
      if (next <= range.lastSequence()) {
        unread.addFirst(new StreamRange(range.stream(), next, range.lastSequence()));
      }
    }
    endRead();
  }

  private void addSubjects(@Nullable Batch batch) {
    if (batch != null) {
      BatchHeader header = batch.header();
      subjects.addRun(
          header.stream(),
          header.computeLastSequence(),
          RetainedBlocks.hashRetainedSubjects(MessageBlock.parseBody(batch.getBody())));
    }
    endRead();
  }

  private void endRead() {
    reading = false;
    context.wakeAt(context.getNow());
  }
}
