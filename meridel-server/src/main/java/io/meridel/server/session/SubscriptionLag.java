package io.meridel.server.session;

import io.meridel.core.NodeStatus;
import io.meridel.core.Subscription;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.message.SubjectFilter;
import java.util.List;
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
   * @param replaying whether it has been behind since it was opened
   */
  public record Status(
      String client, String durableName, List<String> filters, long lagMillis, boolean replaying) {}

  private final Supplier<String> clientName;
  private final String durableName;
  private volatile List<SubjectFilter> filters = List.of();
  private volatile long messageTimeMillis;

  /** When the sink took that message, or the maximum while it takes nothing. */
  private volatile long takenAtMillis;

  private volatile long clientLagMillis;
  private volatile long clientReportedAtMillis;
  private volatile boolean replaying = true;

  SubscriptionLag(Supplier<String> clientName, String durableName) {
    this.clientName = clientName;
    this.durableName = durableName;
  }

  void setFilters(List<SubjectFilter> filters) {
    this.filters = filters;
  }

  void recordTaken(Delivery delivery, long nowMillis) {
    long timeMillis = getMessageTime(delivery, nowMillis);
    if (replaying
        && (delivery instanceof Delivery.WholeBatch || delivery instanceof Delivery.Selection)
        && nowMillis - timeMillis <= NodeStatus.LatencyStatus.LIMIT_MILLIS) {
      replaying = false;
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

  /** The age of a message from another view says nothing about the subscriber. */
  private static long getMessageTime(Delivery delivery, long nowMillis) {
    return switch (delivery) {
      case Delivery.WholeBatch batch ->
          getMessageTime(batch.range(), batch.batch().header(), nowMillis);
      case Delivery.Selection selection ->
          getMessageTime(selection.range(), selection.header(), nowMillis);
      default -> nowMillis;
    };
  }

  private static long getMessageTime(
      Subscription.Messages range, BatchHeader header, long nowMillis) {
    return header.viewId() == range.viewId() && !header.sideStream()
        ? header.timestampMillis()
        : nowMillis;
  }
}
