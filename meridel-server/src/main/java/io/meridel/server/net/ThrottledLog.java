package io.meridel.server.net;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning a second, so that a misconfigured peer cannot fill the disk. */
public final class ThrottledLog {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final Logger logger;
  private long nextNanos = System.nanoTime();
  private long suppressedCount;

  public ThrottledLog(String name) {
    logger = LoggerFactory.getLogger(name);
  }

  public synchronized void logWarning(String message) {
    long now = System.nanoTime();
    if (now - nextNanos < 0) {
      suppressedCount++;
      return;
    }
    // Messages can quote remote input, which must not start a log line of its own.
    String line = message.replaceAll("\\p{Cntrl}", "?");
    logger.warn(
        suppressedCount == 0
            ? line
            : line + " (" + suppressedCount + " earlier warnings suppressed)");
    nextNanos = now + INTERVAL_NANOS;
    suppressedCount = 0;
  }
}
