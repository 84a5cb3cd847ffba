package io.meridel.wire.peer;

import java.util.Collection;
import java.util.List;

/** What the grant of a server or a site follows, besides the backlog that it has stored. */
public enum GrantBasis {
  NO_SUBSCRIBER,
  ONE_SUBSCRIBER,
  SEVERAL_SUBSCRIBERS,

  /**
   * A subscriber that is nearly as fast as the merge catches up, so no quantile skips the grant.
   */
  RECOVERING,

  /** The history of a subscriber leaves no space for backlog, so the grant does not count. */
  BLOCKED;

  public static GrantBasis fromSubscriberCount(long count) {
    if (count == 0) {
      return NO_SUBSCRIBER;
    }
    return count == 1 ? ONE_SUBSCRIBER : SEVERAL_SUBSCRIBERS;
  }

  /** Returns the basis of a site from those of its servers. */
  public static GrantBasis aggregate(Collection<GrantBasis> servers) {
    List<GrantBasis> unblocked = servers.stream().filter(basis -> basis != BLOCKED).toList();
    if (unblocked.isEmpty()) {
      return BLOCKED;
    }
    if (unblocked.contains(RECOVERING)) {
      return RECOVERING;
    }
    return unblocked.contains(SEVERAL_SUBSCRIBERS)
        ? SEVERAL_SUBSCRIBERS
        : fromSubscriberCount(unblocked.stream().filter(ONE_SUBSCRIBER::equals).count());
  }
}
