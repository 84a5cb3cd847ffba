package io.meridel.services.admin;

import io.meridel.protocol.roster.Roster;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.SharedCopies;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which servers keep a copy of a durable subscription. Each has two once a client has been
 * told of it, in its site where possible, since clients fail over there. Rendezvous hashing spreads
 * them. A server outside the roster has none, also if a restored log lacks its retirement.
 */
record CopyPlacement(long selfId, Roster roster, SharedCopies shared, DurableRanges ranges) {
  private static final int MIN_COPY_COUNT = 2;

  /** Returns whether this server, which has no copy of {@code name}, must create one. */
  boolean needsCopy(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    List<DurableCopy> kept =
        copies.stream().filter(copy -> roster.contains(copy.server())).toList();
    List<Long> holders = kept.stream().map(DurableCopy::server).distinct().toList();
    if (copies.isEmpty() || holders.contains(selfId)) {
      return !copies.isEmpty();
    }
    return kept.isEmpty()
        ? isSuccessor(copies.getFirst(), holders)
        : holders.size() < MIN_COPY_COUNT
            && kept.getFirst().isConfirmed()
            && !kept.getFirst().limitExceeded()
            && isSuccessor(kept.getFirst(), holders);
  }

  /** Returns whether all copies of {@code name} lack messages, and none has exceeded its limit. */
  boolean lacksCompleteCopy(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    return !copies.isEmpty()
        && copies.stream().noneMatch(copy -> copy.limitExceeded() || isComplete(copy));
  }

  /** Returns how many servers precede this one for {@code name}. Those of its site are first. */
  long computeRank(String name) {
    List<Long> site = listSiteMembers(shared.listUndeleted(name).getFirst());
    Comparator<Long> order =
        Comparator.<Long, Boolean>comparing(server -> !site.contains(server))
            .thenComparing(createHashOrder(name));
    return roster.getMembers().stream().filter(server -> order.compare(server, selfId) < 0).count();
  }

  /**
   * Returns whether this server removes a copy of {@code name} from the list once it is deleted.
   */
  boolean isResponsibleFor(String name) {
    return shared.getCopies(name).values().stream()
        .anyMatch(
            copy ->
                roster.isRetired(copy.server())
                    ? isSuccessor(copy, List.of())
                    : copy.server() == selfId);
  }

  /** Returns the other servers of the roster that have all that {@code local} needs. */
  List<Long> listCompleteHolders(DurableCopy local) {
    return streamComplete(local)
        .map(DurableCopy::server)
        .filter(server -> server != selfId)
        .distinct()
        .toList();
  }

  /** Returns the complete copies whose starts have not skipped all that {@code local} has. */
  Stream<DurableCopy> streamOtherStarts(DurableCopy local) {
    return shared.listSameGeneration(local).stream()
        .filter(other -> other.server() != selfId && other.isConfirmed() && isComplete(other))
        .filter(other -> other.filters().equals(local.filters()))
        .filter(other -> !ranges.streams().implies(other.skipped(), local.skipped()));
  }

  /** Returns the name of a subscription whose complete copies are all at {@code servers}. */
  Optional<String> findCopyOnlyAt(Collection<Long> servers) {
    return shared
        .streamCopies()
        .filter(copy -> servers.contains(copy.server()) && copy.isConfirmed() && isComplete(copy))
        .filter(copy -> streamComplete(copy).map(DurableCopy::server).allMatch(servers::contains))
        .map(DurableCopy::name)
        .findFirst();
  }

  private Stream<DurableCopy> streamComplete(DurableCopy copy) {
    return shared.getCopies(copy.name()).values().stream()
        .filter(other -> other.isSameSubscription(copy) && isComplete(other))
        .filter(other -> ranges.covers(copy.getRange(), other.skipped()));
  }

  private boolean isComplete(DurableCopy copy) {
    return roster.contains(copy.server())
        && !shared.isDeleted(copy.id())
        && !copy.limitExceeded()
        && shared.isComplete(copy.id());
  }

  private boolean isSuccessor(DurableCopy copy, List<Long> holders) {
    return selectServer(copy.name(), listSiteMembers(copy), holders)
        .or(() -> selectServer(copy.name(), roster.getMembers(), holders))
        .equals(Optional.of(selfId));
  }

  private static Optional<Long> selectServer(
      String name, Collection<Long> servers, List<Long> holders) {
    return servers.stream().filter(server -> !holders.contains(server)).min(createHashOrder(name));
  }

  private List<Long> listSiteMembers(DurableCopy copy) {
    ServerInfo server = roster.find(copy.server());
    return server == null ? List.of() : roster.getSiteMembers(server.site());
  }

  private static Comparator<Long> createHashOrder(String name) {
    return Comparator.comparingLong(server -> Ids.mix(name.hashCode(), server));
  }
}
