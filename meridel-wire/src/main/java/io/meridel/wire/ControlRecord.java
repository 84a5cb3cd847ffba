package io.meridel.wire;

import java.util.List;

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

  /** No message depends on the copies of the server {@code name}, which is retired. */
  @Tag(5)
  record CustodyReplaced(String name) implements ControlRecord {}

  /**
   * Messages of a stream that no server has. {@code opening} is empty if no server knows it. {@code
   * declaration} is this record's own position, which is set on delivery.
   */
  @Tag(6)
  record LostStreamRange(
      long stream, long firstSequence, long lastSequence, Frontier opening, Frontier declaration)
      implements ControlRecord {
    public LostStreamRange withDeclaration(Frontier position) {
      return new LostStreamRange(stream, firstSequence, lastSequence, opening, position);
    }
  }

  /** Messages of a producer that no server has, and that its later messages wait for. */
  @Tag(7)
  record LostProducerRange(ProducerId producer, long firstSequence, long lastSequence)
      implements ControlRecord {}

  /** The numbers of {@code name} up to {@code lastSequence} are delivered, and have no digests. */
  @Tag(40)
  record UndigestedPrefix(ProducerId name, long lastSequence) implements ControlRecord {}

  /**
   * One server's copy of a durable subscription.
   *
   * @param acknowledged whether a client has acknowledged {@code cursor}, rather than started at it
   */
  @Tag(8)
  record DurableCopy(
      long id, long server, String name, String owner, Frontier cursor, boolean acknowledged)
      implements ControlRecord {}

  /** The server of a {@link DurableCopy} has deleted it. */
  @Tag(9)
  record DurableCopyRemoved(String name, long id) implements ControlRecord {}

  /** Asks the servers of the copies {@code ids} to delete them. */
  @Tag(10)
  record DeleteDurableCopies(String name, List<Long> ids) implements ControlRecord {}
}
