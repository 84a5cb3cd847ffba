package io.meridel.services.durable;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.protocol.subscription.LostRanges;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageIdResolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Consecutive deliveries that are read together, and then examined on a disk thread. */
final class ScanStep {
  /** A delivery with its position in the order. */
  record Item(
      long journalIndex,
      JournalPosition recordPosition,
      Frontier cursorBefore,
      Frontier cursorAfter,
      DeliveredBatch delivery) {
    boolean hasBody() {
      return delivery.controlRecords().isEmpty();
    }

    List<SpillEntry.Loss> listLosses() {
      Frontier position = Frontier.of(delivery.stream(), delivery.lastSequence());
      return LostRanges.listRanges(delivery, 0).stream()
          .map(range -> new SpillEntry.Loss(range, position, cursorAfter))
          .toList();
    }
  }

  /** For each filter the last match in each stream, and the duplicates that match any filter. */
  record Matches(
      Map<String, Frontier> lastSequencesByFilter, List<ChunkIndex.Duplicate> duplicates) {}

  private final List<Item> items;
  private final Map<Integer, Batch> batchesByIndex = new HashMap<>();
  private int pendingReadCount = 1;
  private boolean readFailed;

  ScanStep(List<Item> items) {
    this.items = items;
  }

  long getFirstIndex() {
    return items.getFirst().journalIndex();
  }

  Frontier getCursorBefore() {
    return items.getFirst().cursorBefore();
  }

  long getLastIndex() {
    return items.getLast().journalIndex();
  }

  boolean hasReadFailed() {
    return readFailed;
  }

  /** Retains the batches until {@link #releaseBatches}. {@code callback} runs at once or later. */
  void readBatches(BatchSource source, Runnable callback) {
    Runnable countDown =
        () -> {
          if (--pendingReadCount == 0) {
            callback.run();
          }
        };
    IntStream.range(0, items.size())
        .filter(index -> items.get(index).hasBody())
        .forEach(
            index -> {
              DeliveredBatch delivery = items.get(index).delivery();
              pendingReadCount++;
              source.readBatch(
                  delivery.stream(),
                  delivery.firstSequence(),
                  batch -> {
                    if (batch == null) {
                      readFailed = true;
                    } else {
                      batch.bytes().retain();
                      batchesByIndex.put(index, batch);
                    }
                    countDown.run();
                  });
            });
    countDown.run();
  }

  void releaseBatches() {
    batchesByIndex.values().forEach(batch -> batch.bytes().release());
    batchesByIndex.clear();
  }

  /** Reads only subjects, which are not compressed. */
  Matches findMatches(FilterTrie<String> trie) {
    Matches matches = new Matches(new LinkedHashMap<>(), new ArrayList<>());
    forEachEntry(
        source -> {
          BatchHeader header = source.batch().header();
          MessageIdResolver ids = new MessageIdResolver(header.runs());
          source.forEachMatch(
              trie,
              (reader, filters) -> {
                long sequence = header.firstSequence() + reader.getIndex();
                if (source.duplicates().get(reader.getIndex())) {
                  matches
                      .duplicates()
                      .add(
                          new ChunkIndex.Duplicate(
                              header.stream(), sequence, ids.resolveId(reader.getIndex())));
                } else {
                  Frontier position = Frontier.of(header.stream(), sequence);
                  filters.forEach(
                      filter ->
                          matches.lastSequencesByFilter().merge(filter, position, Frontier::join));
                }
              });
        },
        loss ->
            matches
                .lastSequencesByFilter()
                .merge(SpillEntry.LOSS_FILTER, loss.position(), Frontier::join));
    return matches;
  }

  /** Returns the last message of each batch, as a frontier. */
  List<Frontier> listBatchEnds() {
    return items.stream()
        .map(item -> Frontier.of(item.delivery().stream(), item.delivery().lastSequence()))
        .toList();
  }

  /** {@code isNeeded} gets a filter and an element of {@link #listBatchEnds}. */
  void copyMatches(
      FilterTrie<String> trie, BiPredicate<String, Frontier> isNeeded, ChunkBuilder builder) {
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      forEachEntry(
          source -> {
            BatchHeader header = source.batch().header();
            Frontier end = Frontier.of(header.stream(), header.computeLastSequence());
            builder.addBatch(source, trie, filter -> isNeeded.test(filter, end), assembler);
          },
          builder::addLoss);
    }
  }

  private void forEachEntry(
      Consumer<SourceBatch> batchConsumer, Consumer<SpillEntry.Loss> lossConsumer) {
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      Batch batch = batchesByIndex.get(index);
      if (batch == null) {
        item.listLosses().forEach(lossConsumer);
        continue;
      }
      BitSet duplicates = new BitSet();
      item.delivery()
          .forEachRun(
              (_, sequence, duplicateCount) -> {
                int offset = Math.toIntExact(sequence - batch.header().firstSequence());
                duplicates.set(offset, offset + duplicateCount);
              });
      JournalPosition position = item.recordPosition();
      long nextViewId =
          position.flushingViewId() == Ids.NONE ? position.viewId() : position.flushingViewId();
      batchConsumer.accept(
          new SourceBatch(item.cursorBefore(), position.viewId(), nextViewId, duplicates, batch));
    }
  }
}
