package io.meridel.client.protocol;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The storage of an outbox. Each method is atomic, and a write is durable when it returns. A write
 * that throws may have taken effect. Entries become visible in the order of their positions.
 */
public interface OutboxStore {
  /**
   * A consistent view of the store.
   *
   * @param version a random number that changes with each write of {@code state}. A counter could
   *     repeat after a restore.
   * @param lastPosition the position of the last message that was ever appended
   */
  record Snapshot(long version, OutboxState state, long lastPosition, OutboxContext context) {}

  /** An entry whose first message has {@code position}. */
  record Row(long position, OutboxEntry entry) {
    /** Gives {@code entries} the positions after {@code lastPosition}. */
    public static List<Row> createRows(long lastPosition, List<OutboxEntry> entries) {
      List<Row> rows = new ArrayList<>();
      long position = lastPosition + 1;
      for (OutboxEntry entry : entries) {
        rows.add(new Row(position, entry));
        position += entry.count();
      }
      return rows;
    }

    public long getLastPosition() {
      return position + entry.count() - 1;
    }
  }

  /** A write has failed, and has certainly stored nothing. */
  final class RejectedException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean full;

    public RejectedException(String message, boolean full) {
      super(message);
      this.full = full;
    }

    public boolean isFull() {
      return full;
    }
  }

  Snapshot readSnapshot() throws IOException;

  /** Returns the position of the first appended message. */
  long appendEntries(List<OutboxEntry> entries) throws IOException;

  /**
   * Replaces the state, appends {@code newRows}, and deletes the entries within the state's
   * progress. Returns false and changes nothing unless the store has {@code expectedVersion}, and
   * {@code canApply} holds for its last position.
   */
  boolean writeState(long expectedVersion, long version, OutboxState state, List<Row> newRows)
      throws IOException;

  /**
   * Returns whether {@code newRows} continue a store, which then has all that {@code state}
   * assigns.
   */
  static boolean canApply(long lastPosition, OutboxState state, List<Row> newRows) {
    return newRows.isEmpty()
        ? state.getAssignedPosition() <= lastPosition
        : newRows.get(0).position() == lastPosition + 1;
  }

  /**
   * Returns the rows from the one that contains {@code firstPosition} on. It stops at {@code
   * lastPosition}, or earlier once it has {@code maxBytes}.
   */
  List<Row> readRows(long firstPosition, long lastPosition, int maxBytes) throws IOException;

  /** Applies {@code update} to the stored context, and returns the result. */
  OutboxContext updateContext(UnaryOperator<OutboxContext> update) throws IOException;
}
