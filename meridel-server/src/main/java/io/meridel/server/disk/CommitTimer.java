package io.meridel.server.disk;

import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.Disk;
import java.util.EnumMap;
import java.util.Map;

/**
 * Times the writes and syncs of the log where they run, so that the result includes no wait for the
 * node's thread. Any thread may call it.
 */
public final class CommitTimer {
  private final Map<Disk.Queue, Long> startMicrosByQueue = new EnumMap<>(Disk.Queue.class);
  private long durationMicros;
  private long expiryMicros;

  public synchronized void startTask(Disk.Queue queue, long nowMicros) {
    if (queue == Disk.Queue.WRITE || queue == Disk.Queue.SYNC) {
      startMicrosByQueue.putIfAbsent(queue, nowMicros);
    }
  }

  /**
   * A finished task counts for as long again as it took, unless a longer one ends. That time has a
   * limit, since a task's duration includes any pause of the process.
   */
  public synchronized void finishTask(Disk.Queue queue, long nowMicros) {
    Long startMicros = startMicrosByQueue.remove(queue);
    if (startMicros != null && nowMicros - startMicros > getFinishedMicros(nowMicros)) {
      durationMicros = nowMicros - startMicros;
      expiryMicros = nowMicros + Math.min(durationMicros, Timing.MAX_MEMBER_LAG_MICROS);
    }
  }

  /** Returns the longest duration among the running tasks and those that have just finished. */
  public synchronized long measureMicros(long nowMicros) {
    long micros = getFinishedMicros(nowMicros);
    for (long startMicros : startMicrosByQueue.values()) {
      micros = Math.max(micros, nowMicros - startMicros);
    }
    return micros;
  }

  private long getFinishedMicros(long nowMicros) {
    return nowMicros < expiryMicros ? durationMicros : 0;
  }
}
