package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.GroupMembership;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Token comparison, stability and groups through the Java client, across a split. */
class ClientRequestsTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void tokensStabilityAndGroupsFollowASplitAndItsHeal() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    MeridelClient first = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient second = harness.connectClient(harness.createClientOptions("site2"));
    try (GroupMembership group = first.joinGroup("track", "first", _ -> {});
        GroupMembership _ = second.joinGroup("track", "second", _ -> {})) {
      waitForMembers(group, "first", "second");
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      waitForMembers(group, "first");

      Token firstHold = publishStored(first, null).getToken();
      Token secondHold = publishStored(second, null).getToken();
      PublishOutcome.Stored release = publishStored(second, firstHold);
      assertThat(release.isHeld()).isTrue();
      CompletableFuture<Void> stable = first.awaitStable(firstHold);
      assertThat(first.getStatus())
          .succeedsWithin(TIMEOUT)
          .asString()
          .contains("\"deliveredCount\"");
      assertThat(stable).isNotDone();

      cluster.changeNetwork(NetworkFaults::healAll);
      assertThat(stable).succeedsWithin(TIMEOUT);
      assertThat(first.compareTokens(firstHold, secondHold))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(CausalOrder.CONCURRENT);
      assertThat(first.compareTokens(firstHold, release.getToken()))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(CausalOrder.BEFORE);
      assertThat(first.compareTokens(release.getToken(), secondHold))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(CausalOrder.AFTER);
      waitForMembers(group, "first", "second");
      second.close();
      waitForMembers(group, "first");
    }
  }

  private static PublishOutcome.Stored publishStored(MeridelClient client, @Nullable Token after) {
    PublishOutcome outcome =
        client.publish(OutgoingMessage.of("track/1", new byte[1]).withAfter(after)).join();
    assertThat(outcome).isInstanceOf(PublishOutcome.Stored.class);
    return (PublishOutcome.Stored) outcome;
  }

  private static void waitForMembers(GroupMembership group, String... names) {
    waitUntil(
        "the members are " + List.of(names),
        () -> group.getMembers().stream().map(GroupMember::name).toList().equals(List.of(names)));
  }
}
