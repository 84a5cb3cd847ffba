package io.meridel.core.progress;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.ProgressRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects one stream's grant for a site from those of its servers, or for a view from those of its
 * sites. The lowest grant counts unless it follows a single subscriber while there is another.
 */
final class GrantSelector {
  /** A site does not wait for the slowest quarter of its servers, rounded down. */
  private static final int SERVERS_PER_SKIPPED_SERVER = 4;

  private record Candidate(long granted, long available, GrantBasis basis) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private int sourceCount;

  /** Adds a server or a site. If it is not {@code granting}, it counts as one of the slowest. */
  void addSource(ProgressRow row, boolean granting, GrantBasis basis) {
    sourceCount++;
    if (granting && basis != GrantBasis.BLOCKED) {
      candidates.add(new Candidate(row.getGranted(), row.getAvailable(), basis));
    }
  }

  /** The few servers that have subscribers may all be in the slowest quarter, so one counts. */
  long selectSiteGrant() {
    int excludedCount = sourceCount - candidates.size();
    long granted =
        selectGrant(Math.max(0, sourceCount / SERVERS_PER_SKIPPED_SERVER - excludedCount));
    return candidates.stream()
        .filter(candidate -> candidate.basis() != GrantBasis.NO_SUBSCRIBER)
        .mapToLong(candidate -> Math.min(granted, candidate.granted()))
        .max()
        .orElse(granted);
  }

  /** Every site counts, since its clients may reach no other. */
  long selectViewGrant() {
    return selectGrant(0);
  }

  private long selectGrant(int skippedCount) {
    if (candidates.isEmpty()) {
      return Frontier.MAX_SEQUENCE;
    }
    candidates.sort(Comparator.comparingLong(Candidate::granted));
    return candidates.stream()
        .filter(candidate -> candidate.basis() == GrantBasis.RECOVERING)
        .mapToLong(Candidate::granted)
        .reduce(selectQuantile(skippedCount), Math::min);
  }

  private long selectQuantile(int skippedCount) {
    Candidate lowest = candidates.getFirst();
    if (skippedCount == 0
        && lowest.basis() == GrantBasis.ONE_SUBSCRIBER
        && candidates.stream()
            .skip(1)
            .anyMatch(other -> other.basis() != GrantBasis.NO_SUBSCRIBER)) {
      return Math.min(Math.max(lowest.granted(), lowest.available()), candidates.get(1).granted());
    }
    return candidates.get(skippedCount).granted();
  }
}
