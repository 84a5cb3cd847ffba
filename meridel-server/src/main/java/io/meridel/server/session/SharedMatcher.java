package io.meridel.server.session;

import io.meridel.core.subscription.FilterTrie;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.message.SubjectFilter;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves all filtered feeds at the head from one reader: it matches each subject once and
 * decompresses a batch at most once. Its state is confined to a thread that starts on first use.
 */
final class SharedMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMatcher.class);

  private final EventExecutor executor =
      new DefaultEventExecutor(new DefaultThreadFactory("matcher", true));

  /** It has a total of its own, so that stalled subscribers cannot shrink its window. */
  private final DeliveryQueue queue =
      new DeliveryQueue(new Quota("bytes to match", Long.MAX_VALUE), executor, this::drainQueue);

  /** Each {@link Delivery.Opened} in {@code queue} marks where the next of these feeds joins. */
  private final Queue<Feed> joiningFeeds = new ConcurrentLinkedQueue<>();

  private final Queue<Feed> changedFeeds = new ConcurrentLinkedQueue<>();
  private final BiConsumer<Feed, Frontier> evictionListener;
  private final Map<Feed, Member> members = new HashMap<>();
  private final FilterTrie<Member> trie = new FilterTrie<>();
  private final List<Member> subjectMembers = new ArrayList<>();
  private final Consumer<Member> subjectMemberCollector = subjectMembers::add;
  private Frontier cursor = Frontier.EMPTY;
  private long progressDueNanos;
  private boolean progressDue;

  private static final class Member {
    final Feed feed;
    List<SubjectFilter> filters = List.of();

    /** The cursor after the last delivery to the feed. */
    Frontier reportedCursor = Frontier.EMPTY;

    Member(Feed feed) {
      this.feed = feed;
    }
  }

  /** {@code evictionListener} gets a feed that left, and the cursor from which it must resume. */
  SharedMatcher(BiConsumer<Feed, Frontier> evictionListener) {
    this.evictionListener = evictionListener;
  }

  DeliveryQueue getQueue() {
    return queue;
  }

  /** Adds a feed that has all batches queued so far and no later one. The producer calls it. */
  void add(Feed feed, Frontier headCursor) {
    joiningFeeds.add(feed);
    queue.add(new Delivery.Opened(headCursor));
  }

  /** Applies a change of the feed's filters, or its end, before the next batch. Thread-safe. */
  void refresh(Feed feed) {
    changedFeeds.add(feed);
    queue.scheduleDrain();
  }

  void close() {
    queue.close();
    var _ = executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void drainQueue() {
    while (true) {
      // Polled first, so that a change which precedes this delivery is visible below.
      Delivery delivery = queue.poll();
      for (Feed feed = changedFeeds.poll(); feed != null; feed = changedFeeds.poll()) {
        reindex(members.get(feed));
      }
      if (progressDue && System.nanoTime() - progressDueNanos >= 0) {
        reportProgress();
      }
      if (delivery == null) {
        return;
      }
      process(delivery);
      delivery.release();
    }
  }

  private void process(Delivery delivery) {
    switch (delivery) {
      case Delivery.Opened opened -> {
        cursor = opened.cursor();
        Member member = new Member(joiningFeeds.remove());
        members.put(member.feed, member);
        reindex(member);
      }
      case Delivery.WholeBatch batch -> {
        try {
          distribute(batch, match(batch));
        } catch (MalformedDataException e) {
          LOG.error("cannot decode the batch of {}", batch.range(), e);
          evictAll();
        }
      }
      // Each feed's own reader finds and reports a failure or a lost range.
      default -> evictAll();
    }
  }

  private Map<Member, List<Delivery.Message>> match(Delivery.WholeBatch batch) {
    Map<Member, List<Delivery.Message>> matches = new LinkedHashMap<>();
    BatchScanner scanner = new BatchScanner(batch);
    while (scanner.advance()) {
      String subject = scanner.getSubject();
      subjectMembers.clear();
      trie.forEachMatch(subject, subjectMemberCollector);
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
    return matches;
  }

  private void distribute(Delivery.WholeBatch batch, Map<Member, List<Delivery.Message>> matches) {
    cursor = Delivery.computeCursorAfter(batch.range());
    matches.forEach(
        (member, messages) -> {
          if (member.feed.queue.hasRoom()) {
            member.reportedCursor = cursor;
            member.feed.queue.add(
                new Delivery.Selection(batch.range(), batch.batch().header(), messages));
          } else {
            evict(member, batch.range().cursorBefore());
          }
        });

    if (!progressDue) {
      progressDue = true;
      progressDueNanos = System.nanoTime() + Subscriber.PROGRESS_INTERVAL_NANOS;
      var _ =
          executor.schedule(
              queue::scheduleDrain, Subscriber.PROGRESS_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void reportProgress() {
    progressDue = false;
    Delivery progress = new Delivery.Progress(cursor);
    for (Member member : members.values()) {
      if (!member.reportedCursor.equals(cursor) && member.feed.queue.hasRoom()) {
        member.reportedCursor = cursor;
        member.feed.queue.add(progress);
      }
    }
  }

  private void reindex(@Nullable Member member) {
    if (member == null) {
      return;
    }
    if (member.feed.queue.isClosed()) {
      remove(member);
    } else {
      setFilters(member, member.feed.filters);
    }
  }

  private void setFilters(Member member, List<SubjectFilter> filters) {
    member.filters.forEach(filter -> trie.remove(filter, member));
    member.filters = filters;
    filters.forEach(filter -> trie.add(filter, member));
  }

  private void evictAll() {
    List.copyOf(members.values()).forEach(member -> evict(member, cursor));
  }

  private void evict(Member member, Frontier resumeCursor) {
    remove(member);
    evictionListener.accept(member.feed, resumeCursor);
  }

  private void remove(Member member) {
    setFilters(member, List.of());
    members.remove(member.feed);
  }
}
