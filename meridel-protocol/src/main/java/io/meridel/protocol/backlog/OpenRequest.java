package io.meridel.protocol.backlog;

import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.peer.Lane;
import org.jspecify.annotations.Nullable;

/** A request of this server whose range has not arrived in full. */
final class OpenRequest {
  final long id;
  final StreamState stream;
  final PathSelector.Choice choice;
  final HolderPath path;

  /** The servers that the frames pass. It differs from {@code path} by {@link Concentrators}. */
  final HolderPath route;

  final PathStatistics statistics;

  /**
   * Null if the request is urgent, stays inside the view's site, serves a site peer, or waits at
   * its owner.
   */
  @Nullable LinkWindow window;

  final long epoch;
  private final boolean peerEjected;
  final long firstSequence;
  final long sentAt;
  long lastSequence;

  /** The estimated size of what has not arrived. It is at least 1, so that the path stays busy. */
  long awaitedBytes;

  /** The size of the answers that the end has announced, less those that have arrived. */
  long inTransitBytes;

  /** When the peer last showed that it works on the request. */
  long heardAt;

  /** Whether a connection to the peer has closed since the request, possibly with its answers. */
  boolean connectionLost;

  /** Whether a request of another server has waited for this one. */
  boolean demanded;

  OpenRequest(
      long id,
      StreamState stream,
      PathSelector.Choice choice,
      HolderPath route,
      PathStatistics statistics,
      long firstSequence,
      long now) {
    this.id = id;
    this.stream = stream;
    this.choice = choice;
    this.path = choice.path();
    this.route = route;
    this.window = choice.window();
    this.statistics = statistics;
    this.epoch = route.peer().getEpoch();
    this.peerEjected = isPeerEjected();
    this.firstSequence = firstSequence;
    this.sentAt = now;
    this.heardAt = now;
  }

  /**
   * Returns whether an answer of the peer is crossing the link, and others would wait behind it.
   */
  boolean isLinkBusy() {
    return !route.peer().isLocal() && route.peer().isReceiving(Lane.BACKLOG);
  }

  boolean isConcentrated() {
    return !route.equals(path);
  }

  /** Returns whether the peer has been ejected for being slow since it got this request. */
  boolean hasLostPeerToEjection() {
    return !peerEjected && isPeerEjected();
  }

  private boolean isPeerEjected() {
    return path.peer().getState().ejected() || route.peer().getState().ejected();
  }
}
