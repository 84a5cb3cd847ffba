package io.meridel.protocol.repair;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.BaselineCoverage;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.StreamRange;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.RepairFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of {@link RangeFetcher}. It also fetches released batches again for a server
 * of another site that cannot reach their custodians, so that history still travels by relay.
 */
public final class RangeServer {
  private static final long MAX_REPLY_BYTES = 2 << 20;
  private static final int MAX_REPLY_BATCHES = 128;
  private static final int MAX_RELAYED_STREAMS = 64;
  private static final long RELAYED_MESSAGE_COUNT = 4096;

  private static final long SEARCH_MEMORY_MICROS = 2 * RangeFetcher.MAX_SEARCH_INTERVAL;

  /** Another server's search for a batch that this one has released. */
  private record Search(long sequence, long startedAt, long repeatedAt) {}

  private final StreamTable streams;
  private final BaselineCoverage baselines;
  private final RangeFetcher rangeFetcher;
  private final Context context;
  private final Log log;
  private final Map<Long, Search> searchesByStream = new TreeMap<>();

  public RangeServer(
      Context context, StreamTable streams, BaselineCoverage baselines, RangeFetcher rangeFetcher) {
    this.context = context;
    this.streams = streams;
    this.baselines = baselines;
    this.rangeFetcher = rangeFetcher;
    this.log = context.getLog();
  }

  public void onRangeRequest(Peer requester, RepairFrame.RangeRequest request) {
    sendBatch(requester, request, log.findBatch(request.stream(), request.firstSequence()), 0, 1);
  }

  public void onLocate(ReplicationFrame.Locate locate) {
    StreamState stream = streams.find(locate.stream());
    long sequence = locate.sequence();
    if (!locate.relay()
        || stream == null
        || sequence > stream.getDeliveryAppended()
        || sequence <= baselines.getSequence(locate.stream())
        || log.findBatch(locate.stream(), sequence) != null) {
      return;
    }
    searchesByStream
        .values()
        .removeIf(old -> context.getAge(old.repeatedAt()) > SEARCH_MEMORY_MICROS);
    Search previous = searchesByStream.get(locate.stream());
    boolean repeated = previous != null && previous.sequence() == sequence;
    Search search =
        new Search(
            sequence,
            previous != null && repeated ? previous.startedAt() : context.getNow(),
            context.getNow());
    if (previous != null || searchesByStream.size() < MAX_RELAYED_STREAMS) {
      searchesByStream.put(locate.stream(), search);
    }
    // A requester that reaches a custodian has stopped searching by then.
    if (context.getAge(search.startedAt()) > Timing.TRANSFER_TIMEOUT_MICROS) {
      long lastSequence = Math.min(stream.getDeliveryAppended(), sequence + RELAYED_MESSAGE_COUNT);
      rangeFetcher.fetchMissing(new StreamRange(locate.stream(), sequence, lastSequence));
    }
  }

  /** Sends one batch and then the next, which keeps them in order with one read at a time. */
  private void sendBatch(
      Peer requester,
      RepairFrame.RangeRequest request,
      @Nullable BatchLocation location,
      long sentBytes,
      int batchCount) {
    if (location == null) {
      return;
    }
    log.readBatch(
        location,
        batch -> {
          if (batch == null) {
            return;
          }
          BatchLocation next =
              location.lastSequence() < request.lastSequence()
                  ? log.findBatch(request.stream(), location.lastSequence() + 1)
                  : null;
          long totalBytes = sentBytes + location.length();
          boolean endsReply =
              next == null || totalBytes >= MAX_REPLY_BYTES || batchCount == MAX_REPLY_BATCHES;
          requester.send(Lane.BACKLOG, new RepairFrame.RangeBatch(endsReply, next != null, batch));
          sendBatch(requester, request, endsReply ? null : next, totalBytes, batchCount + 1);
        });
  }
}
