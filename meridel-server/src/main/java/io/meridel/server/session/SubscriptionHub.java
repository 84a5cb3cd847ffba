package io.meridel.server.session;

import io.meridel.core.NodeListener;
import io.meridel.core.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connects feeds to core subscriptions, on the node's thread.
 *
 * <p>Every feed starts with a reader of its own. A filtered feed moves to the shared reader when
 * both are at the head, where their cursors cover the same messages. It moves back, at the cursor
 * before the first message that it misses, when its queue is full.
 */
final class SubscriptionHub implements NodeListener {
  private static final int MAX_TOTAL_READS = 128;

  private final NodeLoop loop;
  private final Quota totalReads = new Quota("batch reads", MAX_TOTAL_READS);
  private final Map<Feed, EventReader> ownReaders = new HashMap<>();
  private final Set<Feed> sharedFeeds = new HashSet<>();

  /** The feeds with a reader of their own that have room, in the order of their next poll. */
  private final LinkedHashSet<Feed> activeFeeds = new LinkedHashSet<>();

  private final SharedMatcher matcher;
  private @Nullable EventReader sharedReader;
  private boolean pollNeeded;
  private boolean polling;
  private volatile int sharedCount;

  SubscriptionHub(NodeLoop loop) {
    this.loop = loop;
    this.matcher =
        new SharedMatcher((feed, cursor) -> loop.execute(() -> resumeOwnReader(feed, cursor)));
  }

  /**
   * Thread-safe. The feed's first delivery, after any {@link Delivery.Waiting}, is {@link
   * Delivery.Opened}.
   */
  void openFeed(Feed feed, Subscription.Start start) {
    loop.execute(
        () -> {
          EventReader reader = openOwnReader(feed, start);
          reader.reportWait();
          feed.queue.add(new Delivery.Opened(reader.getCursor()));
        });
  }

  /**
   * Thread-safe. Applies {@code feed.filters} to every message that is delivered after the call.
   */
  void updateFilters(Feed feed) {
    matcher.refresh(feed);
  }

  /** Thread-safe. */
  void closeFeed(Feed feed) {
    feed.queue.close();
    loop.execute(
        () -> {
          closeOwnReader(feed);
          if (leaveSharedReader(feed)) {
            matcher.refresh(feed);
          }
        });
  }

  /** Thread-safe. A feed has one report in the node's queue at most. */
  void reportLag(Feed feed, int millis) {
    if (feed.unreportedLagMillis.getAndSet(Math.max(1, millis)) == 0) {
      loop.execute(
          () -> {
            long lagMicros = 1000L * feed.unreportedLagMillis.getAndSet(0);
            EventReader reader = sharedFeeds.contains(feed) ? sharedReader : ownReaders.get(feed);
            if (reader != null) {
              reader.reportLag(lagMicros);
            }
          });
    }
  }

  int getSharedCount() {
    return sharedCount;
  }

  void close() {
    matcher.close();
  }

  @Override
  public void onDelivered() {
    pollNeeded = true;
    if (polling) {
      // A subscription yielded during a long scan, after the cycle's deadline was computed.
      loop.execute(() -> pollNeeded = true);
    }
  }

  /** Runs after each cycle of the node. */
  void pollReaders() {
    if (!pollNeeded) {
      return;
    }
    pollNeeded = false;
    polling = true;
    if (sharedReader != null && poll(sharedReader) == EventReader.State.QUEUE_FULL) {
      sharedReader.getQueue().awaitRoom(() -> loop.execute(() -> pollNeeded = true));
    }
    for (Feed feed : List.copyOf(activeFeeds)) {
      EventReader reader = Objects.requireNonNull(ownReaders.get(feed));
      boolean hadTurn = !totalReads.isExhausted();
      if (poll(reader) == EventReader.State.QUEUE_FULL) {
        activeFeeds.remove(feed);
        feed.queue.awaitRoom(() -> loop.execute(() -> activate(feed)));
      } else if (feed.canShareReader() && reader.isAtHead()) {
        joinSharedReader(feed, reader);
      } else if (hadTurn) {
        activeFeeds.addLast(feed);
      }
    }
    polling = false;
  }

  private EventReader.State poll(EventReader reader) {
    EventReader.State state = reader.poll();
    if (state == EventReader.State.READING) {
      pollNeeded = true;
    } else if (state == EventReader.State.YIELDED) {
      loop.execute(() -> pollNeeded = true);
    }
    return state;
  }

  private EventReader openOwnReader(Feed feed, Subscription.Start start) {
    EventReader reader =
        new EventReader(feed.openSubscription(loop.getNode(), start), feed.queue, totalReads);
    ownReaders.put(feed, reader);
    activate(feed);
    return reader;
  }

  private EventReader openReader(Subscription.Start start, boolean withViews, DeliveryQueue queue) {
    return new EventReader(loop.getNode().openSubscription(start, withViews), queue, totalReads);
  }

  private void activate(Feed feed) {
    if (ownReaders.containsKey(feed)) {
      activeFeeds.add(feed);
      pollNeeded = true;
    }
  }

  private void closeOwnReader(Feed feed) {
    activeFeeds.remove(feed);
    EventReader reader = ownReaders.remove(feed);
    if (reader != null) {
      reader.close();
    }
  }

  private void joinSharedReader(Feed feed, EventReader ownReader) {
    if (sharedReader == null) {
      sharedReader = openReader(new Subscription.Start.Latest(), false, matcher.getQueue());
    }
    if (sharedReader.isAtHead()) {
      matcher.add(feed, ownReader.getCursor());
      closeOwnReader(feed);
      sharedFeeds.add(feed);
      sharedCount = sharedFeeds.size();
    } else {
      closeSharedReaderIfUnused();
    }
  }

  private void resumeOwnReader(Feed feed, Frontier cursor) {
    if (leaveSharedReader(feed)) {
      openOwnReader(feed, new Subscription.Start.After(cursor));
    }
  }

  private boolean leaveSharedReader(Feed feed) {
    boolean removed = sharedFeeds.remove(feed);
    sharedCount = sharedFeeds.size();
    closeSharedReaderIfUnused();
    return removed;
  }

  private void closeSharedReaderIfUnused() {
    if (sharedReader != null && sharedFeeds.isEmpty()) {
      sharedReader.close();
      sharedReader = null;
    }
  }
}
