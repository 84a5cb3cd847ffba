package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.PartitionCursor.Overlap;
import io.meridel.wire.client.ClientFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the cursors of a member's partitions together. The table's monitor guards it. */
final class PartitionReports {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** For cursors that have passed only the messages of other partitions. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Keeps a frame below the server's limit, unless it has only one cursor. */
  private static final int MAX_CURSOR_ENTRIES_PER_FRAME = 8192;

  private record Key(long epoch, Frontier cursor) {}

  private final ExchangeTable table;
  private final Executor threads;
  private final ArrayDeque<CompletableFuture<@Nullable Void>> unconfirmed = new ArrayDeque<>();
  private CompletableFuture<@Nullable Void> nextResult = new CompletableFuture<>();
  private long sentAtNanos = System.nanoTime();
  private boolean hasAcknowledgements;

  PartitionReports(ExchangeTable table, Executor threads) {
    this.table = table;
    this.threads = threads;
  }

  /** Returns a future that completes once the next report is stored. */
  CompletableFuture<@Nullable Void> markAcknowledged() {
    hasAcknowledgements = true;
    return nextResult;
  }

  boolean isDue(long nowNanos) {
    return unconfirmed.isEmpty()
        && nowNanos - sentAtNanos >= (hasAcknowledgements ? INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
  }

  /** Returns a future that completes once this and all earlier reports are stored. */
  CompletableFuture<@Nullable Void> sendReport(
      long membershipId, Collection<Assignment> assignments, List<Integer> releasedPartitions) {
    sentAtNanos = System.nanoTime();
    List<PartitionCursor> changes = collectChanges(assignments);
    if (changes.isEmpty() && releasedPartitions.isEmpty() && !hasAcknowledgements) {
      return unconfirmed.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : unconfirmed.getLast();
    }
    List<PartitionCursor> cursors = new ArrayList<>();
    int entryCount = 0;
    for (PartitionCursor change : changes) {
      entryCount += change.cursor().size();
      if (entryCount > MAX_CURSOR_ENTRIES_PER_FRAME && !cursors.isEmpty()) {
        table.send(new ClientFrame.AcknowledgePartitions(membershipId, cursors, List.of()));
        unconfirmed.add(new CompletableFuture<>());
        cursors = new ArrayList<>();
        entryCount = change.cursor().size();
      }
      cursors.add(change);
    }
    table.send(new ClientFrame.AcknowledgePartitions(membershipId, cursors, releasedPartitions));
    unconfirmed.add(nextResult);
    nextResult = new CompletableFuture<>();
    hasAcknowledgements = false;
    return unconfirmed.getLast();
  }

  void onConfirmed() {
    CompletableFuture<@Nullable Void> result = unconfirmed.poll();
    if (result != null) {
      threads.execute(() -> result.complete(null));
    }
  }

  /** The membership has ended, so no report is confirmed any more. */
  void failReports() {
    List<CompletableFuture<@Nullable Void>> results = new ArrayList<>(unconfirmed);
    results.add(nextResult);
    unconfirmed.clear();
    nextResult = new CompletableFuture<>();
    hasAcknowledgements = false;
    threads.execute(
        () ->
            results.forEach(result -> result.completeExceptionally(Assignment.createEndedError())));
  }

  private static List<PartitionCursor> collectChanges(Collection<Assignment> assignments) {
    IdentityHashMap<Supplier<Frontier>, Frontier> cursorsBySupplier = new IdentityHashMap<>();
    Map<Key, List<Integer>> partitionsByKey = new LinkedHashMap<>();
    for (Assignment assignment : assignments) {
      Frontier cursor =
          cursorsBySupplier.computeIfAbsent(assignment.getAcknowledgedCursor(), Supplier::get);
      boolean advanced = !cursor.equals(assignment.reportedCursor);
      if (advanced || assignment.confirmsContest) {
        assignment.reportedCursor = cursor;
        assignment.confirmsContest = false;
        // The server may not have heard of all messages of the start cursor yet.
        Key key = new Key(assignment.getEpoch(), advanced ? cursor : Frontier.EMPTY);
        partitionsByKey
            .computeIfAbsent(key, unused -> new ArrayList<>())
            .add(assignment.getPartition());
      }
    }
    return partitionsByKey.entrySet().stream()
        .map(
            entry ->
                new PartitionCursor(
                    entry.getValue(),
                    entry.getKey().epoch(),
                    Overlap.NONE,
                    entry.getKey().cursor()))
        .toList();
  }
}
