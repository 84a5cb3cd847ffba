package io.meridel.server.session;

import io.meridel.core.node.Node;
import io.meridel.protocol.Subscription;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attachment of a subscriber to the node. Its producer is either a reader of its own or a
 * shared matcher, and changes only between two deliveries.
 */
final class Feed {
  final DeliveryQueue queue;

  /**
   * Empty, or the durable subscription or session pin whose matches may be below the history floor.
   */
  final String durableName;

  final boolean withViews;
  final AtomicInteger unreportedLagMillis = new AtomicInteger();

  /** Empty if the subscriber takes whole batches. */
  volatile List<SubjectFilter> filters;

  /** Whether {@link #filters} never change. It is set before the feed is opened. */
  boolean fixedFilters;

  /** Narrows the matches of {@link #filters}. It is set before the feed is opened. */
  @Nullable Predicate<SubjectLevels> selector;

  /** Tells the feed's matcher that the filters have changed or the queue is closed. */
  volatile Runnable changeListener = () -> {};

  /**
   * The cursor after the last delivery from a matcher, or the first one. Only the producer uses it.
   */
  Frontier reportedCursor = Frontier.EMPTY;

  Feed(DeliveryQueue queue, String durableName, List<SubjectFilter> filters, boolean withViews) {
    this.queue = queue;
    this.durableName = durableName;
    this.filters = filters;
    this.withViews = withViews;
  }

  boolean selects(SubjectLevels subject) {
    return selector == null || selector.test(subject);
  }

  /** Views change the order of events, and whole batches need no matching. */
  boolean canShareReader() {
    return !withViews && !filters.isEmpty();
  }

  Subscription openSubscription(Node node, Subscription.Start start) {
    if (!(start instanceof Subscription.Start.After after)
        || (durableName.isEmpty() && withViews)) {
      return node.openSubscription(start, withViews);
    }
    return durableName.isEmpty()
        ? node.resumeSubscription(
            after,
            filters.isEmpty() || !fixedFilters
                ? List.of("#")
                : filters.stream().map(SubjectFilter::toString).toList())
        : node.openPinnedSubscription(after, withViews, durableName);
  }
}
