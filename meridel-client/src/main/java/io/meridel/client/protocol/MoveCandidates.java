package io.meridel.client.protocol;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * Selects the server that a client asks next when its own advises it to move, or cannot serve a
 * subscription. It asks one at a time, and pauses when all have declined.
 *
 * @param <T> the address of a server
 */
public final class MoveCandidates<T> {
  /** A probe that has not ended after this long is given up for the next. */
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  private static final long ROUND_PAUSE_MILLIS = 5_000;

  /** The pause while a subscription has no server, which is the longest one between reconnects. */
  private static final long URGENT_ROUND_PAUSE_MILLIS = 500;

  private static final long MIN_WAIT_MILLIS = 250;

  private final List<T> servers;
  private final ArrayDeque<T> remaining = new ArrayDeque<>();
  private long probeAgeMillis;

  /** {@code servers} are the client's other servers, in the order of preference. */
  public MoveCandidates(List<T> servers) {
    this.servers = List.copyOf(servers);
    remaining.addAll(servers);
  }

  public void advanceTime(long elapsedMillis) {
    probeAgeMillis += elapsedMillis;
  }

  /** Returns the server to ask now. {@code probing} is whether an earlier probe has not ended. */
  public Optional<T> pollCandidate(boolean probing) {
    return pollCandidate(probing, ROUND_PAUSE_MILLIS);
  }

  /**
   * The same for a subscription that has had no events for {@code waitMillis}. After an ordinary
   * failover that ends before the first probe.
   */
  public Optional<T> pollUrgentCandidate(boolean probing, long waitMillis) {
    return waitMillis < MIN_WAIT_MILLIS
        ? Optional.empty()
        : pollCandidate(
            probing,
            waitMillis < HistorySearch.TIMEOUT_MILLIS
                ? URGENT_ROUND_PAUSE_MILLIS
                : ROUND_PAUSE_MILLIS);
  }

  private Optional<T> pollCandidate(boolean probing, long roundPauseMillis) {
    if (remaining.isEmpty() && probeAgeMillis >= roundPauseMillis) {
      remaining.addAll(servers);
    }
    if (remaining.isEmpty() || (probing && probeAgeMillis < PROBE_TIMEOUT_MILLIS)) {
      return Optional.empty();
    }
    probeAgeMillis = 0;
    return Optional.of(remaining.remove());
  }
}
