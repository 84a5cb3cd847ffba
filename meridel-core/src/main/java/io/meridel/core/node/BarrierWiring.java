package io.meridel.core.node;

import io.meridel.protocol.delivery.ComponentBarrier;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.ProgressExchange;
import io.meridel.protocol.membership.Readiness;
import io.meridel.wire.Frontier;

/** Tells the barrier what the connected servers have. */
record BarrierWiring(Links links, Readiness readiness, ProgressExchange exchange)
    implements ComponentBarrier.Component {
  @Override
  public boolean isCurrent() {
    return readiness.isReady() && !links.hasRecentProcessPause();
  }

  @Override
  public boolean hasOtherServers() {
    return !links.getLivePeers().isEmpty();
  }

  @Override
  public boolean isReachable(String site) {
    return exchange.isReachable(site);
  }

  @Override
  public Frontier getAvailable() {
    return exchange.getAvailable();
  }

  @Override
  public Frontier getDelivered() {
    return exchange.getDelivered();
  }
}
