package io.meridel.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The servers at which an app published runs, and which gave its client no frontier for them.
 *
 * @param startingServers those whose last answer said that they were not ready or not in the roster
 * @param lastFrontier the last frontier that they gave the client, or a part of it
 */
public record PreviousServers(
    List<Long> ids, List<StartingServer> startingServers, Frontier lastFrontier) {
  public static final int MAX_SERVER_COUNT = 4096;
  public static final int MAX_FRONTIER_ENTRIES = 1024;

  public static final PreviousServers NONE =
      new PreviousServers(List.of(), List.of(), Frontier.EMPTY);

  /** The next server's roster may lack {@code id}, and then cannot tell its site. */
  public record StartingServer(long id, String site) {}

  public PreviousServers {
    checkSize("ids", ids.size(), MAX_SERVER_COUNT);
    checkSize("startingServers", startingServers.size(), MAX_SERVER_COUNT);
    checkSize("lastFrontier", lastFrontier.size(), MAX_FRONTIER_ENTRIES);
  }

  /** Returns at most {@link #MAX_FRONTIER_ENTRIES} entries of {@code frontier}. */
  public static Frontier truncateFrontier(Frontier frontier) {
    if (frontier.size() <= MAX_FRONTIER_ENTRIES) {
      return frontier;
    }
    Map<Long, Long> entries = new HashMap<>();
    for (int index = 0; index < MAX_FRONTIER_ENTRIES; index++) {
      entries.put(frontier.getStreamAt(index), frontier.getSequenceAt(index));
    }
    return Frontier.copyOf(entries);
  }

  public boolean isEmpty() {
    return ids.isEmpty();
  }

  private static void checkSize(String field, int size, int maxSize) {
    if (size > maxSize) {
      throw new IllegalArgumentException(
          "%s of the previous servers has %d entries, above the limit of %d"
              .formatted(field, size, maxSize));
    }
  }
}
