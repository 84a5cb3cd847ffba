package io.meridel.protocol.progress;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.GrantBasis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the limit of a site from those of its servers, or that of a view from those of its sites.
 * A limit is any value that is lower at a slower source. Limits are noisy, so the lowest of many
 * would be far below every host's mean capacity. See journal/pacing-under-noise.md.
 */
public final class PacingQuantile {
  /** A site waits for at least this many servers, so that a client can fail over. */
  private static final int MIN_AWAITED_SERVER_COUNT = 2;

  /**
   * A view does not wait for the subscribers of its slowest sites, up to an eighth of its servers.
   */
  private static final int SERVERS_PER_SKIPPED_SERVER = 8;

  private record Candidate(long limit, long skippedLimit, GrantBasis basis, int serverCount) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private int excludedCount;

  /**
   * Adds a server, or a site of {@code serverCount} servers. {@code skippedLimit} still applies if
   * {@code limit} is skipped. A source that is not {@code pacing} counts as one of the slowest.
   */
  void addSource(long limit, long skippedLimit, boolean pacing, GrantBasis basis, int serverCount) {
    if (pacing && basis != GrantBasis.BLOCKED) {
      candidates.add(new Candidate(limit, Math.max(limit, skippedLimit), basis, serverCount));
    } else {
      excludedCount++;
    }
  }

  /** Returns the median of all servers, or that of the servers with subscribers if it is lower. */
  public long selectSiteLimit() {
    candidates.sort(Comparator.comparingLong(Candidate::limit));
    return Math.min(
        selectMedian(candidates),
        selectMedian(
            candidates.stream()
                .filter(candidate -> candidate.basis() != GrantBasis.NO_SUBSCRIBER)
                .toList()));
  }

  /**
   * Returns the limit that more than two thirds of the servers reach. The others deliver live
   * messages late until they have the backlog that those depend on.
   */
  long selectLowerThirdLimit() {
    candidates.sort(Comparator.comparingLong(Candidate::limit));
    int skippedCount = (candidates.size() + excludedCount - 1) / 3;
    return selectLimit(candidates, Math.max(0, skippedCount - excludedCount));
  }

  long selectLowestLimit() {
    return candidates.stream().mapToLong(Candidate::limit).min().orElse(Frontier.MAX_SEQUENCE);
  }

  public long selectViewLimit() {
    candidates.sort(Comparator.comparingLong(Candidate::limit));
    int remainingCount =
        candidates.stream().mapToInt(Candidate::serverCount).sum() / SERVERS_PER_SKIPPED_SERVER;
    int skippedCount = 0;
    long skippedLimit = Frontier.MAX_SEQUENCE;
    for (Candidate site : candidates) {
      remainingCount -= Math.max(1, site.serverCount());
      if (remainingCount < 0) {
        break;
      }
      skippedLimit = Math.min(skippedLimit, site.skippedLimit());
      skippedCount++;
    }
    return Math.min(skippedLimit, selectLimit(candidates, skippedCount));
  }

  private long selectMedian(List<Candidate> sorted) {
    int serverCount = sorted.size() + excludedCount;
    int skippedCount = Math.min(serverCount / 2, serverCount - MIN_AWAITED_SERVER_COUNT);
    return selectLimit(sorted, Math.max(0, skippedCount - excludedCount));
  }

  private static long selectLimit(List<Candidate> sorted, int skippedCount) {
    if (sorted.isEmpty()) {
      return Frontier.MAX_SEQUENCE;
    }
    return sorted.stream()
        .filter(candidate -> candidate.basis() == GrantBasis.RECOVERING)
        .mapToLong(Candidate::limit)
        .reduce(selectQuantile(sorted, skippedCount), Math::min);
  }

  /** The lowest limit is also skipped if it follows a single subscriber while there is another. */
  private static long selectQuantile(List<Candidate> sorted, int skippedCount) {
    Candidate lowest = sorted.getFirst();
    if (skippedCount == 0
        && lowest.basis() == GrantBasis.ONE_SUBSCRIBER
        && sorted.stream().skip(1).anyMatch(other -> other.basis() != GrantBasis.NO_SUBSCRIBER)) {
      return Math.min(lowest.skippedLimit(), sorted.get(1).limit());
    }
    return sorted.get(skippedCount).limit();
  }
}
