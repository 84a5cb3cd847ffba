package io.meridel.services.investigation;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.AdminException;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.function.Consumer;

/** Read-only searches of this server's log. All calls and callbacks are on the node's thread. */
public final class Investigation {
  private static final int MAX_SEARCH_COUNT = 64;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private int searchCount;

  public Investigation(Context context, Journal journal, StreamTable streams) {
    this.context = context;
    this.journal = journal;
    this.streams = streams;
  }

  /**
   * Passes {@code callback} a causally closed cursor that covers what this server has delivered and
   * was accepted before {@code timeMillis}, except successors of later messages.
   */
  public void findCursorAt(long timeMillis, Consumer<Frontier> callback) {
    new TimeSearch(
            new HeaderReader(context.getLog()), journal, streams, timeMillis, countSearch(callback))
        .start();
  }

  private <T> Consumer<T> countSearch(Consumer<T> callback) {
    if (searchCount == MAX_SEARCH_COUNT) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "this server runs the limit of " + MAX_SEARCH_COUNT + " searches");
    }
    searchCount++;
    return result -> {
      searchCount--;
      callback.accept(result);
    };
  }
}
