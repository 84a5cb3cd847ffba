package io.meridel.services.durable;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.services.durable.ChunkSlice.Candidate;
import io.meridel.services.durable.ChunkSlice.LossCandidate;
import io.meridel.services.durable.ChunkSlice.MessageCandidate;
import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import io.meridel.wire.peer.SubscriptionFrame.MatchStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a durable subscription from the journal, and from the spill files whenever the history
 * floor has passed its cursor. The files have only matching messages and losses, and no views. So
 * have the pages of another server, from which it reads what the start of the local copy skipped.
 */
final class DurableReader implements Subscription, SpillBuffers.Reader {
  private final DurablePins pins;
  private final SpillStore store;
  private final SpillBuffers buffers;
  private final SpillFiles files;
  private final Journal journal;
  private final StreamTable streams;
  private final String name;
  private final Function<Frontier, Subscription> journalOpener;
  private final ReaderAttachment attachment;

  /** The last message of each producer of which the cursor covers a duplicate. */
  private final Map<ProducerId, Long> coveredMarks = new HashMap<>();

  /** Null while the spill files are read. */
  private @Nullable Subscription journalReader;

  private Frontier cursor;

  /** The last argument of {@link #advanceCursor}, which the cursor implies. */
  private Frontier lastPosition = Frontier.EMPTY;

  /** The buffered events. The cursor covered none of them when they were read. */
  private ArrayDeque<Candidate> candidates = new ArrayDeque<>(0);

  /** The chunk that was read last. Its entries from {@link #nextOffset} on are unread. */
  private @Nullable SpillChunk currentChunk;

  private long nextOffset;

  /** Set while the chunks from {@link #duplicatesChunkId} on may add to {@link #coveredMarks}. */
  private @Nullable Frontier coveredDuplicates;

  private long duplicatesChunkId;

  /** Set while the candidates may follow missing messages. It covers those that do not. */
  private @Nullable Frontier gap;

  /** The page from another server that {@link #candidates} are from. */
  private @Nullable MatchPage page;

  /** The query of the last page, if the cursor is at its end. */
  private long previousQueryId = Ids.NONE;

  private boolean hasFetched;
  private @Nullable Trimmed trimmed;
  private @Nullable Batch polledBatch;
  private @Nullable Messages polledMessages;
  private @Nullable Runnable readCallback;
  private boolean readsHistory;
  private boolean loading;
  private boolean unreadable;
  private boolean closed;

  DurableReader(
      DurablePins pins,
      SpillStore store,
      SpillBuffers buffers,
      SpillFiles files,
      CursorLocator locator,
      String name,
      Frontier cursor,
      Function<Frontier, Subscription> journalOpener,
      ReaderAttachment attachment) {
    this.attachment = attachment;
    this.pins = pins;
    this.store = store;
    this.buffers = buffers;
    this.files = files;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.name = name;
    this.journalOpener = journalOpener;
    this.cursor = cursor;
    this.journalReader = openJournalReader();
  }

  @Override
  public @Nullable Event poll() {
    polledBatch = null;
    while (!closed && !loading) {
      if (journalReader != null) {
        Event event = journalReader.poll();
        if (event == null && tryBypassCursor(journalReader)) {
          continue;
        }
        if (event instanceof Messages messages && isBelowFloor(journalReader)) {
          journalReader.close();
          continueInSpillFiles(messages.cursorBefore(), new Trimmed(pins.getFloor()));
          continue;
        }
        if (!(event instanceof Trimmed end)) {
          readsHistory |= event != null || journalReader.isAtHead();
          return event;
        }
        // A second end at the same floor is not one that the files can bridge.
        unreadable = end.equals(trimmed);
        continueInSpillFiles(journalReader.getCursor(), end);
      } else if (!candidates.isEmpty()) {
        Event event = takeCandidate();
        if (candidates.isEmpty()) {
          releaseBuffer();
        } else {
          buffers.recordUse(this);
        }
        if (event != null) {
          return event;
        }
      } else if (page != null) {
        finishPage(page);
      } else if (coveredDuplicates != null) {
        loadDuplicates(coveredDuplicates);
      } else if (!openNextSource() && !skipAcknowledged() && !fetchMatches()) {
        boolean redirected = attachment.redirectClient(getCoveredCursor());
        if (redirected || !loadChunkBeforeGap()) {
          closed = true;
          return redirected ? null : trimmed;
        }
      }
    }
    return null;
  }

  @Override
  public void readBatch(Messages messages, Consumer<@Nullable Batch> callback) {
    if (journalReader != null) {
      journalReader.readBatch(messages, callback);
    } else {
      Batch batch = messages.equals(polledMessages) ? polledBatch : null;
      polledBatch = null;
      callback.accept(batch);
    }
  }

  /** Returns whether it is open, and has not yet read in the history. */
  boolean needsSpillFiles() {
    return !closed && !readsHistory;
  }

  @Override
  public boolean isReadingSpillFiles() {
    return journalReader == null;
  }

  @Override
  public boolean awaitSpillRead(Runnable callback) {
    if (loading) {
      readCallback = callback;
    }
    return loading;
  }

  @Override
  public void evictBuffer() {
    nextOffset = candidates.element().offset();
    page = null;
    candidates = new ArrayDeque<>(0);
  }

  @Override
  public boolean isUnobtainable(Messages messages) {
    return journalReader != null && journalReader.isUnobtainable(messages);
  }

  @Override
  public @Nullable Batch findCachedBatch(Messages messages) {
    return journalReader == null ? null : journalReader.findCachedBatch(messages);
  }

  @Override
  public int estimateBatchBytes(Messages messages) {
    return journalReader != null
        ? journalReader.estimateBatchBytes(messages)
        : Subscription.super.estimateBatchBytes(messages);
  }

  @Override
  public boolean isAtHead() {
    return journalReader != null && journalReader.isAtHead();
  }

  @Override
  public Frontier getCursor() {
    return journalReader != null ? journalReader.getCursor() : cursor;
  }

  @Override
  public long getJournalIndex() {
    return journalReader != null ? journalReader.getJournalIndex() : store.getScanIndex();
  }

  @Override
  public @Nullable Position findPosition() {
    return journalReader != null ? journalReader.findPosition() : null;
  }

  @Override
  public @Nullable Wait getWait() {
    return journalReader != null ? journalReader.getWait() : null;
  }

  @Override
  public void reportLag(long lagMicros) {
    if (journalReader != null) {
      journalReader.reportLag(lagMicros);
    }
  }

  @Override
  public void close() {
    closed = true;
    releaseBuffer();
    if (journalReader != null) {
      journalReader.close();
    }
  }

  /**
   * Returns whether the record of the last event is trimmed, so that its batch may be freed. The
   * floor can pass a filtered copy's reader between two events of one record.
   */
  private boolean isBelowFloor(Subscription reader) {
    return reader.getJournalIndex() <= journal.getStart() && pins.findFilteredCopy(name) != null;
  }

  private void continueInSpillFiles(Frontier position, Trimmed end) {
    trimmed = end;
    cursor = position;
    journalReader = null;
    markCoveredDuplicates();
  }

  /** Returns the cursor, with the acknowledged messages that the spill files may lack. */
  private Frontier getCoveredCursor() {
    return cursor.join(attachment.getBypassedCursor());
  }

  /** See {@link ReaderAttachment#getBypassedCursor}. Returns whether {@code waiting} is closed. */
  private boolean tryBypassCursor(Subscription waiting) {
    if (attachment.getBypassedCursor().isEmpty() || waiting.getWait() == null) {
      return false;
    }
    waiting.close();
    if (pins.findFilteredCopy(name) == null) {
      cursor = pins.findAcknowledgedPrefix(name);
      journalReader = openJournalReader();
    } else {
      cursor = Frontier.EMPTY;
      trimmed = new Trimmed(pins.getFloor());
      journalReader = null;
    }
    return true;
  }

  /**
   * Starts to load the next chunk, or continues in the journal. Returns false if messages may be
   * missing.
   */
  private boolean openNextSource() {
    Member member = pins.findFilteredCopy(name);
    if (!unreadable && member == null && streams.implies(cursor, pins.getFloor())) {
      // The pin has ended after its reader passed the floor.
      journalReader = openJournalReader();
      return true;
    }
    if (unreadable || member == null || !store.isCompleteAfter(member, getCoveredCursor())) {
      return false;
    }
    Optional<SpillChunk> chunk = findUnreadChunk(member);
    gap = null;
    if (chunk.isPresent()) {
      loadChunk(member, chunk.get());
      return true;
    }
    JournalPosition scanned = journal.readPosition(store.getScanIndex());
    if (scanned != null) {
      lastPosition = Frontier.EMPTY;
      advanceCursor(scanned.delivered());
      journalReader = openJournalReader();
    }
    return scanned != null;
  }

  private Subscription openJournalReader() {
    Subscription reader = journalOpener.apply(cursor);
    if (!WaitingReaders.isPinName(name)
        && (SessionPins.isPinName(name) || pins.findFilteredCopy(name) != null)) {
      reader.allowTrimming();
    }
    return reader;
  }

  /** No server has all messages, so the app gets those that precede the gap before its error. */
  private boolean loadChunkBeforeGap() {
    Member member = pins.findFilteredCopy(name);
    if (unreadable
        || member == null
        || member.isSessionPin()
        || !store.isCompleteExceptGap(member, getCoveredCursor())) {
      return false;
    }
    Optional<SpillChunk> chunk = findUnreadChunk(member);
    gap = member.stored.gap();
    chunk.ifPresent(next -> loadChunk(member, next));
    return chunk.isPresent();
  }

  /** An extension or a rewrite replaces a chunk by another with the same id. */
  private Optional<SpillChunk> findUnreadChunk(Member member) {
    if (currentChunk == null) {
      return store.findNextChunk(member, 0, getCoveredCursor());
    }
    boolean finished = nextOffset == ChunkSlice.END_OFFSET && store.isCurrent(currentChunk);
    return store.findNextChunk(member, currentChunk.id + (finished ? 1 : 0), getCoveredCursor());
  }

  private void loadChunk(Member member, SpillChunk chunk) {
    nextOffset = chunk.equals(currentChunk) ? nextOffset : 0;
    currentChunk = chunk;
    long minOffset = nextOffset;
    List<String> filters = store.listFilters(chunk, member);
    Frontier covered = streams.expandUpTo(getCoveredCursor(), chunk.lastSequences);
    submitRead(
        chunk,
        () -> ChunkSlice.readSlice(chunk.file, filters, minOffset, covered),
        slice -> {
          candidates = slice.candidates();
          nextOffset = slice.nextOffset();
          return slice.byteCount();
        });
  }

  private void loadDuplicates(Frontier covered) {
    SpillChunk chunk =
        unreadable ? null : store.findChunkWithDuplicates(duplicatesChunkId, covered);
    if (chunk == null) {
      coveredDuplicates = null;
      return;
    }
    submitRead(
        chunk,
        chunk.file::readDuplicates,
        duplicates -> {
          duplicatesChunkId = chunk.id + 1;
          ChunkIndex.addCoveredMarks(duplicates, covered, coveredMarks);
          return 0;
        });
  }

  /** {@code resultHandler} returns the bytes that it has buffered. */
  private <T> void submitRead(
      SpillChunk chunk, Supplier<Optional<T>> read, ToLongFunction<T> resultHandler) {
    loading = true;
    Consumer<Optional<T>> callback =
        result -> {
          unreadable = result.isEmpty() && store.isCurrent(chunk);
          Member member = closed ? null : pins.findFilteredCopy(name);
          if (member != null) {
            member.unreadableChunk = unreadable ? chunk : null;
          }
          completeRead(closed || result.isEmpty() ? 0 : resultHandler.applyAsLong(result.get()));
        };
    buffers.requestRead(this, () -> files.submitTask(read, callback));
  }

  private void completeRead(long bufferedBytes) {
    loading = false;
    buffers.completeRead(this, bufferedBytes);
    Runnable waiting = readCallback;
    readCallback = null;
    if (waiting != null) {
      waiting.run();
    }
    pins.wakeReaders();
  }

  /** Returns whether it has started to fetch matches that the local copy has skipped. */
  private boolean fetchMatches() {
    if (unreadable || !attachment.canFetchMatches(cursor)) {
      return false;
    }
    loading = true;
    hasFetched = true;
    gap = null;
    long queryId = previousQueryId;
    previousQueryId = Ids.NONE;
    buffers.requestRead(
        this,
        () ->
            attachment.fetchMatches(
                cursor,
                queryId,
                fetched ->
                    files.submitTask(
                        () -> ChunkSlice.parseEntries(fetched.entries()),
                        slice -> completeRead(closed ? 0 : acceptPage(fetched, slice)))));
    return true;
  }

  /** Returns the bytes that it has buffered. */
  private long acceptPage(MatchPage fetched, ChunkSlice slice) {
    if (fetched.status() == MatchStatus.READ) {
      page = fetched;
      candidates = slice.candidates();
    } else if (fetched.status() == MatchStatus.UNAVAILABLE && !skipAcknowledged()) {
      closed = true;
      attachment.onFetchFailed();
    }
    return slice.byteCount();
  }

  private void finishPage(MatchPage finished) {
    page = null;
    previousQueryId = finished.queryId();
    advanceCursor(finished.cursor());
    if (!attachment.canFetchMatches(cursor)) {
      markCoveredDuplicates();
    }
  }

  /**
   * Once the client acknowledges what a start has skipped, the copies release what the clients of
   * that start have acknowledged. Returns whether the cursor has moved past those messages.
   */
  private boolean skipAcknowledged() {
    Frontier acknowledged = hasFetched ? attachment.findAcknowledgedCursor() : Frontier.EMPTY;
    if (unreadable || streams.implies(cursor, acknowledged)) {
      return false;
    }
    lastPosition = Frontier.EMPTY;
    advanceCursor(acknowledged);
    markCoveredDuplicates();
    return true;
  }

  private void releaseBuffer() {
    candidates = new ArrayDeque<>(0);
    buffers.releaseBuffer(this);
  }

  /**
   * Moves the cursor past the next candidate. Returns its event, unless the cursor covered a copy
   * of it.
   */
  private @Nullable Event takeCandidate() {
    if (gap != null && !streams.implies(gap, candidates.element().getPosition())) {
      candidates.clear();
      unreadable = true;
      return null;
    }
    return switch (candidates.remove()) {
      case LossCandidate(_, SpillEntry.Loss loss) -> takeLoss(loss);
      case MessageCandidate(_, SourceBatch source, long sequence, MessageId id) ->
          takeMessage(source, sequence, id);
    };
  }

  private Event takeLoss(SpillEntry.Loss loss) {
    advanceCursor(loss.cursorAfter());
    return new Lost(loss.range(), loss.position(), cursor);
  }

  private @Nullable Event takeMessage(SourceBatch source, long sequence, MessageId id) {
    long stream = source.batch().header().stream();
    advanceCursor(source.cursorBefore().advance(stream, sequence - 1));
    int count = isCoveredDuplicate(id) ? 1 : 1 + takeSuccessors(source, sequence);
    Messages event =
        new Messages(
            stream,
            sequence,
            count,
            cursor,
            source.viewId(),
            source.nextViewId(),
            journal.findExposureMillis(store.getScanIndex() - 1));
    cursor = cursor.advance(stream, sequence + count - 1);
    polledBatch = source.batch();
    polledMessages = event;
    return isCoveredDuplicate(id) ? null : event;
  }

  /**
   * Removes the candidates that directly follow {@code sequence} in {@code source}, and returns
   * their number. Each event costs a decompression of the whole excerpt.
   */
  private int takeSuccessors(SourceBatch source, long sequence) {
    int count = 0;
    while (candidates.peek() instanceof MessageCandidate next
        && next.source().equals(source)
        && next.sequence() == sequence + count + 1
        && !isCoveredDuplicate(next.id())) {
      candidates.remove();
      count++;
    }
    return count;
  }

  private boolean isCoveredDuplicate(MessageId id) {
    return id.sequence() <= coveredMarks.getOrDefault(id.producer(), 0L);
  }

  /** Compaction searches the streams, so it runs only when the cursor gains one. */
  private void advanceCursor(Frontier position) {
    Frontier advanced = cursor.join(position.subtract(lastPosition));
    if (advanced.size() > cursor.size() || lastPosition.isEmpty()) {
      advanced = streams.implies(position, cursor) ? position : streams.compactFully(advanced);
    }
    cursor = advanced;
    lastPosition = position;
  }

  /** A cursor from another server can cover a message by a copy that is a duplicate here. */
  private void markCoveredDuplicates() {
    if (store.isEmpty()) {
      return;
    }
    Member member = pins.findFilteredCopy(name);
    // A duplicate follows its first copy, so those before the first unread match have no effect.
    SpillChunk first =
        member == null ? null : store.findNextChunk(member, 0, getCoveredCursor()).orElse(null);
    if (first != null) {
      duplicatesChunkId = first.id;
      coveredDuplicates = store.expandForDuplicates(getCoveredCursor());
    }
    long scanIndex = store.getScanIndex();
    Frontier covered = streams.expand(cursor, stream -> stream.getFirstJournalIndex() < scanIndex);
    unreadable |=
        !new CursorLocator(journal, streams)
            .collectCoveredDuplicates(new CursorLocator.Location(scanIndex, covered), coveredMarks);
  }
}
