package io.meridel.audit.record;

import java.util.List;

/** The publishers that a recorder runs for each server. */
public enum PublisherKind {
  /** A Java client that uses only its own server. */
  PINNED,
  /** An MQTT 3.1.1 client of its own server, at QoS 1 or 2, which never resends. */
  MQTT3,
  /** A Java client that lists all servers, also subscribes, and passes tokens. */
  FAILOVER,
  /** A named producer that closes abruptly and resends its outbox at a random server. */
  ROAMING,
  /** The same as {@link #ROAMING} over MQTT 5. */
  MQTT5;

  private static final List<PublisherKind> KINDS = List.of(values());

  public static PublisherKind getKind(int publisher) {
    return KINDS.get(publisher % KINDS.size());
  }

  public static int getServerIndex(int publisher) {
    return publisher / KINDS.size();
  }

  public int getPublisherIndex(int serverIndex) {
    return serverIndex * KINDS.size() + KINDS.indexOf(this);
  }

  /** Returns whether the accepting server is always the publisher's own. */
  public boolean isPinned() {
    return this == PINNED || this == MQTT3;
  }
}
