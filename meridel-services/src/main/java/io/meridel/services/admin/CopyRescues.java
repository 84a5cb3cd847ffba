package io.meridel.services.admin;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Schedules this server's turns to copy the subscriptions that have no complete copy. No server
 * knows whose history still has their messages, so each gets a turn, in the order of its rank.
 */
final class CopyRescues {
  private record Turn(long dueAtMicros, String name) {}

  private final Context context;
  private final CopyPlacement placement;
  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::dueAtMicros).thenComparing(Turn::name));
  private final Set<String> scheduledNames = new HashSet<>();

  CopyRescues(Context context, CopyPlacement placement) {
    this.context = context;
    this.placement = placement;
  }

  void scheduleIfNeeded(String name) {
    if (placement.lacksCompleteCopy(name) && scheduledNames.add(name)) {
      long delayMicros = placement.computeRank(name) * Timing.RETRY_INTERVAL_MICROS;
      turns.add(new Turn(context.getNow() + delayMicros, name));
    }
  }

  /** Passes {@code action} up to {@code maxCount} due names that still have no complete copy. */
  void runDueTurns(int maxCount, Consumer<String> action) {
    for (int count = 0;
        count < maxCount && !turns.isEmpty() && turns.peek().dueAtMicros <= context.getNow();
        count++) {
      String name = turns.remove().name;
      scheduledNames.remove(name);
      if (placement.lacksCompleteCopy(name)) {
        action.accept(name);
      }
    }
  }
}
