package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.runtime.Context;

/** Remembers that reads for children were slow, so that children prefer other parents. */
final class ReadLatency {
  private static final long SLOW_READ = 250 * MILLISECOND;
  private static final long MEMORY = 30 * SECOND;

  private final Context context;
  private final Links links;
  private long slowAt;

  ReadLatency(Context context, Links links) {
    this.links = links;
    this.context = context;
  }

  /** Notes the end of a read that began at {@code startedAt}. */
  void record(long startedAt) {
    if (context.getAge(startedAt) > SLOW_READ) {
      slowAt = context.getNow();
    }
  }

  /** A server that its site considers unfit for roles is a slow parent too. */
  boolean isSlow() {
    return context.getAge(slowAt) < MEMORY
        || !links.getServingSiteMembers().contains(context.getSelfId());
  }
}
