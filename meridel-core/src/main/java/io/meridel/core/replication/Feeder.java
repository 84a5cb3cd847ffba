package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.membership.CurrentView;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sending side of replication: one feed for each child of each stream. */
final class Feeder {
  private static final long AGE_SAMPLE_INTERVAL = 500 * MILLISECOND;

  /** The feeds of one stream, and the prefix of it that counts as backlog for a new request. */
  private static final class StreamFeeds {
    final StreamState stream;
    final Map<Peer, Feed> feeds = new LinkedHashMap<>();
    long backlogSequence;
    long sampledSequence;

    StreamFeeds(StreamState stream, long backlogSequence) {
      this.stream = stream;
      this.backlogSequence = backlogSequence;
      this.sampledSequence = backlogSequence;
    }
  }

  private final Context context;
  private final Fetcher fetcher;
  private final CurrentView view;
  private final ReadLatency readLatency;
  private final SyncDelay syncDelay;
  private final Map<Long, StreamFeeds> feedsByStream = new LinkedHashMap<>();
  private final Map<Peer, BacklogWindow> backlogWindows = new LinkedHashMap<>();

  /**
   * Feeds that wait for their link's backlog window. The shortest lead goes first, then the oldest.
   */
  private final Set<Feed> pacedFeeds = new LinkedHashSet<>();

  private long sampledAt;

  Feeder(Context context, Fetcher fetcher, Links links, CurrentView view, SyncDelay syncDelay) {
    this.syncDelay = syncDelay;
    this.view = view;
    this.context = context;
    this.fetcher = fetcher;
    this.readLatency = new ReadLatency(context, links);
  }

  boolean isSlow() {
    return readLatency.isSlow();
  }

  /** Returns whether {@code stream} has twice the children in this site that its tree gives it. */
  boolean hasExcessChildren(StreamState stream) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    return entry != null
        && entry.feeds.keySet().stream().filter(Peer::isLocal).count()
            >= 2L * context.getConfig().relayFanout();
  }

  boolean isFeeding() {
    return feedsByStream.values().stream().anyMatch(entry -> !entry.feeds.isEmpty());
  }

  void open(Peer child, StreamState stream, ReplicationFrame.Fetch fetch) {
    StreamFeeds entry =
        feedsByStream.computeIfAbsent(
            stream.getId(), id -> new StreamFeeds(stream, stream.getReceived()));
    BacklogWindow window =
        backlogWindows.computeIfAbsent(child, peer -> new BacklogWindow(context, peer, syncDelay));
    Feed feed = new Feed(context, view, child, stream, fetch, window, readLatency);
    Feed previous = entry.feeds.put(child, feed);
    if (previous != null) {
      previous.close();
    }
    feed.sendOffer(fetcher.isRooted(stream));
    scheduleFeed(entry, feed);
  }

  void onAppended(StreamState stream, boolean backlog) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    if (entry == null) {
      BatchLocation location = context.getLog().findBatch(stream.getId(), stream.getReceived());
      entry = new StreamFeeds(stream, location == null ? 0 : location.firstSequence() - 1);
      feedsByStream.put(stream.getId(), entry);
    }
    if (backlog) {
      entry.backlogSequence = stream.getReceived();
    }
    for (Feed feed : entry.feeds.values()) {
      feed.onAppended(backlog);
      scheduleFeed(entry, feed);
    }
  }

  void onCredit(Peer child, ReplicationFrame.Credit credit) {
    StreamFeeds entry = feedsByStream.get(credit.stream());
    Feed feed = entry == null ? null : entry.feeds.get(child);
    if (entry == null || feed == null || !feed.isServing(credit.requestId())) {
      child.send(new ReplicationFrame.FeedEnded(credit.stream(), credit.requestId(), false));
      return;
    }
    feed.onCredit(credit);
    scheduleFeed(entry, feed);
  }

  void onCancel(Peer child, ReplicationFrame.Cancel cancel) {
    StreamFeeds entry = feedsByStream.get(cancel.stream());
    Feed feed = entry == null ? null : entry.feeds.get(child);
    if (feed != null && feed.isServing(cancel.requestId())) {
      feed.close();
    }
  }

  void closeAll(Peer child) {
    for (StreamFeeds entry : feedsByStream.values()) {
      Feed feed = entry.feeds.get(child);
      if (feed != null) {
        feed.end(false);
      }
    }
  }

  void sendOffers(StreamState stream) {
    StreamFeeds entry = feedsByStream.get(stream.getId());
    if (entry != null) {
      boolean rooted = fetcher.isRooted(stream);
      entry.feeds.values().forEach(feed -> feed.sendOffer(rooted));
    }
  }

  void runCycle() {
    if (!pacedFeeds.isEmpty()) {
      List<Feed> feeds = new ArrayList<>(pacedFeeds);
      feeds.sort(Comparator.comparingInt(Feed::getLeadMillis));
      for (Feed feed : feeds) {
        StreamFeeds entry = feedsByStream.get(feed.getStreamId());
        if (entry == null) {
          pacedFeeds.remove(feed);
        } else {
          advance(entry, feed);
        }
      }
    }
  }

  void tick() {

    for (StreamFeeds entry : feedsByStream.values()) {
      boolean rooted = fetcher.isRooted(entry.stream);
      entry.feeds.values().removeIf(feed -> !feed.tick(rooted));
    }
    if (context.getAge(sampledAt) >= AGE_SAMPLE_INTERVAL) {
      sampledAt = context.getNow();
      feedsByStream
          .values()
          .removeIf(
              entry ->
                  entry.feeds.isEmpty() && entry.backlogSequence == entry.stream.getReceived());
      for (StreamFeeds entry : feedsByStream.values()) {
        entry.backlogSequence = Math.max(entry.backlogSequence, entry.sampledSequence);
        entry.sampledSequence = entry.stream.getReceived();
      }
      backlogWindows.values().removeIf(BacklogWindow::isExpired);
    }
  }

  private void scheduleFeed(StreamFeeds entry, Feed feed) {
    if (!pacedFeeds.contains(feed)) {
      if (feed.isPaced()) {
        pacedFeeds.add(feed);
      } else {
        advance(entry, feed);
      }
    }
  }

  /** A feed that got a turn goes to the back, so that the streams of one link share its window. */
  private void advance(StreamFeeds entry, Feed feed) {
    long before = feed.getNextSequence();
    boolean waitsForLink = feed.sendBatches(entry.backlogSequence);
    if (!waitsForLink || feed.getNextSequence() > before) {
      pacedFeeds.remove(feed);
    }
    if (waitsForLink) {
      pacedFeeds.add(feed);
    }
  }
}
