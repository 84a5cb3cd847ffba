package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Network;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ServerState;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/** The link to one other server, with its failure detector. */
public final class Peer {
  static final long ACTIVE_PING_INTERVAL_MICROS = 100 * MILLISECOND;
  private static final long WIDE_AREA_FEED_PING_INTERVAL_MICROS = 40 * MILLISECOND;
  public static final long MIN_FAILURE_TIMEOUT_MICROS = 400 * MILLISECOND;
  private static final long LONG_ROUND_TRIP_MICROS = 150 * MILLISECOND;
  private static final long LEASE_MICROS = 5 * SECOND / 2;
  private static final long RECONNECT_INTERVAL_MICROS = 5 * SECOND;

  private final Context context;
  private final Network network;
  private final ServerInfo info;
  private final Consumer<Peer> reconnectListener;
  private final long id;
  private final boolean local;
  private long incarnation;
  private ServerState state = ServerState.UNKNOWN;
  private boolean live;
  private boolean heardByPeer;
  private boolean listedByPeer;
  private long epoch;
  private long frameReceivedAt;
  private long replyDeadline = Long.MAX_VALUE;
  private long pingReceivedAt;
  private long peerSentMicros;
  private long ownQueueDelayMicros;
  private long peerQueueDelayMicros;
  private long peerPingInterval = 100 * MILLISECOND;
  private long pingSentAt;
  private long announcedInterval;
  private long requiredUntil;
  private long requiredByPeerUntil;
  private long fastUntil;
  private final FlapDamping damping = new FlapDamping();
  private long steadyAt;
  private long liveSince;
  private long groupSince;
  private long batchReceivedAt;
  private long reconnectAt;

  private final PathDelays delays = new PathDelays();
  private final PathTimeouts timeouts = new PathTimeouts();
  private long connectedAt;
  private long fencedAt;

  /** For each lane, until when a frame is presumed to be still arriving. */
  private final Map<Lane, Long> receivingUntil = new EnumMap<>(Lane.class);

  /** {@code reconnectListener} gets this peer when a live link's connections are replaced. */
  Peer(Context context, Network network, ServerInfo info, Consumer<Peer> reconnectListener) {
    this.reconnectListener = reconnectListener;
    this.context = context;
    this.network = network;
    this.info = info;
    this.id = info.computeId();
    this.local = info.site().equals(context.getSelf().site());
    this.reconnectAt = context.getNow() + LEASE_MICROS;
  }

  public long getId() {
    return id;
  }

  public ServerInfo getInfo() {
    return info;
  }

  /** Returns whether the peer is in this server's site. */
  public boolean isLocal() {
    return local;
  }

  public ServerState getState() {
    return state;
  }

  public boolean isLeader() {
    return state.leader() == id;
  }

  /** Returns false while the peer has not delivered the addition of this server. */
  public boolean isListingSelf() {
    return listedByPeer;
  }

  /** Returns whether pings pass in both directions. */
  public boolean isLive() {
    return live;
  }

  /** Returns whether the link is live and has served the delay that its recent failures earned. */
  public boolean isPastHoldDown() {
    return live && context.getNow() >= steadyAt;
  }

  /**
   * Returns whether the link is live and shows no early sign of failure: two missed pings, or
   * silence after a lost connection.
   */
  public boolean isResponsive() {
    return live
        && context.getNow() < replyDeadline
        && getSilenceDuration() < 2 * peerPingInterval + 30 * MILLISECOND + getPathAllowance();
  }

  /** Returns whether one ping is overdue, which by itself happens on healthy links too. */
  public boolean hasMissedPing() {
    return getSilenceDuration() > peerPingInterval + Links.TICK_INTERVAL / 2 + getPathAllowance();
  }

  /**
   * Returns what each timeout that waits for this peer adds to its constant. It is 0 inside a site
   * and on a fast link.
   */
  public long getPathAllowance() {
    return timeouts.computeAllowance();
  }

  /** Adds the recent delays of TCP's loss recovery, for a timeout that would repeat a transfer. */
  public long getTransferAllowance() {
    long silenceMicros = timeouts.findLongestSilence(context.getNow());
    return getPathAllowance() + 2 * Math.max(0, silenceMicros - ACTIVE_PING_INTERVAL_MICROS);
  }

  /**
   * Returns whether a frame of {@code lane} is arriving. That and the frames behind it are not
   * lost, however long they take.
   */
  public boolean isReceiving(Lane lane) {
    return context.getNow() < receivingUntil.getOrDefault(lane, 0L);
  }

  /** A frame that has been arriving for {@code ageMicros} may pause for as long again. */
  public void onPartialFrame(Lane lane, long ageMicros) {
    recordArrival();
    long pauseMicros = Math.min(ageMicros, SECOND + getPathAllowance());
    receivingUntil.merge(lane, context.getNow() + pauseMicros, Math::max);
  }

  public long getSilenceDuration() {
    return context.getAge(frameReceivedAt);
  }

  /** Returns whether the link is live, or is new and has carried a frame just now. */
  public boolean isUsable() {
    return live
        || (getSilenceDuration() < SECOND + getPathAllowance()
            && context.getAge(damping.getFailedAt()) > LEASE_MICROS);
  }

  public long getPingReceivedAt() {
    return pingReceivedAt;
  }

  /** Returns when the peer sent its latest ping, on the peer's clock. */
  public long getPingTimestamp() {
    return peerSentMicros;
  }

  /** Makes {@link #isFenced} true for all frames that the peer has sent so far. */
  public void fence() {
    fencedAt = context.getNow();
    schedulePing();
  }

  /**
   * Returns whether a frame that echoes this server's ping of {@code echoMicros} may precede a
   * {@link #fence} or a failure of the link. A connection can outlast both, and deliver it late.
   */
  public boolean isFenced(long echoMicros) {
    return echoMicros <= Math.max(fencedAt, damping.getFailedAt());
  }

  public long getLiveSince() {
    return liveSince;
  }

  /** Returns when a live batch last came from the peer. */
  public long getBatchReceivedAt() {
    return batchReceivedAt;
  }

  public void recordBatch() {
    batchReceivedAt = context.getNow();
  }

  /** Returns when the peer joined its current membership group. */
  public long getGroupSince() {
    return groupSince;
  }

  /** Returns a number that changes when the link fails or the peer restarts. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the id of the peer's start. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns the lower of the last two round trip times. */
  public long getRoundTrip() {
    return delays.getRoundTrip();
  }

  /** Returns whether TCP takes seconds to adapt its rate on this link. */
  public boolean isLongPath() {
    return getMinRoundTrip() > LONG_ROUND_TRIP_MICROS;
  }

  /** Returns the round trip without queues. */
  public long getMinRoundTrip() {
    return delays.getMinRoundTrip();
  }

  /**
   * Returns the time that frames from the peer spend in the network's queues, without that in the
   * two servers' task queues.
   */
  public long getQueueingDelay() {
    return Math.max(0, getTotalQueueingDelay() - ownQueueDelayMicros - peerQueueDelayMicros);
  }

  /** Like {@link #getQueueingDelay}, with the time in the two task queues. */
  public long getTotalQueueingDelay() {
    return delays.getQueueingDelay();
  }

  void recordFullRate() {
    delays.recordFullRate(context.getNow());
  }

  public void send(PeerFrame frame) {
    network.send(info, Lane.CONTROL, frame);
  }

  public void send(Lane lane, PeerFrame frame) {
    network.send(info, lane, frame);
  }

  /** Keeps the link open for the length of a lease. */
  public void require() {
    requiredUntil = context.getNow() + LEASE_MICROS;
  }

  /**
   * Also pings faster, for a link that carries a stream, whose failure or queue must show quickly.
   */
  public void requireFastPings() {
    require();
    fastUntil = requiredUntil;
  }

  /** Replaces the connections, rather than leaving them to TCP's retransmission backoff. */
  public void reconnect() {
    network.reconnect(info, timeouts.getRoundTrip());
    reconnectAt = context.getNow() + RECONNECT_INTERVAL_MICROS;
    if (live) {
      reconnectListener.accept(this);
    }
  }

  /** A running peer sees the loss too and pings at once, if necessary over a new connection. */
  public void onConnectionLost() {
    schedulePing();
    replyDeadline =
        Math.min(replyDeadline, context.getNow() + 3 * (getRoundTrip() + Links.TICK_INTERVAL));
  }

  /** A new connection gets the time to exchange pings, also if only the peer needs the link. */
  void onConnected(long roundTripMicros) {
    connectedAt = context.getNow();
    if (!live) {
      timeouts.reset(roundTripMicros);
    }
    reconnectAt = connectedAt + LEASE_MICROS;
    schedulePing();
  }

  /** Notes a frame. Returns false if it is from a second process that claims this peer's name. */
  boolean acceptFrame(long senderIncarnation) {
    if (senderIncarnation != incarnation) {
      if (isResponsive()) {
        return false;
      }
      fail();
      incarnation = senderIncarnation;
      delays.resetInbound();
      state = ServerState.UNKNOWN;
      pingReceivedAt = 0;
    }
    recordArrival();
    return true;
  }

  /** Notes a sign that the peer is running and reachable. */
  public void recordArrival() {
    frameReceivedAt = context.getNow();
    replyDeadline = Long.MAX_VALUE;
  }

  void onPing(LinkFrame.Ping ping, ServerState newState) {
    long now = context.getNow();
    if (!isHeartbeatCurrent() && !local && context.getSelfId() < id) {
      openDataConnections();
    }
    if (!isHeartbeatCurrent() || (ping.hearing() && !heardByPeer)) {
      pingSentAt = 0;
      reconnectAt = now + SECOND;
    }
    if (!local && pingReceivedAt > connectedAt) {
      // A pause of the peer's process is in its timestamps too, and so does not count.
      timeouts.recordSilence(
          now
              - pingReceivedAt
              - (ping.sentMicros() - peerSentMicros)
              - context.getLoad().getRecentQueueDelayMicros(),
          now);
    }
    pingReceivedAt = now;
    peerSentMicros = ping.sentMicros();
    ownQueueDelayMicros = context.getLoad().getQueueDelayMicros();
    peerQueueDelayMicros = ping.queueDelayMillis() * MILLISECOND;
    peerPingInterval = ping.intervalMillis() * MILLISECOND;
    heardByPeer = ping.hearing();
    listedByPeer = ping.listed();
    groupSince = newState.group() == state.group() ? groupSince : now;
    state = newState;
    if (ping.required()) {
      requiredByPeerUntil = now + computeLease();
    }
    // The first pings of a connection may have waited for its handshake.
    if (ping.hearing()
        && ping.echoMicros() > connectedAt + 2 * peerPingInterval
        && ping.echoMicros() <= now) {
      timeouts.recordRoundTrip(now - ping.echoMicros());
    }
    // A ping from before the link was live may have waited for the connection's handshake.
    if (live && ping.hearing() && ping.echoMicros() > liveSince && ping.echoMicros() <= now) {
      delays.recordPing(now - ping.echoMicros(), now - ping.sentMicros(), now);
    }
    // A connection that resumes delivers the pings from before the failure first.
    if (heardByPeer && !live && ping.echoMicros() > damping.getFailedAt()) {
      live = true;
      liveSince = now;
      if (context.getAge(damping.getFailedAt()) > LEASE_MICROS) {
        delays.reset(timeouts.getRoundTrip(), now);
      }

      steadyAt = now + damping.computeHoldDownMicros(now);
    }
  }

  /** A handshake when a stream is requested would add two wide-area round trips to its delay. */
  private void openDataConnections() {
    for (int key = 0; key < Network.MAX_CONNECTIONS_PER_LANE; key++) {
      send(Lane.LIVE, new LinkFrame.Preconnect(key));
      send(Lane.BACKLOG, new LinkFrame.Preconnect(key));
    }
  }

  /** Detects failure and sends a due ping. Returns false once neither side needs the link. */
  boolean tick(long pingInterval, ServerState ownState, boolean listed) {
    long now = context.getNow();
    if (now > Math.max(requiredUntil, requiredByPeerUntil)
        && context.getAge(Math.max(frameReceivedAt, connectedAt)) > computeLease()) {
      fail();
      network.disconnect(info);
      return false;
    }
    if (live && !(isHeartbeatCurrent() && heardByPeer)) {
      fail();
    }
    if (!live && now >= reconnectAt + getPathAllowance()) {
      reconnect();
    }
    long feedInterval = local ? ACTIVE_PING_INTERVAL_MICROS : WIDE_AREA_FEED_PING_INTERVAL_MICROS;
    // No timeout of a long path needs frequent pings, and they would exceed TCP's smallest window.
    long pathInterval = local ? 0 : Math.min(getPathAllowance() / 12, SECOND / 2);
    long interval = Math.max(pathInterval, now < fastUntil ? feedInterval : pingInterval);
    // The peer expects the next ping at the interval that the previous one announced.
    if (now <= Math.max(requiredUntil, requiredByPeerUntil)
        && context.getAge(pingSentAt)
            >= Math.min(interval, announcedInterval) - Links.TICK_INTERVAL / 2) {
      pingSentAt = now;
      announcedInterval = interval;
      long echo = isHeartbeatCurrent() ? peerSentMicros + context.getAge(pingReceivedAt) : 0;
      send(
          new LinkFrame.Ping(
              now,
              echo,
              (int) (interval / MILLISECOND),
              (int) (ownQueueDelayMicros / MILLISECOND),
              now < requiredUntil,
              isHeartbeatCurrent(),
              listed,
              ownState));
    }
    return true;
  }

  void schedulePing() {
    pingSentAt = 0;
  }

  /** Does not count {@code duration}, for which this process was paused, as the peer's silence. */
  void discountPause(long duration) {
    if (live) {
      pingReceivedAt = Math.min(context.getNow(), pingReceivedAt + duration);
      frameReceivedAt = Math.min(context.getNow(), frameReceivedAt + duration);
    }
  }

  /**
   * Any frame is a heartbeat on a live link. Pings must still arrive within a lease, since only
   * they prove the control connection and the opposite direction.
   */
  private boolean isHeartbeatCurrent() {
    long marginMicros =
        Math.max(
            Math.max(
                MIN_FAILURE_TIMEOUT_MICROS - peerPingInterval,
                peerPingInterval + 2 * ACTIVE_PING_INTERVAL_MICROS),
            2 * timeouts.findLongestSilence(context.getNow()));
    return context.getAge(live ? frameReceivedAt : pingReceivedAt)
            < peerPingInterval + marginMicros + getPathAllowance()
        && context.getAge(pingReceivedAt) < computeLease();
  }

  private long computeLease() {
    return LEASE_MICROS + 2 * getTransferAllowance();
  }

  private void fail() {
    epoch++;
    if (live) {
      live = false;
      heardByPeer = false;
      damping.recordFailure(context.getNow());
      reconnectAt = context.getNow() + MIN_FAILURE_TIMEOUT_MICROS;
      context.logDebug("link to " + info.name() + " failed");
    }
  }
}
