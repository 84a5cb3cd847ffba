package io.meridel.server.peer;

import io.meridel.wire.peer.Lane;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The socket of a connection to another site: its TCP options, and the watch for a dead flow. Used
 * on the channel's thread. See journal/lossy-links.md.
 */
final class WideAreaSocket {
  private static final byte[] BBR = "bbr".getBytes(StandardCharsets.US_ASCII);
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", 6, 13, BBR.length);

  /** Shorter than the idle timeout of NATs and firewalls. */
  private static final int KEEPALIVE_SECONDS = 10;

  /** Bytes that wait in a socket cannot take another connection. Backlog needs fewer wake-ups. */
  private static final int MAX_UNSENT_LIVE_BYTES = 32 << 10;

  private static final int MAX_UNSENT_OTHER_BYTES = 256 << 10;

  private final EpollSocketChannel channel;
  private final LongConsumer deadFlowListener;
  private final DeadFlowDetector detector = new DeadFlowDetector();
  private final EpollTcpInfo info = new EpollTcpInfo();
  private boolean checkScheduled;
  private volatile long acknowledgedAtMillis = Long.MIN_VALUE;

  /** {@code deadFlowListener} gets the time at which the acknowledgements stopped. */
  WideAreaSocket(EpollSocketChannel channel, Lane lane, LongConsumer deadFlowListener) {
    this.channel = channel;
    this.deadFlowListener = deadFlowListener;
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    channel
        .config()
        .setTcpNotSentLowAt(lane == Lane.LIVE ? MAX_UNSENT_LIVE_BYTES : MAX_UNSENT_OTHER_BYTES);
  }

  /**
   * Selects a congestion control that random loss does not slow. Returns false if Linux refuses.
   */
  boolean trySelectBbr() {
    try {
      return channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(BBR));
    } catch (ChannelException e) {
      return false;
    }
  }

  /** Returns the time of the last acknowledgement that a check has seen. Any thread may call it. */
  long getAcknowledgedAtMillis() {
    return acknowledgedAtMillis;
  }

  void recordWrite() {
    detector.recordWrite(getNowMillis());
    if (!checkScheduled) {
      scheduleCheck(DeadFlowDetector.MIN_RETRANSMISSION_MARGIN_MILLIS);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check of a closed channel does nothing.
  private void scheduleCheck(long delayMillis) {
    checkScheduled = true;
    channel.eventLoop().schedule(this::checkFlow, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void checkFlow() {
    checkScheduled = false;
    if (!channel.isActive()) {
      return;
    }
    long now = getNowMillis();
    channel.tcpInfo(info);
    acknowledgedAtMillis = now - info.lastAckRecv();
    if (info.unacked() == 0) {
      detector.clear();
      return;
    }
    long silenceStart = detector.findSilenceStart(acknowledgedAtMillis);
    long deadline = detector.computeDeadline(silenceStart, info.rtt() / 1000, info.rttvar() / 1000);
    if (now < deadline) {
      scheduleCheck(deadline - now);
    } else {
      deadFlowListener.accept(silenceStart);
    }
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
