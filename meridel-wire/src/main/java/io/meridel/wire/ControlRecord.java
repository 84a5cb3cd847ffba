package io.meridel.wire;

/** A change to replicated state. It travels in a batch header and applies on delivery. */
public sealed interface ControlRecord {
  /** Adds a server to the roster, unless its name is retired. */
  @Tag(1)
  record AddServer(ServerInfo server) implements ControlRecord {}

  /** Removes a name from the roster permanently. */
  @Tag(2)
  record RetireServer(String name) implements ControlRecord {}

  /** An app at {@code server} joined {@code group} under {@code name}. */
  @Tag(3)
  record JoinGroup(long membershipId, long server, String group, String name)
      implements ControlRecord {}

  /** Ends the membership that a causally earlier {@link JoinGroup} began. */
  @Tag(4)
  record LeaveGroup(long membershipId) implements ControlRecord {}
}
