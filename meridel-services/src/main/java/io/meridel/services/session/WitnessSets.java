package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.services.session.SessionUpdate.Successor;
import io.meridel.services.session.SessionUpdate.Witnesses;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses of each owner, from the records of its {@link WitnessSelector}. While a set
 * changes, the owner relies only on the servers of both sets, and a takeover needs those of either.
 */
final class WitnessSets {
  /** With one witness, its failure would stop the owner. */
  private static final int MIN_WITNESS_COUNT = 2;

  private final Roster roster;

  /** A restart can leave an owner's highest version with several records, in delivery order. */
  private final Map<Long, List<Witnesses>> recordsByOwner = new TreeMap<>();

  private final Map<Long, Set<Successor>> successorsByOwner = new TreeMap<>();

  WitnessSets(Roster roster) {
    this.roster = roster;
  }

  void apply(Witnesses record) {
    Witnesses first = findRecord(record.owner());
    if (first == null || first.version() < record.version()) {
      recordsByOwner.put(record.owner(), new ArrayList<>(List.of(record)));
    } else if (first.version() == record.version()
        && !getRecords(record.owner()).contains(record)) {
      getRecords(record.owner()).add(record);
    }
  }

  void apply(Successor record) {
    successorsByOwner.computeIfAbsent(record.owner(), _ -> new LinkedHashSet<>()).add(record);
  }

  List<SessionUpdate> listRecords() {
    List<SessionUpdate> records = new ArrayList<>();
    recordsByOwner.values().forEach(records::addAll);
    successorsByOwner.values().forEach(records::addAll);
    return records;
  }

  /** Returns all that must confirm in place of {@code quorum}; see {@link QuorumSuccession}. */
  List<Quorum> resolveSuccessors(Quorum quorum) {
    List<Quorum> reached = new ArrayList<>(List.of(quorum));
    List<Quorum> resolved = new ArrayList<>();
    for (int index = 0; index < reached.size(); index++) {
      long owner = reached.get(index).owner();
      // The heal of a mutual retirement makes an owner a member again.
      Set<Successor> successors =
          roster.isRetired(owner) ? successorsByOwner.getOrDefault(owner, Set.of()) : Set.of();
      if (successors.stream().noneMatch(Successor::complete)) {
        resolved.add(reached.get(index));
      }
      for (Successor record : successors) {
        Quorum next = new Quorum(record.successor(), true);
        if (!reached.contains(next)) {
          reached.add(next);
        }
      }
    }
    return resolved.isEmpty() ? reached : resolved;
  }

  /** Returns a server for which {@code quorum} may be waiting: an owner, unless that is retired. */
  @Nullable Long findAbsentServer(Quorum quorum, Predicate<Long> isPresent) {
    return resolveSuccessors(quorum).stream()
        .flatMap(
            next ->
                roster.isRetired(next.owner())
                    ? listRequired(next).stream()
                    : Stream.of(next.owner()))
        .filter(isPresent.negate())
        .findFirst()
        .orElse(null);
  }

  @Nullable Witnesses findRecord(long owner) {
    List<Witnesses> records = recordsByOwner.get(owner);
    return records == null ? null : records.getFirst();
  }

  /** Returns the version 0 of {@code owner}, which applies to the sessions that 0.2.0 stored. */
  Witnesses createDefault(long owner) {
    List<Long> witnesses = selectWitnesses(owner, _ -> true, List.of());
    return new Witnesses(owner, 0, witnesses, witnesses);
  }

  /** Lists the witnesses of which one completes the owner's half of {@code quorum}. */
  List<Long> listUsable(Quorum quorum) {
    List<Long> usable = listRequired(quorum);
    for (Witnesses record : getRecords(quorum.owner())) {
      usable.retainAll(record.current());
      usable.retainAll(record.next());
    }
    return usable;
  }

  /** Lists the witnesses that must all answer in place of the owner. */
  List<Long> listRequired(Quorum quorum) {
    Set<Long> required = new LinkedHashSet<>();
    if (quorum.witnessed()) {
      for (Witnesses record : getRecords(quorum.owner())) {
        required.addAll(record.current());
        required.addAll(record.next());
      }
    }
    // An unknown server has left after a backup, or its addition is on the way. Only the answers of
    // all members tell which.
    if (isUnknown(quorum.owner()) || required.stream().anyMatch(this::isUnknown)) {
      required.addAll(roster.getMembers());
      required.remove(quorum.owner());
    }
    required.removeIf(server -> !roster.contains(server));
    return new ArrayList<>(required);
  }

  boolean isInSiteOf(long owner, long witness) {
    ServerInfo info = roster.find(owner);
    return info != null && roster.getSiteMembers(info.site()).contains(witness);
  }

  /** Returns whether the servers that {@code isIncluded} accepts contain {@code quorum}. */
  boolean containsQuorum(Quorum quorum, Predicate<Long> isIncluded) {
    return resolveSuccessors(quorum).stream()
        .allMatch(resolved -> containsResolvedQuorum(resolved, isIncluded));
  }

  private boolean containsResolvedQuorum(Quorum quorum, Predicate<Long> isIncluded) {
    List<Long> usable = listUsable(quorum);
    if (isIncluded.test(quorum.owner())
        && (usable.isEmpty() || usable.stream().anyMatch(isIncluded))) {
      return true;
    }
    return (!usable.isEmpty() || !roster.contains(quorum.owner()))
        && listRequired(quorum).stream().allMatch(isIncluded);
  }

  /**
   * Selects the present servers of the owner's site, so that any pair of a site can go on alone. An
   * owner that has none gets one of each other site. Remote and then absent servers make up the
   * minimum. Those of {@code current} are preferred.
   */
  List<Long> selectWitnesses(long owner, Predicate<Long> isPresent, List<Long> current) {
    ServerInfo info = roster.find(owner);
    String ownSite = info == null ? "" : info.site();
    List<Long> siteMembers = roster.getSiteMembers(ownSite);
    Set<Long> selected = new LinkedHashSet<>(siteMembers.stream().filter(isPresent).toList());
    selected.remove(owner);
    Set<Long> candidates = new LinkedHashSet<>(current);
    candidates.addAll(roster.getMembers());
    candidates.removeIf(
        server -> server == owner || !roster.contains(server) || !isPresent.test(server));
    if (selected.isEmpty()) {
      for (String site : roster.getSites()) {
        candidates.stream()
            .filter(roster.getSiteMembers(site)::contains)
            .findFirst()
            .ifPresent(selected::add);
      }
    }
    current.stream().filter(roster::contains).forEach(candidates::add);
    for (long server : candidates) {
      if (selected.size() < MIN_WITNESS_COUNT) {
        selected.add(server);
      }
    }
    return List.copyOf(selected);
  }

  private boolean isUnknown(long server) {
    return !roster.contains(server) && !roster.isRetired(server);
  }

  private List<Witnesses> getRecords(long owner) {
    List<Witnesses> records = recordsByOwner.get(owner);
    return records != null ? records : List.of(createDefault(owner));
  }
}
