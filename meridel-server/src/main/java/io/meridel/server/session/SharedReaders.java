package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.wire.Frontier;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves all filtered feeds from a few readers, on the node's thread. One follows live traffic, and
 * the others read history on other matcher threads.
 *
 * <p>A feed is <em>pending</em> at a journal index until any reader reaches that. A new reader
 * starts only for a feed that no reader will reach soon, and the less often the more readers there
 * are. A reader turns its feeds into pending ones when another reader is about to reach it, which
 * the live one always is at the head.
 */
final class SharedReaders implements SharedReader.Owner {
  private static final long START_INTERVAL_PER_READER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A reader does not yield to another before this, so that a series of later starts cannot stall
   * its feeds.
   */
  private static final long MIN_RUN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  private static final int PROGRESS_EVENTS_PER_BUDGET = 8;
  private static final long RECHECK_DELAY_MILLIS = 5;
  private static final long MAX_OUTPUT_BYTES = 4 << 20;
  private static final int MAX_TOTAL_READ_BYTES = 64 * EventReader.MAX_READ_BYTES;

  /** {@code onAdmitted} runs when a reader takes the feed. */
  private record Pending(
      Feed feed, Subscription.Position position, long sinceNanos, Runnable onAdmitted) {}

  /** A reader of history. */
  private static final class Replay {
    final SharedReader reader;
    final long startedNanos = System.nanoTime();

    /** Whether it hands over its feeds as soon as its matcher is idle. */
    boolean yielding;

    Replay(SharedReader reader) {
      this.reader = reader;
    }
  }

  private final NodeLoop loop;

  /** Apart from that of the feeds' own readers, which are polled first. */
  private final Quota totalReadBytes = new Quota("shared batch reads", MAX_TOTAL_READ_BYTES);

  private final Quota replayInputBytes;
  private final long maxOutputBytes;
  private final SubjectSummaries summaries;
  private final Runnable pollRequester;
  private final BiConsumer<Feed, Frontier> evictionListener;
  private final EventExecutor liveExecutor =
      new DefaultEventExecutor(new DefaultThreadFactory("matcher", true));
  private final EventExecutorGroup replayExecutors =
      new DefaultEventExecutorGroup(THREAD_COUNT, new DefaultThreadFactory("replay-matcher", true));
  private final ExecutorService decompressors =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("decompress", true));
  private final LinkedHashMap<Feed, Pending> pendingByFeed = new LinkedHashMap<>();
  private final TreeMap<Long, Map<Feed, Pending>> pendingByIndex = new TreeMap<>();
  private final Map<Feed, SharedReader> readersByFeed = new HashMap<>();
  private final List<Replay> replays = new ArrayList<>();
  private @Nullable SharedReader liveReader;
  private long startedNanos = System.nanoTime();
  private boolean recheckScheduled;
  private volatile int feedCount;

  /**
   * @param pollRequester thread-safe; causes a call of {@link #pollReaders}
   * @param evictionListener gets a feed that is too slow for its reader, and its cursor
   */
  SharedReaders(
      NodeLoop loop,
      long bufferBytes,
      Runnable pollRequester,
      BiConsumer<Feed, Frontier> evictionListener) {
    this.loop = loop;

    this.replayInputBytes = new Quota("bytes of history to match", bufferBytes / 2);
    this.maxOutputBytes = Math.min(MAX_OUTPUT_BYTES, bufferBytes / 8);
    this.summaries = new SubjectSummaries(bufferBytes / 8);
    this.pollRequester = pollRequester;
    this.evictionListener = evictionListener;
  }

  /** Thread-safe. Counts the feeds that a reader serves. */
  int getFeedCount() {
    return feedCount;
  }

  void addFeed(Feed feed, Subscription.Position position, Runnable onAdmitted) {
    Pending pending = new Pending(feed, position, System.nanoTime(), onAdmitted);
    pendingByFeed.put(feed, pending);
    pendingByIndex
        .computeIfAbsent(position.journalIndex(), _ -> new LinkedHashMap<>())
        .put(feed, pending);
  }

  boolean isPending(Feed feed) {
    return pendingByFeed.containsKey(feed);
  }

  void removeFeed(Feed feed) {
    Pending pending = pendingByFeed.remove(feed);
    if (pending != null) {
      pendingByIndex.computeIfPresent(
          pending.position().journalIndex(),
          (_, feeds) -> {
            feeds.remove(feed);
            return feeds.isEmpty() ? null : feeds;
          });
    }
    SharedReader reader = readersByFeed.remove(feed);
    if (reader != null) {
      reader.removeFeed(feed);
      feedCount = readersByFeed.size();
    }
  }

  void reportLag(Feed feed, long lagMicros) {
    SharedReader reader = readersByFeed.get(feed);
    if (reader != null) {
      reader.clientLags.reportLag(feed, lagMicros);
    }
  }

  /** {@code poller} polls one reader. */
  void pollReaders(Function<EventReader, EventReader.State> poller) {
    if (liveReader != null && liveReader.events.hasEnded()) {
      // It is closed like any other reader, once its matcher has ended or evicted every feed.
      replays.add(new Replay(liveReader));
      liveReader = null;
    }
    if (liveReader == null) {
      if (pendingByFeed.isEmpty() && replays.isEmpty()) {
        return;
      }
      Subscription latest = loop.getNode().openSubscription(new Subscription.Start.Latest(), false);
      // Its input has a total of its own, so that nothing shrinks its window.
      liveReader =
          new SharedReader(
              latest,
              latest.getJournalIndex(),
              new SharedReader.Resources(
                  liveExecutor,
                  decompressors,
                  totalReadBytes,
                  new Quota("live bytes to match", Long.MAX_VALUE),
                  Long.MAX_VALUE,
                  loop.getNode().getLogBudgetBytes() / PROGRESS_EVENTS_PER_BUDGET,
                  summaries),
              this);
    }
    SharedReader live = liveReader;
    mergeReplays(live);
    pollReader(live, poller);
    startReplay(live);

    // The readers take turns at the limit on reads.
    Collections.rotate(replays, 1);
    replays.forEach(replay -> pollReader(replay.reader, poller));
    if (!replays.isEmpty() || !pendingByFeed.isEmpty()) {
      scheduleRecheck();
    } else if (live.isEmpty()) {
      live.close();
      liveReader = null;
    }
  }

  void close() {
    var _ = liveExecutor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    replayExecutors
        .shutdownGracefully(0, 1, TimeUnit.SECONDS)
        .addListener(
            _ -> liveExecutor.terminationFuture().addListener(_ -> decompressors.shutdown()));
  }

  @Override
  public void admitFeeds(SharedReader reader, long firstIndex, long lastIndex) {
    for (Long index = pendingByIndex.ceilingKey(firstIndex);
        index != null && index <= lastIndex;
        index = pendingByIndex.higherKey(index)) {
      for (Pending pending : Objects.requireNonNull(pendingByIndex.remove(index)).values()) {
        pendingByFeed.remove(pending.feed());
        readersByFeed.put(pending.feed(), reader);
        pending.onAdmitted().run();
        reader.addFeed(pending.feed(), pending.position());
      }
      feedCount = readersByFeed.size();
    }
  }

  @Override
  public void onEvicted(Feed feed, Frontier cursor) {
    loop.execute(
        () -> {
          removeFeed(feed);
          evictionListener.accept(feed, cursor);
        });
  }

  private void pollReader(SharedReader reader, Function<EventReader, EventReader.State> poller) {
    if (poller.apply(reader.events) == EventReader.State.QUEUE_FULL) {
      reader.events.getQueue().awaitFreeSpace(pollRequester);
    }
  }

  private void mergeReplays(SharedReader live) {
    Replay behind = null;
    for (Replay replay :
        replays.stream()
            .sorted(Comparator.comparingLong(sorted -> sorted.reader.getNextIndex()))
            .toList()) {
      SharedReader reader = replay.reader;
      boolean reachedHead = reader.getNextIndex() >= live.getNextIndex();
      Subscription.Position position =
          reachedHead || replay.yielding ? reader.findIdlePosition() : null;
      if (position != null || reader.isEmpty()) {
        for (Feed feed : reader.listFeeds()) {
          removeFeed(feed);
          addFeed(feed, Objects.requireNonNull(position), () -> {});
        }
        reader.close();
        replays.remove(replay);
        continue;
      }
      if (!replay.yielding && behind != null && canYield(replay, behind)) {
        replay.yielding = true;
        reader.events.stopAtRecordEnd();
      }
      behind = replay.yielding ? behind : replay;
    }
  }

  /** Readers of very different speeds serve fast and slow feeds, which would only part again. */
  private static boolean canYield(Replay replay, Replay behind) {
    long ownRange = replay.reader.estimateReachableIndex() - replay.reader.getNextIndex();
    long reachableIndex = behind.reader.estimateReachableIndex();
    long otherRange = reachableIndex - behind.reader.getNextIndex();
    return System.nanoTime() - replay.startedNanos >= MIN_RUN_NANOS
        && replay.reader.hasUniformCursors()
        && reachableIndex > replay.reader.getNextIndex()
        && 2 * Math.min(ownRange, otherRange) >= Math.max(ownRange, otherRange);
  }

  private void startReplay(SharedReader live) {
    long nowNanos = System.nanoTime();
    if (pendingByFeed.isEmpty()
        || nowNanos - startedNanos < replays.size() * START_INTERVAL_PER_READER_NANOS) {
      return;
    }
    Pending oldest = pendingByFeed.firstEntry().getValue();
    Pending first =
        nowNanos - oldest.sinceNanos() > 2 * MIN_RUN_NANOS ? oldest : findFirstUnreached(live);
    if (first == null) {
      return;
    }
    startedNanos = nowNanos;
    long index = first.position().journalIndex();
    SharedReader reader =
        new SharedReader(
            loop.getNode()
                .openSubscription(new Subscription.Start.After(first.position().prefix()), false),
            index,
            new SharedReader.Resources(
                replayExecutors.next(),
                decompressors,
                totalReadBytes,
                replayInputBytes,
                maxOutputBytes,
                Long.MAX_VALUE,
                summaries),
            this);
    replays.add(new Replay(reader));
    admitFeeds(reader, index, index);
  }

  private @Nullable Pending findFirstUnreached(SharedReader live) {
    Long index = pendingByIndex.firstKey();
    for (SharedReader reader :
        replays.stream()
            .map(replay -> replay.reader)
            .sorted(Comparator.comparingLong(SharedReader::getNextIndex))
            .toList()) {
      if (index != null && reader.getNextIndex() <= index) {
        index = pendingByIndex.ceilingKey(Math.max(index, reader.estimateReachableIndex() + 1));
      }
    }
    return index == null || index >= live.getNextIndex()
        ? null
        : Objects.requireNonNull(pendingByIndex.get(index)).values().iterator().next();
  }

  /** No event says that a matcher has become idle, or that a start is due. */
  private void scheduleRecheck() {
    if (!recheckScheduled && !liveExecutor.isShuttingDown()) {
      recheckScheduled = true;
      var _ =
          liveExecutor.schedule(
              () -> {
                loop.execute(() -> recheckScheduled = false);
                pollRequester.run();
              },
              RECHECK_DELAY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
