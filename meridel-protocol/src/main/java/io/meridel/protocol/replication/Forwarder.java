package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Passes a request to another server, and its batches back, without logging them. So a server can
 * relay the newest batches of a stream in which it is behind, and lend its wide-area link to its
 * site's gateway. The requester's credit bounds what is queued here.
 */
final class Forwarder {
  private record Key(long stream, long requestId) {}

  private static final class Tunnel {
    final Peer child;
    final Peer upstream;
    long usedAt;

    Tunnel(Peer child, Peer upstream, long now) {
      this.child = child;
      this.upstream = upstream;
      this.usedAt = now;
    }
  }

  private final Context context;
  private final Links links;
  private final Map<Key, Tunnel> tunnels = new LinkedHashMap<>();
  private final TimerQueue<Key> timers = new TimerQueue<>();

  Forwarder(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  void open(Peer child, ReplicationFrame.Fetch fetch) {
    Peer upstream = links.find(fetch.upstream());
    if (upstream == null || upstream.equals(child) || !upstream.isResponsive()) {
      child.send(new ReplicationFrame.SessionEnded(fetch.stream(), fetch.requestId(), 0));
      return;
    }
    Key key = new Key(fetch.stream(), fetch.requestId());
    tunnels.put(key, new Tunnel(child, upstream, context.getNow()));
    timers.schedule(key, context.getNow());
    upstream.send(
        new ReplicationFrame.Fetch(
            fetch.stream(),
            fetch.requestId(),
            fetch.firstSequence(),
            fetch.windowBytes(),
            child.getId(),
            Ids.NONE));
  }

  /** Passes on a frame of a forwarded request. Returns false for any other frame. */
  boolean forward(Peer sender, ReplicationFrame frame) {
    if (tunnels.isEmpty() || !(frame instanceof ReplicationFrame.RequestFrame part)) {
      return false;
    }
    Key key = new Key(part.stream(), part.requestId());
    Tunnel tunnel = tunnels.get(key);
    if (tunnel == null || !(sender.equals(tunnel.child) || sender.equals(tunnel.upstream))) {
      return false;
    }
    // Neither end may take the other's copy for one at this server.
    switch (frame) {
      case ReplicationFrame.Transfer transfer -> tunnel.child.send(Lane.LIVE, transfer);
      case ReplicationFrame.Offer offer ->
          tunnel.child.send(
              new ReplicationFrame.Offer(
                  offer.stream(),
                  offer.requestId(),
                  offer.received(),
                  0,
                  offer.acknowledged(),
                  offer.route()));
      case ReplicationFrame.Credit credit -> {
        tunnel.usedAt = context.getNow();
        tunnel.upstream.send(
            new ReplicationFrame.Credit(
                credit.stream(),
                credit.requestId(),
                credit.durable(),
                0,
                credit.windowBytes(),
                true));
      }
      case ReplicationFrame.SessionEnded ended when ended.missingSequence() > 0 ->
          tunnel.child.send(ended);
      case ReplicationFrame.Resend resend -> tunnel.upstream.send(resend);
      default -> {
        tunnels.remove(key);
        (sender.equals(tunnel.child) ? tunnel.upstream : tunnel.child).send(frame);
      }
    }
    return true;
  }

  /** Ends the requests whose frames from or to {@code upstream} may be lost. */
  void closeAll(Peer upstream) {
    for (Key key : List.copyOf(tunnels.keySet())) {
      if (Objects.requireNonNull(tunnels.get(key)).upstream.equals(upstream)) {
        close(key);
      }
    }
  }

  void tick() {
    for (Key key : timers.pollDue(context.getNow())) {
      Tunnel tunnel = tunnels.get(key);
      if (tunnel == null) {
        continue;
      }
      if (tunnel.upstream.isResponsive()
          && tunnel.child.isUsable()
          && context.getAge(tunnel.usedAt) < ReplicationSession.CREDIT_TIMEOUT_MICROS) {
        tunnel.child.requireFastPings();
        tunnel.upstream.requireFastPings();
        timers.schedule(key, context.getNow() + 2 * Links.TICK_INTERVAL);
      } else {
        close(key);
      }
    }
  }

  private void close(Key key) {
    Tunnel tunnel = Objects.requireNonNull(tunnels.remove(key));
    tunnel.child.send(new ReplicationFrame.SessionEnded(key.stream(), key.requestId(), 0));
    tunnel.upstream.send(new ReplicationFrame.Cancel(key.stream(), key.requestId()));
  }
}
