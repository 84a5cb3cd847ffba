package io.meridel.protocol.progress;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.ProgressRow;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A copy of another server's table. It applies a delta only to a version that the delta starts from
 * or spans, so it always equals one version of the original, whatever frames are lost.
 */
public final class ProgressReplica {
  /** Receives the rows that a delta has changed, and later again those that are still ahead. */
  public interface Listener {
    void onRows(Collection<ProgressRow> rows);
  }

  private final StreamTable streams;
  private final Listener listener;
  private final ProgressTable table = new ProgressTable();
  private final Map<Integer, Long> streamsByKey = new TreeMap<>();

  /** Includes every row that is ahead of this server. */
  private final Map<Long, ProgressRow> rowsAhead = new LinkedHashMap<>();

  private long version = ProgressDelta.FULL_STATE;

  public ProgressReplica(StreamTable streams, Listener listener) {
    this.streams = streams;
    this.listener = listener;
  }

  /** Returns false, and changes nothing, if {@code delta} is outdated or follows a lost one. */
  public boolean apply(ProgressDelta delta) {
    if (delta.baseVersion() > version || delta.version() < version) {
      return false;
    }
    Map<Long, ProgressRow> changes = new LinkedHashMap<>();
    if (delta.baseVersion() == ProgressDelta.FULL_STATE) {
      streamsByKey.clear();
      table
          .listRows()
          .forEach(row -> changes.put(row.stream(), ProgressRow.createEmpty(row.stream())));
    }
    for (ProgressDelta.Change change : delta.changes()) {
      if (change.row().stream() != Ids.NONE) {
        streamsByKey.put(change.key(), change.row().stream());
      }
      // An unknown key is the removal of a stream that a later full state has already omitted.
      Long stream = streamsByKey.get(change.key());
      if (stream != null) {
        changes.put(stream, change.row().withStream(stream));
      }
    }
    changes.values().removeIf(row -> !table.put(row));
    version = delta.version();
    rowsAhead.putAll(changes);
    listener.onRows(changes.values());
    return true;
  }

  public ProgressTable getTable() {
    return table;
  }

  /** Returns the full state under the version of the original, for a server that lacks it. */
  public ProgressDelta createFullState() {
    return new ProgressDelta(
        ProgressDelta.FULL_STATE,
        version,
        streamsByKey.entrySet().stream()
            .map(entry -> new ProgressDelta.Change(entry.getKey(), table.get(entry.getValue())))
            .filter(change -> !change.row().isEmpty())
            .toList());
  }

  /** Returns the entries that the other server has delivered and this one has not. */
  public Frontier collectUndelivered() {
    return ProgressTable.collect(
        selectRowsAhead(),
        row -> row.delivered() > streams.get(row.stream()).getDelivered() ? row.delivered() : 0);
  }

  /**
   * Reports the rows that are still ahead, also of {@code rewoundStreams}, to the listener again.
   */
  public void repeatRowsAhead(Collection<Long> rewoundStreams) {
    rewoundStreams.forEach(stream -> rowsAhead.put(stream, table.get(stream)));
    listener.onRows(selectRowsAhead());
  }

  private Collection<ProgressRow> selectRowsAhead() {
    rowsAhead.values().removeIf(row -> !isAhead(row));
    return rowsAhead.values();
  }

  private boolean isAhead(ProgressRow row) {
    if (row.getAvailable() == 0) {
      return false;
    }
    StreamState stream = streams.get(row.stream());
    return row.delivered() > stream.getDelivered() || row.getAvailable() > stream.getReceived();
  }
}
