package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.stream.StreamState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The streams that have backlog. A backlog has many streams that follow one another, and only the
 * few that are delivered next need a share of a merge's limits. The others are {@link
 * StreamState#isDistant distant}. A stream stops being distant when all that precedes its next
 * batch has arrived, and so one lead of the transfer before its delivery.
 */
final class BacklogStreams {
  private static final long SAMPLE_INTERVAL_MICROS = 100 * MILLISECOND;

  /** While the transfer limits a merge, each stream often waits for the arrival of another. */
  private static final long NEAR_MICROS = 2 * SECOND;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Activity {
    long deliveredSequence;
    long nearAt = NEVER;
  }

  private final Map<StreamState, Activity> activityByStream = new LinkedHashMap<>();
  private final Predicate<StreamState> hasBacklog;
  private final Predicate<StreamState> awaitsArrival;
  private int nearCount;
  private long sampledAt = NEVER;

  /** {@code awaitsArrival} is whether a predecessor of a stream's next held batch is missing. */
  BacklogStreams(Predicate<StreamState> hasBacklog, Predicate<StreamState> awaitsArrival) {
    this.hasBacklog = hasBacklog;
    this.awaitsArrival = awaitsArrival;
  }

  void onStreamChanged(StreamState stream) {
    if (hasBacklog.test(stream) && !activityByStream.containsKey(stream)) {
      Activity activity = new Activity();
      activity.deliveredSequence = stream.getDeliveryAppended();
      activityByStream.put(stream, activity);
    }
  }

  Stream<StreamState> streamAll() {
    return activityByStream.keySet().stream();
  }

  /** Returns the number of streams that have held backlog and are not distant. */
  int getNearCount() {
    return nearCount;
  }

  void tick(long now) {
    activityByStream.keySet().removeIf(this::releaseIfComplete);
    if (now - sampledAt < SAMPLE_INTERVAL_MICROS) {
      return;
    }
    sampledAt = now;
    nearCount = 0;
    activityByStream.forEach(
        (stream, activity) -> {
          boolean held = stream.getReceived() > stream.getDeliveryAppended();
          if (stream.getDeliveryAppended() > activity.deliveredSequence
              || (held && !awaitsArrival.test(stream))) {
            activity.nearAt = now;
          }
          activity.deliveredSequence = stream.getDeliveryAppended();
          stream.setDistant(held && now - activity.nearAt > NEAR_MICROS);
          nearCount += held && !stream.isDistant() ? 1 : 0;
        });
  }

  private boolean releaseIfComplete(StreamState stream) {
    boolean complete = !hasBacklog.test(stream);
    if (complete) {
      stream.setDistant(false);
    }
    return complete;
  }
}
