package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;
import io.meridel.core.stream.StreamState;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.Batch;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sending side of replication: one feed for each requester of each stream. */
final class Feeder {
  /** A batch counts as backlog after two to three of these, when it is too late for P6. */
  private static final long TIMER_INTERVAL_MICROS = 500 * MILLISECOND;

  /** A requester, and the child through which it is served. */
  private record Recipient(long requester, long child) {}

  /** The feeds of one stream, and the prefix of it that counts as backlog for a new request. */
  private static final class StreamFeeds {
    final StreamState stream;
    final Map<Recipient, Feed> feeds = new LinkedHashMap<>();
    long backlogSequence;
    long sampledSequence;
    long olderSampledSequence;

    StreamFeeds(StreamState stream, long backlogSequence) {
      this.stream = stream;
      this.backlogSequence = backlogSequence;
      this.sampledSequence = stream.getReceived();
    }
  }

  private final Context context;
  private final Function<StreamState, Route> routes;
  private final CurrentView view;
  private final SyncDelay syncDelay;
  private final ReadLatency readLatency;
  private final Map<Long, StreamFeeds> feedsByStream = new LinkedHashMap<>();
  private final Map<Peer, BacklogWindow> backlogWindows = new LinkedHashMap<>();
  private final Map<Peer, FeedQueue> waitingFeeds = new LinkedHashMap<>();
  private final ArrayDeque<Feed> resumedFeeds = new ArrayDeque<>();
  private final TimerQueue<StreamFeeds> timers = new TimerQueue<>();

  Feeder(
      Context context,
      Function<StreamState, Route> routes,
      CurrentView view,
      SyncDelay syncDelay,
      ReadLatency readLatency) {
    this.context = context;
    this.routes = routes;
    this.view = view;
    this.syncDelay = syncDelay;
    this.readLatency = readLatency;
  }

  boolean isFeeding() {
    return feedsByStream.values().stream().anyMatch(entry -> !entry.feeds.isEmpty());
  }

  boolean isFeeding(StreamState stream, long requester) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    Feed feed = entry == null ? null : entry.feeds.get(new Recipient(requester, requester));
    return feed != null && !feed.isClosed();
  }

  void open(Peer child, StreamState stream, ReplicationFrame.Fetch fetch) {
    StreamFeeds entry = getFeeds(stream, stream.getReceived());
    BacklogWindow window =
        backlogWindows.computeIfAbsent(child, peer -> new BacklogWindow(context, peer, syncDelay));
    window.retain();
    child.requireFastPings();
    Feed feed =
        new Feed(context, view, child, stream, fetch, window, readLatency, resumedFeeds::add);
    Feed previous = entry.feeds.put(new Recipient(fetch.requester(), child.getId()), feed);
    if (previous != null) {
      previous.close();
    }
    feed.sendOffer(routes.apply(stream));
    advance(feed);
  }

  void onAppended(StreamState stream, Batch batch, boolean backlog) {
    StreamFeeds entry = getFeeds(stream, batch.header().firstSequence() - 1);
    if (backlog) {
      entry.backlogSequence = stream.getReceived();
    }
    for (Feed feed : entry.feeds.values()) {
      feed.onAppended(batch.bytes().size(), backlog);
      advance(feed);
    }
  }

  void onCredit(Peer child, ReplicationFrame.Credit credit) {
    Feed feed = findFeed(child, credit);
    if (feed == null) {
      child.send(new ReplicationFrame.FeedEnded(credit.stream(), credit.requestId(), 0));
    } else {
      feed.onCredit(credit);
      advance(feed);
    }
  }

  void onResend(Peer child, ReplicationFrame.Resend resend) {
    Feed feed = findFeed(child, resend);
    if (feed != null) {
      feed.onResend(resend);
    }
  }

  void onCancel(Peer child, ReplicationFrame.Cancel cancel) {
    Feed feed = findFeed(child, cancel);
    if (feed != null) {
      feed.close();
    }
  }

  /** Ends the feeds whose frames to {@code child} may be lost. */
  void closeAll(Peer child) {
    feedsByStream.values().stream()
        .flatMap(entry -> entry.feeds.values().stream())
        .filter(feed -> feed.getChild().equals(child))
        .forEach(Feed::end);
  }

  void sendOffers(StreamState stream) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    if (entry != null) {
      Route route = routes.apply(stream);
      entry.feeds.values().forEach(feed -> feed.sendOffer(route));
    }
  }

  void runCycle() {
    waitingFeeds.values().removeIf(queue -> queue.serve(feed -> sendBatches(feed, true)));
    while (!resumedFeeds.isEmpty()) {
      advance(resumedFeeds.remove());
      context.wakeAt(context.getNow());
    }
  }

  void tick() {
    for (StreamFeeds entry : timers.pollDue(context.getNow())) {
      WorkCounter.addVisits(1);
      Route route = routes.apply(entry.stream);
      entry.feeds.values().removeIf(feed -> !feed.runTimers(route));
      entry.backlogSequence = Math.max(entry.backlogSequence, entry.olderSampledSequence);
      entry.olderSampledSequence = entry.sampledSequence;
      entry.sampledSequence = entry.stream.getReceived();
      if (entry.feeds.isEmpty() && entry.backlogSequence >= entry.sampledSequence) {
        feedsByStream.remove(entry.stream.getId());
      } else {
        timers.schedule(entry, context.getNow() + TIMER_INTERVAL_MICROS);
      }
    }
    backlogWindows.values().removeIf(BacklogWindow::isExpired);
  }

  private StreamFeeds getFeeds(StreamState stream, long backlogSequence) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    if (entry == null) {
      entry = new StreamFeeds(stream, backlogSequence);
      feedsByStream.put(stream.getId(), entry);
      timers.schedule(entry, context.getNow() + TIMER_INTERVAL_MICROS);
    }
    return entry;
  }

  private @Nullable Feed findFeed(Peer child, ReplicationFrame.RequestFrame frame) {
    StreamFeeds entry = feedsByStream.get(frame.stream());
    if (entry != null) {
      for (Feed feed : entry.feeds.values()) {
        if (feed.isServing(child, frame.requestId())) {
          return feed;
        }
      }
    }
    return null;
  }

  private void advance(Feed feed) {
    if (sendBatches(feed, false)) {
      waitingFeeds.computeIfAbsent(feed.getChild(), _ -> new FeedQueue()).add(feed);
    }
  }

  private boolean sendBatches(Feed feed, boolean hasTurn) {
    StreamFeeds entry = feedsByStream.get(feed.getStream().getId());
    return entry != null && feed.sendBatches(entry.backlogSequence, hasTurn);
  }
}
