package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One core subscription whose batches a {@link SharedMatcher} distributes. It runs on the node's
 * thread.
 */
final class SharedReader implements EventReader.Selector {
  /** With more filters, some would pass the summary of nearly every batch. */
  private static final int MAX_FILTERS_FOR_SKIPPING = 64;

  private static final long SPEED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How many intervals a feed may wait for this reader to arrive. */
  private static final int MAX_WAIT_INTERVALS = 4;

  /** The threads and the limits of a reader's matcher. */
  record Resources(
      EventExecutor executor,
      Executor decompressors,
      Quota totalReadBytes,
      Quota inputBytes,
      long maxOutputBytes,
      long progressBytes,
      SubjectSummaries summaries) {}

  /** Holds the feeds that wait for a reader. */
  interface Owner {
    /** Passes those from {@code firstIndex} to {@code lastIndex} to {@link #addFeed}. */
    void admitFeeds(SharedReader reader, long firstIndex, long lastIndex);

    /** Thread-safe. */
    void onEvicted(Feed feed, Frontier cursor);
  }

  final EventReader events;
  final ClientLags clientLags;
  private final Owner owner;
  private final SharedMatcher matcher;
  private final SubjectSummaries summaries;
  private final SubjectLevels filterLevels = new SubjectLevels();
  private final Map<Feed, SharedMatcher.Member> members = new LinkedHashMap<>();

  /** The members whose cursors are ahead of the reader's, by the index at which that ends. */
  private final TreeMap<Long, List<SharedMatcher.Member>> membersByCoveredEnd = new TreeMap<>();

  /** The first record of which no event has been polled. */
  private long nextIndex;

  private long sampledNanos = System.nanoTime();
  private long sampledIndex;
  private long recordsPerInterval;

  /** No event of {@code subscription} is from a record before {@code startIndex}. */
  SharedReader(Subscription subscription, long startIndex, Resources resources, Owner owner) {
    this.owner = owner;
    this.clientLags = new ClientLags(subscription);
    this.summaries = resources.summaries();
    this.nextIndex = startIndex;
    this.sampledIndex = startIndex;
    this.matcher =
        new SharedMatcher(
            resources.executor(),
            resources.decompressors(),
            resources.inputBytes(),
            summaries,
            resources.maxOutputBytes(),
            resources.progressBytes(),
            subscription.getCursor(),
            owner::onEvicted);
    this.events =
        new EventReader(
            subscription,
            matcher.getQueue(),
            new EventReader.Limits(
                resources.totalReadBytes(), EventReader.MAX_READ_BYTES, () -> true),
            this);
  }

  long getNextIndex() {
    return nextIndex;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Returns the feeds that have not been evicted. */
  List<Feed> listFeeds() {
    return members.values().stream()
        .filter(member -> !member.evicted)
        .map(member -> member.feed)
        .toList();
  }

  boolean hasUniformCursors() {
    return membersByCoveredEnd.isEmpty();
  }

  /**
   * Returns the position of all feeds if they have one, and the matcher has nothing left to give
   * them.
   */
  Subscription.@Nullable Position findIdlePosition() {
    return hasUniformCursors() && matcher.getProcessedCount() == events.getQueuedCount()
        ? events.findPosition()
        : null;
  }

  /**
   * Returns the index that this reader reaches, at its recent speed, in the time that a feed may
   * wait.
   */
  long estimateReachableIndex() {
    long elapsedNanos = System.nanoTime() - sampledNanos;
    if (elapsedNanos >= SPEED_INTERVAL_NANOS) {
      recordsPerInterval = (nextIndex - sampledIndex) * SPEED_INTERVAL_NANOS / elapsedNanos;
      sampledNanos += elapsedNanos;
      sampledIndex = nextIndex;
    }
    return nextIndex + MAX_WAIT_INTERVALS * recordsPerInterval;
  }

  void addFeed(Feed feed, Subscription.Position position) {
    SharedMatcher.Member member = new SharedMatcher.Member(feed, position);
    members.put(feed, member);
    clientLags.addFeed();
    membersByCoveredEnd
        .computeIfAbsent(position.coveredEndIndex(), _ -> new ArrayList<>())
        .add(member);
    events.addMarker(matcher.createJoinMarker(member));
  }

  void removeFeed(Feed feed) {
    members.remove(feed);
    clientLags.removeFeed(feed);
  }

  void close() {
    events.close();
    matcher.getQueue().close();
  }

  @Override
  public void reachIndex(long journalIndex) {
    if (journalIndex >= nextIndex) {
      owner.admitFeeds(this, nextIndex, journalIndex);
    }
    nextIndex = Math.max(nextIndex, events.getJournalIndex());
    while (!hasUniformCursors() && membersByCoveredEnd.firstKey() <= journalIndex) {
      List<SharedMatcher.Member> passed = membersByCoveredEnd.pollFirstEntry().getValue();
      events.addMarker(matcher.createMarker(() -> matcher.markPassed(passed)));
    }
  }

  @Override
  public boolean mayMatch(Subscription.Messages range) {
    // The live reader is the first to match a batch.
    SubjectSummaries.Summary summary =
        matcher.isLive() || members.size() > MAX_FILTERS_FOR_SKIPPING
            ? null
            : summaries.findSummary(range);
    if (summary == null) {
      return true;
    }
    int filterCount = 0;
    for (Feed feed : members.keySet()) {
      for (SubjectFilter filter : feed.filters) {
        if (++filterCount > MAX_FILTERS_FOR_SKIPPING
            || summary.mayMatch(filterLevels.parse(filter))) {
          return true;
        }
      }
    }
    return false;
  }
}
