package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.Context;

/**
 * The operator's limit on the backlog that enters this site from one other site.
 *
 * <p>Two token buckets enforce it. One spreads this server's requests by their estimated sizes. The
 * other counts the answers that any server of the site has received over the link, so it also
 * covers repeated requests, and servers that request different ranges. See
 * journal/backlog-limit.md.
 */
final class LinkLimit {
  static final long UNLIMITED = 0;

  private static final long REQUEST_MICROS = 20 * MILLISECOND;

  /** Covers the interval of the site peers' reports, so that those do not interrupt the pace. */
  private static final long MAX_USAGE_CREDIT_MICROS = 250 * MILLISECOND;

  /** Site peers report the answers to requests from before a change within this time. */
  private static final long CHANGE_DELAY_MICROS = 500 * MILLISECOND;

  private final Context context;
  private long changedAt;

  /** The time of the change, or of the last answer to a request from before it. */
  private long drainedAt;

  private long bytesPerSecond = UNLIMITED;
  private long nextRequestAt;

  /** The time until which the received answers have used the limit. */
  private long usedUntil;

  LinkLimit(Context context) {
    this.context = context;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  boolean isSet() {
    return bytesPerSecond != UNLIMITED;
  }

  void setBytesPerSecond(long newBytesPerSecond) {
    if (newBytesPerSecond != bytesPerSecond) {
      bytesPerSecond = newBytesPerSecond;
      changedAt = context.getNow();
      drainedAt = context.getNow();
      nextRequestAt = context.getNow();
      usedUntil = context.getNow();
    }
  }

  long computeMaxRequestBytes() {
    return isSet() ? bytesPerSecond / (SECOND / REQUEST_MICROS) : Long.MAX_VALUE;
  }

  /** Returns whether this server may request a range now, and otherwise schedules a cycle. */
  boolean isOpen() {
    long openAt = Math.max(nextRequestAt, usedUntil);
    if (context.getNow() < openAt) {
      context.wakeAt(openAt);
      return false;
    }
    return true;
  }

  /** Returns whether the site has received more than the limit allows so far. */
  boolean isExceeded() {
    return context.getNow() < usedUntil;
  }

  void onRequest(long byteCount) {
    nextRequestAt = addBytes(nextRequestAt, byteCount, REQUEST_MICROS);
  }

  /** The window from before a change can hold many seconds of the new limit, and is not a debt. */
  void onAnswer(long latencyMicros) {
    if (latencyMicros > context.getAge(changedAt)) {
      drainedAt = context.getNow();
      usedUntil = context.getNow();
    }
  }

  void recordUsage(long byteCount) {
    if (context.getAge(drainedAt) >= CHANGE_DELAY_MICROS) {
      usedUntil = addBytes(usedUntil, byteCount, MAX_USAGE_CREDIT_MICROS);
    }
  }

  private long addBytes(long time, long byteCount, long maxCreditMicros) {
    return isSet()
        ? Math.max(time, context.getNow() - maxCreditMicros)
            + (long) ((double) byteCount * SECOND / bytesPerSecond)
        : time;
  }
}
