package io.meridel.services.durable;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import io.meridel.wire.peer.SubscriptionFrame.MatchStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the matches of a local copy that {@code limit} covers, in pages for another server. The
 * limit is causally closed, so the local order restricted to it is causal, and the intersection of
 * a local cursor with it is a cursor.
 */
public final class MatchScan {
  private static final int MAX_POLLS_PER_PAGE = 1024;

  private final StreamTable streams;
  private final SpillFiles files;
  private final Subscription reader;
  private final FilterTrie<String> trie;
  private final Frontier limit;

  /** The last message of each producer of which the limit covers a duplicate. */
  private final Map<ProducerId, Long> coveredMarks;

  MatchScan(
      StreamTable streams,
      SpillFiles files,
      Subscription reader,
      List<String> filters,
      Frontier limit,
      Map<ProducerId, Long> coveredMarks) {
    this.streams = streams;
    this.files = files;
    this.reader = reader;
    this.trie = SourceBatch.createTrie(filters);
    this.limit = limit;
    this.coveredMarks = coveredMarks;
  }

  /** The scan takes no other call until {@code callback} has run. A page can be empty. */
  public void readPage(long queryId, Consumer<MatchPage> callback) {
    new PageRead(queryId, callback).pollEvents();
  }

  public void close() {
    reader.close();
  }

  /** Blocks. Returns false if a match of the limit is in {@code range} and outside the limit. */
  private boolean addMatches(
      ChunkBuilder builder, Subscription.Messages range, long lastSequence, byte[] bytes) {
    Batch batch = Batch.parse(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
    long base = batch.header().firstSequence();
    int firstIndex = (int) (range.firstSequence() - base);
    int endIndex = firstIndex + range.count();
    int limitIndex = Math.clamp(lastSequence + 1 - base, firstIndex, endIndex);
    BitSet excluded = new BitSet();
    excluded.set(0, firstIndex);
    excluded.set(limitIndex, (int) (batch.header().computeLastSequence() + 1 - base));
    SourceBatch source =
        new SourceBatch(range.cursorBefore(), range.viewId(), range.nextViewId(), excluded, batch);
    BitSet misplaced = new BitSet();
    MessageIdResolver ids = new MessageIdResolver(batch.header().runs());
    if (limitIndex < endIndex) {
      source.forEachMatch(
          trie,
          (message, _) -> {
            MessageId id = ids.resolveId(message.getIndex());
            misplaced.set(
                message.getIndex(), id.sequence() <= coveredMarks.getOrDefault(id.producer(), 0L));
          });
    }
    try (BatchAssembler assembler = new BatchAssembler(Compression.ZSTD)) {
      builder.addBatch(source, trie, _ -> true, assembler);
    }
    return misplaced.get(limitIndex, endIndex).isEmpty();
  }

  /** Collects events on the protocol thread, and filters them on a disk thread. */
  private final class PageRead {
    private final long queryId;
    private final Consumer<MatchPage> callback;

    /** Each adds the entries of one event, and returns false for {@code INCOMPLETE}. */
    private final List<Predicate<ChunkBuilder>> steps = new ArrayList<>();

    private int pollCount;
    private long byteCount;

    /** The reads in progress, and one for the polling. */
    private int pendingCount = 1;

    private boolean failed;

    PageRead(long queryId, Consumer<MatchPage> callback) {
      this.queryId = queryId;
      this.callback = callback;
    }

    void pollEvents() {
      while (!failed && byteCount < SpillBuffers.READ_BYTES && pollCount++ < MAX_POLLS_PER_PAGE) {
        Subscription.Event event = reader.poll();
        if (event == null && reader.awaitSpillRead(this::pollEvents)) {
          return;
        }
        if (event == null) {
          break;
        }
        switch (event) {
          case Subscription.Messages range -> addMessages(range);
          case Subscription.Lost loss -> addLoss(loss);
          case Subscription.Trimmed _ -> failed = true;
          case Subscription.ViewChange _ -> {}
        }
      }
      completeStep();
    }

    private void addLoss(Subscription.Lost loss) {
      if (streams.implies(limit, loss.position())) {
        SpillEntry.Loss entry =
            new SpillEntry.Loss(
                loss.range(), loss.position(), streams.intersect(loss.cursor(), limit));
        steps.add(
            builder -> {
              builder.addLoss(entry);
              return true;
            });
      }
    }

    private void addMessages(Subscription.Messages range) {
      Frontier end = Frontier.of(range.stream(), range.firstSequence() + range.count() - 1);
      long lastSequence = streams.expandUpTo(limit, end).get(range.stream());
      if (lastSequence < range.firstSequence() && coveredMarks.isEmpty()) {
        return;
      }
      Subscription.Messages restricted =
          new Subscription.Messages(
              range.stream(),
              range.firstSequence(),
              range.count(),
              streams.intersect(range.cursorBefore(), limit),
              range.viewId(),
              range.nextViewId(),
              range.deliveredAtMillis());
      int index = steps.size();
      int estimatedBytes = reader.estimateBatchBytes(range);
      steps.add(_ -> true);
      byteCount += estimatedBytes;
      pendingCount++;
      reader.readBatch(
          range,
          batch -> {
            byte[] bytes = copyBytes(batch);
            byteCount += bytes.length - estimatedBytes;
            failed |= batch == null;
            steps.set(index, builder -> addMatches(builder, restricted, lastSequence, bytes));
            completeStep();
          });
    }

    private void completeStep() {
      if (--pendingCount > 0) {
        return;
      }
      if (failed) {
        callback.accept(MatchPage.createFailure(queryId, MatchStatus.UNAVAILABLE));
        return;
      }
      Frontier cursor = streams.intersect(reader.getCursor(), limit);
      files.submitTask(
          () -> {
            ChunkBuilder builder = new ChunkBuilder();
            return steps.stream().allMatch(step -> step.test(builder))
                ? new MatchPage(queryId, MatchStatus.READ, builder.getEntries(), cursor)
                : MatchPage.createFailure(queryId, MatchStatus.INCOMPLETE);
          },
          callback);
    }

    private static byte[] copyBytes(@Nullable Batch batch) {
      byte[] bytes = new byte[batch == null ? 0 : batch.bytes().size()];
      if (batch != null) {
        batch.bytes().getView().get(0, bytes);
      }
      return bytes;
    }
  }
}
