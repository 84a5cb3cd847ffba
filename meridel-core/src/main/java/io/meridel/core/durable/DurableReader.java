package io.meridel.core.durable;

import io.meridel.core.Subscription;
import io.meridel.core.durable.FilteredCopies.Member;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalPosition;
import io.meridel.core.log.SpillFiles;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.CursorLocator;
import io.meridel.core.subscription.FilterTrie;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a durable subscription from the journal, and from the spill files whenever the history
 * floor has passed its cursor. The files have only matching messages and losses, and no views.
 */
final class DurableReader implements Subscription {
  /** An event that the cursor may cover, with the batch of its messages. */
  private sealed interface Candidate {
    Frontier getPosition();
  }

  private record MessageCandidate(SourceBatch source, long sequence, MessageId id)
      implements Candidate {
    @Override
    public Frontier getPosition() {
      return Frontier.of(source.batch().header().stream(), sequence);
    }
  }

  private record LossCandidate(SpillEntry.Loss loss) implements Candidate {
    @Override
    public Frontier getPosition() {
      return loss.position();
    }
  }

  private final DurablePins pins;
  private final SpillStore store;
  private final SpillFiles files;
  private final Journal journal;
  private final StreamTable streams;
  private final String name;
  private final Function<Frontier, Subscription> journalOpener;
  private final Predicate<Frontier> redirect;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** The last message of each producer of which the cursor covers a duplicate. */
  private final Map<ProducerId, Long> coveredMarks = new HashMap<>();

  /** Null while the spill files are read. */
  private @Nullable Subscription journalReader;

  private Frontier cursor;

  /** Set while the candidates may follow missing messages. It covers those that do not. */
  private @Nullable Frontier gap;

  private @Nullable Trimmed trimmed;
  private @Nullable Batch polledBatch;
  private @Nullable Messages polledMessages;
  private long minChunkId;
  private boolean loading;
  private boolean unreadable;
  private boolean closed;

  DurableReader(
      DurablePins pins,
      SpillStore store,
      SpillFiles files,
      CursorLocator locator,
      String name,
      Frontier cursor,
      Function<Frontier, Subscription> journalOpener,
      Predicate<Frontier> redirect) {
    this.redirect = redirect;
    this.pins = pins;
    this.store = store;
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
    while (!closed && !loading) {
      if (journalReader != null) {
        Event event = journalReader.poll();
        if (!(event instanceof Trimmed end)) {
          return event;
        }
        // A second end at the same floor is not one that the files can bridge.
        unreadable = end.equals(trimmed);
        trimmed = end;
        cursor = journalReader.getCursor();
        journalReader = null;
        markCoveredDuplicates();
      } else if (!candidates.isEmpty()) {
        Event event = takeCandidate();
        if (event != null) {
          return event;
        }
      } else if (!openNextSource()) {
        boolean redirected = redirect.test(cursor);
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
      callback.accept(messages.equals(polledMessages) ? polledBatch : null);
    }
  }

  @Override
  public boolean isUnobtainable(Messages messages) {
    return journalReader != null && journalReader.isUnobtainable(messages);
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
    if (journalReader != null) {
      journalReader.close();
    }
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
    if (unreadable || member == null || !store.isCompleteAfter(member, cursor)) {
      return false;
    }
    Optional<SpillChunk> chunk = store.findNextChunk(member, minChunkId, cursor);
    gap = null;
    if (chunk.isPresent()) {
      loadChunk(member, chunk.get());
      return true;
    }
    JournalPosition scanned = journal.readPosition(store.getScanIndex());
    if (scanned != null) {
      advanceCursor(scanned.delivered());
      journalReader = openJournalReader();
    }
    return scanned != null;
  }

  private Subscription openJournalReader() {
    Subscription reader = journalOpener.apply(cursor);
    if (SessionPins.isPinName(name) || pins.findFilteredCopy(name) != null) {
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
        || !store.isCompleteExceptGap(member, cursor)) {
      return false;
    }
    Optional<SpillChunk> chunk = store.findNextChunk(member, minChunkId, cursor);
    gap = member.stored.gap();
    chunk.ifPresent(next -> loadChunk(member, next));
    return chunk.isPresent();
  }

  private void loadChunk(Member member, SpillChunk chunk) {
    SpillChunk.Selection selection = chunk.selectFilters(member.listFilters());
    loading = true;
    // The chunk may be extended meanwhile, so the next search includes it.
    minChunkId = chunk.id;
    files.submitTask(
        () ->
            selection
                .readEntries(files)
                .map(entries -> listCandidates(entries, selection.createTrie())),
        loaded -> {
          loading = false;
          loaded.ifPresent(candidates::addAll);
          unreadable = loaded.isEmpty() && store.isCurrent(chunk);
          member.unreadableChunk = unreadable ? chunk : null;
          pins.wakeReaders();
        });
  }

  private static List<Candidate> listCandidates(List<SpillEntry> entries, FilterTrie<String> trie) {
    List<Candidate> listed = new ArrayList<>();
    for (SpillEntry entry : entries) {
      switch (entry) {
        case SpillEntry.Loss loss -> listed.add(new LossCandidate(loss));
        case SpillEntry.Excerpt excerpt -> {
          SourceBatch source = SourceBatch.parseExcerpt(excerpt);
          BatchHeader header = source.batch().header();
          MessageIdResolver ids = new MessageIdResolver(header.runs());
          source.forEachMatch(
              trie,
              (reader, _) ->
                  listed.add(
                      new MessageCandidate(
                          source,
                          header.firstSequence() + reader.getIndex(),
                          ids.resolveId(reader.getIndex()))));
        }
      }
    }
    return listed;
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
      case LossCandidate(SpillEntry.Loss loss) -> takeLoss(loss);
      case MessageCandidate(SourceBatch source, long sequence, MessageId id) ->
          takeMessage(source, sequence, id);
    };
  }

  private @Nullable Event takeLoss(SpillEntry.Loss loss) {
    if (streams.implies(cursor, loss.position())) {
      return null;
    }
    advanceCursor(loss.cursorAfter());
    return new Lost(loss.range(), loss.position(), cursor);
  }

  private @Nullable Event takeMessage(SourceBatch source, long sequence, MessageId id) {
    long stream = source.batch().header().stream();
    if (streams.implies(cursor, Frontier.of(stream, sequence))) {
      return null;
    }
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
   * their number. A subscriber without filters gets the whole excerpt with each event.
   */
  private int takeSuccessors(SourceBatch source, long sequence) {
    Member member = pins.findFilteredCopy(name);
    int count = 0;
    while (member != null
        && member.stored.spills()
        && candidates.peek() instanceof MessageCandidate next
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

  private void advanceCursor(Frontier position) {
    cursor =
        streams.implies(position, cursor) ? position : streams.compactFully(cursor.join(position));
  }

  /** A cursor from another server can cover a message by a copy that is a duplicate here. */
  private void markCoveredDuplicates() {
    if (store.isEmpty()) {
      return;
    }
    Map<Long, Long> lastSequences = new HashMap<>();
    store.forEachDuplicate(
        duplicate -> lastSequences.merge(duplicate.stream(), duplicate.sequence(), Math::max));
    Frontier expanded = streams.expandUpTo(cursor, Frontier.copyOf(lastSequences));
    store.forEachDuplicate(
        duplicate -> {
          if (expanded.get(duplicate.stream()) >= duplicate.sequence()) {
            coveredMarks.merge(duplicate.id().producer(), duplicate.id().sequence(), Math::max);
          }
        });
    long scanIndex = store.getScanIndex();
    Frontier covered = streams.expand(cursor, stream -> stream.getFirstJournalIndex() < scanIndex);
    unreadable |=
        !new CursorLocator(journal, streams)
            .collectCoveredDuplicates(new CursorLocator.Location(scanIndex, covered), coveredMarks);
  }
}
