package io.meridel.protocol.roster;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.RetireUnreachable;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The effect of a set of retirements, whatever their order. Where two sides of a split have retired
 * each other, only the larger side's record counts, so that the roster does not become empty.
 *
 * @param reinstated the servers that a void record names
 */
record Retirements(Set<Long> retired, Set<Long> reinstated) {
  private static final Comparator<RetireUnreachable> PRECEDENCE =
      Comparator.comparingInt((RetireUnreachable record) -> -record.side().size())
          .thenComparingLong(record -> Roster.computeDigest(record.side()))
          .thenComparingLong(record -> Roster.computeDigest(listServers(record)));

  static Retirements evaluate(Collection<ControlRecord> records) {
    Set<Long> retired = new TreeSet<>();
    Set<Long> reinstated = new TreeSet<>();
    List<RetireUnreachable> candidates = new ArrayList<>();
    for (ControlRecord record : records) {
      if (record instanceof ControlRecord.RetireServer retirement) {
        retired.add(Ids.hashName(retirement.name()));
      } else if (record instanceof RetireUnreachable candidate) {
        candidates.add(candidate);
      }
    }
    candidates.sort(PRECEDENCE);
    List<RetireUnreachable> accepted = new ArrayList<>();
    for (RetireUnreachable candidate : candidates) {
      if (accepted.stream()
          .anyMatch(other -> retiresSide(other, candidate) && retiresSide(candidate, other))) {
        reinstated.addAll(listServers(candidate));
      } else {
        accepted.add(candidate);
        retired.addAll(listServers(candidate));
      }
    }
    return new Retirements(retired, reinstated);
  }

  private static boolean retiresSide(RetireUnreachable record, RetireUnreachable other) {
    return !Collections.disjoint(listServers(record), other.side());
  }

  private static List<Long> listServers(RetireUnreachable record) {
    return record.names().stream().map(Ids::hashName).toList();
  }
}
