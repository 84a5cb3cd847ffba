package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.services.session.SessionUpdate.State;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.SessionFrame;
import io.meridel.wire.peer.SessionFrame.PresenceAnswer;
import io.meridel.wire.peer.SessionFrame.PresenceQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits a client once this server has delivered all that the client may have done. That is what
 * the component has acknowledged, less the backlog of sites which confirm that they have not had
 * the client.
 */
final class MergeBarrier {
  private static final long RETRY_INTERVAL_MICROS = Timing.REFRESH_INTERVAL_MICROS;

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final AbsentSites absentSites;
  private final ClientPresence presence;
  private final SessionTable table;
  private final Map<Long, Exemption> exemptionsById = new HashMap<>();

  /** An attempt to pass without the backlog of {@code sites}. */
  private static final class Exemption {
    final long id;
    final List<String> sites;
    final Map<String, PresenceAnswer> answersBySite = new HashMap<>();
    boolean caughtUpWithOthers;
    long sentAtMicros;

    Exemption(long id, List<String> sites) {
      this.id = id;
      this.sites = sites;
    }
  }

  /** The check of one connection. */
  final class Check {
    private final SessionLease.Request request;
    private @Nullable Exemption exemption;
    private long waitStartedAtMicros;
    private boolean caughtUp;
    private boolean timedOut;

    private Check(SessionLease.Request request) {
      this.request = request;
      awaitComponent();
    }

    /** Returns whether this server was too far behind its component. */
    boolean hasTimedOut() {
      return timedOut;
    }

    /** Continues the check. {@code resumed} is the session that the client would get. */
    boolean tryPass(@Nullable State resumed) {
      if (caughtUp) {
        return true;
      }
      // A cut can make the target of an earlier wait unobtainable.
      if (context.getAge(waitStartedAtMicros) >= RETRY_INTERVAL_MICROS) {
        awaitComponent();
      }
      List<String> sites =
          roster.getSites().stream().filter(site -> canExempt(site, resumed != null)).toList();
      if (sites.isEmpty()) {
        return false;
      }
      if (exemption == null || !exemption.sites.equals(sites)) {
        close();
        exemption = new Exemption(context.generateId(), sites);
        exemptionsById.put(exemption.id, exemption);
      }
      Exemption current = exemption;
      if (context.getAge(current.sentAtMicros) >= RETRY_INTERVAL_MICROS) {
        sendQueries(current);
      }
      return current.caughtUpWithOthers
          && current.answersBySite.size() == sites.size()
          && current.answersBySite.values().stream()
              .allMatch(answer -> excludesClient(answer, resumed));
    }

    void close() {
      if (exemption != null) {
        exemptionsById.remove(exemption.id);
      }
    }

    private void awaitComponent() {
      waitStartedAtMicros = context.getNow();
      environment.awaitSites(
          _ -> true,
          passed -> {
            caughtUp |= passed;
            timedOut |= !passed;
          });
    }

    /**
     * A new session keeps its order with other identifiers unless a split has separated them. A
     * resumed one follows only its own past, so a site that merely lags need not stop it.
     */
    private boolean canExempt(String site, boolean resuming) {
      return !site.equals(context.getSelf().site())
          && environment.isReachable(site)
          && (absentSites.getSplitSites().contains(site)
              || (resuming && (timedOut || absentSites.isAbsent(site))));
    }

    private void sendQueries(Exemption current) {
      current.sentAtMicros = context.getNow();
      if (!current.caughtUpWithOthers) {
        environment.awaitSites(
            site -> !current.sites.contains(site), passed -> current.caughtUpWithOthers |= passed);
      }
      SessionKey key = request.key();
      PresenceQuery query =
          new PresenceQuery(
              current.id,
              ClientPresence.listHashes(request).getFirst(),
              key.user(),
              key.clientId(),
              current.sites);
      current.sites.stream()
          .filter(site -> !current.answersBySite.containsKey(site))
          .forEach(site -> environment.sendToSite(site, query));
    }
  }

  MergeBarrier(
      Context context,
      Roster roster,
      SessionEnvironment environment,
      AbsentSites absentSites,
      ClientPresence presence,
      SessionTable table) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.absentSites = absentSites;
    this.presence = presence;
    this.table = table;
  }

  Check startCheck(SessionLease.Request request) {
    return new Check(request);
  }

  void onQuery(String senderSite, PresenceQuery query, Consumer<SessionFrame> reply) {
    environment.awaitSites(
        context.getSelf().site()::equals,
        passed -> {
          if (passed) {
            reply.accept(createAnswer(senderSite, query));
          }
        });
  }

  void onAnswer(String senderSite, PresenceAnswer answer) {
    Exemption exemption = exemptionsById.get(answer.queryId());
    if (exemption != null) {
      exemption.answersBySite.put(senderSite, answer);
    }
  }

  /** Each later connection of a client that has a session gives that session a higher epoch. */
  private boolean excludesClient(PresenceAnswer answer, @Nullable State resumed) {
    if (resumed != null && answer.sessionEpoch() != 0) {
      return answer.sessionEpoch() <= resumed.epoch();
    }
    return !answer.present() && environment.hasDurablyDelivered(answer.unchecked());
  }

  private PresenceAnswer createAnswer(String senderSite, PresenceQuery query) {
    State state = table.find(new SessionKey(query.user(), query.clientId()));
    Frontier unchecked =
        absentSites
            .getFrontierBeforeDeparture(senderSite)
            .join(environment.collectUnstable(site -> !query.askedSites().contains(site)));
    return new PresenceAnswer(
        query.queryId(),
        presence.mayHaveConnected(query.clientHash(), senderSite),
        unchecked,
        state == null || state.status() == SessionStatus.ENDED ? 0 : state.epoch());
  }
}
