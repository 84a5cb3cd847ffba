package io.meridel.client.protocol;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * Selects the server that a client asks next when its own advises it to move. It asks one at a
 * time, and pauses when all have declined.
 *
 * @param <T> the address of a server
 */
public final class MoveCandidates<T> {
  /** A probe that has not ended after this long is given up for the next. */
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  private static final long ROUND_PAUSE_MILLIS = 5_000;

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
    if (remaining.isEmpty() && probeAgeMillis >= ROUND_PAUSE_MILLIS) {
      remaining.addAll(servers);
    }
    if (remaining.isEmpty() || (probing && probeAgeMillis < PROBE_TIMEOUT_MILLIS)) {
      return Optional.empty();
    }
    probeAgeMillis = 0;
    return Optional.of(remaining.remove());
  }
}
