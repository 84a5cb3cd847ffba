package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One server of a cluster file. A listener without an address is off.
 *
 * @param peer where other servers connect
 * @param client where native clients connect
 * @param bindHost the local address of all listeners, if it differs from their public host
 * @param dataDir the data directory; a relative path starts at the cluster file's directory
 * @param settings overrides of the cluster's {@link Settings}
 */
public record ServerConfig(
    String id,
    Address peer,
    Address client,
    @Nullable Address mqtt,
    @Nullable Address http,
    @Nullable String bindHost,
    String dataDir,
    Map<String, Object> settings) {
  public ServerConfig {
    ClusterConfig.requireName("id", id);
    JsonFiles.requireKey("peer", peer);
    JsonFiles.requireKey("client", client);
    JsonFiles.requireKey("dataDir", dataDir);
    if (dataDir.isBlank() || dataDir.contains("\0")) {
      throw new ConfigException("dataDir of server " + id + " must be a path");
    }
    if (peer.isWildcard() || client.isWildcard()) {
      throw new ConfigException(
          "peer "
              + peer
              + " and client "
              + client
              + " must be reachable addresses; set bindHost to listen on all interfaces");
    }
    settings = Objects.requireNonNullElse(settings, Map.of());
  }

  /** Returns the public addresses of the listeners that are on. */
  @JsonIgnore
  public List<Address> getListeners() {
    return Stream.of(peer, client, mqtt, http).filter(Objects::nonNull).toList();
  }

  /** Returns the local address of the listener with the public address {@code listener}. */
  public Address getBindAddress(Address listener) {
    return bindHost == null ? listener : new Address(bindHost, listener.port());
  }
}
