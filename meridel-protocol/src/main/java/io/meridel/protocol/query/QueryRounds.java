package io.meridel.protocol.query;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.QueryMessage;
import io.meridel.wire.peer.QueryMessage.FrontierAnswer;
import io.meridel.wire.peer.RoutedFrame.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the connected servers have acknowledged by now. A round asks the servers of this
 * site directly, and one server of each other site, which asks its own. All requests of one
 * interval share a round.
 */
public final class QueryRounds {
  /** The answers to queries that were all sent after the round was requested. */
  public final class Round {
    private final boolean viewOnly;
    private final Set<String> sites = new TreeSet<>();
    private final Set<Long> answeredServers = new TreeSet<>();
    private final Set<Long> partialServers = new TreeSet<>();
    private final Map<String, List<FrontierAnswer>> answersBySite = new HashMap<>();
    private final Set<String> completeSites = new TreeSet<>();
    private final Set<String> directSites = new TreeSet<>();
    private final Map<String, Frontier> frontiersBySite = new HashMap<>();

    /** The members of the view at the requests. They count for as long as they are reachable. */
    private final Set<Long> requestedMembers = new HashSet<>();

    private boolean includesStored;
    private Frontier stored = Frontier.EMPTY;
    private long viewId;
    private long startedAtMicros;
    private long sentAtMicros;

    private Round(boolean viewOnly) {
      this.viewOnly = viewOnly;
    }

    /**
     * Returns whether each of the {@code selected} sites is out of reach, or has answered for all
     * its members of the view.
     */
    public boolean isComplete(Predicate<String> selected) {
      return sites.stream().filter(selected).allMatch(completeSites::contains);
    }

    /** Joins the answers of the {@code selected} sites that are complete and still connected. */
    public Frontier getFrontier(Predicate<String> selected) {
      Frontier frontier = Frontier.EMPTY;
      for (String site : sites) {
        if (selected.test(site) && isConnected(site)) {
          frontier = frontier.join(frontiersBySite.getOrDefault(site, Frontier.EMPTY));
        }
      }
      return frontier;
    }

    /**
     * Joins the answers of {@code site}. Returns null while it has none, or lacks that of a member
     * of the view that is not {@code optional}.
     */
    public @Nullable Frontier findSiteFrontier(String site, Predicate<Long> optional) {
      List<FrontierAnswer> answers = answersBySite.getOrDefault(site, List.of());
      return !answers.isEmpty() && listUnanswered(site).stream().allMatch(optional)
          ? joinAnswers(answers)
          : null;
    }

    private static Frontier joinAnswers(List<FrontierAnswer> answers) {
      return answers.stream().map(FrontierAnswer::frontier).reduce(Frontier.EMPTY, Frontier::join);
    }

    /**
     * Asks each server of {@code site} by itself, so that a failed one delays no other's answer.
     */
    public void askDirectly(String site) {
      directSites.add(site);
    }

    /** Also asks for the batches that the servers have synced and not delivered. */
    public Round includeStored() {
      includesStored = true;
      return this;
    }

    /**
     * Returns whether each stream of {@link #includeStored} is delivered here, or waits for a
     * predecessor. If the answered frontiers are delivered too, so is all that a silent server had
     * delivered with a second copy at an answering one: the first other such batch would be next in
     * its stream, and lack no predecessor.
     */
    public boolean isStoredDeliveredOrBlocked() {
      return queries.isDeliveredOrBlocked(stored);
    }

    /**
     * Joins all answers, with the batches of {@link #includeStored}. Returns null unless each
     * server of the roster has answered.
     */
    public @Nullable Frontier findRosterFrontier() {
      return answeredServers.containsAll(links.getRoster().getMembers())
          ? answersBySite.values().stream().map(Round::joinAnswers).reduce(stored, Frontier::join)
          : null;
    }

    /** Returns whether {@code server} has answered for all that it has ever delivered. */
    public boolean hasWholeAnswer(long server) {
      return answeredServers.contains(server) && !partialServers.contains(server);
    }

    /** Returns the servers whose answers the round has. */
    public List<Long> listAnsweredServers() {
      return List.copyOf(answeredServers);
    }

    private boolean isConnected(String site) {
      return isInView(site) || isOwnSite(site) || isReachable.test(site);
    }

    private boolean isAsked(long server) {
      return !viewOnly || view.contains(server) || requestedMembers.contains(server);
    }

    private void sendQueries() {
      sentAtMicros = context.getNow();
      for (String site : sites) {
        if (completeSites.contains(site) || !isConnected(site)) {
          continue;
        }
        if (isOwnSite(site) || directSites.contains(site) || answersBySite.containsKey(site)) {
          listUnanswered(site)
              .forEach(
                  server ->
                      queries.queryAcknowledged(
                          server, includesStored, answer -> add(site, answer)));
        } else {
          queries.querySite(site, viewOnly, includesStored, answer -> add(site, answer));
        }
      }
    }

    private void add(String site, FrontierAnswer answer) {
      List<FrontierAnswer> answers = answersBySite.computeIfAbsent(site, _ -> new ArrayList<>());
      // The answer of a part of the site that is still merging would name its backlog.
      if (answer.servers().stream().allMatch(this::isAsked)) {
        answeredServers.addAll(answer.servers());
        partialServers.addAll(answer.partialServers());
        answers.add(answer);
        stored = stored.join(answer.stored());
      }
    }

    private void updateCompleteSites() {
      for (String site : sites) {
        List<FrontierAnswer> answers = answersBySite.getOrDefault(site, List.of());
        if (!completeSites.contains(site)
            && (!isConnected(site) || (!answers.isEmpty() && listUnanswered(site).isEmpty()))) {
          completeSites.add(site);
          frontiersBySite.put(site, joinAnswers(answers));
        }
      }
    }

    private Set<Long> listUnanswered(String site) {
      Set<Long> servers = new LinkedHashSet<>();
      links.getRoster().getSiteMembers(site).stream().filter(view::contains).forEach(servers::add);
      if (site.equals(context.getSelf().site())) {
        servers.add(context.getSelfId());
        links.getLiveSitePeers().stream()
            .map(Peer::getId)
            .filter(this::isAsked)
            .forEach(servers::add);
      }
      servers.removeAll(answeredServers);
      return servers;
    }
  }

  private record SiteRequest(Endpoint origin, long queryId, Round round) {}

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private final MessageRouter router;
  private final FrontierQueries queries;
  private final Predicate<String> isReachable;
  private final LongSupplier intervalMicros;
  private final List<Round> activeRounds = new ArrayList<>();
  private final List<SiteRequest> siteRequests = new ArrayList<>();
  private final Map<Boolean, Round> nextRoundsByViewOnly = new TreeMap<>();
  private long lastStartMicros;

  public QueryRounds(
      Context context,
      Links links,
      CurrentView view,
      MessageRouter router,
      FrontierQueries queries,
      Predicate<String> isReachable,
      LongSupplier intervalMicros) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.router = router;
    this.queries = queries;
    this.isReachable = isReachable;
    this.intervalMicros = intervalMicros;
  }

  /**
   * Returns a round that has sent nothing yet, and will ask the {@code selected} sites. It stops
   * asking after {@link Timing#REQUEST_TIMEOUT_MICROS}.
   */
  public Round requestRound(Predicate<String> selected) {
    return requestRound(selected, false);
  }

  /** Like {@link #requestRound(Predicate)}, but it asks only the members of the view. */
  public Round requestViewRound() {
    return requestRound(this::isInView, true);
  }

  private Round requestRound(Predicate<String> selected, boolean viewOnly) {
    Round round = nextRoundsByViewOnly.computeIfAbsent(viewOnly, Round::new);
    links.getRoster().getSites().stream().filter(selected).forEach(round.sites::add);
    if (viewOnly && round.viewId != view.getId()) {
      round.viewId = view.getId();
      round.requestedMembers.addAll(view.getMembers());
    }
    return round;
  }

  public FrontierQueries getQueries() {
    return queries;
  }

  /** Counts the servers of the roster that the view lacks. */
  public int countAbsentServers() {
    Roster roster = links.getRoster();
    return view.getDigest() == roster.getDigest()
        ? 0
        : (int) roster.getMembers().stream().filter(server -> !view.contains(server)).count();
  }

  public boolean isInView(long server) {
    return view.contains(server);
  }

  /** Returns the sites of those {@code servers} that are in the roster and not in the view. */
  public Set<String> selectSitesOutsideView(List<Long> servers) {
    Roster roster = links.getRoster();
    return servers.stream()
        .filter(server -> roster.contains(server) && !view.contains(server))
        .map(server -> roster.describeMember(server).site())
        .collect(Collectors.toSet());
  }

  public void onMessage(Endpoint origin, QueryMessage message) {
    switch (message) {
      case QueryMessage.DeliveredQuery query -> queries.onDeliveredQuery(origin, query);
      case QueryMessage.AcknowledgedQuery query ->
          queries.onAcknowledgedQuery(origin, query, view::contains);
      case QueryMessage.SiteQuery(long queryId, boolean viewOnly, boolean includesStored) -> {
        Round round = requestRound(this::isOwnSite, viewOnly);
        round.includesStored |= includesStored;
        siteRequests.add(new SiteRequest(origin, queryId, round));
      }
      case FrontierAnswer answer -> queries.onAnswer(answer);
    }
  }

  public void tick() {
    if (!nextRoundsByViewOnly.isEmpty()
        && context.getAge(lastStartMicros) >= intervalMicros.getAsLong()) {
      lastStartMicros = context.getNow();
      nextRoundsByViewOnly.values().forEach(round -> round.startedAtMicros = lastStartMicros);
      activeRounds.addAll(nextRoundsByViewOnly.values());
      nextRoundsByViewOnly.clear();
    }
    for (Round round : activeRounds) {
      round.updateCompleteSites();
      if (context.getAge(round.sentAtMicros) >= computeRetryIntervalMicros()) {
        round.sendQueries();
      }
    }
    siteRequests.removeIf(this::tryAnswer);
    activeRounds.removeIf(round -> round.isComplete(_ -> true) || hasTimedOut(round));
  }

  /** A site's answer takes one round trip, and the wait for its own round. */
  private long computeRetryIntervalMicros() {
    return Timing.RETRY_INTERVAL_MICROS + intervalMicros.getAsLong() + links.getMaxRoundTrip();
  }

  private boolean tryAnswer(SiteRequest request) {
    Round round = request.round;
    if (!round.isComplete(this::isOwnSite)) {
      return hasTimedOut(round);
    }
    List<Long> siteMembers = links.getRoster().getSiteMembers(context.getSelf().site());
    router.send(
        request.origin,
        new FrontierAnswer(
            request.queryId,
            siteMembers.stream().filter(round.answeredServers::contains).toList(),
            List.copyOf(round.partialServers),
            round.getFrontier(this::isOwnSite),
            round.stored));
    return true;
  }

  private boolean hasTimedOut(Round round) {
    return round.startedAtMicros != 0
        && context.getAge(round.startedAtMicros) > Timing.REQUEST_TIMEOUT_MICROS;
  }

  private boolean isOwnSite(String site) {
    return site.equals(context.getSelf().site());
  }

  private boolean isInView(String site) {
    return links.getRoster().getSiteMembers(site).stream().anyMatch(view::contains);
  }
}
