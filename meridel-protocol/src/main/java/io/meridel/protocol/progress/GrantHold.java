package io.meridel.protocol.progress;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.Context;
import io.meridel.wire.peer.ProgressRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a merge paced while a group that granted is replaced. A site has no group during an
 * election, and its new one is not in sync at first, so the others would deliver at once all the
 * backlog that it lacks. Grants that have waited for a site stay where they are until a new group
 * appears, and then its grant counts at once.
 */
final class GrantHold {
  private static final long ELECTION_MICROS = SECOND;

  /** Covers the election and the new group's probes. The pause between holds is as long. */
  private static final long HOLD_MICROS = 3 * SECOND;

  /** A stream whose batches wait less is live traffic, or a backlog that is about to end. */
  private static final long MIN_WAIT_MICROS = SECOND;

  /** The grant has been below {@code awaited} since {@code startedAt}, and is {@code granted}. */
  private record Wait(long awaited, long startedAt, long granted) {}

  private final Context context;
  private final Map<Long, Wait> waitsByStream = new HashMap<>();
  private final Map<Long, Long> limitsByStream = new TreeMap<>();
  private final Map<ProgressTable, Long> appearedAtByGroup = new HashMap<>();
  private long appearedAt = -HOLD_MICROS;
  private long endsAt = -HOLD_MICROS;

  GrantHold(Context context) {
    this.context = context;
  }

  /** Notes the tables of the connected groups. */
  void setGroups(List<ProgressTable> tables) {
    appearedAtByGroup.keySet().retainAll(tables);
    for (ProgressTable table : tables) {
      if (appearedAtByGroup.putIfAbsent(table, context.getNow()) == null) {
        appearedAt = context.getNow();
      }
    }
  }

  /** Returns whether the group of {@code table} may be the one that a hold waits for. */
  boolean isNewGroup(ProgressTable table) {
    return appearedAtByGroup.getOrDefault(table, endsAt) >= endsAt - HOLD_MICROS - ELECTION_MICROS;
  }

  void start() {
    if (context.getNow() < endsAt + HOLD_MICROS) {
      return;
    }
    waitsByStream.forEach(
        (stream, wait) -> {
          if (context.getAge(wait.startedAt()) > MIN_WAIT_MICROS) {
            limitsByStream.put(stream, wait.granted());
            endsAt = context.getNow() + HOLD_MICROS;
          }
        });
  }

  /** Returns the streams whose grant depends on the time, and forgets them after a hold. */
  List<Long> takeHeldStreams() {
    List<Long> held = List.copyOf(limitsByStream.keySet());
    if (context.getNow() >= endsAt) {
      limitsByStream.clear();
    }
    return held;
  }

  /**
   * Notes the grant of {@code view}, and applies a hold to it. {@code connectedGrant} is the lowest
   * grant of the granting and the new groups.
   */
  ProgressRow limitGrant(ProgressRow own, ProgressRow view, long connectedGrant) {
    long stream = own.stream();
    long granted = view.getGranted();
    Long limit = limitsByStream.get(stream);
    if (limit != null) {
      long startedAt = endsAt - HOLD_MICROS;
      boolean electing = appearedAt < startedAt && context.getAge(startedAt) < ELECTION_MICROS;
      granted = Math.min(granted, electing ? limit : Math.max(limit, connectedGrant));
    }
    long reached = Math.max(granted, own.delivered());
    Wait wait = waitsByStream.remove(stream);
    if (wait != null && reached < wait.awaited()) {
      waitsByStream.put(stream, new Wait(wait.awaited(), wait.startedAt(), reached));
    } else if (reached < view.getAvailable()) {
      waitsByStream.put(stream, new Wait(view.getAvailable(), context.getNow(), reached));
    }
    return granted == view.getGranted()
        ? view
        : ProgressRow.of(stream, view.delivered(), view.getAvailable(), granted, view.tracked());
  }
}
