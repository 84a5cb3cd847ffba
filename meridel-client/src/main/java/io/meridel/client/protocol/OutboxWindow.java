package io.meridel.client.protocol;

import io.meridel.client.protocol.OutboxState.Progress;
import io.meridel.client.protocol.OutboxStore.Row;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The assigned messages that are in memory for transmission, and the progress of their outcomes.
 */
final class OutboxWindow implements ProducerState.Listener<OutboxEntry> {
  private static final int MAX_LOADED_BYTES = 16 << 20;

  /** Published rows are in memory already, and the default buffer of a client fits in this. */
  private static final int MAX_ADOPTED_BYTES = 96 << 20;

  private static final int RUN_OVERHEAD_BYTES = 1024;

  private final OutboxRelay.Listener listener;
  private final ProducerState<OutboxEntry> producerState;

  /** One row for each run of {@link #producerState}. */
  private final Deque<Row> rows = new ArrayDeque<>();

  /** The last position in {@link #rows} or with an outcome, or -1 after {@link #dropRuns}. */
  private long loadedPosition;

  private OutboxEntryMarks loadedMarks = OutboxEntryMarks.EMPTY;
  private long loadedBytes;
  private List<FirstCopy> firstCopies = List.of();

  /** The outcomes that servers have given, and those of them that the listener has confirmed. */
  private Progress acknowledged = OutboxState.EMPTY.progress();

  private Progress confirmed = acknowledged;

  /** Counts the resets, each of which invalidates the pending confirmations. */
  private long generation;

  OutboxWindow(int serverCount, CausalContext context, OutboxRelay.Listener listener) {
    this.listener = listener;
    this.producerState = new ProducerState<>(serverCount, context, this);
  }

  /** Returns {@code rows} up to the first gap, and throws if they lack {@code firstPosition}. */
  static List<Row> selectConsecutiveRows(List<Row> rows, long firstPosition) throws IOException {
    int rowCount = 0;
    long position = firstPosition;
    while (rowCount < rows.size() && rows.get(rowCount).position() <= position) {
      position = rows.get(rowCount++).getLastPosition() + 1;
    }
    if (rowCount == 0) {
      throw new IOException("the outbox is damaged: message " + firstPosition + " is missing");
    }
    return rows.subList(0, rowCount);
  }

  ProducerState<OutboxEntry> getProducerState() {
    return producerState;
  }

  Progress getAcknowledged() {
    return acknowledged;
  }

  Progress getConfirmed() {
    return confirmed;
  }

  long getLoadedPosition() {
    return loadedPosition;
  }

  boolean isFull() {
    return loadedBytes >= MAX_LOADED_BYTES;
  }

  Row getOldestRow() {
    return rows.getFirst();
  }

  /**
   * Ends the session, and takes no row until a reset. The outcomes so far can still be confirmed.
   */
  void dropRuns() {
    loadedPosition = -1;
    rows.clear();
    loadedBytes = 0;
    producerState.restart(1, Frontier.EMPTY);
  }

  /** Continues after the progress of {@code state}, under its producer. */
  void reset(OutboxState state) {
    dropRuns();
    generation++;
    acknowledged = state.progress();
    confirmed = acknowledged;
    loadedPosition = confirmed.position();
    loadedMarks = confirmed.entryMarks();
    producerState.restart(loadedPosition + 1 - state.producer().basePosition(), confirmed.token());
  }

  /** Enqueues the messages of {@code row} that follow the loaded ones, as {@code state} assigns. */
  void loadRow(Row row, OutboxState state) {
    if (row.position() <= loadedPosition) {
      splitRow(row).stream()
          .skip(loadedPosition + 1 - row.position())
          .forEach(part -> loadRow(part, state));
      return;
    }
    long sequence = row.position() - state.producer().basePosition();
    if (sequence != producerState.getNextSequence()) {
      throw new IllegalStateException(
          "the row with sequence " + sequence + " would get " + producerState.getNextSequence());
    }
    loadedMarks = loadedMarks.withEntry(row.entry());
    OutboxEntry entry =
        row.entry().hasRetained()
            ? row.entry().withEntryMarks(loadedMarks.toFrontier())
            : row.entry();
    producerState.enqueueFixed(
        entry.count(),
        entry.block().size(),
        state.getDependency(row.position()),
        entry.token().join(state.producer().replacedToken()),
        entry);
    rows.add(new Row(row.position(), entry));
    loadedPosition = row.getLastPosition();
    loadedBytes += computeMemoryBytes(row);
  }

  /** Takes rows that {@code state} has just stored, if they are next. Others are read when due. */
  void adoptRows(List<Row> newRows, OutboxState state) {
    for (Row row : newRows) {
      if (row.position() == loadedPosition + 1 && loadedBytes < MAX_ADOPTED_BYTES) {
        loadRow(row, state);
      }
    }
  }

  void applyOutcome(ServerFrame.Stored stored, List<FirstCopy> storedFirstCopies) {
    firstCopies = storedFirstCopies;
    producerState.onStored(stored, storedFirstCopies);
  }

  @Override
  public void onStored(ProducerState.Run<OutboxEntry> run, ServerFrame.Stored stored) {
    Row row = rows.remove();
    loadedBytes -= computeMemoryBytes(row);
    Frontier token =
        stored
            .dependencies()
            .advance(stored.stream(), stored.streamSequence() + stored.count() - 1);
    // A later copy also follows other apps' values, which the next id must not replace.
    Frontier retainedToken =
        row.entry().hasRetained()
            ? FirstCopy.selectToken(firstCopies, run.getLastSequence(), token)
            : acknowledged.retainedToken();
    Progress progress =
        new Progress(
            row.getLastPosition(),
            token,
            retainedToken,
            acknowledged.entryMarks().withEntry(row.entry()));
    acknowledged = progress;
    long storedGeneration = generation;
    listener.onStored(
        row,
        stored,
        firstCopies,
        () -> confirmed = storedGeneration == generation ? progress : confirmed);
  }

  @Override
  public void onRefused(ProducerState.Run<OutboxEntry> run, ProducerState.Refusal refusal) {
    throw new IllegalStateException("a fixed run was refused as " + refusal.reason());
  }

  @Override
  public List<OutboxEntry> splitMessages(OutboxEntry entry) {
    List<Row> oldRows = List.copyOf(rows);
    List<Row> parts = List.of();
    rows.clear();
    for (Row row : oldRows) {
      if (row.entry().equals(entry)) {
        parts = splitRow(row);
        rows.addAll(parts);
      } else {
        rows.add(row);
      }
    }
    loadedBytes = rows.stream().mapToLong(OutboxWindow::computeMemoryBytes).sum();
    return parts.stream().map(Row::entry).toList();
  }

  @Override
  public int getBlockBytes(OutboxEntry entry) {
    return entry.block().size();
  }

  private static List<Row> splitRow(Row row) {
    return Row.createRows(row.position() - 1, row.entry().splitMessages());
  }

  private static long computeMemoryBytes(Row row) {
    return (long) row.entry().block().size() + RUN_OVERHEAD_BYTES;
  }
}
