package io.meridel.services.durable;

import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A batch with its position in the delivery order.
 *
 * @param duplicates the indexes of the messages that were delivered earlier
 */
record SourceBatch(
    Frontier cursorBefore, long viewId, long nextViewId, BitSet duplicates, Batch batch) {
  /** Passes each message that matches to {@code visitor}, which borrows the list of its filters. */
  void forEachMatch(FilterTrie<String> trie, BiConsumer<MessageReader, List<String>> visitor) {
    forEachMatch(parseBody(), trie, visitor);
  }

  static void forEachMatch(
      MessageBlock body, FilterTrie<String> trie, BiConsumer<MessageReader, List<String>> visitor) {
    List<String> filters = new ArrayList<>();
    Consumer<String> collector = filters::add;
    MessageReader reader = body.createReader();
    SubjectLevels levels = new SubjectLevels();
    while (reader.advance()) {
      filters.clear();
      if (reader.getSubjectLength() > 0) {
        trie.forEachMatch(reader.readLevels(levels), collector);
      }
      if (!filters.isEmpty()) {
        visitor.accept(reader, filters);
      }
    }
  }

  MessageBlock parseBody() {
    return MessageBlock.parseBody(batch.getBody());
  }

  static SourceBatch parseExcerpt(SpillEntry.Excerpt excerpt) {
    return new SourceBatch(
        excerpt.cursorBefore(),
        excerpt.viewId(),
        excerpt.nextViewId(),
        new BitSet(),
        excerpt.parseBatch());
  }

  static FilterTrie<String> createMatchTrie(List<ChunkIndex.Matches> matches) {
    return createTrie(matches.stream().map(ChunkIndex.Matches::filter).toList());
  }

  /** Returns a trie that maps each of {@code filters} to itself. */
  static FilterTrie<String> createTrie(Collection<String> filters) {
    FilterTrie<String> trie = new FilterTrie<>();
    for (String filter : filters) {
      if (!filter.equals(SpillEntry.LOSS_FILTER)) {
        trie.add(SubjectFilter.parse(filter), filter);
      }
    }
    return trie;
  }
}
