package io.meridel.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.audit.record.Event.Compared;
import io.meridel.audit.record.Event.Status;
import io.meridel.client.GroupMembership;
import io.meridel.client.MeridelClient;
import io.meridel.wire.client.GroupMember;
import java.io.IOException;
import java.util.stream.IntStream;

/** Once a second, records a server's status, its group members and one comparison of tokens. */
final class StatusSampler {
  private final Recording recording;
  private volatile boolean converged;
  private volatile int[] absentServers = {};

  StatusSampler(Recording recording) {
    this.recording = recording;
  }

  /** Returns whether the last status had a full view, and every known message stable. */
  boolean isConverged() {
    return converged;
  }

  /** Returns the servers that the view of the last status lacked. */
  int[] getAbsentServers() {
    return absentServers;
  }

  void runSampling(MeridelClient client, NativeSubscriber subscriber) throws InterruptedException {
    try (GroupMembership group = client.joinGroup("audit", recording.getServerId(), _ -> {})) {
      while (!recording.isStopped()) {
        NativeSubscriber.Received earlier = subscriber.getLastReceived();
        Thread.sleep(Recording.POLL_MILLIS);
        NativeSubscriber.Received later = subscriber.getLastReceived();
        if (earlier != null && later != null && !earlier.key().equals(later.key())) {
          recording.recordAnswer(
              client.compareTokens(later.message().getToken(), earlier.message().getToken()),
              order -> new Compared(later.key(), false, order.name()));
        }
        try {
          recordStatus(group);
        } catch (IOException error) {
          converged = false;
          recording.delayRetry("status", error);
        }
        Thread.sleep(1000 - Recording.POLL_MILLIS);
      }
    }
  }

  private void recordStatus(GroupMembership group) throws IOException {
    int requestTime = recording.getTime();
    JsonNode json = recording.cluster.fetchStatus(recording.server);
    Status status =
        new Status(
            requestTime,
            recording.getTime(),
            recording.server,
            json.required("deliveredCount").asLong(),
            json.required("stableCount").asLong(),
            json.required("heldCount").asLong(),
            json.requiredAt("/log/usedBytes").asLong(),
            json.requiredAt("/log/budgetBytes").asLong(),
            json.requiredAt("/log/pinnedBytes").asLong(),
            json.requiredAt("/log/pinnedBy").valueStream().map(JsonNode::asText).toList(),
            !json.requiredAt("/log/historyStartsAfter").isEmpty(),
            json.required("roles").valueStream().anyMatch(role -> role.asText().equals("leader")),
            json.requiredAt("/view/members").valueStream().map(JsonNode::asText).toList(),
            group.getMembers().stream().map(GroupMember::name).toList());
    recording.writeEvent(status);
    absentServers =
        IntStream.range(0, recording.cluster.getServerCount())
            .filter(
                server ->
                    !status.viewMembers().contains(recording.parameters.servers().get(server).id()))
            .toArray();
    converged =
        status.heldCount() == 0
            && status.stableCount() == status.deliveredCount()
            && absentServers.length == 0;
  }
}
