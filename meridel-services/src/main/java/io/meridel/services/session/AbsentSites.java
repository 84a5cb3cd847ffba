package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The sites that have no server in this server's view, and which of them were cut off. */
final class AbsentSites {
  /** The departure time of a site that has been in no view since this server started. */
  static final long NEVER_PRESENT = Long.MIN_VALUE;

  /** The oldest sample precedes a cut, and is within the margin of {@link ClientPresence}. */
  private static final int SAMPLE_COUNT = 7;

  private final Roster roster;
  private final ArrayDeque<Frontier> recentFrontiers = new ArrayDeque<>();
  private final Map<String, Frontier> frontiersBySite = new HashMap<>();
  private final Map<String, Long> departureMicrosBySite = new HashMap<>();
  private final Set<String> presentSites = new LinkedHashSet<>();
  private final Set<String> splitSites = new LinkedHashSet<>();
  private List<Long> members = List.of();
  private long sampledAtMicros;

  AbsentSites(Roster roster) {
    this.roster = roster;
  }

  /** Returns whether a site has left the view. */
  boolean observeView(
      List<Long> viewMembers, Predicate<String> isReachable, Frontier delivered, long nowMicros) {
    if (nowMicros - sampledAtMicros >= Context.SECOND) {
      sampledAtMicros = nowMicros;
      recentFrontiers.add(delivered);
      if (recentFrontiers.size() > SAMPLE_COUNT) {
        recentFrontiers.remove();
      }
    }
    boolean siteDeparted = false;
    if (!viewMembers.equals(members)) {
      members = viewMembers;
      Set<Long> memberSet = Set.copyOf(viewMembers);
      for (String site : roster.getSites()) {
        if (roster.getSiteMembers(site).stream().anyMatch(memberSet::contains)) {
          presentSites.add(site);
          splitSites.remove(site);
        } else if (presentSites.remove(site)) {
          departureMicrosBySite.put(site, nowMicros);
          frontiersBySite.put(site, recentFrontiers.getFirst());
          siteDeparted = true;
        }
      }
    }
    for (String site : roster.getSites()) {
      if (!presentSites.contains(site) && !isReachable.test(site)) {
        splitSites.add(site);
      }
    }
    return siteDeparted;
  }

  boolean isAbsent(String site) {
    return !presentSites.contains(site);
  }

  /** Returns what this server had delivered some seconds before {@code site} last left the view. */
  Frontier getFrontierBeforeDeparture(String site) {
    return frontiersBySite.getOrDefault(site, Frontier.EMPTY);
  }

  boolean isEmpty() {
    return presentSites.containsAll(roster.getSites());
  }

  /** Returns the sites that have been unreachable since they left the view, not merely slow. */
  Set<String> getSplitSites() {
    return splitSites;
  }

  /** Returns when {@code site} last left the view. */
  long getDepartureMicros(String site) {
    return departureMicrosBySite.getOrDefault(site, NEVER_PRESENT);
  }
}
