package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;

/** Answers searches. A relayed search is answered over its own path, so it opens no link. */
final class SearchResponder {
  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final Fetcher fetcher;

  SearchResponder(Context context, StreamTable streams, Links links, Fetcher fetcher) {
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.fetcher = fetcher;
  }

  void onLocate(Peer sender, ReplicationFrame.Locate locate) {
    StreamState stream = streams.find(locate.stream());
    long sequence = locate.sequence();
    boolean stored =
        stream != null
            && sequence <= stream.getReceived()
            && context.getLog().findBatch(locate.stream(), sequence) != null;
    if (locate.relay() && !stored) {
      PeerFrame relayed =
          new ReplicationFrame.Locate(locate.stream(), sequence, locate.requester(), false);
      links.getLiveSitePeers().forEach(peer -> peer.send(relayed));
    }
    if (locate.requester() != sender.getId()) {
      if (stored) {
        sender.send(
            new ReplicationFrame.Referral(
                locate.stream(), sequence, locate.requester(), context.getSelfId()));
      }
    } else if (stream != null && stream.getReceived() > 0) {
      sender.send(
          new ReplicationFrame.Holding(
              stream.getId(),
              stream.getSequencer(),
              stream.getSite(),
              sequence,
              stored || sequence > stream.getReceived(),
              stream.getReceived(),
              stream.getDurable(),
              stream.getCustodySequence(),
              fetcher.getRoute(stream)));
    }
  }

  void onReferral(Peer sender, ReplicationFrame.Referral referral) {
    long self = context.getSelfId();
    if (referral.requester() != self) {
      Peer requester = links.find(referral.requester());
      if (requester != null) {
        requester.send(referral);
      }
      return;
    }
    Source source = new Source(sender, referral.holder());
    fetcher.applyEvent(referral.stream(), fetch -> fetch.onFound(source, referral.sequence()));
    if (referral.sequence() <= streams.get(referral.stream()).getReceived()
        && context.getLog().findBatch(referral.stream(), referral.sequence()) == null) {
      // A repair needs the holder's own answer, and a link to it.
      Peer holder = links.require(referral.holder());
      if (holder != null) {
        holder.send(
            new ReplicationFrame.Locate(referral.stream(), referral.sequence(), self, false));
      }
    }
  }
}
