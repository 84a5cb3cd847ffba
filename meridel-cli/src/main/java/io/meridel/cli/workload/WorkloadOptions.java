package io.meridel.cli.workload;

/**
 * The settings of a {@link Workload}.
 *
 * @param messagesPerSecond the rate of all apps together
 * @param withViews whether each server also has a subscriber that asks for views
 * @param withFailover whether an app may move to another server of its site
 */
public record WorkloadOptions(
    double messagesPerSecond, int payloadBytes, boolean withViews, boolean withFailover) {
  /** Returns options with 2 KiB payloads, view subscribers and no failover. */
  public static WorkloadOptions create(double messagesPerSecond) {
    return new WorkloadOptions(messagesPerSecond, 2_048, true, false);
  }

  public WorkloadOptions enableFailover() {
    return new WorkloadOptions(messagesPerSecond, payloadBytes, withViews, true);
  }
}
