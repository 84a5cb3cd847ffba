package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distributes one reader's batches to filtered feeds: it matches each subject once, and
 * decompresses only a batch with a match, once. Its state is confined to one executor. While it is
 * behind, it scans ahead and other threads decompress.
 *
 * <p>A slow feed never delays the others for long. It is evicted at the cursor before the first
 * message that it misses.
 */
final class SharedMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMatcher.class);
  private static final int MAX_DELIVERIES_PER_DRAIN = 512;

  /** With less input, waking another thread costs more than it saves. */
  private static final long MIN_INPUT_BYTES_TO_OFFLOAD = 1 << 20;

  /** The matches in a batch that is this old wait up to the delay for others to share a write. */
  private static final long MIN_DEFERRED_AGE_MILLIS = 2_000;

  private static final long DEFERRED_DELAY_MILLIS = 20;

  private static final int STEPS_PER_PROGRESS = 10;
  private static final long PROGRESS_STEP_NANOS =
      Subscriber.PROGRESS_INTERVAL_NANOS / STEPS_PER_PROGRESS;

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
    private long visitedBytes;

    Member(Feed feed, Subscription.Position start) {
      this.feed = feed;
      this.start = start;
    }

    private Frontier computeCursor(Frontier readerCursor) {
      return start == null ? readerCursor : readerCursor.join(start.cursor());
    }

    private Subscription.Messages computeRange(Subscription.Messages range) {
      return start == null
          ? range
          : new Subscription.Messages(
              range.stream(),
              range.firstSequence(),
              range.count(),
              computeCursor(range.cursorBefore()),
              range.viewId(),
              range.nextViewId(),
              range.deliveredAtMillis());
    }
  }

  private final EventExecutor executor;
  private final DeliveryQueue queue;
  private final SubjectSummaries summaries;
  private final long maxOutputBytes;
  private final long progressBytes;
  private final BiConsumer<Feed, Frontier> evictionListener;

  /** Each {@link Delivery.Opened} in {@code queue} marks where the next of these runs. */
  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();

  /** In the order of their last deliveries or progress checks. */
  private final LinkedHashSet<Member> members = new LinkedHashSet<>();

  private final Queue<Member> changedMembers = new ConcurrentLinkedQueue<>();
  private final List<Member> passedMembers = new ArrayList<>();
  private final Set<Member> membersWithOutput = new HashSet<>();
  private final FilterTrie<Member> trie = new FilterTrie<>();
  private final SubjectLevels subject = new SubjectLevels();
  private final List<Member> subjectMembers = new ArrayList<>();
  private final Consumer<Member> subjectMemberCollector = this::addIfSelected;
  private final AtomicLong processedCount = new AtomicLong();

  /** The members whose markers are still queued. A pause holds them up too. */
  private final AtomicInteger joiningCount = new AtomicInteger();

  private final Set<DeliveryQueue> deferredQueues = new HashSet<>();

  /**
   * Only a live matcher leaves any between drains. It is empty whenever a feed gets {@code cursor}.
   */
  private final PendingMatches<Member> pending;

  /** The reader's cursor after the last scanned delivery. */
  private Frontier cursor;

  private long progressNanos = System.nanoTime();
  private long scannedBytes;
  private long progressScannedBytes;
  private long pausedNanos;
  private boolean behind;
  private boolean paused;
  private boolean drainScheduled;

  /**
   * @param maxOutputBytes the bytes in the feeds' queues at which matching pauses, or the maximum
   *     for a reader of live traffic
   * @param progressBytes the bytes of batches after which a feed gets its progress early, so that a
   *     merge does not take its cursor out of the history of the other servers
   * @param evictionListener gets a feed that left, and the cursor from which it must resume
   */
  SharedMatcher(
      EventExecutor executor,
      Executor decompressors,
      Quota inputBytes,
      SubjectSummaries summaries,
      long maxOutputBytes,
      long progressBytes,
      Frontier cursor,
      BiConsumer<Feed, Frontier> evictionListener) {
    this.executor = executor;
    this.queue =
        new DeliveryQueue(
            inputBytes,
            new Quota("history in a matcher", Long.MAX_VALUE),
            executor,
            this::drainQueue);
    this.pending = new PendingMatches<>(decompressors, this::distribute, queue::scheduleDrain);
    this.summaries = summaries;
    this.maxOutputBytes = maxOutputBytes;
    this.progressBytes = progressBytes;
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

  /** Returns the {@link #createMarker marker} from which on {@code member} gets its matches. */
  Delivery createJoinMarker(Member member) {
    joiningCount.incrementAndGet();
    return createMarker(() -> addMember(member));
  }

  private void addMember(Member member) {
    joiningCount.decrementAndGet();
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

  boolean isLive() {
    return maxOutputBytes == Long.MAX_VALUE;
  }

  private void drainQueue() {
    if (queue.peek() != null && mustPause()) {
      drainAfter(
          Math.clamp(
              (System.nanoTime() - pausedNanos) / 4, MAX_PAUSE_NANOS / 100, MAX_PAUSE_NANOS));
      return;
    }
    behind = queue.getQueuedBytes() >= MIN_INPUT_BYTES_TO_OFFLOAD;
    int count = 0;
    for (; count < MAX_DELIVERIES_PER_DRAIN && (isLive() || !pending.isLarge()); count++) {
      // Polled first, so that a change which precedes this delivery is visible below.
      Delivery delivery = queue.poll();
      for (Member member = changedMembers.poll(); member != null; member = changedMembers.poll()) {
        updateMember(member);
      }
      if (delivery == null) {
        break;
      }
      processDelivery(delivery);
      delivery.release();
    }
    if (!isLive()) {
      pending.distributeAll();
    } else if (queue.peek() == null) {
      pending.runUnstartedCopies();
    }
    pending.distributeCopied();
    if (count > 0 || isLive()) {
      reportProgress();
    }
    processedCount.addAndGet(count);
    if (queue.peek() != null) {
      queue.scheduleDrain();
    } else if (isLive() && !queue.isClosed()) {
      drainAfter(PROGRESS_STEP_NANOS);
    }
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
        && membersWithOutput.size() < members.size() + joiningCount.get()) {
      List.copyOf(membersWithOutput).forEach(member -> evictMember(member, cursor));
      paused = false;
    }
    return paused;
  }

  private void processDelivery(Delivery delivery) {
    if (!(delivery instanceof Delivery.WholeBatch || delivery instanceof Delivery.Progress)) {
      pending.distributeAll();
    }
    if (!(delivery instanceof Delivery.Opened || delivery instanceof Delivery.Failure)) {
      // Only the cursor of an event includes the records that have none.
      passedMembers.forEach(member -> member.start = null);
      passedMembers.clear();
    }
    switch (delivery) {
      case Delivery.Opened _ -> commands.remove().run();
      case Delivery.Progress skipped -> cursor = skipped.cursor();
      case Delivery.WholeBatch batch -> {
        scannedBytes += batch.computeBytes();
        try {
          scanBatch(batch);
        } catch (MalformedDataException e) {
          pending.distributeAll();
          failUndecodable(batch.range(), e);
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

  private void scanBatch(Delivery.WholeBatch batch) {
    Subscription.Messages range = batch.range();
    BatchScanner scanner = new BatchScanner(batch);
    // A merge that keeps the matcher behind would replace all summaries within a second.
    SubjectSummaries.Summary summary =
        isLive() && behind ? null : new SubjectSummaries.Summary(range.count());
    BatchMatches<Member> matches = null;
    while (scanner.advance()) {
      scanner.readLevels(subject);
      if (summary != null) {
        summary.addSubject(subject);
      }
      subjectMembers.clear();
      trie.forEachMatch(subject, subjectMemberCollector);
      if (subjectMembers.isEmpty()) {
        continue;
      }
      if (matches == null) {
        matches = new BatchMatches<>(batch);
      }
      addMatch(matches, scanner, range);
    }
    if (summary != null) {
      summaries.addSummary(range, summary);
    }
    cursor = Delivery.computeCursorAfter(range);
    if (matches != null) {
      pending.add(matches, queue.getQueuedBytes() >= MIN_INPUT_BYTES_TO_OFFLOAD);
    }
  }

  private void addIfSelected(Member member) {
    if (member.feed.selects(subject)) {
      subjectMembers.add(member);
    }
  }

  private void addMatch(
      BatchMatches<Member> matches, BatchScanner scanner, Subscription.Messages range) {
    subjectMembers.removeIf(
        member ->
            member.start != null
                && member.start.coversMessage(
                    range.stream(), scanner.getStreamSequence(), scanner.resolveId()));
    if (!subjectMembers.isEmpty()) {
      matches.addMessage(scanner, subjectMembers, member -> member.computeRange(range));
    }
  }

  private void distribute(BatchMatches<Member> matches) {
    try {
      matches.forEachSelection(this::sendSelection);
    } catch (MalformedDataException e) {
      failUndecodable(matches.getRange(), e);
    }
  }

  private void sendSelection(Member member, Delivery.Selection selection) {
    DeliveryQueue output = member.feed.queue;
    if (!members.contains(member)) {
      return;
    }
    if (!output.hasFreeSpace()) {
      evictMember(member, selection.range().cursorBefore());
      return;
    }
    recordOutput(member, Delivery.computeCursorAfter(selection.range()));
    markVisited(member, System.nanoTime());
    long ageMillis = System.currentTimeMillis() - selection.header().timestampMillis();
    if (ageMillis < MIN_DEFERRED_AGE_MILLIS || executor.isShuttingDown()) {
      output.add(selection);
      return;
    }
    output.addDeferred(selection);
    if (deferredQueues.isEmpty()) {
      var _ = executor.schedule(this::wakeConsumers, DEFERRED_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
    deferredQueues.add(output);
  }

  private void wakeConsumers() {
    deferredQueues.forEach(DeliveryQueue::scheduleDrain);
    deferredQueues.clear();
  }

  private void distributeLoss(Subscription.Lost loss) {
    cursor = loss.cursor();
    for (Member member : members) {
      if (member.start == null || !member.start.covered().covers(loss.position())) {
        sendDelivery(
            member,
            new Delivery.Lost(
                new Subscription.Lost(loss.range(), loss.position(), member.computeCursor(cursor))),
            member.computeCursor(cursor));
      }
    }
  }

  private void reportProgress() {
    long nowNanos = System.nanoTime();
    if (nowNanos - progressNanos < PROGRESS_STEP_NANOS
        && scannedBytes - progressScannedBytes < progressBytes / STEPS_PER_PROGRESS) {
      return;
    }
    progressNanos = nowNanos;
    progressScannedBytes = scannedBytes;
    int costPerMember = 1 + cursor.size() / CURSOR_ENTRIES_PER_PROGRESS_COST;
    for (int cost = 0;
        cost < MAX_PROGRESS_COST_PER_STEP && !members.isEmpty();
        cost += costPerMember) {
      Member member = members.getFirst();
      if (nowNanos - member.visitedNanos < Subscriber.PROGRESS_INTERVAL_NANOS
          && scannedBytes - member.visitedBytes < progressBytes) {
        return;
      }
      Frontier ownCursor = member.computeCursor(pending.findDistributedCursor(cursor));
      if (!ownCursor.equals(member.feed.reportedCursor) && member.feed.queue.hasFreeSpace()) {
        sendDelivery(member, new Delivery.Progress(ownCursor), ownCursor);
      }
      markVisited(member, nowNanos);
    }
  }

  private void sendDelivery(Member member, Delivery delivery, Frontier ownCursor) {
    recordOutput(member, ownCursor);
    member.feed.queue.add(delivery);
  }

  private void recordOutput(Member member, Frontier ownCursor) {
    member.feed.reportedCursor = ownCursor;
    if (!isLive()) {
      membersWithOutput.add(member);
    }
  }

  private void markVisited(Member member, long nowNanos) {
    member.visitedNanos = nowNanos;
    member.visitedBytes = scannedBytes;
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

  private void failUndecodable(Subscription.Messages range, MalformedDataException error) {
    LOG.error("cannot decode the batch of {}", range, error);
    failMembers(Delivery.Failure.createUndecodable(error));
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
