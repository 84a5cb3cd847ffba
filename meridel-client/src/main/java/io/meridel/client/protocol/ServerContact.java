package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.client.ServerFrame;
import java.util.List;
import java.util.stream.Stream;

/** What one connection has told a client about its server. Any thread may read it. */
public final class ServerContact {
  private final long serverId;
  private final String site;
  private volatile Frontier frontier = Frontier.EMPTY;
  private volatile boolean serving = true;
  private volatile boolean abandoned;

  ServerContact(long serverId, String site) {
    this.serverId = serverId;
    this.site = site;
  }

  /** Describes the servers of {@code contacts} to one that must follow their deliveries. */
  public static PreviousServers describeServers(Stream<ServerContact> contacts) {
    List<ServerContact> connected =
        contacts
            .filter(contact -> contact.serverId != Ids.NONE && !contact.abandoned)
            .distinct()
            .toList();
    return new PreviousServers(
        connected.stream().map(ServerContact::getServerId).distinct().toList(),
        connected.stream()
            .filter(contact -> !contact.serving)
            .map(contact -> new PreviousServers.StartingServer(contact.serverId, contact.site))
            .distinct()
            .toList(),
        PreviousServers.truncateFrontier(
            connected.stream()
                .map(ServerContact::getFrontier)
                .reduce(Frontier.EMPTY, Frontier::join)));
  }

  /** Returns the last answer to {@link ProducerState#REFRESH_QUERY}. */
  public Frontier getFrontier() {
    return frontier;
  }

  long getServerId() {
    return serverId;
  }

  /** The client leaves on a refusal as catching up, so this server has acknowledged nothing. */
  void abandonIfStarting() {
    abandoned = !serving;
  }

  void onRefresh(ServerFrame.SessionFrontier answer) {
    frontier = answer.frontier();
    serving = answer.complete();
    abandoned &= !serving;
  }
}
