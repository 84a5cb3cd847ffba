package io.meridel.server.session;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Subscription;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.message.SubjectFilter;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The age of the message that a subscriber takes or waits at. The subscriber's thread writes it,
 * and any thread reads it.
 */
public final class SubscriptionLag {
  private static final long SAMPLE_VALIDITY_MILLIS = 2000;

  /**
   * A subscription in the status.
   *
   * @param lagMillis the age of its current message, including the wait in a Java client's queue
   * @param replaying whether it started at the oldest message, and has been behind since
   */
  public record Status(
      String client, String durableName, List<String> filters, long lagMillis, boolean replaying) {}

  private final Supplier<String> clientName;
  private final LongSupplier silenceMillis;
  private final String durableName;
  private volatile List<SubjectFilter> filters = List.of();
  private volatile long messageTimeMillis;

  /** When the sink took that message, or the maximum while it takes nothing. */
  private volatile long takenAtMillis;

  private volatile long clientLagMillis;
  private volatile long clientReportedAtMillis;
  private volatile boolean replaying;

  /** The first message that the sink took after the client's last input, and when it took it. */
  private volatile long unconfirmedTimeMillis;

  private volatile long unconfirmedAtMillis;

  SubscriptionLag(Supplier<String> clientName, LongSupplier silenceMillis, String durableName) {
    this.silenceMillis = silenceMillis;
    this.clientName = clientName;
    this.durableName = durableName;
  }

  void setFilters(List<SubjectFilter> filters) {
    this.filters = filters;
  }

  /** A subscriber that resumes from a cursor has not asked for old messages: it is late. */
  void setStart(Subscription.Start start) {
    replaying = start instanceof Subscription.Start.Earliest;
  }

  void recordTaken(Delivery delivery, long nowMillis) {
    long timeMillis = getMessageTime(delivery, nowMillis);
    if (delivery instanceof Delivery.WholeBatch || delivery instanceof Delivery.Selection) {
      if (nowMillis - timeMillis <= NodeStatus.LatencyStatus.LIMIT_MILLIS) {
        replaying = false;
      }
      if (!hasUnconfirmedMessage(nowMillis)) {
        unconfirmedTimeMillis = timeMillis;
        unconfirmedAtMillis = nowMillis;
      }
    }
    takenAtMillis = nowMillis;
    messageTimeMillis = timeMillis;
  }

  /** Notes that the sink is not ready for {@code delivery}. */
  void recordBlocked(Delivery delivery, long nowMillis) {
    if (takenAtMillis != Long.MAX_VALUE) {
      messageTimeMillis = getMessageTime(delivery, nowMillis);
      takenAtMillis = Long.MAX_VALUE;
    }
  }

  void recordClientLag(long lagMillis, long nowMillis) {
    clientLagMillis = lagMillis;
    clientReportedAtMillis = nowMillis;
  }

  long computeLagMillis(long nowMillis) {
    // The socket of a stopped process still takes messages, so only its missing pings show it.
    if (silenceMillis.getAsLong() > ClientProtocol.MAX_PING_INTERVAL_MILLIS
        && hasUnconfirmedMessage(nowMillis)) {
      return Math.max(nowMillis - unconfirmedTimeMillis, computeReportedLagMillis(nowMillis));
    }
    return computeReportedLagMillis(nowMillis);
  }

  private boolean hasUnconfirmedMessage(long nowMillis) {
    return unconfirmedAtMillis > nowMillis - silenceMillis.getAsLong();
  }

  private long computeReportedLagMillis(long nowMillis) {
    long takenAt = takenAtMillis;
    long serverLagMillis =
        takenAt < nowMillis - SAMPLE_VALIDITY_MILLIS
            ? 0
            : Math.max(0, Math.min(takenAt, nowMillis) - messageTimeMillis);
    return serverLagMillis
        + (clientReportedAtMillis < nowMillis - SAMPLE_VALIDITY_MILLIS ? 0 : clientLagMillis);
  }

  /** Returns whether it has been live, so that lag is a fault and not a requested replay. */
  boolean isLive() {
    return !replaying;
  }

  Status createStatus(long lagMillis) {
    return new Status(
        clientName.get(),
        durableName,
        filters.stream().limit(3).map(SubjectFilter::toString).toList(),
        lagMillis,
        replaying && lagMillis > NodeStatus.LatencyStatus.LIMIT_MILLIS);
  }

  /** A held message, or one from another view, counts from its delivery at this server. */
  private static long getMessageTime(Delivery delivery, long nowMillis) {
    return switch (delivery) {
      case Delivery.WholeBatch batch -> getMessageTime(batch.range(), batch.batch().header());
      case Delivery.Selection selection -> getMessageTime(selection.range(), selection.header());
      default -> nowMillis;
    };
  }

  private static long getMessageTime(Subscription.Messages range, BatchHeader header) {
    return header.viewId() == range.viewId() && !header.sideStream()
        ? header.timestampMillis()
        : range.deliveredAtMillis();
  }
}
