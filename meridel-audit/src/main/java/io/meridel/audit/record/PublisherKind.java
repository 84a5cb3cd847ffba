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
  /** A Java app with an outbox, which closes abruptly and continues at a random server. */
  ROAMING,
  /** An MQTT 5 client that closes abruptly and resends its outbox at a random server. */
  MQTT5,
  /** A persistent MQTT 3.1.1 session at QoS 2 that moves to a random server every few seconds. */
  MOVING_SESSION,
  /**
   * An HTTP client that numbers its messages, and sends or resends each burst at a random server.
   */
  HTTP,
  /** New producers that each send once, after a token from a server outside the view. */
  CROWD,
  /** Sends large messages during the periods of overload only. */
  FLOOD;

  public static final int FLOOD_PAYLOAD_BYTES = 64 * 1024;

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

  public boolean usesMqtt() {
    return this == MQTT3 || this == MQTT5 || this == MOVING_SESSION;
  }

  /** Returns whether the accepting server is always the publisher's own. */
  public boolean isPinned() {
    return this == PINNED || this == MQTT3;
  }
}
