package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.SessionFrame.HistoryAnswer;
import io.meridel.wire.peer.SessionFrame.HistoryQuery;
import io.meridel.wire.peer.SessionFrame.HistoryStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds the servers that have the unacknowledged messages of a session, if this one lacks them. */
public final class HolderQueries {
  /**
   * The outcome of a search among the other servers.
   *
   * @param holders the names of some servers that have the messages
   * @param unanswered the names of the servers that may have them and have not answered. It is
   *     empty if a server has exceeded its quota with them, as the others then do.
   */
  public record Result(List<String> holders, List<String> unanswered) {
    private static final int MAX_NAME_COUNT = 5;

    /** Returns whether no other server can continue the session. */
    public boolean isEmpty() {
      return holders.isEmpty() && unanswered.isEmpty();
    }

    /** Tells the client where the session can continue. */
    public String describeRemedy() {
      return "this server lacks unacknowledged messages of the session; "
          + (holders.isEmpty()
              ? "only unreachable servers may have them: "
                  + formatNames(unanswered)
                  + "; retry, or discard the session with Clean Start"
              : "connect to one of " + formatNames(holders));
    }

    private static String formatNames(List<String> names) {
      return String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAME_COUNT)));
    }
  }

  private final class Search {
    final HistoryQuery query;
    final Consumer<Result> callback;
    final Map<Long, HistoryStatus> statusByServer = new HashMap<>();
    final long startedAtMicros = context.getNow();
    long sentAtMicros = startedAtMicros;

    Search(HistoryQuery query, Consumer<Result> callback) {
      this.query = query;
      this.callback = callback;
    }

    void sendQueries(List<Long> servers) {
      sentAtMicros = context.getNow();
      for (long server : servers) {
        if (!statusByServer.containsKey(server) && environment.isConnected(server)) {
          environment.sendToServer(server, query);
        }
      }
    }

    /** Each interval is as long as all before it. Returns true once the callback has run. */
    boolean tryComplete() {
      List<Long> unanswered =
          roster.getMembers().stream().filter(id -> !statusByServer.containsKey(id)).toList();
      List<String> holders =
          roster.getMembers().stream()
              .filter(id -> id != context.getSelfId())
              .filter(id -> statusByServer.get(id) == HistoryStatus.KEPT)
              .map(roster::getName)
              .toList();
      if (holders.isEmpty()
          && unanswered.stream().anyMatch(environment::isConnected)
          && context.getAge(startedAtMicros) < Timing.REQUEST_TIMEOUT_MICROS) {
        if (context.getAge(sentAtMicros)
            >= Math.max(Timing.RETRY_INTERVAL_MICROS, sentAtMicros - startedAtMicros)) {
          sendQueries(unanswered);
        }
        return false;
      }
      callback.accept(
          new Result(
              holders,
              statusByServer.containsValue(HistoryStatus.OVER_QUOTA)
                  ? List.of()
                  : unanswered.stream().map(roster::getName).toList()));
      return true;
    }
  }

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final Supplier<SessionHistory> history;
  private final Map<Long, Search> searchesById = new LinkedHashMap<>();

  HolderQueries(
      Context context,
      Roster roster,
      SessionEnvironment environment,
      Supplier<SessionHistory> history) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.history = history;
  }

  /**
   * Returns whether this server has all that {@code position} needs, or may have once it has
   * delivered its cursor.
   */
  boolean isHolder(SessionKey key, ReadPosition position) {
    return getStatus(key, position.generation(), position.cursor()) == HistoryStatus.KEPT;
  }

  /** Asks the servers of this site, and then all others. {@code callback} runs in a later tick. */
  public void findHolders(
      SessionKey key, long generation, Frontier cursor, Consumer<Result> callback) {
    Search search =
        new Search(
            new HistoryQuery(context.generateId(), key.user(), key.clientId(), generation, cursor),
            callback);
    search.statusByServer.put(context.getSelfId(), getStatus(key, generation, cursor));
    searchesById.put(search.query.queryId(), search);
    search.sendQueries(roster.getSiteMembers(context.getSelf().site()));
  }

  HistoryAnswer createAnswer(HistoryQuery query) {
    SessionKey key = new SessionKey(query.user(), query.clientId());
    return new HistoryAnswer(
        query.queryId(), context.getSelfId(), getStatus(key, query.generation(), query.cursor()));
  }

  void onAnswer(HistoryAnswer answer) {
    Search search = searchesById.get(answer.queryId());
    if (search != null) {
      search.statusByServer.put(answer.server(), answer.status());
    }
  }

  void tick() {
    searchesById.values().removeIf(Search::tryComplete);
  }

  /** The implied entries of {@code cursor} are known only once it is delivered. */
  private HistoryStatus getStatus(SessionKey key, long generation, Frontier cursor) {
    return environment.hasDelivered(cursor)
        ? history.get().getStatus(key, generation, cursor)
        : HistoryStatus.KEPT;
  }
}
