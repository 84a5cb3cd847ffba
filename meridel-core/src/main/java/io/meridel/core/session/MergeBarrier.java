package io.meridel.core.session;

import io.meridel.core.runtime.Context;
import io.meridel.wire.peer.SessionFrame;
import io.meridel.wire.peer.SessionFrame.PresenceAnswer;
import io.meridel.wire.peer.SessionFrame.PresenceQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Admits a client before the backlog of a split is delivered. The server catches up with its own
 * side, and each merging site confirms that the client has not been there during the split.
 */
final class MergeBarrier {
  private final Context context;
  private final SessionEnvironment environment;
  private final AbsentSites absentSites;
  private final ClientPresence presence;
  private final Map<Long, Check> checksById = new HashMap<>();

  /** The check of one connection. It never passes if no site is merging. */
  final class Check {
    private final long id = context.generateId();
    private final Set<String> unconfirmedSites = new HashSet<>();
    private boolean caughtUpWithSide;

    boolean isCaughtUpWithSide() {
      return caughtUpWithSide;
    }

    boolean hasPassed() {
      return caughtUpWithSide && unconfirmedSites.isEmpty();
    }

    void close() {
      checksById.remove(id);
    }
  }

  MergeBarrier(
      Context context,
      SessionEnvironment environment,
      AbsentSites absentSites,
      ClientPresence presence) {
    this.context = context;
    this.environment = environment;
    this.absentSites = absentSites;
    this.presence = presence;
  }

  Check startCheck(long client) {
    Check check = new Check();
    for (String site : absentSites.getSplitSites()) {
      if (environment.isReachable(site)) {
        check.unconfirmedSites.add(site);
        environment.sendToSite(site, new PresenceQuery(check.id, client));
      }
    }
    if (!check.unconfirmedSites.isEmpty()) {
      checksById.put(check.id, check);
      awaitOwnSide(passed -> check.caughtUpWithSide = passed);
    }
    return check;
  }

  /** Like {@link SessionEnvironment#awaitSites}, for the sites that no split has separated. */
  void awaitOwnSide(Consumer<Boolean> action) {
    Set<String> splitSites = Set.copyOf(absentSites.getSplitSites());
    environment.awaitSites(site -> !splitSites.contains(site), action);
  }

  void onFrame(String senderSite, SessionFrame frame, Consumer<SessionFrame> reply) {
    switch (frame) {
      case PresenceQuery(long queryId, long client) ->
          environment.awaitSites(
              context.getSelf().site()::equals,
              passed ->
                  reply.accept(
                      new PresenceAnswer(
                          queryId, !passed || presence.mayHaveConnected(client, senderSite))));
      case PresenceAnswer(long queryId, boolean present) -> {
        Check check = checksById.get(queryId);
        if (check != null && !present) {
          check.unconfirmedSites.remove(senderSite);
        }
      }
    }
  }
}
