package io.meridel.benchmarks.http;

import io.meridel.client.MeridelClient;
import io.meridel.command.Polling;
import io.meridel.devcluster.ServerListing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Event streams at one server. Each has its own subject, and checks that none of its messages is
 * missing, repeated or out of order.
 */
final class StreamLoad implements AutoCloseable {
  private static final String PAYLOAD_FIELD = "\"payload\":\"";
  private static final int UNMATCHED_BYTES = 2048;

  private final ServerListing server;
  private final List<HttpSocket> sockets = new ArrayList<>();
  private final int streamCount;
  private final Recorder latencyMicros = new Recorder(3);
  private final LongAdder inOrderCount = new LongAdder();
  private long publishedCount;

  /** {@code missingCount} also counts the messages that came out of order. */
  record Result(int stalledStreams, double p50Ms, double p99Ms, double maxMs, long missingCount) {}

  StreamLoad(ServerListing server, int streamCount, boolean withViews) throws IOException {
    this.server = server;
    this.streamCount = streamCount;
    for (int index = 0; index < streamCount; index++) {
      HttpSocket socket = openStream("from=latest&views=" + withViews + "&subject=trains/" + index);
      while (!socket.readLine().startsWith("id: ")) {
        // The first id is the stream's start.
      }
      Thread.startVirtualThread(() -> readEvents(socket));
    }
  }

  /**
   * Publishes {@code rate} messages a second to the streams, and as many of 2 KiB that only the
   * {@code stalledCount} further streams match, which are never read.
   */
  Result measure(MeridelClient publisher, int rate, Duration duration, int stalledCount)
      throws IOException {
    for (int index = 0; index < stalledCount; index++) {
      openStream("from=latest");
    }
    latencyMicros.reset();
    byte[] unmatched = "x".repeat(UNMATCHED_BYTES).getBytes(StandardCharsets.US_ASCII);
    long startNanos = System.nanoTime();
    for (long index = 0; index < rate * duration.toSeconds(); index++, publishedCount++) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      var _ = publisher.publish("other", unmatched);
      var _ =
          publisher.publish(
              "trains/" + publishedCount % streamCount,
              (publishedCount / streamCount + " " + dueNanos).getBytes(StandardCharsets.US_ASCII));
    }
    Polling.waitUntil(Duration.ofSeconds(30), () -> inOrderCount.sum() == publishedCount);
    Histogram histogram = latencyMicros.getIntervalHistogram();
    closeSocketsFrom(streamCount);
    return new Result(
        stalledCount,
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getMaxValue() / 1e3,
        publishedCount - inOrderCount.sum());
  }

  @Override
  public void close() throws IOException {
    closeSocketsFrom(0);
  }

  private void closeSocketsFrom(int firstIndex) throws IOException {
    while (sockets.size() > firstIndex) {
      sockets.removeLast().close();
    }
  }

  private HttpSocket openStream(String query) throws IOException {
    sockets.add(new HttpSocket(server.http()));
    sockets.getLast().subscribe(query);
    return sockets.getLast();
  }

  /** Stops at the first message with an unexpected number, so the rest counts as missing. */
  private void readEvents(HttpSocket socket) {
    try {
      for (long expectedNumber = 0; ; ) {
        String line = socket.readLine();
        int start = line.indexOf(PAYLOAD_FIELD) + PAYLOAD_FIELD.length();
        if (start >= PAYLOAD_FIELD.length()) {
          String[] fields = line.substring(start, line.indexOf('"', start)).split(" ", 2);
          if (Long.parseLong(fields[0]) != expectedNumber++) {
            return;
          }
          latencyMicros.recordValue(
              Math.max(0, System.nanoTime() - Long.parseLong(fields[1])) / 1000);
          inOrderCount.increment();
        }
      }
    } catch (IOException closed) {
      // Its remaining messages count as missing.
    }
  }
}
