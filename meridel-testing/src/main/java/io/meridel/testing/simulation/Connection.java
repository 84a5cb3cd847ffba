package io.meridel.testing.simulation;

import io.meridel.wire.peer.Lane;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection that carries frames from the server that opened it. A cut is silent: data stalls
 * until a retransmission, with exponential backoff, finds the path open or the connection times
 * out. An end learns that the other has closed only from a packet that gets through.
 */
final class Connection {
  private static final long CONNECT_TIMEOUT_MICROS = 200 * EventQueue.MILLISECOND;
  private static final long MIN_RETRANSMIT_MICROS = 200 * EventQueue.MILLISECOND;
  private static final long PARTIAL_FRAME_INTERVAL_MICROS = 10 * EventQueue.MILLISECOND;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final Environment environment;
  private final SimulatedNetwork network;
  private final Transport sender;
  private final SimulatedServer target;
  private final Lane lane;
  private final Link link;

  /** The sender's interface if its rate is limited. Connections then wait for it instead. */
  private final @Nullable Link hostLink;

  private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>();
  private final ArrayDeque<byte[]> framesInFlight = new ArrayDeque<>();
  private @Nullable Transport receiver;
  private long senderEpoch;
  private long receiverEpoch;
  private long queuedBytes;
  private int transmittedOffset;
  private final long roundTripMicros;

  /** When the first segment of the frame that is being transmitted left, and the last reported. */
  private long frameStartMicros;

  private long partialFrameReportedMicros;
  private long lastArrivalMicros;

  /** The frames in flight whose arrival time has passed. */
  private int dueFrameCount;

  private boolean waitingForLink;
  private boolean stalled;
  private boolean senderClosed;
  private boolean receiverClosed;

  Connection(
      Environment environment,
      SimulatedNetwork network,
      Transport sender,
      SimulatedServer target,
      Lane lane,
      boolean sharesSocket) {
    this.lane = lane;
    this.environment = environment;
    this.network = network;
    this.sender = sender;
    this.target = target;
    this.link = network.getLink(sender.getServer(), target);
    this.hostLink = network.findHostLink(sender.getServer());
    // A new socket takes one round trip for TCP and one for the greeting.
    roundTripMicros = sharesSocket ? 0 : drawDelayMicros() + drawDelayMicros();
    environment.schedule(2 * roundTripMicros, this::completeHandshake);
  }

  SimulatedServer getSource() {
    return sender.getServer();
  }

  SimulatedServer getTarget() {
    return target;
  }

  Lane getLane() {
    return lane;
  }

  boolean isSenderClosed() {
    return senderClosed;
  }

  /** Returns whether {@code transport} has accepted this connection and not closed it. */
  boolean isOpenAt(Transport transport) {
    return transport.equals(receiver) && !receiverClosed;
  }

  void send(byte[] frame) {
    if (senderClosed) {
      return;
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      environment.counters().increment("frames dropped from a full queue");
      return;
    }
    queuedFrames.add(frame);
    queuedBytes += frame.length;
    requestLink();
  }

  /**
   * Puts up to {@code maxBytes} of the queued frames on the link. Returns whether there is more.
   */
  boolean transmit(int maxBytes) {
    for (int remainingBytes = maxBytes;
        remainingBytes > 0 && !stalled && !queuedFrames.isEmpty(); ) {
      byte[] frame = queuedFrames.element();
      int length = Math.min(remainingBytes, frame.length - transmittedOffset);
      remainingBytes -= length;
      long departureMicros =
          Math.max(link.reserve(length), hostLink == null ? 0 : hostLink.reserve(length));
      if (transmittedOffset == 0) {
        frameStartMicros = departureMicros;
        partialFrameReportedMicros = departureMicros;
      }
      transmittedOffset += length;
      if (transmittedOffset == frame.length) {
        transmittedOffset = 0;
        queuedBytes -= frame.length;
        framesInFlight.add(queuedFrames.remove());
        scheduleArrival(departureMicros, this::onFrameDue);
      } else if (departureMicros - partialFrameReportedMicros >= PARTIAL_FRAME_INTERVAL_MICROS) {
        partialFrameReportedMicros = departureMicros;
        long ageMicros = departureMicros - frameStartMicros;
        scheduleArrival(departureMicros, () -> deliverPartialFrame(ageMicros));
      }
    }
    waitingForLink = !stalled && !queuedFrames.isEmpty();
    return waitingForLink;
  }

  /** Closes the end of {@code transport}, and with {@code notify} sends the other end a packet. */
  void close(Transport transport, boolean notify) {
    if (transport.equals(sender)) {
      closeSender(false);
      scheduleArrival(
          environment.getNowMicros(),
          () -> {
            if (notify && !stalled && network.canReach(getSource(), target)) {
              closeReceiver(true);
            }
          });
    } else {
      closeReceiver(false);
      if (notify) {
        sendReset();
      }
    }
  }

  /** Closes the end of {@code local} if {@code remote} has restarted or disconnected since. */
  void closeIfAbandoned(Transport local, Transport remote) {
    if (receiver == null) {
      return;
    }
    long epoch = remote.getEpoch(local.getServer());
    if (local.equals(sender)) {
      if (!remote.equals(receiver) || epoch != receiverEpoch) {
        closeSender(true);
      }
    } else if (!remote.equals(sender) || epoch != senderEpoch) {
      closeReceiver(true);
    }
  }

  /** Drops all data in flight and tells both ends, as a middlebox does. */
  void reset() {
    if (receiver == null) {
      failHandshake();
    }
    closeSender(true);
    closeReceiver(true);
  }

  private void completeHandshake() {
    if (senderClosed) {
      return;
    }
    if (!network.canReach(getSource(), target) || !network.canReach(target, getSource())) {
      environment.schedule(CONNECT_TIMEOUT_MICROS, this::failHandshake);
      return;
    }
    ServerProcess process = target.getProcess();
    if (process == null) {
      failHandshake();
      return;
    }
    Transport acceptor = process.getTransport();
    acceptor.closeAbandonedConnections(sender);
    sender.closeAbandonedConnections(acceptor);
    receiver = acceptor;
    senderEpoch = sender.getEpoch(target);
    receiverEpoch = acceptor.getEpoch(getSource());
    receiver.addConnection(getSource(), this);
    environment.counters().increment("connections");
    if (roundTripMicros > 0) {
      sender.onHandshake(target, lane, roundTripMicros);
      receiver.onHandshake(getSource(), lane, roundTripMicros);
    }
    requestLink();
  }

  /** The real transport reports a failed attempt only if it discards frames of a data lane. */
  private void failHandshake() {
    closeSender(lane != Lane.CONTROL && !queuedFrames.isEmpty());
  }

  private void requestLink() {
    if (receiver != null && !waitingForLink && !stalled && !queuedFrames.isEmpty()) {
      waitingForLink = true;
      Objects.requireNonNullElse(hostLink, link).enqueue(this);
    }
  }

  private void scheduleArrival(long departureMicros, Runnable action) {
    lastArrivalMicros = Math.max(lastArrivalMicros, departureMicros + drawDelayMicros());
    environment.schedule(lastArrivalMicros - environment.getNowMicros(), action);
  }

  private void onFrameDue() {
    dueFrameCount++;
    if (stalled) {
      return;
    }
    if (network.canCarryData(getSource(), target)) {
      deliverDueFrames();
    } else {
      stalled = true;
      scheduleRetransmission(MIN_RETRANSMIT_MICROS + 2 * drawDelayMicros(), 0);
    }
  }

  private void scheduleRetransmission(long timeoutMicros, long stalledMicros) {
    environment.schedule(
        timeoutMicros,
        () -> {
          if (network.canCarryData(getSource(), target) && !senderClosed) {
            environment.counters().increment("stalls resumed");
            stalled = false;
            deliverDueFrames();
            requestLink();
          } else if (senderClosed || stalledMicros >= network.getStallTimeoutMicros()) {
            environment.counters().increment("stalls lost");
            closeSender(true);
          } else {
            scheduleRetransmission(2 * timeoutMicros, stalledMicros + timeoutMicros);
          }
        });
  }

  private void deliverDueFrames() {
    for (; dueFrameCount > 0; dueFrameCount--) {
      byte[] frame = framesInFlight.remove();
      if (receiver != null && !receiverClosed) {
        receiver.receive(sender, lane, frame);
      }
    }
    if (receiverClosed) {
      sendReset();
    }
  }

  private void deliverPartialFrame(long ageMicros) {
    if (!stalled
        && receiver != null
        && !receiverClosed
        && network.canCarryData(getSource(), target)) {
      receiver.receivePartialFrame(getSource(), lane, ageMicros);
    }
  }

  private void sendReset() {
    environment.schedule(
        drawDelayMicros(),
        () -> {
          if (network.canReach(target, getSource())) {
            closeSender(true);
          }
        });
  }

  private void closeSender(boolean report) {
    if (!senderClosed) {
      senderClosed = true;
      queuedFrames.clear();
      sender.removeConnection(target, this, report);
    }
  }

  private void closeReceiver(boolean report) {
    if (receiver != null && !receiverClosed) {
      receiverClosed = true;
      receiver.removeConnection(getSource(), this, report);
    }
  }

  private long drawDelayMicros() {
    long jitterMicros = getSource().getJitterMicros() + target.getJitterMicros();
    return link.drawDelayMicros()
        + network.getPathDelayMicros(getSource(), target)
        + (jitterMicros == 0 ? 0 : environment.drawBetween(0, jitterMicros));
  }
}
