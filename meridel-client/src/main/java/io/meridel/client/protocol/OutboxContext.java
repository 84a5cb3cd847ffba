package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.MessageLimits;
import java.io.IOException;

/**
 * What an outbox keeps of its clients' knowledge, so that an app can enqueue without a server.
 *
 * @param clusterId 0 until a server or a token has named the cluster
 * @param frontier the causal context
 */
public record OutboxContext(long clusterId, MessageLimits limits, Frontier frontier) {
  public static final OutboxContext EMPTY =
      new OutboxContext(Ids.NONE, MessageLimits.DEFAULT, Frontier.EMPTY);

  /** Returns this context, unless it and {@code expectedId} name different clusters. */
  OutboxContext requireCluster(long expectedId) throws IOException {
    if (expectedId != Ids.NONE && clusterId != Ids.NONE && clusterId != expectedId) {
      throw new IOException(
          "the outbox belongs to cluster %s, and the client to cluster %s"
              .formatted(Ids.format(clusterId), Ids.format(expectedId)));
    }
    return this;
  }
}
