package io.meridel.protocol.progress;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.ProgressRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects one stream's grant for a site from those of its servers, or for a view from those of its
 * sites. Grants are noisy, so the lowest of many would be far below every host's mean capacity. See
 * journal/pacing-under-noise.md.
 */
final class GrantSelector {
  /** A site waits for at least this many servers, so that a client can fail over. */
  private static final int MIN_AWAITED_SERVER_COUNT = 2;

  /**
   * A view does not wait for the subscribers of its slowest sites, up to an eighth of its servers.
   */
  private static final int SERVERS_PER_SKIPPED_SERVER = 8;

  private record Candidate(long granted, long available, GrantBasis basis, int serverCount) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private int excludedCount;

  /**
   * Adds a server, or a site of {@code serverCount} servers. If it is not {@code granting}, it
   * counts as one of the slowest.
   */
  void addSource(ProgressRow row, boolean granting, GrantBasis basis, int serverCount) {
    if (granting && basis != GrantBasis.BLOCKED) {
      candidates.add(new Candidate(row.getGranted(), row.getAvailable(), basis, serverCount));
    } else {
      excludedCount++;
    }
  }

  /** Returns the median of all servers, or that of the servers with subscribers if it is lower. */
  long selectSiteGrant() {
    candidates.sort(Comparator.comparingLong(Candidate::granted));
    return Math.min(
        selectMedian(candidates),
        selectMedian(
            candidates.stream()
                .filter(candidate -> candidate.basis() != GrantBasis.NO_SUBSCRIBER)
                .toList()));
  }

  long selectLowestGrant() {
    return candidates.stream().mapToLong(Candidate::granted).min().orElse(Frontier.MAX_SEQUENCE);
  }

  /** A skipped site still bounds the grant to what has crossed its links. */
  long selectViewGrant() {
    candidates.sort(Comparator.comparingLong(Candidate::granted));
    int remainingCount =
        candidates.stream().mapToInt(Candidate::serverCount).sum() / SERVERS_PER_SKIPPED_SERVER;
    int skippedCount = 0;
    long available = Frontier.MAX_SEQUENCE;
    for (Candidate site : candidates) {
      remainingCount -= Math.max(1, site.serverCount());
      if (remainingCount < 0) {
        break;
      }
      available = Math.min(available, Math.max(site.granted(), site.available()));
      skippedCount++;
    }
    return Math.min(available, selectGrant(candidates, skippedCount));
  }

  private long selectMedian(List<Candidate> sorted) {
    int serverCount = sorted.size() + excludedCount;
    int skippedCount = Math.min(serverCount / 2, serverCount - MIN_AWAITED_SERVER_COUNT);
    return selectGrant(sorted, Math.max(0, skippedCount - excludedCount));
  }

  private static long selectGrant(List<Candidate> sorted, int skippedCount) {
    if (sorted.isEmpty()) {
      return Frontier.MAX_SEQUENCE;
    }
    return sorted.stream()
        .filter(candidate -> candidate.basis() == GrantBasis.RECOVERING)
        .mapToLong(Candidate::granted)
        .reduce(selectQuantile(sorted, skippedCount), Math::min);
  }

  /** The lowest grant is also skipped if it follows a single subscriber while there is another. */
  private static long selectQuantile(List<Candidate> sorted, int skippedCount) {
    Candidate lowest = sorted.getFirst();
    if (skippedCount == 0
        && lowest.basis() == GrantBasis.ONE_SUBSCRIBER
        && sorted.stream().skip(1).anyMatch(other -> other.basis() != GrantBasis.NO_SUBSCRIBER)) {
      return Math.min(Math.max(lowest.granted(), lowest.available()), sorted.get(1).granted());
    }
    return sorted.get(skippedCount).granted();
  }
}
