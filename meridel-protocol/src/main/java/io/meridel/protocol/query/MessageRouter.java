package io.meridel.protocol.query;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.RoutedFrame;
import io.meridel.wire.peer.RoutedFrame.Endpoint;
import io.meridel.wire.peer.RoutedMessage;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to any connected server: over a direct link, through the link to its site, or
 * through the leaders. A message that has no route is lost.
 */
public final class MessageRouter {
  /** Ends the loops that differing topologies can cause. */
  private static final int MAX_HOP_COUNT = 32;

  private final Context context;
  private final Links links;
  private final Function<Endpoint, @Nullable Peer> leaderRoutes;
  private final BiConsumer<Endpoint, RoutedMessage> receiver;
  private final Endpoint self;

  /**
   * @param leaderRoutes returns the next leader on the path to an endpoint
   * @param receiver gets the origin and the content of each message for this server
   */
  public MessageRouter(
      Context context,
      Links links,
      Function<Endpoint, @Nullable Peer> leaderRoutes,
      BiConsumer<Endpoint, RoutedMessage> receiver) {
    this.context = context;
    this.links = links;
    this.leaderRoutes = leaderRoutes;
    this.receiver = receiver;
    this.self = new Endpoint(context.getSelfId(), context.getSelf().site());
  }

  /** A message to this server is received before the call returns. */
  public void send(Endpoint target, RoutedMessage message) {
    route(new RoutedFrame(self, target, 0, message));
  }

  public void sendToServer(long server, RoutedMessage message) {
    ServerInfo info = links.getRoster().find(server);
    send(new Endpoint(server, info == null ? self.site() : info.site()), message);
  }

  public void sendToSite(String site, RoutedMessage message) {
    send(new Endpoint(Ids.NONE, site), message);
  }

  public void onFrame(RoutedFrame frame) {
    route(new RoutedFrame(frame.origin(), frame.target(), frame.hopCount() + 1, frame.message()));
  }

  private void route(RoutedFrame frame) {
    Endpoint target = frame.target();
    if (target.server() == Ids.NONE
        ? target.site().equals(self.site())
        : target.server() == context.getSelfId()) {
      receiver.accept(frame.origin(), frame.message());
      return;
    }
    Peer nextHop = findNextHop(frame);
    if (nextHop != null && frame.hopCount() < MAX_HOP_COUNT) {
      nextHop.send(frame);
    }
  }

  /** Only the origin uses a site link, whose other end may be cut off from the target. */
  private @Nullable Peer findNextHop(RoutedFrame frame) {
    Peer direct = links.find(frame.target().server());
    if (direct != null && direct.isLive()) {
      return direct;
    }
    Peer siteLink = frame.hopCount() == 0 ? selectSiteLink(frame.target().site()) : null;
    return siteLink != null ? siteLink : leaderRoutes.apply(frame.target());
  }

  /** The site link keeps its peer for some time after that one's crash. */
  private @Nullable Peer selectSiteLink(String site) {
    Peer siteLink = links.findSiteLink(site);
    return siteLink == null || siteLink.isResponsive()
        ? siteLink
        : links.getLivePeers().stream()
            .filter(peer -> peer.isResponsive() && peer.getInfo().site().equals(site))
            .findFirst()
            .orElse(siteLink);
  }
}
