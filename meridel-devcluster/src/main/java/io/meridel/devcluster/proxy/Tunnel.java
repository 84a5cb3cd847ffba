package io.meridel.devcluster.proxy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/**
 * One proxied connection: the socket from the source server, the socket to the destination server
 * and a {@link Pipe} for each direction. All of it runs on the event loop of the accepted socket.
 */
final class Tunnel {
  private final FaultProxy proxy;
  private final String source;
  private final String destination;
  private final Channel sourceChannel;
  private final Pipe forward;
  private final Pipe reverse;
  private boolean hasConnected;
  private int openSideCount = 1;

  Tunnel(FaultProxy proxy, Channel sourceChannel, String source, String destination) {
    this.proxy = proxy;
    this.source = source;
    this.destination = destination;
    this.sourceChannel = sourceChannel;
    forward = createPipe(source, destination);
    reverse = createPipe(destination, source);
  }

  void start() {
    sourceChannel.pipeline().addLast(forward);
    reverse.setReceiver(sourceChannel);
    connectUnlessCut();
  }

  void applyFaults(NetworkFaults faults) {
    forward.setFaults(faults.getPathFaults(source, destination));
    reverse.setFaults(faults.getPathFaults(destination, source));
    connectUnlessCut();
  }

  void advancePipes() {
    forward.advance();
    reverse.advance();
  }

  /** Handles the end of the socket that {@code pipe} reads from. */
  void handleSenderClosed(Pipe pipe) {
    (pipe.equals(forward) ? reverse : forward).discardStream();
    // The last open side has no receiver left. That includes a source that gave up during a cut,
    // of whose connection attempt the destination never learns.
    if (--openSideCount == 0) {
      pipe.discardStream();
      proxy.removeTunnel(this, sourceChannel.eventLoop());
    } else {
      pipe.endStream();
    }
  }

  private void connectUnlessCut() {
    if (hasConnected || forward.isCut()) {
      return;
    }
    hasConnected = true;
    openSideCount++;
    forward.delayForHandshake();
    ChannelFuture connection = proxy.connect(destination, sourceChannel.eventLoop(), reverse);
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            forward.setReceiver(connection.channel());
          } else {
            handleSenderClosed(reverse);
          }
        });
  }

  private Pipe createPipe(String sender, String receiver) {
    return new Pipe(
        this,
        sourceChannel.eventLoop(),
        proxy.getBottleneck(sender, receiver),
        proxy.getFaults().getPathFaults(sender, receiver));
  }
}
