package io.meridel.core.checkpoint;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.storage.Log;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RepairFrame;
import java.util.Arrays;
import java.util.List;

/**
 * Offers this server's baseline in place of batches that it has trimmed, and serves it in pages.
 */
public final class BaselineServer {
  private static final int STATE_PAGE_BYTES = 256 << 10;
  private static final int MARKS_PER_PAGE = 8192;
  private static final int STREAM_PAGE_BYTES = 64 << 10;

  private final Log log;
  private final Links links;
  private final Baselines baselines;

  public BaselineServer(Log log, Links links, Baselines baselines) {
    this.log = log;
    this.links = links;
    this.baselines = baselines;
  }

  public void onQuery(RepairFrame.BaselineQuery query) {
    if (query.relay()) {
      PeerFrame relayed =
          new RepairFrame.BaselineQuery(query.stream(), query.sequence(), query.requester(), false);
      links.getLiveSitePeers().forEach(peer -> peer.send(relayed));
    }
    if (log.findBatch(query.stream(), query.sequence()) != null) {
      return;
    }
    long id = baselines.findOffer(Frontier.of(query.stream(), query.sequence()));
    baselines.lease(id);
    Peer requester = id == Baselines.NONE ? null : links.require(query.requester());
    if (requester != null) {
      requester.send(new RepairFrame.BaselineOffer(query.stream(), query.sequence(), id));
    }
  }

  public void onRequest(Peer requester, RepairFrame.BaselineRequest request) {
    long id = request.checkpoint();
    if (!baselines.lease(id)) {
      baselines.adopted.readPage(request, page -> requester.send(Lane.BACKLOG, page));
      return;
    }
    byte[] state =
        request.afterStream() == Ids.NONE && request.afterProducer().isEmpty()
            ? log.readCheckpoint(id)
            : new byte[0];
    int start = Math.min(request.stateOffset(), state.length);
    byte[] statePart =
        Arrays.copyOfRange(state, start, Math.min(state.length, start + STATE_PAGE_BYTES));
    List<byte[]> streams =
        statePart.length == 0 && request.afterProducer().isEmpty()
            ? log.readArchivedStreams(id, request.afterStream(), STREAM_PAGE_BYTES)
            : List.of();
    List<RepairFrame.BaselineMark> marks = List.of();
    if (statePart.length == 0 && streams.isEmpty()) {
      ProducerId after = request.afterProducer().stream().findFirst().orElse(null);
      marks =
          log.readProducerMarks(id, after, MARKS_PER_PAGE).stream()
              .map(mark -> new RepairFrame.BaselineMark(mark.producer(), mark.sequence()))
              .toList();
    }
    requester.send(
        Lane.BACKLOG, new RepairFrame.BaselinePage(request.requestId(), statePart, streams, marks));
  }
}
