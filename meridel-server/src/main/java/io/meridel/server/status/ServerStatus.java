package io.meridel.server.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.meridel.protocol.NodeStatus;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.SubscriptionLag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON status: the node's fields and, beside them, those of the process around it.
 *
 * @param supportedLevel the highest feature level of this build
 * @param featureLevel the level of the cluster
 * @param clientAddresses the native listener of each server, from the log or the cluster file
 */
public record ServerStatus(
    @JsonUnwrapped NodeStatus node,
    String clusterId,
    String version,
    int supportedLevel,
    int featureLevel,
    List<Warning> warnings,
    List<SubscriptionLag.Status> slowestSubscriptions,
    RetainedStatus retained,
    ProcessStatus process,
    TrafficStatus traffic,
    SessionServices.Usage clients,
    Map<String, String> clientAddresses) {

  /**
   * A condition that needs an operator's attention.
   *
   * @param code its entry in the runbook
   */
  public record Warning(String code, boolean critical, String text) {}

  /**
   * The retained state.
   *
   * @param complete false while it is read from disk or must be copied from another server
   */
  public record RetainedStatus(long messageCount, long bytes, long quotaBytes, boolean complete) {}

  /**
   * The server's process.
   *
   * @param certificateExpirySeconds the Unix time at which TLS stops working, or null without TLS
   */
  public record ProcessStatus(
      long pid,
      long uptimeMillis,
      long cpuMicros,
      long heapUsedBytes,
      long heapMaxBytes,
      long bufferPoolBytes,
      long cycleCount,
      int queuedTaskCount,
      @Nullable Long certificateExpirySeconds) {}

  /** Bytes exchanged with other servers since the start. Wide-area peers are in other sites. */
  public record TrafficStatus(
      long sentBytes,
      long receivedBytes,
      long wideAreaSentBytes,
      long wideAreaReceivedBytes,
      List<LinkTraffic> links) {}

  /** The totals of one lane with all servers of one site. */
  public record LinkTraffic(
      String site,
      String lane,
      long sentBytes,
      long receivedBytes,
      long sentFrames,
      long receivedFrames,
      long lostConnections) {}
}
