package io.meridel.services.durable;

import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.MessageUsers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the content of one spill file. One disk thread at a time uses it. */
final class ChunkBuilder {
  /** A reader decompresses a whole excerpt for one message, and smaller ones compress badly. */
  private static final int MAX_EXCERPT_BYTES = 64 << 10;

  /** A reader matches each subject of an excerpt. */
  private static final int MAX_EXCERPT_MESSAGES = 128;

  /** An estimate for the numbers of a filter in the index, and for each of its streams. */
  private static final int INDEX_FIELD_BYTES = 16;

  private static final ProducerId OMITTED_PRODUCER = ProducerId.createControl(0);
  private static final byte[] NO_BYTES = new byte[0];

  private static final class FilterMatches {
    final List<Integer> entryIndexes = new ArrayList<>();
    final Map<Long, Long> lastSequences = new HashMap<>();
    long messageBytes;
  }

  private final List<byte[]> entries = new ArrayList<>();
  private final Map<String, FilterMatches> matchesByFilter = new TreeMap<>();
  private final List<ChunkIndex.Duplicate> duplicates = new ArrayList<>();
  private List<ChunkIndex.Matches> replacedMatches = List.of();
  private long messageBytes;
  private long encodedBytes;

  boolean isEmpty() {
    return entries.isEmpty() && duplicates.isEmpty();
  }

  /** Returns the encoded entries. */
  List<byte[]> getEntries() {
    return entries;
  }

  /** Returns an estimate of the size of the file. */
  long getEncodedBytes() {
    return encodedBytes;
  }

  /** Adds the messages of {@code source} that match a filter which {@code isNeeded} accepts. */
  void addBatch(
      SourceBatch source,
      FilterTrie<String> trie,
      Predicate<String> isNeeded,
      BatchAssembler assembler) {
    ExcerptWriter writer = new ExcerptWriter(source, assembler);
    SourceBatch.forEachMatch(
        writer.body,
        trie,
        (reader, filters) -> {
          filters.removeIf(isNeeded.negate());
          if (!filters.isEmpty() && !source.duplicates().get(reader.getIndex())) {
            writer.addMessage(reader, filters);
          }
        });
    writer.finishExcerpt();
  }

  void addLoss(SpillEntry.Loss loss) {
    loss.position()
        .forEach((stream, sequence) -> recordMatch(SpillEntry.LOSS_FILTER, stream, sequence, 0));
    addEntry(loss);
  }

  void addDuplicates(List<ChunkIndex.Duplicate> added) {
    duplicates.addAll(added);
    encodedBytes += (long) ChunkIndex.DUPLICATE_BYTES * added.size();
  }

  /** Returns the index entries that {@link #addChunk} has copied. */
  List<ChunkIndex.Matches> getReplacedMatches() {
    return replacedMatches;
  }

  /**
   * Adds the duplicates of {@code file} and its matches of {@code filters}. Returns false, and adds
   * nothing, if those are unreadable.
   */
  boolean addChunk(ChunkFile file, List<String> filters) {
    Optional<List<ChunkIndex.Matches>> matches = file.readMatches(filters);
    Optional<List<SpillEntry>> stored = matches.flatMap(file::readEntries);
    Optional<List<ChunkIndex.Duplicate>> storedDuplicates = file.readDuplicates();
    if (stored.isEmpty() || storedDuplicates.isEmpty()) {
      return false;
    }
    replacedMatches = matches.orElseThrow();
    FilterTrie<String> trie = SourceBatch.createMatchTrie(replacedMatches);
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      for (SpillEntry entry : stored.get()) {
        switch (entry) {
          case SpillEntry.Excerpt excerpt ->
              addBatch(SourceBatch.parseExcerpt(excerpt), trie, _ -> true, assembler);
          case SpillEntry.Loss loss -> addLoss(loss);
        }
      }
    }
    addDuplicates(storedDuplicates.get());
    return true;
  }

  /** Appends the entries, and returns their index. */
  ChunkIndex writeEntries(long chunkId, SpillFiles.BlockWriter writer) {
    List<Long> offsets = new ArrayList<>();
    entries.forEach(entry -> offsets.add(writer.appendBlock(entry)));
    List<ChunkIndex.Matches> matches = new ArrayList<>();
    matchesByFilter.forEach(
        (filter, match) ->
            matches.add(
                new ChunkIndex.Matches(
                    filter,
                    Frontier.copyOf(match.lastSequences),
                    match.messageBytes,
                    match.entryIndexes.stream().map(offsets::get).toList())));
    return new ChunkIndex(chunkId, messageBytes, matches, duplicates);
  }

  /** Indexes a message of the next entry. */
  private void recordMatch(String filter, long stream, long sequence, int byteCount) {
    FilterMatches match = matchesByFilter.computeIfAbsent(filter, _ -> new FilterMatches());
    if (match.entryIndexes.isEmpty()) {
      encodedBytes += INDEX_FIELD_BYTES + filter.length();
    }
    if (match.entryIndexes.isEmpty() || match.entryIndexes.getLast() != entries.size()) {
      match.entryIndexes.add(entries.size());
      encodedBytes += Integer.BYTES;
    }
    encodedBytes += match.lastSequences.containsKey(stream) ? 0 : INDEX_FIELD_BYTES;
    match.lastSequences.merge(stream, sequence, Math::max);
    match.messageBytes += byteCount;
  }

  private void addEntry(SpillEntry entry) {
    entries.add(SpillEntry.CODEC.encode(entry));
    encodedBytes += 2L * Integer.BYTES + entries.getLast().length;
  }

  /** Splits the selected messages of one batch into excerpts. */
  private final class ExcerptWriter {
    private final SourceBatch source;
    private final BatchHeader header;
    private final BatchAssembler assembler;
    private final MessageIdResolver ids;
    private final MessageBlockBuilder block = new MessageBlockBuilder();
    private final List<ProducerRun> runs = new ArrayList<>();
    private final List<String> runUsers = new ArrayList<>();
    private final MessageBlock body;
    private @Nullable MessageUsers users;
    private int firstIndex;
    private int messageCount;

    ExcerptWriter(SourceBatch source, BatchAssembler assembler) {
      this.source = source;
      this.header = source.batch().header();
      this.assembler = assembler;
      this.body = source.parseBody();
      this.ids = new MessageIdResolver(header.runs());
    }

    void addMessage(MessageReader reader, List<String> filters) {
      firstIndex = runs.isEmpty() ? reader.getIndex() : firstIndex;
      int omittedCount = reader.getIndex() - firstIndex - block.getCount();
      if (omittedCount > 0) {
        runs.add(new ProducerRun(OMITTED_PRODUCER, 1, omittedCount));
        runUsers.add(runUsers.getLast());
        for (int count = 0; count < omittedCount; count++) {
          block.add(NO_BYTES, NO_BYTES, ByteBuffer.wrap(NO_BYTES));
        }
      }
      int previousSize = block.size();
      block.add(reader);
      int byteCount = block.size() - previousSize;
      MessageId id = ids.resolveId(reader.getIndex());
      runs.add(new ProducerRun(id.producer(), id.sequence(), 1));
      users = users != null ? users : MessageUsers.read(header, body);
      runUsers.add(users.getUser(reader.getIndex()));
      messageBytes += byteCount;
      for (String filter : filters) {
        recordMatch(filter, header.stream(), header.firstSequence() + reader.getIndex(), byteCount);
      }
      if (++messageCount == MAX_EXCERPT_MESSAGES || block.size() >= MAX_EXCERPT_BYTES) {
        finishExcerpt();
      }
    }

    void finishExcerpt() {
      if (runs.isEmpty()) {
        return;
      }
      BatchHeader excerptHeader =
          new BatchHeader(
              header.stream(),
              header.firstSequence() + firstIndex,
              header.sequencer(),
              header.site(),
              header.sideStream(),
              header.viewId(),
              List.of(),
              header.timestampMillis(),
              header.dependencies(),
              List.of(),
              header.hasUsers() ? BatchHeader.USERS_FLAG : 0,
              List.copyOf(runs),
              List.of());
      ByteBuffer assembled =
          assembler.assemble(excerptHeader, List.of(block.build()), runUsers, ByteBuffer::allocate);
      byte[] bytes = new byte[assembled.remaining()];
      assembled.get(bytes);
      addEntry(
          new SpillEntry.Excerpt(
              source.cursorBefore(), source.viewId(), source.nextViewId(), bytes));
      block.clear();
      runs.clear();
      runUsers.clear();
      messageCount = 0;
    }
  }
}
