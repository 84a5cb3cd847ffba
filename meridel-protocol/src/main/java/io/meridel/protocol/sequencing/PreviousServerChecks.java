package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders a session's runs after the deliveries of the servers that gave its client no frontier.
 *
 * <p>This server repeats the client's query to them, and their answers join the token of the runs.
 * So a client that leaves a slow server involves no third one, and opens no stream. Only while a
 * previous server cannot answer do {@link SiteChecks} ask the others in its place.
 */
final class PreviousServerChecks {
  /** The wait of one session. */
  final class Check {
    private final long startedAtMicros = context.getNow();
    private final PreviousServers servers;
    private final Set<Long> unansweredServers;
    private final Runnable wake;
    private Frontier answered = Frontier.EMPTY;
    private boolean hasPartialAnswer;
    private long nextQueryAtMicros = startedAtMicros;
    private SiteChecks.@Nullable Check siteCheck;

    private Check(PreviousServers servers, Runnable wake) {
      this.servers = servers;
      this.unansweredServers = new TreeSet<>(servers.ids());
      this.wake = wake;
    }

    /** Returns what the runs must follow beyond this server's deliveries, or null until the end. */
    @Nullable Frontier findToken() {
      if (unansweredServers.isEmpty()) {
        return streams.selectAbove(StreamState::getDelivered, answered);
      }
      return siteCheck == null ? null : siteCheck.findToken();
    }

    /** Returns whether the check can end only with a barrier that is not written yet. */
    boolean needsBarrier() {
      return !unansweredServers.isEmpty() && siteCheck != null && siteCheck.needsBarrier();
    }

    void cancel() {
      pendingChecks.remove(this);
      if (siteCheck != null) {
        siteCheck.cancel();
      }
    }

    /** {@code delivered} is null if {@code server} may lack what it had with a previous disk. */
    private void addAnswer(long server, @Nullable Frontier delivered) {
      if (delivered == null) {
        hasPartialAnswer = true;
      } else if (pendingChecks.contains(this) && unansweredServers.remove(server)) {
        answered = answered.join(delivered);
        if (unansweredServers.isEmpty()) {
          cancel();
          wake.run();
        }
      }
    }

    private void startSiteCheckIfDue() {
      if (siteCheck == null
          && (hasPartialAnswer
              || context.getAge(startedAtMicros) > Timing.MAX_MEMBER_LAG_MICROS
              || !unansweredServers.stream().allMatch(PreviousServerChecks.this::canAnswer))) {
        siteCheck =
            siteChecks.startCheck(
                new TreeSet<>(new PreviousSites(links.getRoster()).selectForServers(servers)),
                servers.ids(),
                servers.lastFrontier(),
                wake);
      }
    }
  }

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final FrontierQueries queries;
  private final SiteChecks siteChecks;
  private final Set<Check> pendingChecks = new LinkedHashSet<>();

  PreviousServerChecks(
      Context context,
      Links links,
      StreamTable streams,
      FrontierQueries queries,
      SiteChecks siteChecks) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.queries = queries;
    this.siteChecks = siteChecks;
  }

  /** Runs {@code wake} at each tick, and when the check has its token. */
  Check startCheck(PreviousServers servers, Runnable wake) {
    Check check = new Check(servers, wake);
    pendingChecks.add(check);
    check.startSiteCheckIfDue();
    return check;
  }

  /** Advances the checks, and writes their barriers if {@code canWrite}. */
  void tick(boolean canWrite) {
    if (pendingChecks.isEmpty()) {
      return;
    }
    Map<Long, List<Check>> checksByServer = new LinkedHashMap<>();
    for (Check check : List.copyOf(pendingChecks)) {
      check.startSiteCheckIfDue();
      if (context.getNow() >= check.nextQueryAtMicros) {
        check.nextQueryAtMicros =
            context.getNow()
                + Math.clamp(
                    context.getAge(check.startedAtMicros),
                    Timing.RETRY_INTERVAL_MICROS,
                    Timing.REFRESH_INTERVAL_MICROS);
        check.unansweredServers.stream()
            .filter(links.getRoster()::contains)
            .forEach(id -> checksByServer.computeIfAbsent(id, _ -> new ArrayList<>()).add(check));
      }
      if (check.siteCheck == null) {
        check.wake.run();
      }
    }
    checksByServer.forEach(
        (server, checks) ->
            queries.queryEverDelivered(
                server, delivered -> checks.forEach(check -> check.addAnswer(server, delivered))));
    siteChecks.tick(canWrite);
  }

  private boolean canAnswer(long server) {
    Peer peer = links.find(server);
    return peer != null
        && links.getRoster().contains(server)
        && peer.isResponsive()
        && peer.getState().ready();
  }
}
