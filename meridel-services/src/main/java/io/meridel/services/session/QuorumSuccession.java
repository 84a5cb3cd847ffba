package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.services.session.SessionUpdate.Successor;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces the quorum of a retired owner, which tolerates no failure, by that of a live server.
 * After the successor's first record both quorums must confirm. Its second follows once they have
 * confirmed the first, so it follows each claim and write that the old quorum confirmed alone.
 */
final class QuorumSuccession {
  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final SessionTable table;
  private final WitnessSets sets;
  private final WitnessSelector selector;
  private final QuorumRounds rounds;
  private final SessionWriter writer;

  /** The quorums that sessions named at the last change of the roster. */
  private final Set<Quorum> quorums = new LinkedHashSet<>();

  private final Set<Long> ownersInProgress = new HashSet<>();
  private long rosterDigest;
  private long checkedAtMicros;

  QuorumSuccession(
      Context context,
      Roster roster,
      SessionEnvironment environment,
      SessionTable table,
      WitnessSets sets,
      WitnessSelector selector,
      QuorumRounds rounds,
      SessionWriter writer) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.table = table;
    this.sets = sets;
    this.selector = selector;
    this.rounds = rounds;
    this.writer = writer;
  }

  void tick() {
    if (rosterDigest != roster.getDigest()) {
      rosterDigest = roster.getDigest();
      table
          .listStates(state -> state.status() != SessionStatus.ENDED)
          .forEach(state -> quorums.addAll(state.quorums()));
    }
    if (context.getAge(checkedAtMicros) >= Timing.RETRY_INTERVAL_MICROS) {
      checkedAtMicros = context.getNow();
      quorums.removeIf(quorum -> listRetiredOwners(quorum).isEmpty());
      quorums.forEach(quorum -> listRetiredOwners(quorum).forEach(this::succeedIfElected));
    }
  }

  private List<Long> listRetiredOwners(Quorum quorum) {
    return sets.resolveSuccessors(quorum).stream()
        .map(Quorum::owner)
        .filter(roster::isRetired)
        .toList();
  }

  /** Several successors are safe, and only need more servers to confirm a claim. */
  private void succeedIfElected(long owner) {
    long self = context.getSelfId();
    Quorum quorum = new Quorum(owner, true);
    List<Long> witnesses = sets.listRequired(quorum);
    List<Long> candidates = witnesses.isEmpty() ? environment.getViewMembers() : witnesses;
    Comparator<Long> preference =
        Comparator.comparing((Long server) -> !sets.isInSiteOf(owner, server))
            .thenComparing(Comparator.naturalOrder());
    if (ownersInProgress.contains(owner)
        || !roster.contains(self)
        || candidates.isEmpty()
        || Collections.min(candidates, preference) != self
        || !rounds.isReachable(quorum)
        || !selector.requireRecord()) {
      return;
    }
    ownersInProgress.add(owner);
    writer.add(
        SessionWriter.SERVER_ACCOUNT,
        new Successor(owner, self, false),
        token ->
            rounds.confirm(
                List.of(quorum), token, () -> false, confirmed -> complete(owner, confirmed)));
  }

  private void complete(long owner, boolean confirmed) {
    if (confirmed) {
      writer.add(
          SessionWriter.SERVER_ACCOUNT,
          new Successor(owner, context.getSelfId(), true),
          _ -> ownersInProgress.remove(owner));
    } else {
      ownersInProgress.remove(owner);
    }
  }
}
