package io.meridel.services.investigation;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.AdminException;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Read-only searches of this server's log. All calls and callbacks are on the node's thread. */
public final class Investigation {
  private static final int MAX_SEARCH_COUNT = 64;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private int searchCount;

  /** {@code position} is null if the server has no copy, or if the search has {@code timedOut}. */
  public record SearchResult(@Nullable Position position, boolean timedOut) {}

  /**
   * What this server has of one position.
   *
   * @param onDisk whether the batch is synced, and neither freed nor damaged
   * @param custodian whether the batch's header names this server as one
   */
  public record CopyState(
      boolean received, boolean delivered, boolean stable, boolean onDisk, boolean custodian) {}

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

  /** Returns whether {@code id} is delivered here, or was passed over as declared lost. */
  public boolean hasPassed(MessageId id) {
    return context.getLog().getProducerMark(id.producer().getNumberingKey()) >= id.sequence();
  }

  /** {@code nextStep} runs a task on the node's thread, after live work has had its turn. */
  public void findMessage(
      MessageId id,
      long timeoutMicros,
      Consumer<Runnable> nextStep,
      Consumer<SearchResult> callback) {
    new MessageSearch(context, journal, streams, nextStep, id, timeoutMicros, countSearch(callback))
        .start(hasPassed(id));
  }

  public CopyState describeCopy(Position position) {
    StreamState stream = streams.find(position.stream());
    long sequence = position.sequence();
    if (stream == null) {
      return new CopyState(false, false, false, false, false);
    }
    BatchLocation location = context.getLog().findBatch(position.stream(), sequence);
    return new CopyState(
        stream.getReceived() >= sequence,
        stream.getDelivered() >= sequence,
        stream.getStable() >= sequence,
        location != null && stream.getDurable() >= sequence,
        location != null && location.custodian());
  }

  /** {@code callback} borrows the batch, or gets null. */
  public void readBatch(Position position, Consumer<@Nullable Batch> callback) {
    BatchLocation location = context.getLog().findBatch(position.stream(), position.sequence());
    if (location == null) {
      callback.accept(null);
    } else {
      context.getLog().readBatch(location, callback);
    }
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
