package io.meridel.server.admin;

import io.meridel.protocol.roster.Roster;
import io.meridel.server.config.AddedServersFile;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.config.LocalConfig;
import io.meridel.services.admin.Administration;
import io.meridel.wire.ServerInfo;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The addresses that servers have published for themselves. So a server that is added or moved
 * needs its addresses only in its own cluster file.
 */
public final class ServerAddresses {
  private static final String KEY_PREFIX = "server/";

  /** The value of a server's key. */
  public record Announcement(ServerInfo server, String clientAddress) {}

  private final Announcement own;
  private final AddedServersFile addedServers;
  private final Consumer<ServerInfo> peerListener;
  private final Map<String, String> clientAddresses = new ConcurrentHashMap<>();

  /**
   * {@code peerListener} gets each other server that publishes an address, on the node's thread.
   */
  public ServerAddresses(LocalConfig config, Consumer<ServerInfo> peerListener) {
    this.peerListener = peerListener;
    addedServers = new AddedServersFile(config);
    own = new Announcement(config.getServerInfo(), config.server().client().toString());
    config
        .cluster()
        .getServers()
        .forEach(server -> clientAddresses.put(server.id(), server.client().toString()));
  }

  /** Publishes this server's addresses once it has caught up, unless the log has them. */
  public void announce(Administration administration) {
    administration.announcer.announceEntry(
        KEY_PREFIX + own.server().name(), JsonFiles.formatLine(own));
  }

  /** Applies an entry of the replicated configuration, if it has another server's addresses. */
  public void applyEntry(String key, String value, Roster roster) {
    if (key.startsWith(KEY_PREFIX) && !key.equals(KEY_PREFIX + own.server().name())) {
      Announcement announcement = JsonFiles.parse(value, Announcement.class);
      clientAddresses.put(announcement.server().name(), announcement.clientAddress());
      roster.setAnnouncedAddress(announcement.server());
      peerListener.accept(announcement.server());
      addedServers.recordServer(announcement.server().name());
    }
  }

  /** Returns the native listener of each known server. Thread-safe. */
  public Map<String, String> getClientAddresses() {
    return new TreeMap<>(clientAddresses);
  }
}
