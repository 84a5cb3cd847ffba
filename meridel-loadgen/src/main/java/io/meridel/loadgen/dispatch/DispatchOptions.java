package io.meridel.loadgen.dispatch;

/**
 * The settings of a {@link DispatchLoad}.
 *
 * @param messagesPerSecond the rate of all apps together
 * @param withViews whether each server also has a subscriber that asks for views
 * @param withFailover whether an app may move to another server of its site
 */
public record DispatchOptions(
    double messagesPerSecond, int payloadBytes, boolean withViews, boolean withFailover) {
  /**
   * A rate that leaves 9 servers on this machine idle time. At such rates each message is its own
   * batch, with its own frames and syncs at every server.
   */
  public static final int LIGHT_RATE =
      Math.min(300, 15 * Runtime.getRuntime().availableProcessors());

  /** Returns options with 2 KiB payloads, view subscribers and no failover. */
  public static DispatchOptions create(double messagesPerSecond) {
    return new DispatchOptions(messagesPerSecond, 2_048, true, false);
  }

  public DispatchOptions enableFailover() {
    return new DispatchOptions(messagesPerSecond, payloadBytes, withViews, true);
  }
}
