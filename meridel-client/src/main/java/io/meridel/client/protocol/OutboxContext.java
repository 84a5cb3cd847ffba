package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.MessageLimits;

/**
 * What an outbox keeps of its clients' knowledge, so that an app can enqueue without a server.
 *
 * @param clusterId 0 until a server or a token has named the cluster
 * @param frontier the causal context
 */
public record OutboxContext(long clusterId, MessageLimits limits, Frontier frontier) {
  public static final OutboxContext EMPTY =
      new OutboxContext(Ids.NONE, MessageLimits.DEFAULT, Frontier.EMPTY);
}
