package io.meridel.core.status;

import io.meridel.protocol.delivery.BacklogWaits;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the sites whose servers offer messages that are requested and do not arrive, as when a link
 * drops large packets and passes pings.
 */
final class StalledLinks {
  /** Above the time that a batch of 1 MB takes at 1 Mbit/s. */
  private static final int MIN_STALLED_SAMPLE_COUNT = 10;

  private final StreamTable streams;
  private final Replicator replicator;

  /** The samples with an open request less those without one, since the site's last arrival. */
  private final Map<String, Integer> stalledSampleCountsBySite = new HashMap<>();

  private Map<StreamState, Long> receivedByStream = Map.of();

  StalledLinks(StreamTable streams, Replicator replicator) {
    this.streams = streams;
    this.replicator = replicator;
  }

  boolean isStalled(String site) {
    return stalledSampleCountsBySite.getOrDefault(site, 0) >= MIN_STALLED_SAMPLE_COUNT;
  }

  /** Must be called once a second. */
  void sampleStreams() {
    Set<String> arrivingSites = new HashSet<>();
    receivedByStream.forEach(
        (stream, received) -> {
          if (stream.getReceived() > received) {
            arrivingSites.add(stream.getSite());
          }
        });
    receivedByStream = new HashMap<>();
    Set<String> awaitedSites = new HashSet<>();
    for (StreamState stream : streams.getUndelivered()) {
      receivedByStream.put(stream, stream.getReceived());
      if (stream.getKnown() > stream.getReceived()
          && replicator.isOffered(stream)
          && replicator.getBacklog().findWaitReason(stream) == BacklogWaits.Reason.RANGE) {
        awaitedSites.add(stream.getSite());
      }
    }
    stalledSampleCountsBySite.replaceAll(
        (site, count) -> awaitedSites.contains(site) ? count : count - 1);
    awaitedSites.forEach(
        site ->
            stalledSampleCountsBySite.merge(
                site, 1, (count, _) -> Math.min(count + 1, 2 * MIN_STALLED_SAMPLE_COUNT)));
    stalledSampleCountsBySite.values().removeIf(count -> count <= 0);
    stalledSampleCountsBySite.keySet().removeAll(arrivingSites);
  }
}
