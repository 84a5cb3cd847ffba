package io.meridel.services.retained;

import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Visits the subjects of a state that match any filter, once each and in ascending order. It reads
 * only the ranges that start with a filter's literal prefix, in steps of bounded cost.
 */
public final class StateScan {
  private static final int MAX_COMPARISONS_PER_STEP = 8192;

  private final RetainedState state;

  /** The filters of each unread range. No prefix starts with another. */
  private final TreeMap<String, List<SubjectFilter>> filtersByPrefix = new TreeMap<>();

  private Map.Entry<String, List<SubjectFilter>> range = Map.entry("", List.of());
  private Iterator<List<RetainedMessage>> subjects = Collections.emptyIterator();

  public StateScan(RetainedState state, List<SubjectFilter> filters) {
    this.state = state;
    List<SubjectFilter> sorted = new ArrayList<>(filters);
    sorted.sort(Comparator.comparing(StateScan::getLiteralPrefix));
    for (SubjectFilter filter : sorted) {
      String prefix = getLiteralPrefix(filter);
      if (filtersByPrefix.isEmpty() || !prefix.startsWith(filtersByPrefix.lastKey())) {
        filtersByPrefix.put(prefix, new ArrayList<>());
      }
      filtersByPrefix.lastEntry().getValue().add(filter);
    }
  }

  public boolean isFinished() {
    return !subjects.hasNext() && filtersByPrefix.isEmpty();
  }

  /**
   * Returns the messages of the next matching subjects, until they count {@code targetBytes}. The
   * result can be empty before the scan is finished.
   */
  public List<List<RetainedMessage>> readSubjects(long targetBytes) {
    List<List<RetainedMessage>> matches = new ArrayList<>();
    long byteCount = 0;
    for (int comparisonCount = 0;
        comparisonCount < MAX_COMPARISONS_PER_STEP && byteCount < targetBytes && !isFinished();
        comparisonCount += range.getValue().size()) {
      if (!subjects.hasNext()) {
        range = filtersByPrefix.pollFirstEntry();
        subjects = state.iterateFrom(range.getKey());
        continue;
      }
      List<RetainedMessage> messages = subjects.next();
      String subject = messages.getFirst().subject();
      if (!subject.startsWith(range.getKey())) {
        subjects = Collections.emptyIterator();
      } else if (GapTombstones.isKey(subject)) {
        subjects = state.iterateFrom(GapTombstones.END_KEY);
      } else if (matchesAny(range.getValue(), subject)) {
        matches.add(messages);
        byteCount += RetainedState.sumBytes(messages);
      }
    }
    return matches;
  }

  private static boolean matchesAny(List<SubjectFilter> filters, String subject) {
    for (SubjectFilter filter : filters) {
      if (filter.matches(subject)) {
        return true;
      }
    }
    return false;
  }

  /** The prefix of {@code a/#} is {@code a}, which that filter matches too. */
  private static String getLiteralPrefix(SubjectFilter filter) {
    String text = filter.toString();
    int wildcardIndex = text.indexOf('+');
    if (wildcardIndex >= 0) {
      return text.substring(0, wildcardIndex);
    }
    return text.endsWith("#") ? text.substring(0, Math.max(0, text.length() - 2)) : text;
  }
}
