package io.meridel.server.session;

import io.meridel.protocol.NodeListener;
import io.meridel.protocol.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Connects feeds to core subscriptions, on the node's thread.
 *
 * <p>Every feed starts with a reader of its own. A filtered feed uses that only to find its
 * position in the journal, and then moves to {@link SharedReaders}. If it is evicted there, it
 * starts again once its queue is empty.
 */
final class SubscriptionHub implements NodeListener {
  private static final int MAX_TOTAL_READ_BYTES = 128 * EventReader.MAX_READ_BYTES;

  /**
   * Bounds the searches for cursors in one cycle, and separately the checks of cursors that are
   * ahead.
   */
  private static final int MAX_CURSORS_PER_CYCLE = 32;

  private static final EventReader.Selector SELECT_ALL = new EventReader.Selector() {};

  private final NodeLoop loop;
  private final EventReader.Limits readLimits;
  private final SharedReaders sharedReaders;
  private final Map<Feed, EventReader> ownReaders = new HashMap<>();
  private final ArrayDeque<Runnable> deferredOpens = new ArrayDeque<>();

  /** The feeds with a reader of their own that have space, in the order of their next poll. */
  private final LinkedHashSet<Feed> activeFeeds = new LinkedHashSet<>();

  /** The feeds whose cursors the server has not delivered. */
  private final LinkedHashSet<Feed> waitingFeeds = new LinkedHashSet<>();

  private boolean pollNeeded;
  private boolean polling;

  /** {@code hasHistoryMemory} says whether a feed's own reader may read a batch from disk. */
  SubscriptionHub(NodeLoop loop, SessionConfig config, BooleanSupplier hasHistoryMemory) {
    long bufferBytes = config.bufferBytes();
    this.loop = loop;
    this.readLimits =
        new EventReader.Limits(
            new Quota("batch reads", MAX_TOTAL_READ_BYTES),
            Math.max(EventReader.MAX_READ_BYTES, config.messageLimits().maxPayloadBytes()),
            hasHistoryMemory);
    this.sharedReaders = new SharedReaders(loop, bufferBytes, this::requestPoll, this::reopenFeed);
  }

  /**
   * Thread-safe. The feed's first delivery, after any {@link Delivery.Waiting}, is {@link
   * Delivery.Opened}. {@code onOpened} gets its cursor on the node's thread.
   */
  void openFeed(Feed feed, Subscription.Start start, Consumer<Frontier> onOpened) {
    Consumer<EventReader> confirm =
        reader -> {
          reader.reportWait();
          onOpened.accept(reader.getCursor());
          feed.reportedCursor = reader.getCursor();
          feed.queue.add(new Delivery.Opened(reader.getCursor()));
          activateFeed(feed);
        };
    loop.execute(() -> openOwnReader(feed, start, confirm));
  }

  /** Thread-safe. */
  void closeFeed(Feed feed) {
    feed.queue.close();
    feed.changeListener.run();
    loop.execute(
        () -> {
          closeOwnReader(feed);
          sharedReaders.removeFeed(feed);
          pollNeeded = true;
        });
  }

  /** Thread-safe. Empties a paused queue for later, and then runs {@code callback}. */
  void unloadFeed(Feed feed, Runnable callback) {
    loop.execute(
        () -> {
          EventReader reader = ownReaders.get(feed);
          if (reader != null) {
            reader.unload();
            activateFeed(feed);
          }
          callback.run();
        });
  }

  /** Thread-safe. A feed has one report in the node's queue at most. */
  void reportLag(Feed feed, int millis) {
    if (feed.unreportedLagMillis.getAndSet(Math.max(1, millis)) == 0) {
      loop.execute(
          () -> {
            long lagMicros = 1000L * feed.unreportedLagMillis.getAndSet(0);
            EventReader reader = ownReaders.get(feed);
            if (reader != null) {
              reader.reportLag(lagMicros);
            }
            sharedReaders.reportLag(feed, lagMicros);
          });
    }
  }

  int getSharedCount() {
    return sharedReaders.getFeedCount();
  }

  void close() {
    sharedReaders.close();
  }

  @Override
  public void onDelivered() {
    pollNeeded = true;
    if (polling) {
      // A subscription yielded during a long scan, after the cycle's deadline was computed.
      requestPoll();
    }
  }

  /** Runs after each cycle of the node. */
  void pollReaders() {
    if (!pollNeeded) {
      return;
    }
    for (int count = 0; count < MAX_CURSORS_PER_CYCLE && !deferredOpens.isEmpty(); count++) {
      deferredOpens.remove().run();
    }
    pollNeeded = false;
    polling = true;
    int waitingCount = waitingFeeds.size();
    for (int count = Math.min(waitingCount, MAX_CURSORS_PER_CYCLE); count > 0; count--) {
      activeFeeds.add(waitingFeeds.removeFirst());
    }
    List.copyOf(activeFeeds).forEach(this::pollOwnReader);
    sharedReaders.pollReaders(this::pollReader);
    if (!deferredOpens.isEmpty() || waitingFeeds.size() < waitingCount) {
      requestPoll();
    }
    polling = false;
  }

  private void pollOwnReader(Feed feed) {
    EventReader reader = Objects.requireNonNull(ownReaders.get(feed));
    boolean hadTurn = readLimits.canRead();
    EventReader.State state = pollReader(reader);
    if (state == EventReader.State.STOPPED) {
      // Until a shared reader arrives, the feed's own subscription holds back trimming.
      activeFeeds.remove(feed);
      sharedReaders.addFeed(
          feed, Objects.requireNonNull(reader.findPosition()), () -> closeOwnReader(feed));
    } else if (state == EventReader.State.QUEUE_FULL) {
      activeFeeds.remove(feed);
      feed.queue.awaitFreeSpace(() -> loop.execute(() -> activateFeed(feed)));
    } else if (reader.isWaiting()) {
      activeFeeds.remove(feed);
      waitingFeeds.add(feed);
    } else if (reader.awaitSpillRead(() -> activateFeed(feed))) {
      activeFeeds.remove(feed);
    } else if (hadTurn) {
      activeFeeds.addLast(feed);
    }
  }

  private EventReader.State pollReader(EventReader reader) {
    EventReader.State state = reader.poll();
    if (state == EventReader.State.READING) {
      pollNeeded = true;
    } else if (state == EventReader.State.YIELDED) {
      requestPoll();
    }
    return state;
  }

  /** Thread-safe. */
  private void requestPoll() {
    loop.execute(() -> pollNeeded = true);
  }

  private void reopenFeed(Feed feed, Frontier cursor) {
    openOwnReader(
        feed,
        new Subscription.Start.After(cursor),
        _ -> feed.queue.awaitEmpty(() -> loop.execute(() -> activateFeed(feed))));
  }

  /** A cursor means the same in a later cycle, and the other starts do not. */
  private void openOwnReader(Feed feed, Subscription.Start start, Consumer<EventReader> callback) {
    Runnable open =
        () -> {
          if (feed.queue.isClosed()) {
            return;
          }
          EventReader reader =
              new EventReader(
                  feed.openSubscription(loop.getNode(), start), feed.queue, readLimits, SELECT_ALL);
          if (feed.canShareReader()) {
            reader.stopAtRecordEnd();
          }
          ownReaders.put(feed, reader);
          callback.accept(reader);
        };
    pollNeeded = true;
    if (start instanceof Subscription.Start.After) {
      deferredOpens.add(open);
    } else {
      open.run();
    }
  }

  private void activateFeed(Feed feed) {
    if (ownReaders.containsKey(feed) && !sharedReaders.isPending(feed)) {
      activeFeeds.add(feed);
      pollNeeded = true;
    }
  }

  private void closeOwnReader(Feed feed) {
    activeFeeds.remove(feed);
    waitingFeeds.remove(feed);
    EventReader reader = ownReaders.remove(feed);
    if (reader != null) {
      reader.close();
    }
  }
}
