package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ServerFrame;

/** What one connection has told a client about its server. Any thread may read it. */
public final class ServerContact {
  private final long serverId;
  private volatile Frontier frontier = Frontier.EMPTY;
  private volatile boolean serving = true;

  ServerContact(long serverId) {
    this.serverId = serverId;
  }

  /** Returns the last answer to {@link ProducerState#REFRESH_QUERY}. */
  public Frontier getFrontier() {
    return frontier;
  }

  /**
   * Returns the id of the server that may have causes beyond {@link #getFrontier}. That is {@link
   * Ids#NONE} if it was catching up or not in the roster, since it then acknowledges nothing.
   */
  public long getCauseServerId() {
    return serving ? serverId : Ids.NONE;
  }

  long getServerId() {
    return serverId;
  }

  void onRefresh(ServerFrame.SessionFrontier answer) {
    frontier = answer.frontier();
    serving = answer.complete();
  }
}
