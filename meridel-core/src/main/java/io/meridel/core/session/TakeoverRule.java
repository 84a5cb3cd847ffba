package io.meridel.core.session;

import io.meridel.core.roster.Roster;
import io.meridel.wire.ServerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether a session may continue without a handover from its owner.
 *
 * <p>A write needs two servers. So if the owner alone has left the view, the view has all that the
 * owner acknowledged, and the owner can acknowledge no more. If others left with it, they may be
 * one side of a split on which the session goes on. A majority of the owner's site peers must be in
 * the view as well, so that only one side of a later split takes the session.
 */
final class TakeoverRule {
  private final Roster roster;
  private final long startedAtMicros;
  private final Map<Long, Long> departureMicrosByServer = new HashMap<>();
  private List<Long> memberList = List.of();
  private Set<Long> members = Set.of();

  /** The servers that have been in no view since {@code startedAtMicros} left together. */
  TakeoverRule(Roster roster, long startedAtMicros) {
    this.roster = roster;
    this.startedAtMicros = startedAtMicros;
  }

  void observeView(List<Long> viewMembers, long nowMicros) {
    if (!viewMembers.equals(memberList)) {
      members = new HashSet<>(viewMembers);
      memberList.stream()
          .filter(this::isAbsent)
          .forEach(server -> departureMicrosByServer.put(server, nowMicros));
      memberList = viewMembers;
    }
  }

  boolean isAbsent(long server) {
    return !members.contains(server);
  }

  long getDepartureMicros(long server) {
    return departureMicrosByServer.getOrDefault(server, startedAtMicros);
  }

  boolean canTakeOver(long owner) {
    ServerInfo server = roster.find(owner);
    if (server == null || roster.isRetired(owner)) {
      return true;
    }
    if (!isAbsent(owner)) {
      return false;
    }
    for (long other : roster.getMembers()) {
      if (other != owner
          && isAbsent(other)
          && getDepartureMicros(other) == getDepartureMicros(owner)) {
        return false;
      }
    }
    Collection<Long> voters = listVoters(server);
    return 2 * voters.stream().filter(members::contains).count() > voters.size() - 1;
  }

  /** Returns whether the {@code absent} servers are too few to take a session of {@code self}. */
  boolean precludesTakeover(long self, Predicate<Long> absent) {
    ServerInfo server = roster.find(self);
    if (server == null || roster.getMembers().stream().filter(absent).count() < 2) {
      return true;
    }
    Collection<Long> voters = listVoters(server);
    return 2 * voters.stream().filter(voter -> voter != self && absent.test(voter)).count()
        <= voters.size() - 1;
  }

  private Collection<Long> listVoters(ServerInfo owner) {
    List<Long> site = roster.getSiteMembers(owner.site());
    return site.size() > 1 ? site : roster.getMembers();
  }
}
