package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import io.meridel.wire.peer.SessionFrame.HistoryStatus;
import io.meridel.wire.peer.SessionFrame.MissingSessionsAnswer;
import io.meridel.wire.peer.SessionFrame.MissingSessionsQuery;
import io.meridel.wire.peer.SessionFrame.SessionName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds a session whose unacknowledged messages only this server has, since the others began after
 * its cursor. This disk must then be neither replaced nor retired. Also finds the servers that have
 * the messages that a backup of this disk lacks.
 */
final class SessionCoverage {
  private static final int MAX_ANSWER_CHARACTERS = 64 << 10;
  private static final int NAME_OVERHEAD_CHARACTERS = 8;

  /** So many servers are asked in each round beside those that lack nothing. */
  private static final int CANDIDATES_PER_ROUND = 4;

  private static final int MIN_COMPLETE_COUNT = 2;

  /** Its server lacks the sessions {@code missingKeys}, of which this one has {@code soleKeys}. */
  private record Answer(
      Set<SessionKey> missingKeys,
      Set<SessionKey> soleKeys,
      boolean wasInView,
      long receivedAtMicros) {}

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final ClientSessions sessions;
  private final Map<Long, Answer> answersByServer = new LinkedHashMap<>();

  /** What was delivered a round ago, which a server that keeps up has by now. */
  private Frontier previousDelivered = Frontier.EMPTY;

  private long queriedAtMicros;
  private int rotation;

  SessionCoverage(
      Context context, Roster roster, SessionEnvironment environment, ClientSessions sessions) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.sessions = sessions;
  }

  /** Returns why a session needs this disk if {@code leavingServers} are gone, or nothing. */
  Optional<String> describeSoleSession(List<Long> leavingServers) {
    if (!sessions.hasReadPositions()) {
      return Optional.empty();
    }
    List<Set<SessionKey>> sets =
        answersByServer.entrySet().stream()
            .filter(entry -> !leavingServers.contains(entry.getKey()))
            .map(entry -> entry.getValue().soleKeys)
            .toList();
    if (sets.isEmpty()) {
      return Optional.of("no other server has confirmed that it has the messages of the sessions");
    }
    return sets.getFirst().stream()
        .filter(key -> sets.stream().allMatch(keys -> keys.contains(key)))
        .findFirst()
        .map(
            key ->
                "no other available server has the unacknowledged messages of the MQTT session "
                    + key.clientId()
                    + "; let its client catch up, or discard it with Clean Start");
  }

  /** Names the other servers that a backup needs, each with one of its sessions. */
  List<String> describeBackupHolders() {
    if (sessions.getHistory().findMissingKeys() == null) {
      return List.of("any server that a repeat of this command names for MQTT sessions");
    }
    return selectHolders(List.of()).entrySet().stream()
        .map(
            entry ->
                (entry.getKey() == Ids.NONE
                        ? "a server that has not answered, if any has the messages"
                        : roster.getName(entry.getKey()))
                    + " (MQTT session "
                    + entry.getValue().clientId()
                    + ")")
        .toList();
  }

  /**
   * Names a session whose messages neither this server has nor any known one but {@code servers}.
   */
  Optional<String> findSessionOnlyAt(List<Long> servers) {
    return sessions.getHistory().findMissingKeys() == null
        ? Optional.of("the MQTT sessions, as far as this server has examined them")
        : Optional.ofNullable(selectHolders(servers).get(Ids.NONE))
            .map(key -> "MQTT session " + key.clientId());
  }

  /**
   * Names a session that this server has given up, and whose messages no known server but {@code
   * servers} has. Each server has a quota of its own, so those may still have them.
   */
  Optional<String> findGivenUpSession(List<Long> servers) {
    return listMissingKeys().stream()
        .filter(key -> sessions.findReadPosition(key) != null)
        .filter(key -> listHolders(key, servers).isEmpty())
        .findFirst()
        .map(SessionKey::clientId);
  }

  /**
   * Returns servers other than {@code excludedServers} that together have the sessions that this
   * one lacks, each with one of those. {@link Ids#NONE} has a session that all of them lack.
   */
  private Map<Long, SessionKey> selectHolders(List<Long> excludedServers) {
    Map<Long, SessionKey> keysByHolder = new LinkedHashMap<>();
    for (SessionKey key : listMissingKeys()) {
      List<Long> holders = listHolders(key, excludedServers);
      if (holders.isEmpty()
          ? !isGivenUp(key)
          : holders.stream().noneMatch(keysByHolder::containsKey)) {
        keysByHolder.putIfAbsent(holders.isEmpty() ? Ids.NONE : Collections.min(holders), key);
      }
    }
    return keysByHolder;
  }

  /**
   * Returns a copy, since a status applies pending changes of filters, which can change the set.
   */
  private List<SessionKey> listMissingKeys() {
    Set<SessionKey> missing = sessions.getHistory().findMissingKeys();
    return missing == null ? List.of() : List.copyOf(missing);
  }

  private List<Long> listHolders(SessionKey key, List<Long> excludedServers) {
    return answersByServer.entrySet().stream()
        .filter(entry -> !entry.getValue().missingKeys.contains(key))
        .map(Map.Entry::getKey)
        .filter(server -> !excludedServers.contains(server))
        .toList();
  }

  /** As at a CONNECT, no silent server is awaited for a session that has exceeded the quota. */
  private boolean isGivenUp(SessionKey key) {
    ReadPosition position = sessions.findReadPosition(key);
    return position == null
        || sessions.getHistory().getStatus(key, position.generation(), position.cursor())
            == HistoryStatus.OVER_QUOTA;
  }

  void onQuery(MissingSessionsQuery query, Consumer<SessionFrame> reply) {
    RefusalReason reason = environment.findSendBlockReason();
    Set<SessionKey> missing = sessions.getHistory().findMissingKeys();
    if (missing == null
        || reason == RefusalReason.CATCHING_UP
        || reason == RefusalReason.DRAINING
        || !environment.hasDurablyDelivered(query.delivered())) {
      return;
    }
    List<SessionName> names = new ArrayList<>();
    long characterCount = 0;
    for (SessionKey key : missing) {
      if (characterCount > MAX_ANSWER_CHARACTERS) {
        break;
      }
      names.add(new SessionName(key.user(), key.clientId()));
      characterCount += key.user().length() + key.clientId().length() + NAME_OVERHEAD_CHARACTERS;
    }
    reply.accept(new MissingSessionsAnswer(context.getSelfId(), names));
  }

  /** Returns the sessions that the answering server lacks and this one has. */
  Set<SessionKey> onAnswer(MissingSessionsAnswer answer) {
    Set<SessionKey> missingKeys = new HashSet<>();
    Set<SessionKey> soleKeys = new LinkedHashSet<>();
    for (SessionName name : answer.sessions()) {
      SessionKey key = new SessionKey(name.user(), name.clientId());
      missingKeys.add(key);
      ReadPosition position = sessions.findReadPosition(key);
      if (position != null && sessions.getHolderQueries().isHolder(key, position)) {
        soleKeys.add(key);
      }
    }
    answersByServer.put(
        answer.server(),
        new Answer(missingKeys, soleKeys, environment.isInView(answer.server()), context.getNow()));
    return soleKeys;
  }

  void tick() {
    // A server that restarts on an empty disk can stay connected, but it leaves the view.
    answersByServer
        .entrySet()
        .removeIf(
            entry ->
                !isCandidate(entry.getKey())
                    || entry.getValue().wasInView != environment.isInView(entry.getKey())
                    || context.getAge(entry.getValue().receivedAtMicros)
                        > Timing.REQUEST_TIMEOUT_MICROS);
    if (!sessions.hasReadPositions()
        || context.getAge(queriedAtMicros) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    queriedAtMicros = context.getNow();
    MissingSessionsQuery query = new MissingSessionsQuery(previousDelivered);
    previousDelivered = environment.getDelivered();
    selectServers().forEach(server -> environment.sendToServer(server, query));
  }

  /**
   * Keeps asking two servers that lack nothing and those that a backup needs, and takes the others
   * in turn until it has all of those.
   */
  private Set<Long> selectServers() {
    Set<Long> selected = new LinkedHashSet<>();
    answersByServer.forEach(
        (server, answer) -> {
          if (answer.soleKeys.isEmpty() && selected.size() < MIN_COMPLETE_COUNT) {
            selected.add(server);
          }
        });
    boolean hasCompleteServers = selected.size() == MIN_COMPLETE_COUNT;
    selected.addAll(selectHolders(List.of()).keySet());
    boolean lacksHolder = selected.remove(Ids.NONE);
    if (hasCompleteServers && !lacksHolder) {
      return selected;
    }
    Set<Long> ranked = new LinkedHashSet<>(roster.getSiteMembers(context.getSelf().site()));
    ranked.addAll(roster.getMembers());
    List<Long> candidates = new ArrayList<>(ranked);
    candidates.removeIf(server -> !isCandidate(server) || selected.contains(server));
    Collections.rotate(candidates, -rotation);
    rotation = (rotation + CANDIDATES_PER_ROUND) % Math.max(1, candidates.size());
    selected.addAll(candidates.subList(0, Math.min(candidates.size(), CANDIDATES_PER_ROUND)));
    return selected;
  }

  private boolean isCandidate(long server) {
    return server != context.getSelfId()
        && roster.contains(server)
        && environment.isConnected(server);
  }
}
