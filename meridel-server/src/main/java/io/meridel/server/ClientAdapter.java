package io.meridel.server;

import io.meridel.core.node.Node;
import io.meridel.server.config.Address;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.security.Tls;
import io.meridel.server.session.SessionServices;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** A client protocol that a server offers beside the native one, over the same sessions. */
public interface ClientAdapter {
  /** Runs on the node's thread, before the first tick of {@code node}. */
  default void initializeNode(Node node) {}

  /** Runs once for each server, also if {@code config} has no address for this protocol. */
  Endpoint open(SessionServices services, LocalConfig config, @Nullable Tls tls);

  /** The adapter's state in one server. */
  interface Endpoint {
    /** Returns the address to listen on, or null if the protocol is off. */
    @Nullable Address getAddress();

    /**
     * Adds all handlers to an accepted channel, including that of TLS. On the server's {@code http}
     * address, the channel already has TLS and the HTTP codec.
     */
    void initializeChannel(Channel channel);

    /** Runs after the listeners have closed, while the node still runs. */
    default void shutDown() {}
  }
}
