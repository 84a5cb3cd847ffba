package io.meridel.wire;

import java.util.List;

/**
 * The position of some partitions of a consumer group.
 *
 * @param epoch of their newest assignment, or 0
 * @param contested whether that assignment overlapped another one, as across a split
 * @param cursor covers the messages of these partitions that need no further delivery
 */
public record PartitionCursor(
    List<Integer> partitions, long epoch, boolean contested, Frontier cursor) {}
