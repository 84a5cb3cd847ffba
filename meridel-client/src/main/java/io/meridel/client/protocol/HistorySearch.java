package io.meridel.client.protocol;

import java.util.HashSet;
import java.util.Set;

/**
 * One subscription's search for a server that has the history after its cursor. A server with a new
 * disk, or one that has merged on, has less history than the others, so each must answer.
 */
public final class HistorySearch {
  /** How long a started subscription waits for servers that are restarting or paused. */
  public static final long TIMEOUT_MILLIS = 30_000;

  /** What the client does after a server has reported the cursor as trimmed. */
  public enum Action {
    /** Connects to the next server. */
    TRY_NEXT_SERVER,
    /** Stays, and probes the servers that have not answered, which were all unreachable. */
    AWAIT_SERVERS,
    FAIL
  }

  private final int serverCount;
  private final Set<String> trimmedServers = new HashSet<>();
  private long ageMillis;

  public HistorySearch(int serverCount) {
    this.serverCount = serverCount;
  }

  /** {@code started} is whether some server has accepted the subscription before. */
  public Action recordTrimmed(String server, boolean started) {
    if (trimmedServers.add(server)) {
      return trimmedServers.size() < serverCount ? Action.TRY_NEXT_SERVER : Action.FAIL;
    }
    return started && !isExpired() ? Action.AWAIT_SERVERS : Action.FAIL;
  }

  public boolean hasAnswered(String server) {
    return trimmedServers.contains(server);
  }

  /** The timeout runs from the first answer. */
  public void advanceTime(long elapsedMillis) {
    ageMillis += trimmedServers.isEmpty() ? 0 : elapsedMillis;
  }

  public boolean isExpired() {
    return ageMillis >= TIMEOUT_MILLIS;
  }
}
