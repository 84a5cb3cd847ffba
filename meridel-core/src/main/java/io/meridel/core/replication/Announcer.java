package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.PeerFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells a site that is linked again of the streams that grew meanwhile. A compact frontier names
 * only the newest streams, so the site would otherwise find each older one a search later.
 */
final class Announcer {
  private static final int MAX_STREAMS = 1024;

  /** A link fails this long after its last frame, at most. */
  private static final long FAILURE_DELAY = 3 * SECOND;

  private final Context context;
  private final Links links;
  private final Function<StreamState, PeerFrame> describer;
  private final LinkedHashMap<StreamState, Long> appendTimes = new LinkedHashMap<>();
  private final Map<String, Long> linkedAtBySite = new HashMap<>();
  private long tickedAt;

  Announcer(Context context, Links links, Function<StreamState, PeerFrame> describer) {
    this.context = context;
    this.links = links;
    this.describer = describer;
  }

  void recordAppend(StreamState stream) {
    appendTimes.putLast(stream, context.getNow());
    if (appendTimes.size() > MAX_STREAMS) {
      appendTimes.pollFirstEntry();
    }
  }

  void tick() {
    for (Peer link : links.getSiteLinks()) {
      Long linkedAt = linkedAtBySite.put(link.getInfo().site(), context.getNow());
      if (linkedAt == null || linkedAt != tickedAt) {
        announceSince(link, linkedAt == null ? 0 : linkedAt - FAILURE_DELAY);
      }
    }
    tickedAt = context.getNow();
  }

  private void announceSince(Peer link, long time) {
    appendTimes.forEach(
        (stream, appendedAt) -> {
          if (appendedAt > time
              && stream.getReceived() > stream.getStable()
              && stream.getSite().equals(context.getSelf().site())) {
            link.send(describer.apply(stream));
          }
        });
  }
}
