package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.subscription.LagQuantile;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Combines the lags that the clients of one shared reader report, so that no single one paces. */
final class ClientLags {
  private static final long MIN_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Report(long lagMicros, long expiryNanos) {}

  private final Subscription subscription;
  private final Map<Feed, Report> reportsByFeed = new HashMap<>();
  private int feedCount;
  private long updatedNanos = System.nanoTime() - UPDATE_INTERVAL_NANOS;

  ClientLags(Subscription subscription) {
    this.subscription = subscription;
  }

  void addFeed() {
    subscription.setSubscriberCount(++feedCount);
  }

  void removeFeed(Feed feed) {
    reportsByFeed.remove(feed);
    subscription.setSubscriberCount(--feedCount);
  }

  /** A longer lag takes longer to drain, so its report is valid for longer. */
  void reportLag(Feed feed, long lagMicros) {
    long nowNanos = System.nanoTime();
    reportsByFeed.put(
        feed, new Report(lagMicros, nowNanos + Math.max(MIN_VALIDITY_NANOS, 1000 * lagMicros)));
    if (feedCount > 1 && nowNanos - updatedNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    updatedNanos = nowNanos;
    reportsByFeed.values().removeIf(report -> report.expiryNanos() - nowNanos < 0);
    LagQuantile lags = new LagQuantile();
    lags.addSubscribers(0, feedCount - reportsByFeed.size());
    reportsByFeed.values().forEach(report -> lags.addSubscribers(report.lagMicros(), 1));
    subscription.reportLag(lags.findQuantile());
  }
}
