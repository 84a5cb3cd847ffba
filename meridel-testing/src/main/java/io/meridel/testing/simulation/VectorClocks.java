package io.meridel.testing.simulation;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The whole causal past of each batch, with no implied entries. It shares no logic with servers.
 */
final class VectorClocks {
  private final Map<Long, TreeMap<Long, Frontier>> pastsByStream = new HashMap<>();

  /**
   * Returns the past of the batch. Batches arrive in the order of their sealing, so each follows
   * its dependencies.
   */
  Frontier addBatch(BatchHeader header) {
    Frontier past = computeClock(header.getToken(header.firstSequence() - 1));
    pastsByStream
        .computeIfAbsent(header.stream(), _ -> new TreeMap<>())
        .put(header.firstSequence(), past);
    return past;
  }

  /** Returns {@code frontier} with the whole past of each entry. */
  Frontier computeClock(Frontier frontier) {
    Frontier clock = frontier;
    for (int index = 0; index < frontier.size(); index++) {
      // A client can pass a token of a stream that never existed.
      TreeMap<Long, Frontier> pasts = pastsByStream.get(frontier.getStreamAt(index));
      if (pasts != null) {
        clock = clock.join(pasts.floorEntry(frontier.getSequenceAt(index)).getValue());
      }
    }
    return clock;
  }
}
