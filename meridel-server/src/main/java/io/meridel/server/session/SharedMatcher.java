package io.meridel.server.session;

import io.meridel.core.Subscription;
import io.meridel.core.subscription.FilterTrie;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.SubjectFilter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distributes one reader's batches to filtered feeds: it matches each subject once, and
 * decompresses a batch at most once. Its state is confined to one executor.
 *
 * <p>A slow feed never delays the others for long. It is evicted at the cursor before the first
 * message that it misses.
 */
final class SharedMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMatcher.class);
  private static final int MAX_DELIVERIES_PER_DRAIN = 16;
  private static final long PROGRESS_STEP_NANOS = Subscriber.PROGRESS_INTERVAL_NANOS / 10;

  /**
   * Bounds the cost of idle feeds: above 1,000 of them, or with large cursors, each gets its
   * progress less often.
   */
  private static final int MAX_PROGRESS_COST_PER_STEP = 100;

  private static final int CURSOR_ENTRIES_PER_PROGRESS_COST = 64;

  /** How long feeds with full queues may hold up feeds with empty ones. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** One feed's stay in a matcher. */
  static final class Member {
    final Feed feed;
    volatile boolean evicted;

    /** Null once the feed's cursor is that of the reader. */
    private Subscription.@Nullable Position start;

    private List<SubjectFilter> filters = List.of();
    private long visitedNanos = System.nanoTime();

    Member(Feed feed, Subscription.Position start) {
      this.feed = feed;
      this.start = start;
    }

    private Frontier computeCursor(Frontier readerCursor) {
      return start == null ? readerCursor : readerCursor.join(start.cursor());
    }
  }

  private final EventExecutor executor;
  private final DeliveryQueue queue;
  private final SubjectSummaries summaries;
  private final long maxOutputBytes;
  private final BiConsumer<Feed, Frontier> evictionListener;

  /** Each {@link Delivery.Opened} in {@code queue} marks where the next of these runs. */
  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();

  /** In the order of their last deliveries or progress checks. */
  private final LinkedHashSet<Member> members = new LinkedHashSet<>();

  private final Queue<Member> changedMembers = new ConcurrentLinkedQueue<>();
  private final List<Member> passedMembers = new ArrayList<>();
  private final Set<Member> membersWithOutput = new HashSet<>();
  private final FilterTrie<Member> trie = new FilterTrie<>();
  private final List<Member> subjectMembers = new ArrayList<>();
  private final Consumer<Member> subjectMemberCollector = subjectMembers::add;
  private final AtomicLong processedCount = new AtomicLong();
  private Frontier cursor;
  private long progressNanos = System.nanoTime();
  private long pausedNanos;
  private boolean paused;
  private boolean drainScheduled;

  /**
   * @param maxOutputBytes the bytes in the feeds' queues at which matching pauses, or the maximum
   *     for a reader of live traffic
   * @param evictionListener gets a feed that left, and the cursor from which it must resume
   */
  SharedMatcher(
      EventExecutor executor,
      Quota inputBytes,
      SubjectSummaries summaries,
      long maxOutputBytes,
      Frontier cursor,
      BiConsumer<Feed, Frontier> evictionListener) {
    this.executor = executor;
    this.queue =
        new DeliveryQueue(
            inputBytes,
            new Quota("history in a matcher", Long.MAX_VALUE),
            executor,
            this::drainQueue);
    this.summaries = summaries;
    this.maxOutputBytes = maxOutputBytes;
    this.cursor = cursor;
    this.evictionListener = evictionListener;
  }

  DeliveryQueue getQueue() {
    return queue;
  }

  /**
   * Thread-safe. A matcher of history adds nothing to a feed's queue while this equals the number
   * of queued deliveries.
   */
  long getProcessedCount() {
    return processedCount.get();
  }

  /** Returns the delivery at which {@code command} runs. The producer must queue it next. */
  Delivery createMarker(Runnable command) {
    commands.add(command);
    return new Delivery.Opened(Frontier.EMPTY);
  }

  /** A command for {@link #createMarker}. */
  void addMember(Member member) {
    members.add(member);
    // Set before the filters are read, so that no change is missed.
    member.feed.changeListener =
        () -> {
          changedMembers.add(member);
          queue.scheduleDrain();
        };
    updateMember(member);
  }

  /** A command for {@link #createMarker}: the reader has passed all that {@code passed} covered. */
  void markPassed(List<Member> passed) {
    passedMembers.addAll(passed);
  }

  private boolean isLive() {
    return maxOutputBytes == Long.MAX_VALUE;
  }

  private void drainQueue() {
    for (int count = 0; count < MAX_DELIVERIES_PER_DRAIN; count++) {
      if (queue.peek() != null && mustPause()) {
        drainAfter(
            Math.clamp(
                (System.nanoTime() - pausedNanos) / 4, MAX_PAUSE_NANOS / 100, MAX_PAUSE_NANOS));
        return;
      }
      // Polled first, so that a change which precedes this delivery is visible below.
      Delivery delivery = queue.poll();
      for (Member member = changedMembers.poll(); member != null; member = changedMembers.poll()) {
        updateMember(member);
      }
      if (delivery == null) {
        if (isLive() && !queue.isClosed()) {
          reportProgress();
          drainAfter(PROGRESS_STEP_NANOS);
        }
        return;
      }
      processDelivery(delivery);
      delivery.release();
      reportProgress();
      processedCount.incrementAndGet();
    }
    queue.scheduleDrain();
  }

  private void drainAfter(long delayNanos) {
    if (!drainScheduled && !executor.isShuttingDown()) {
      drainScheduled = true;
      var _ =
          executor.schedule(
              () -> {
                drainScheduled = false;
                drainQueue();
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  /**
   * History is read faster than sockets take it, and must not use up the memory of all subscribers.
   */
  private boolean mustPause() {
    membersWithOutput.removeIf(member -> member.feed.queue.getQueuedBytes() == 0);
    long outputBytes = 0;
    for (Member member : membersWithOutput) {
      outputBytes += member.feed.queue.getQueuedBytes();
    }
    pausedNanos = paused ? pausedNanos : System.nanoTime();
    paused = outputBytes > (paused ? maxOutputBytes / 2 : maxOutputBytes);
    if (paused
        && System.nanoTime() - pausedNanos > MAX_PAUSE_NANOS
        && membersWithOutput.size() < members.size()) {
      List.copyOf(membersWithOutput).forEach(member -> evictMember(member, cursor));
      paused = false;
    }
    return paused;
  }

  private void processDelivery(Delivery delivery) {
    if (!(delivery instanceof Delivery.Opened || delivery instanceof Delivery.Failure)) {
      // Only the cursor of an event includes the records that have none.
      passedMembers.forEach(member -> member.start = null);
      passedMembers.clear();
    }
    switch (delivery) {
      case Delivery.Opened _ -> commands.remove().run();
      case Delivery.Progress skipped -> cursor = skipped.cursor();
      case Delivery.WholeBatch batch -> {
        try {
          distributeMatches(batch, matchBatch(batch));
        } catch (MalformedDataException e) {
          LOG.error("cannot decode the batch of {}", batch.range(), e);
          failMembers(Delivery.Failure.createUndecodable(e));
        }
      }
      case Delivery.Lost(Subscription.Lost loss) -> distributeLoss(loss);
      // A feed's own reader reports trimmed history, or finds its messages in the spill files.
      case Delivery.Failure failure when failure.cause().getCode() == ErrorCode.CURSOR_TRIMMED ->
          List.copyOf(members).forEach(member -> evictMember(member, cursor));
      case Delivery.Failure failure -> failMembers(failure);
      case Delivery.Selection _, Delivery.View _, Delivery.Waiting _ ->
          throw new IllegalStateException("a shared reader got " + delivery);
    }
  }

  private Map<Member, List<Delivery.Message>> matchBatch(Delivery.WholeBatch batch) {
    Map<Member, List<Delivery.Message>> matches = new LinkedHashMap<>();
    BatchScanner scanner = new BatchScanner(batch);
    SubjectSummaries.Summary summary = new SubjectSummaries.Summary(batch.range().count());
    Predicate<Member> hasMessage =
        member ->
            member.start != null
                && member.start.coversMessage(
                    batch.range().stream(), scanner.getStreamSequence(), scanner.resolveId());
    while (scanner.advance()) {
      String subject = scanner.getSubject();
      summary.addSubject(subject);
      subjectMembers.clear();
      trie.forEachMatch(subject, subjectMemberCollector);
      subjectMembers.removeIf(hasMessage);
      if (subjectMembers.isEmpty()) {
        continue;
      }
      Delivery.Message message = scanner.copyMessage(subject);
      for (Member member : subjectMembers) {
        List<Delivery.Message> messages = matches.computeIfAbsent(member, _ -> new ArrayList<>(2));
        if (messages.isEmpty() || messages.getLast().streamSequence() != message.streamSequence()) {
          messages.add(message);
        }
      }
    }
    summaries.addSummary(batch.range(), summary);
    return matches;
  }

  private void distributeMatches(
      Delivery.WholeBatch batch, Map<Member, List<Delivery.Message>> matches) {
    Subscription.Messages range = batch.range();
    cursor = Delivery.computeCursorAfter(range);
    long nowNanos = System.nanoTime();
    matches.forEach(
        (member, messages) -> {
          if (!member.feed.queue.hasFreeSpace()) {
            evictMember(member, range.cursorBefore());
            return;
          }
          Subscription.Messages ownRange =
              member.start == null
                  ? range
                  : new Subscription.Messages(
                      range.stream(),
                      range.firstSequence(),
                      range.count(),
                      member.computeCursor(range.cursorBefore()),
                      range.viewId(),
                      range.nextViewId(),
                      range.deliveredAtMillis());
          sendDelivery(member, new Delivery.Selection(ownRange, batch.batch().header(), messages));
          markVisited(member, nowNanos);
        });
  }

  private void distributeLoss(Subscription.Lost loss) {
    cursor = loss.cursor();
    for (Member member : members) {
      if (member.start == null || !member.start.covered().covers(loss.position())) {
        sendDelivery(
            member,
            new Delivery.Lost(
                new Subscription.Lost(
                    loss.range(), loss.position(), member.computeCursor(cursor))));
      }
    }
  }

  private void reportProgress() {
    long nowNanos = System.nanoTime();
    if (nowNanos - progressNanos < PROGRESS_STEP_NANOS) {
      return;
    }
    progressNanos = nowNanos;
    int costPerMember = 1 + cursor.size() / CURSOR_ENTRIES_PER_PROGRESS_COST;
    for (int cost = 0;
        cost < MAX_PROGRESS_COST_PER_STEP && !members.isEmpty();
        cost += costPerMember) {
      Member member = members.getFirst();
      if (nowNanos - member.visitedNanos < Subscriber.PROGRESS_INTERVAL_NANOS) {
        return;
      }
      Frontier ownCursor = member.computeCursor(cursor);
      if (!ownCursor.equals(member.feed.reportedCursor) && member.feed.queue.hasFreeSpace()) {
        sendDelivery(member, new Delivery.Progress(ownCursor));
      }
      markVisited(member, nowNanos);
    }
  }

  private void sendDelivery(Member member, Delivery delivery) {
    member.feed.reportedCursor = member.computeCursor(cursor);
    member.feed.queue.add(delivery);
    if (!isLive()) {
      membersWithOutput.add(member);
    }
  }

  private void markVisited(Member member, long nowNanos) {
    member.visitedNanos = nowNanos;
    members.addLast(member);
  }

  private void updateMember(Member member) {
    if (member.feed.queue.isClosed()) {
      removeMember(member);
    } else if (members.contains(member)) {
      setFilters(member, member.feed.filters);
    }
  }

  private void setFilters(Member member, List<SubjectFilter> filters) {
    member.filters.forEach(filter -> trie.remove(filter, member));
    member.filters = filters;
    filters.forEach(filter -> trie.add(filter, member));
  }

  private void failMembers(Delivery.Failure failure) {
    for (Member member : List.copyOf(members)) {
      removeMember(member);
      member.feed.queue.add(failure);
    }
  }

  private void evictMember(Member member, Frontier readerCursor) {
    removeMember(member);
    member.evicted = true;
    evictionListener.accept(member.feed, member.computeCursor(readerCursor));
  }

  private void removeMember(Member member) {
    setFilters(member, List.of());
    members.remove(member);
    membersWithOutput.remove(member);
  }
}
