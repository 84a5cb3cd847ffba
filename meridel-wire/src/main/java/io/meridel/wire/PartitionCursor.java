package io.meridel.wire;

import java.util.List;

/**
 * The position of some partitions of a consumer group.
 *
 * @param epoch of their newest assignment, or 0
 * @param cursor covers the messages of these partitions that need no further delivery
 */
public record PartitionCursor(
    List<Integer> partitions, long epoch, Overlap overlap, Frontier cursor) {
  /**
   * Whether the partitions have had two owners, as across a split. Within one epoch the value only
   * rises. The ordinal is stored.
   */
  public enum Overlap {
    /** An earlier assignment overlapped another, and no owner has confirmed that it knows. */
    EARLIER,
    NONE,
    /** This assignment overlaps another. */
    CURRENT
  }

  /** Returns whether an owner of these partitions must be told of an overlap. */
  public boolean isContested() {
    return overlap != Overlap.NONE;
  }
}
