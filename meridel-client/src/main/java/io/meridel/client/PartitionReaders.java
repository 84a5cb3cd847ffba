package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one member: one for each distinct cursor of its partitions. Readers that have
 * reached the same cursor become one. The monitor of the {@link ExchangeTable} guards it.
 */
final class PartitionReaders {
  private static final int MIN_WINDOW_BYTES = 128 << 10;

  private final ConsumerMember member;
  private final Executor threads;
  private final CausalContext context;
  private final int windowBytesPerPartition;
  private final @Nullable Duration cursorTimeout;
  private List<PartitionReader> readers = List.of();

  PartitionReaders(
      ConsumerMember member, Executor threads, CausalContext context, SubscriptionOptions options) {
    this.member = member;
    this.threads = threads;
    this.context = context;
    windowBytesPerPartition = options.windowBytes / member.partitioning.partitionCount();
    cursorTimeout = options.cursorTimeout;
  }

  boolean hasSeveral() {
    return readers.size() > 1;
  }

  /**
   * Replaces each reader whose partitions are not exactly those of {@code assignments} at its
   * cursor. Its queued messages are read again. Returns whether it has closed any.
   */
  boolean regroup(long membershipId, List<Assignment> assignments) {
    List<PartitionReader> next = new ArrayList<>();
    groupByCursor(assignments)
        .forEach(
            (cursor, group) -> {
              PartitionReader present = group.get(0).reader;
              next.add(
                  present != null && present.isReading(group)
                      ? present
                      : createReader(membershipId, group, cursor));
            });
    List<PartitionReader> added = next.stream().filter(each -> !readers.contains(each)).toList();
    List<PartitionReader> removed = readers.stream().filter(each -> !next.contains(each)).toList();
    readers = next;
    added.forEach(PartitionReader::takeAssignments);
    removed.forEach(PartitionReader::close);
    added.forEach(PartitionReader::start);
    return !removed.isEmpty();
  }

  private Map<Frontier, List<Assignment>> groupByCursor(List<Assignment> assignments) {
    Map<PartitionReader, Frontier> cursorsByReader = new LinkedHashMap<>();
    readers.forEach(reader -> cursorsByReader.put(reader, reader.getPosition().get()));
    Map<Frontier, List<Assignment>> assignmentsByCursor = new LinkedHashMap<>();
    for (Assignment assignment : assignments) {
      Frontier cursor =
          assignment.reader != null
              ? Objects.requireNonNull(cursorsByReader.get(assignment.reader))
              : assignment
                  .getAcknowledgedCursor()
                  .get()
                  .join(Objects.requireNonNullElse(assignment.ownCursor, Frontier.EMPTY));
      assignmentsByCursor.computeIfAbsent(cursor, unused -> new ArrayList<>()).add(assignment);
    }
    return assignmentsByCursor;
  }

  private PartitionReader createReader(long membershipId, List<Assignment> group, Frontier cursor) {
    List<Integer> partitions = group.stream().map(Assignment::getPartition).toList();
    boolean ownCursor =
        group.stream()
            .anyMatch(
                each ->
                    each.ownCursor != null || (each.reader != null && each.reader.hasOwnCursor));
    int windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytesPerPartition * group.size());
    SubscriptionOptions options =
        new SubscriptionOptions().setBorrowMessages(true).setWindowBytes(windowBytes);
    options.cursorTimeout = cursorTimeout;
    options.scopedRequest =
        id ->
            new ClientFrame.ReadPartitions(
                id, membershipId, partitions, cursor, ownCursor, windowBytes);
    return new PartitionReader(
        member,
        group,
        cursor,
        ownCursor,
        listener ->
            new ClientSubscription(
                member.table, threads, context, member.clusterId, options, listener));
  }
}
