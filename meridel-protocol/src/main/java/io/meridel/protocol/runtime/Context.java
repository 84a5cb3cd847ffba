package io.meridel.protocol.runtime;

import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.Rule;
import io.meridel.storage.Log;
import io.meridel.wire.Feature;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.random.RandomGenerator;

/** What every part of a node shares: its identity, settings, time, randomness and log. */
public final class Context {
  /** One millisecond in the unit of all protocol times. */
  public static final long MILLISECOND = 1000;

  public static final long SECOND = 1000 * MILLISECOND;

  private final NodeConfig config;
  private final ServerInfo self;
  private final long selfId;
  private final Log log;
  private final RandomGenerator random;
  private final NodeListener listener;
  private final LoadSignals load = new LoadSignals();
  private final BatchingFactor batchingFactor = new BatchingFactor();
  private final LatencyHistogram storeLatency = new LatencyHistogram();
  private final LatencyHistogram deliveryLatency = new LatencyHistogram();
  private final long originMicros;
  private long now;
  private long wallMillis;
  private long deadline;
  private volatile int featureLevel;

  public Context(
      NodeConfig config,
      Log log,
      RandomGenerator random,
      NodeListener listener,
      long monotonicMicros) {
    this.config = config;
    this.self =
        config.servers().stream()
            .filter(server -> server.name().equals(config.name()))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException("servers does not contain name " + config.name()));
    this.selfId = self.computeId();
    this.log = log;
    this.random = random;
    this.listener = listener;
    this.featureLevel = config.release().initialLevel();
    // Node time starts at 100 s, so that a time field that is still 0 reads as long ago.
    this.originMicros = monotonicMicros - 100 * SECOND;
    setTime(monotonicMicros, 0);
  }

  public void setTime(long monotonicMicros, long wallMillis) {
    this.now = toNodeTime(monotonicMicros);
    this.wallMillis = wallMillis;
  }

  /** Converts a time of the caller's clock. Thread-safe. */
  public long toNodeTime(long monotonicMicros) {
    return monotonicMicros - originMicros;
  }

  /** Returns the node's monotonic time in microseconds. */
  public long getNow() {
    return now;
  }

  /** Returns the microseconds since {@code time}. */
  public long getAge(long time) {
    return now - time;
  }

  public long getWallMillis() {
    return wallMillis;
  }

  /** Asks for a cycle no later than {@code time}. */
  public void wakeAt(long time) {
    deadline = Math.min(deadline, time);
  }

  /** Forgets the requests of the previous cycle. */
  public void resetDeadline(long time) {
    deadline = time;
  }

  /** Returns the earliest requested cycle on the caller's clock. */
  public long getExternalDeadline() {
    return Math.max(deadline, now) + originMicros;
  }

  public NodeConfig getConfig() {
    return config;
  }

  public boolean isEnabled(Rule rule) {
    return config.isEnabled(rule);
  }

  /** Returns whether this server may write what {@code feature} adds. Thread-safe. */
  public boolean isEnabled(Feature feature) {
    return featureLevel >= feature.getLevel();
  }

  /** Returns the cluster's feature level as this server knows it. It never falls. Thread-safe. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public void setFeatureLevel(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  public ServerInfo getSelf() {
    return self;
  }

  public long getSelfId() {
    return selfId;
  }

  public Log getLog() {
    return log;
  }

  public LoadSignals getLoad() {
    return load;
  }

  public BatchingFactor getBatchingFactor() {
    return batchingFactor;
  }

  /** Returns the times from the arrival of a client's message to its acknowledgement. */
  public LatencyHistogram getStoreLatency() {
    return storeLatency;
  }

  /** Returns the times from the sealing of a live message's batch to its delivery here. */
  public LatencyHistogram getDeliveryLatency() {
    return deliveryLatency;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long generateId() {
    return Ids.generate(random);
  }

  public NodeListener getListener() {
    return listener;
  }

  public void logDebug(String message) {
    listener.onNotice(NodeListener.Severity.DEBUG, message);
  }

  public void logInfo(String message) {
    listener.onNotice(NodeListener.Severity.INFO, message);
  }

  public void logWarning(String message) {
    listener.onNotice(NodeListener.Severity.WARNING, message);
  }
}
