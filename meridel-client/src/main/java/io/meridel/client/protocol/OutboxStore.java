package io.meridel.client.protocol;

import java.io.IOException;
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
    public long getLastPosition() {
      return position + entry.count() - 1;
    }
  }

  /** An append has failed, and has certainly stored nothing. */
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
   * Replaces the state, and deletes the entries within its progress. Returns false and changes
   * nothing unless the store has {@code expectedVersion} and all positions that {@code state}
   * assigns.
   */
  boolean writeState(long expectedVersion, long version, OutboxState state) throws IOException;

  /**
   * Returns the rows from the one that contains {@code firstPosition} on. It stops at {@code
   * lastPosition}, or earlier once it has {@code maxBytes}.
   */
  List<Row> readRows(long firstPosition, long lastPosition, int maxBytes) throws IOException;

  /** Applies {@code update} to the stored context, and returns the result. */
  OutboxContext updateContext(UnaryOperator<OutboxContext> update) throws IOException;
}
