package io.meridel.protocol.sequencing;

import io.meridel.protocol.roster.Roster;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ServerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects the sites that may have delivered the causes of a client's messages. */
record PreviousSites(Roster roster) {
  /** Omits the servers that had stopped serving, and were retired with their custody replaced. */
  PreviousServers omitDrainedServers(PreviousServers servers) {
    List<Long> drained =
        servers.startingServers().stream()
            .map(PreviousServers.StartingServer::id)
            .filter(id -> roster.isRetired(id) && !roster.listUndrained().contains(id))
            .toList();
    return new PreviousServers(
        servers.ids().stream().filter(id -> !drained.contains(id)).toList(),
        servers.startingServers().stream()
            .filter(server -> !drained.contains(server.id()))
            .toList(),
        servers.lastFrontier());
  }

  /**
   * A server that was added on the other side of a split can have had its second copies in any
   * site. One that was still starting counts as a server of the site that it has named.
   */
  Collection<String> selectForServers(PreviousServers servers) {
    Map<Long, String> sitesByServer = new HashMap<>();
    servers.startingServers().stream()
        .filter(server -> roster.getSites().contains(server.site()))
        .forEach(server -> sitesByServer.put(server.id(), server.site()));
    for (long id : servers.ids()) {
      ServerInfo server = roster.find(id);
      if (server != null) {
        sitesByServer.put(id, server.site());
      } else if (!sitesByServer.containsKey(id)) {
        return roster.getSites();
      }
    }
    return sitesByServer.values();
  }
}
