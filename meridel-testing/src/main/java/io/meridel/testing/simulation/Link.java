package io.meridel.testing.simulation;

import java.util.ArrayDeque;

/**
 * One direction between two sites, the network inside one, or a host's interface. Connections with
 * data take turns to put a segment into a bounded FIFO buffer, which gives TCP's fair shares and
 * its queueing delay.
 */
final class Link {
  static final long UNLIMITED = Long.MAX_VALUE;
  private static final long BUFFER_MICROS = 50 * EventQueue.MILLISECOND;
  private static final int SEGMENT_BYTES = 4096;

  private final Environment environment;
  private final ArrayDeque<Connection> waitingConnections = new ArrayDeque<>();
  private long delayMicros;
  private long jitterMicros;
  private long bytesPerSecond = UNLIMITED;
  private double busyUntilMicros;
  private boolean transmitScheduled;
  private long transmittedBytes;

  Link(Environment environment) {
    this.environment = environment;
  }

  void configure(long roundTripMicros, long jitterMicros, long bytesPerSecond) {
    this.delayMicros = roundTripMicros / 2;
    this.jitterMicros = jitterMicros;
    this.bytesPerSecond = bytesPerSecond;
  }

  void setCapacity(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  long drawDelayMicros() {
    return delayMicros + environment.drawBetween(0, jitterMicros);
  }

  long getTransmittedBytes() {
    return transmittedBytes;
  }

  /** Calls {@link Connection#transmit} until the connection has nothing more to send. */
  void enqueue(Connection connection) {
    waitingConnections.add(connection);
    if (!transmitScheduled) {
      transmitSegments();
    }
  }

  /** Occupies the link with {@code length} bytes and returns the time at which they have left. */
  long reserve(int length) {
    transmittedBytes += length;
    busyUntilMicros = Math.max(busyUntilMicros, (double) environment.getNowMicros());
    if (bytesPerSecond != UNLIMITED) {
      busyUntilMicros += 1e6 * length / bytesPerSecond;
    }
    return (long) busyUntilMicros;
  }

  private void transmitSegments() {
    transmitScheduled = false;
    while (!waitingConnections.isEmpty()) {
      long excessMicros = (long) busyUntilMicros - environment.getNowMicros() - BUFFER_MICROS;
      if (excessMicros > 0) {
        transmitScheduled = true;
        environment.schedule(excessMicros, this::transmitSegments);
        return;
      }
      Connection connection = waitingConnections.remove();
      if (connection.transmit(bytesPerSecond == UNLIMITED ? Integer.MAX_VALUE : SEGMENT_BYTES)) {
        waitingConnections.add(connection);
      }
    }
  }
}
