package io.meridel.server.peer;

import io.meridel.wire.peer.Lane;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The socket of a connection to another site: its TCP options, and the watch for a stall. Used on
 * the channel's thread. See journal/lossy-links.md.
 */
final class WideAreaSocket {
  private static final byte[] BBR = "bbr".getBytes(StandardCharsets.US_ASCII);
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", 6, 13, BBR.length);

  /** Bytes that wait in a socket cannot take another connection. Backlog needs fewer wake-ups. */
  private static final int MAX_UNSENT_LIVE_BYTES = 32 << 10;

  private static final int MAX_UNSENT_OTHER_BYTES = 256 << 10;

  /** The start of Linux's {@code tcp_info}. Netty's class ends before the times that follow. */
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("RAW_TCP_INFO", 6, 11, 192);

  private static final int ROUND_TRIP_OFFSET = 68;
  private static final int MIN_ROUND_TRIP_OFFSET = 148;
  private static final int BUSY_TIME_OFFSET = 168;
  private static final int RECEIVE_WINDOW_LIMITED_OFFSET = 176;
  private static final int SEND_BUFFER_LIMITED_OFFSET = 184;

  /** The share of its sending time for which a buffer must have stopped a connection. */
  private static final double MIN_BUFFER_LIMITED_SHARE = 0.25;

  /** With an eighth of the round trip, the delay that shows a full path. */
  private static final long MIN_QUEUE_MICROS = 30_000;

  private static final int OUTDATED_ROUND_TRIP_FACTOR = 4;

  /** Backlog can wait for TCP's second and third retransmission. */
  private static final int BACKLOG_TIMEOUT_FACTOR = 7;

  private static final long CHECK_INTERVAL_MICROS = 100_000;

  /** No segment has been acknowledged since {@code silenceStartMicros}. */
  record Stall(long silenceStartMicros, long detectedAtMicros, long timeoutMicros) {}

  private final EpollSocketChannel channel;
  private final boolean carriesData;
  private final boolean carriesBacklog;
  private final LongSupplier clockMicros;
  private final Runnable stallListener;
  private final Runnable progressListener;
  private final StallDetector detector = new StallDetector();
  private final EpollTcpInfo info = new EpollTcpInfo();
  private boolean usesBbr;
  private boolean checkScheduled;
  private long busyMicros;
  private long bufferLimitedMicros;
  private volatile boolean bufferLimited;
  private volatile boolean pathQueued;
  private volatile boolean roundTripOutdated;
  private volatile @Nullable Stall stall;

  /**
   * {@code stallListener} runs repeatedly while the connection is stalled, and {@code
   * progressListener} while it sends backlog that is acknowledged.
   */
  WideAreaSocket(
      EpollSocketChannel channel,
      Lane lane,
      LongSupplier clockMicros,
      Runnable stallListener,
      Runnable progressListener) {
    this.channel = channel;
    this.carriesData = lane != Lane.CONTROL;
    this.carriesBacklog = lane == Lane.BACKLOG;
    this.progressListener = progressListener;
    this.clockMicros = clockMicros;
    this.stallListener = stallListener;
    channel
        .config()
        .setTcpNotSentLowAt(lane == Lane.LIVE ? MAX_UNSENT_LIVE_BYTES : MAX_UNSENT_OTHER_BYTES);
  }

  /**
   * Selects a congestion control that random loss does not slow. Returns false if Linux refuses.
   */
  boolean trySelectBbr() {
    try {
      usesBbr = channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(BBR));
      return usesBbr;
    } catch (ChannelException e) {
      return false;
    }
  }

  /**
   * Returns whether the path is full. A queue shows that. With backlog BBR also fills it, whatever
   * the loss, unless a socket buffer stops it. Further connections would overflow the path's queue,
   * and each would delay its batches with a small share of the rate. Any thread may call it.
   */
  boolean fillsPath() {
    return usesBbr && (pathQueued || (carriesBacklog && !bufferLimited));
  }

  /**
   * Returns whether the round trip of this connection of backlog is several times its lowest. BBR
   * keeps only twice the rate times the lowest in flight, so its estimate of the rate collapses,
   * and then regains a quarter in 8 round trips. Any thread may call it.
   */
  boolean isRoundTripOutdated() {
    return usesBbr && carriesBacklog && roundTripOutdated;
  }

  /** Returns the stall that lasts at this moment, or null. Any thread may call it. */
  @Nullable Stall findStall() {
    Stall detected = stall;
    EpollTcpInfo current = new EpollTcpInfo();
    return detected != null && tryReadInfo(current) && isLasting(detected, current)
        ? detected
        : null;
  }

  /** Returns whether any segment has arrived since {@code timeMicros}. Any thread may call it. */
  boolean hasReceivedSince(long timeMicros) {
    EpollTcpInfo current = new EpollTcpInfo();
    return tryReadInfo(current) && computeAcknowledgedAt(current) > timeMicros;
  }

  void recordWrite() {
    detector.recordWrite(clockMicros.getAsLong());
    if (!checkScheduled) {
      scheduleCheck(StallDetector.MIN_RETRANSMISSION_MARGIN_MICROS);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check of a closed channel does nothing.
  private void scheduleCheck(long delayMicros) {
    checkScheduled = true;
    channel.eventLoop().schedule(this::checkFlow, delayMicros, TimeUnit.MICROSECONDS);
  }

  private void checkFlow() {
    checkScheduled = false;
    if (carriesData && channel.isActive()) {
      updateLimits();
    }
    if (!channel.isActive() || !tryReadInfo(info) || info.unacked() == 0) {
      stall = null;
      detector.clear();
      return;
    }
    Stall detected = stall;
    if (detected == null || !isLasting(detected, info)) {
      long now = clockMicros.getAsLong();
      long silenceStart = detector.findSilenceStart(computeAcknowledgedAt(info));
      long timeout =
          (carriesBacklog ? BACKLOG_TIMEOUT_FACTOR : 1)
              * StallDetector.computeTimeout(info.rtt(), info.rttvar());
      if (now < silenceStart + timeout) {
        stall = null;
        if (carriesBacklog && 1000 * info.lastAckRecv() < CHECK_INTERVAL_MICROS) {
          progressListener.run();
        }
        scheduleCheck(carriesBacklog ? CHECK_INTERVAL_MICROS : silenceStart + timeout - now);
        return;
      }
      stall = new Stall(silenceStart, now, timeout);
    }
    stallListener.run();
    scheduleCheck(CHECK_INTERVAL_MICROS);
  }

  private void updateLimits() {
    ByteBuffer times = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    long newBusyMicros = times.getLong(BUSY_TIME_OFFSET);
    long newLimitedMicros =
        times.getLong(RECEIVE_WINDOW_LIMITED_OFFSET) + times.getLong(SEND_BUFFER_LIMITED_OFFSET);
    long roundTripMicros = times.getInt(ROUND_TRIP_OFFSET);
    long minRoundTripMicros = times.getInt(MIN_ROUND_TRIP_OFFSET);
    pathQueued = roundTripMicros - minRoundTripMicros > MIN_QUEUE_MICROS + minRoundTripMicros / 8;
    bufferLimited =
        newLimitedMicros - bufferLimitedMicros
            > MIN_BUFFER_LIMITED_SHARE * (newBusyMicros - busyMicros);
    roundTripOutdated =
        roundTripMicros
            > OUTDATED_ROUND_TRIP_FACTOR * minRoundTripMicros
                + StallDetector.MIN_RETRANSMISSION_MARGIN_MICROS;
    busyMicros = newBusyMicros;
    bufferLimitedMicros = newLimitedMicros;
  }

  /**
   * The peer's own segments count as acknowledgements too, but only one of new data ends the
   * backoff of the retransmissions.
   */
  private boolean isLasting(Stall detected, EpollTcpInfo current) {
    return current.unacked() > 0
        && (current.retransmits() > 0
            || computeAcknowledgedAt(current) < detected.detectedAtMicros());
  }

  private long computeAcknowledgedAt(EpollTcpInfo current) {
    return clockMicros.getAsLong() - 1000 * current.lastAckRecv();
  }

  /** Returns false if the channel is closed. */
  private boolean tryReadInfo(EpollTcpInfo target) {
    try {
      channel.tcpInfo(target);
      return true;
    } catch (ChannelException e) {
      return false;
    }
  }
}
