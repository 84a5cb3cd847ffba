package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * After a pause of this process, waits until it has delivered what one server of each site of its
 * view has. That includes the connections that its clients have made elsewhere meanwhile. It asks
 * no server outside that view, so it waits for no merge.
 */
final class PauseBarrier {
  /** Other servers wait longer than this for an answer before they accept a client. */
  private static final long MAX_TICK_AGE_MICROS = 2 * Timing.RETRY_INTERVAL_MICROS;

  private static final long ANSWER_TIMEOUT_MICROS = 2 * Timing.DISCOVERY_TIMEOUT_MICROS;

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final Map<String, List<Long>> serversByUnansweredSite = new LinkedHashMap<>();
  private Frontier target = Frontier.EMPTY;

  /** The view before the pause. */
  private List<Long> members = List.of();

  /** The time since the first of consecutive pauses, without them. */
  private long waitedMicros;

  private long startedAtMicros;
  private long sentAtMicros;
  private int attemptCount;
  private volatile boolean waiting;
  private volatile long tickedAtMicros;

  PauseBarrier(Context context, Roster roster, SessionEnvironment environment) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
  }

  /** Thread-safe. A pause that the node has not noticed yet counts too. */
  boolean hasPassed(long nowMicros) {
    return nowMicros - tickedAtMicros < MAX_TICK_AGE_MICROS && !waiting;
  }

  void tick() {
    long gapMicros = context.getAge(tickedAtMicros);
    if (gapMicros >= MAX_TICK_AGE_MICROS && environment.hasRecentPause()) {
      start();
    } else {
      waitedMicros += gapMicros;
    }
    tickedAtMicros = context.getNow();
    if (!waiting) {
      members = environment.getViewMembers();
    } else if (waitedMicros > Timing.SEARCH_TIMEOUT_MICROS) {
      waiting = false;
    } else if (context.getAge(startedAtMicros) < ANSWER_TIMEOUT_MICROS
        && !serversByUnansweredSite.isEmpty()) {
      sendQueries();
    } else {
      waiting = !environment.hasDelivered(target);
    }
  }

  private void start() {
    waitedMicros = waiting ? waitedMicros : 0;
    waiting = true;
    startedAtMicros = context.getNow();
    target = Frontier.EMPTY;
    serversByUnansweredSite.clear();
    for (String site : roster.getSites()) {
      List<Long> servers =
          roster.getSiteMembers(site).stream()
              .filter(server -> server != context.getSelfId() && members.contains(server))
              .toList();
      if (!servers.isEmpty()) {
        serversByUnansweredSite.put(site, servers);
      }
    }
  }

  private void sendQueries() {
    if (context.getAge(sentAtMicros) < Timing.RETRY_INTERVAL_MICROS) {
      return;
    }
    sentAtMicros = context.getNow();
    attemptCount++;
    long barrierMicros = startedAtMicros;
    serversByUnansweredSite.forEach(
        (site, servers) ->
            environment.queryDelivered(
                servers.get(Math.floorMod(attemptCount, servers.size())),
                Frontier.EMPTY,
                frontier -> {
                  if (barrierMicros == startedAtMicros
                      && serversByUnansweredSite.remove(site) != null) {
                    target = target.join(frontier);
                  }
                }));
  }
}
