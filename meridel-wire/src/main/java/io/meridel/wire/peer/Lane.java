package io.meridel.wire.peer;

/** A class of traffic between two servers. Lanes never share a connection. */
public enum Lane {
  CONTROL,
  LIVE,
  BACKLOG
}
