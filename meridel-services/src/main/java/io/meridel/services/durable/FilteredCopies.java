package io.meridel.services.durable;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.CursorQueue;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This server's copies of the durable subscriptions that have filters, by name and by filter. */
final class FilteredCopies {
  /**
   * Marks a filter of a session pin whose matches are needed only up to {@link
   * Member#removedFiltersEnd}. No filter contains it.
   */
  static final String REMOVED_PREFIX = "\0";

  /** One copy. */
  static final class Member {
    JournalRecord.DurableStored stored;

    /** A journal index before which all that the copy needs is spilled. */
    long spilledIndex;

    /** The chunk that the copy's reader last failed to read, until a read succeeds. */
    @Nullable SpillChunk unreadableChunk;

    /** Empty while it is unknown, as after a restart. */
    Frontier removedFiltersEnd = Frontier.EMPTY;

    /** The filters that a session pin keeps until the session's record has them, and since when. */
    final Map<String, Long> pendingMicrosByFilter = new HashMap<>(0);

    /** The last count of its unacknowledged spilled bytes, plus the matches spilled since. */
    long spilledBytesEstimate;

    Member(JournalRecord.DurableStored stored) {
      this.stored = stored;
    }

    ControlRecord.DurableCopy getCopy() {
      return stored.copy();
    }

    boolean isSessionPin() {
      return SessionPins.isPinName(getCopy().name());
    }

    List<String> listFilters() {
      return Stream.concat(
              Stream.of(SpillEntry.LOSS_FILTER),
              getCopy().listSubjectFilters().stream().map(FilteredCopies::stripPrefix))
          .toList();
    }
  }

  final CursorQueue cursors;
  private final StreamTable streams;
  private final Map<String, Member> membersByName = new LinkedHashMap<>();
  private final Map<String, Set<Member>> membersByFilter = new LinkedHashMap<>();
  private long filterVersion;
  private int sessionPinCount;

  FilteredCopies(CursorLocator locator) {
    this.streams = locator.streams();
    this.cursors = new CursorQueue(locator, false);
  }

  static String stripPrefix(String filter) {
    return filter.startsWith(REMOVED_PREFIX) ? filter.substring(REMOVED_PREFIX.length()) : filter;
  }

  /** Adds a copy, or replaces the one with its name. */
  Member putCopy(JournalRecord.DurableStored stored) {
    Member member = membersByName.computeIfAbsent(stored.copy().name(), _ -> addMember(stored));
    boolean changesFilters = !member.getCopy().filters().equals(stored.copy().filters());
    if (changesFilters) {
      unregisterFilters(member);
    }
    member.stored = stored;
    if (changesFilters) {
      registerFilters(member);
    }
    cursors.putCursor(stored.copy().name(), stored.copy().cursor(), stored.minIndex());
    return member;
  }

  void removeMember(Member member) {
    membersByName.remove(member.getCopy().name());
    sessionPinCount -= member.isSessionPin() ? 1 : 0;
    cursors.removeCursor(member.getCopy().name());
    unregisterFilters(member);
  }

  @Nullable Member findMember(String name) {
    return membersByName.get(name);
  }

  Collection<Member> getMembers() {
    return membersByName.values();
  }

  Set<Member> getMembers(String filter) {
    return membersByFilter.getOrDefault(filter, Set.of());
  }

  boolean hasSessionPins() {
    return sessionPinCount > 0;
  }

  boolean hasOnlySessionPins() {
    return sessionPinCount == membersByName.size();
  }

  List<String> listFilters() {
    return List.copyOf(membersByFilter.keySet());
  }

  /** Returns a number that changes whenever {@link #listFilters} may. */
  long getFilterVersion() {
    return filterVersion;
  }

  boolean hasAcknowledged(Member member, Frontier messages) {
    return streams.implies(member.getCopy().cursor(), messages);
  }

  /**
   * Returns, for those of {@code filters} that a waiting reader has, the batches that all their
   * members have acknowledged. The backlog that such a reader covers alternates with live messages.
   */
  Map<String, Set<Frontier>> findBatchesCoveredByWaiters(
      Set<String> filters, Supplier<List<Frontier>> batchEnds) {
    Map<String, Set<Frontier>> endsByFilter = new HashMap<>();
    for (String filter : filters) {
      Set<Member> members = getMembers(filter);
      if (members.stream().anyMatch(member -> WaitingReaders.isPinName(member.getCopy().name()))) {
        endsByFilter.put(
            filter,
            batchEnds.get().stream()
                .filter(end -> members.stream().allMatch(member -> hasAcknowledged(member, end)))
                .collect(Collectors.toSet()));
      }
    }
    return endsByFilter;
  }

  /**
   * Returns whether {@code member} needs the matches of its {@code filter} after {@code cursor}.
   */
  boolean needsMatchesAfter(Member member, String filter, Frontier cursor) {
    return member.removedFiltersEnd.isEmpty()
        || !member.getCopy().filters().contains(REMOVED_PREFIX + filter)
        || !streams.implies(cursor, member.removedFiltersEnd);
  }

  private void unregisterFilters(Member member) {
    for (String filter : member.listFilters()) {
      getMembers(filter).remove(member);
      membersByFilter.remove(filter, Set.of());
    }
    filterVersion++;
  }

  private Member addMember(JournalRecord.DurableStored stored) {
    Member member = new Member(stored);
    sessionPinCount += member.isSessionPin() ? 1 : 0;
    registerFilters(member);
    return member;
  }

  private void registerFilters(Member member) {
    member
        .listFilters()
        .forEach(
            filter ->
                membersByFilter.computeIfAbsent(filter, _ -> new LinkedHashSet<>()).add(member));
    filterVersion++;
  }
}
