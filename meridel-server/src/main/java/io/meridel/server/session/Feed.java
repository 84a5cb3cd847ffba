package io.meridel.server.session;

import io.meridel.wire.message.SubjectFilter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One attachment of a subscriber to the node. Its producer is either a reader of its own or the
 * shared matcher, and changes only between two deliveries.
 */
final class Feed {
  final DeliveryQueue queue;
  final boolean withViews;
  final AtomicInteger unreportedLagMillis = new AtomicInteger();

  /** Empty if the subscriber takes whole batches. */
  volatile List<SubjectFilter> filters;

  Feed(DeliveryQueue queue, List<SubjectFilter> filters, boolean withViews) {
    this.queue = queue;
    this.filters = filters;
    this.withViews = withViews;
  }

  /** Views change the order of events, and whole batches need no matching. */
  boolean canShareReader() {
    return !withViews && !filters.isEmpty();
  }
}
