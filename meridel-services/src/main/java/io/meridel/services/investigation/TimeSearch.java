package io.meridel.services.investigation;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cursor before the messages that were accepted from some time on.
 *
 * <p>Timestamps ascend within a stream, so a binary search finds each stream's <em>bound</em>: its
 * last message before the time. Clocks differ, so the bounds need not be causally closed. The
 * cursor is therefore the join of the tokens of each stream's last batch whose dependencies are
 * within the bounds. The search visits only the streams that were written at that time or later.
 */
final class TimeSearch {
  /** Bounds the disk tasks behind which the server's other reads wait. */
  private static final int MAX_PARALLEL_SEARCHES = 16;

  private final HeaderReader headers;
  private final Journal journal;
  private final StreamTable streams;
  private final long timeMillis;
  private final Consumer<Frontier> callback;
  private final Map<Long, Long> boundsByStream = new LinkedHashMap<>();
  private final Map<Long, Long> cursorEntries = new HashMap<>();
  private final ArrayDeque<Runnable> queuedSearches = new ArrayDeque<>();
  private Runnable nextPhase = this::searchTokens;
  private int runningCount;
  private boolean starting;

  TimeSearch(
      HeaderReader headers,
      Journal journal,
      StreamTable streams,
      long timeMillis,
      Consumer<Frontier> callback) {
    this.headers = headers;
    this.journal = journal;
    this.streams = streams;
    this.timeMillis = timeMillis;
    this.callback = callback;
  }

  void start() {
    queueBoundSearches(journal.getDurableHead().delivered());
    startSearches();
  }

  private void queueBoundSearches(Frontier frontier) {
    frontier.forEach(
        (id, _) -> {
          if (boundsByStream.putIfAbsent(id, 0L) == null) {
            StreamState stream = streams.get(id);
            queueSearch(
                stream,
                stream.getDelivered(),
                this::isBefore,
                (bound, _) -> setBound(stream, bound));
          }
        });
  }

  /** The token of any batch covers the stream's opening, and so does the history floor. */
  private void setBound(StreamState stream, long bound) {
    boundsByStream.put(stream.getId(), bound);
    if (bound == 0 && stream.getFirstJournalIndex() >= journal.getStart()) {
      queueBoundSearches(getOpening(stream.getId()));
    }
  }

  private void searchTokens() {
    // A token that names a stream implies its opening frontier.
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Map.Entry<Long, Long> entry : boundsByStream.entrySet()) {
        if (entry.getValue() > 0 && !isWithinBounds(getOpening(entry.getKey()))) {
          entry.setValue(0L);
          changed = true;
        }
      }
    }
    boundsByStream.forEach(
        (id, bound) ->
            queueSearch(
                streams.get(id),
                bound,
                header -> isBefore(header) && isWithinBounds(header.dependencies()),
                (_, header) -> addToken(header)));
    nextPhase = () -> callback.accept(streams.compact(Frontier.copyOf(cursorEntries)));
    startSearches();
  }

  private void addToken(@Nullable BatchHeader header) {
    if (header != null) {
      header
          .getToken(header.computeLastSequence())
          .forEach((id, sequence) -> cursorEntries.merge(id, sequence, Math::max));
    }
  }

  private boolean isBefore(BatchHeader header) {
    return header.timestampMillis() < timeMillis;
  }

  /** A stream without a bound had ended when one that starts before the time was opened. */
  private boolean isWithinBounds(Frontier frontier) {
    return frontier.allMatch(
        (id, sequence) -> sequence <= boundsByStream.getOrDefault(id, sequence));
  }

  private Frontier getOpening(long stream) {
    return Objects.requireNonNullElse(streams.get(stream).getOpening(), Frontier.EMPTY);
  }

  private void queueSearch(
      StreamState stream,
      long lastSequence,
      Predicate<BatchHeader> test,
      BiConsumer<Long, @Nullable BatchHeader> onFound) {
    queuedSearches.add(
        () -> new BinarySearch(stream, lastSequence, test, onFound).probe(lastSequence));
  }

  /** A search can end during its start, which must not nest. */
  private void startSearches() {
    if (starting) {
      return;
    }
    starting = true;
    while (runningCount < MAX_PARALLEL_SEARCHES && !queuedSearches.isEmpty()) {
      runningCount++;
      queuedSearches.remove().run();
    }
    starting = false;
    if (runningCount == 0) {
      nextPhase.run();
    }
  }

  /**
   * Finds the end of the prefix that passes a test, and its last header. A batch that cannot be
   * read is most likely trimmed, so it passes.
   */
  private final class BinarySearch {
    private final long stream;
    private final Predicate<BatchHeader> test;
    private final BiConsumer<Long, @Nullable BatchHeader> onFound;
    private long passedSequence;
    private long lastSequence;
    private @Nullable BatchHeader lastPassed;

    BinarySearch(
        StreamState stream,
        long lastSequence,
        Predicate<BatchHeader> test,
        BiConsumer<Long, @Nullable BatchHeader> onFound) {
      this.stream = stream.getId();
      this.passedSequence = Math.min(stream.getTrimmed(), lastSequence);
      this.lastSequence = lastSequence;
      this.test = test;
      this.onFound = onFound;
    }

    void probe(long sequence) {
      if (passedSequence >= lastSequence) {
        onFound.accept(passedSequence, lastPassed);
        runningCount--;
        startSearches();
        return;
      }
      headers.readHeader(
          stream,
          sequence,
          header -> {
            if (header == null) {
              passedSequence = sequence;
            } else if (test.test(header)) {
              passedSequence = header.computeLastSequence();
              lastPassed = header;
            } else {
              lastSequence = header.firstSequence() - 1;
            }
            probe((passedSequence + lastSequence + 1) >>> 1);
          });
    }
  }
}
