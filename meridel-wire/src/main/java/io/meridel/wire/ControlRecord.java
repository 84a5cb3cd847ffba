package io.meridel.wire;

import java.util.List;
import java.util.Optional;

/** A change to replicated state. It travels in a batch header and applies on delivery. */
public sealed interface ControlRecord {
  /** Adds a server to the roster, unless its name is retired. */
  @Tag(1)
  record AddServer(ServerInfo server) implements ControlRecord {}

  /** Removes a name from the roster permanently. */
  @Tag(2)
  record RetireServer(String name) implements ControlRecord {}

  /**
   * Removes servers that {@code side}, the remaining members of one view, could not reach. It is
   * void if they have retired one of that side meanwhile, by a record that has precedence.
   */
  @Tag(11)
  record RetireUnreachable(List<String> names, List<Long> side) implements ControlRecord {}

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

  /**
   * The numbers of {@code name} up to {@code lastSequence} are delivered, and have no digests. With
   * 0, it says that a held message of the name may wait for such a number. Only releases 0.2.0 and
   * 0.3.0 have written this.
   */
  @Tag(40)
  record UndigestedPrefix(ProducerId name, long lastSequence) implements ControlRecord {}

  /** Only releases 0.2.0 and 0.3.0 have written this. It has no effect. */
  @Tag(41)
  record GapPredecessor(long stream, Frontier token) implements ControlRecord {}

  /**
   * The first message of {@code stream} has the number {@code firstSequence} of {@code producer},
   * and followed a gap. Only checkpoints have this record.
   */
  @Tag(44)
  record GapStart(long stream, ProducerId producer, long firstSequence) implements ControlRecord {}

  /**
   * The only message of a side stream. It is delivered after a {@link SiteBarrierAnswer} of each of
   * {@code sites}, so its successors follow all that those had delivered when it was written.
   *
   * @param servers the only servers of their sites whose deliveries count
   * @param lastFrontier deliveries of {@code servers} that a client had seen and the writer lacked.
   *     Unless those servers answer themselves, only a server that has delivered it answers.
   */
  @Tag(42)
  record SiteBarrier(List<String> sites, List<Long> servers, Frontier lastFrontier)
      implements ControlRecord {
    /** Returns those of {@code siteMembers} whose deliveries the successors must follow. */
    public List<Long> selectServers(List<Long> siteMembers) {
      List<Long> listed = siteMembers.stream().filter(servers::contains).toList();
      return listed.isEmpty() ? siteMembers : listed;
    }
  }

  /** Follows what {@code site} had delivered when the barrier in {@code stream} reached it. */
  @Tag(43)
  record SiteBarrierAnswer(long stream, String site) implements ControlRecord {}

  /** A {@link DurableCopy} as release 0.1.0 stored it. */
  @Tag(8)
  record UnfilteredDurableCopy(
      long id, long server, String name, String owner, Frontier cursor, boolean acknowledged)
      implements ControlRecord {
    public DurableCopy upgradeFormat() {
      return new DurableCopy(
          id,
          server,
          name,
          owner,
          0,
          List.of(),
          acknowledged ? Frontier.EMPTY : cursor,
          cursor,
          acknowledged ? CursorOrigin.ACKNOWLEDGEMENT : CursorOrigin.START,
          0,
          false);
    }
  }

  /** A {@link DurableCopy} as release 0.2.0 stored it. */
  @Tag(50)
  record PrefixDurableCopy(
      long id,
      long server,
      String name,
      String owner,
      long generation,
      List<String> filters,
      Frontier cursor,
      CursorOrigin origin,
      long limitBytes,
      boolean limitExceeded)
      implements ControlRecord {
    public DurableCopy upgradeFormat() {
      Frontier skipped = origin == CursorOrigin.ACKNOWLEDGEMENT ? Frontier.EMPTY : cursor;
      return new DurableCopy(
          id,
          server,
          name,
          owner,
          generation,
          filters,
          skipped,
          cursor,
          origin,
          limitBytes,
          limitExceeded);
    }
  }

  /** What last set a durable subscription's cursor. The ordinal is stored. */
  enum CursorOrigin {
    START,
    /** A start after trimmed history. */
    GAP,
    ACKNOWLEDGEMENT,
    /** A {@link #START} that no client has been told of, so that none relies on it. */
    UNCONFIRMED_START,
    /** The same for a {@link #GAP}. */
    UNCONFIRMED_GAP
  }

  /**
   * One server's copy of a durable subscription.
   *
   * @param generation see {@link DurableIdentity}
   * @param filters sorted. They are empty in a copy of release 0.1.0 until its next attachment.
   *     Those of a consumer group include its {@link Partitioning#formatTerm partitioning}.
   * @param skipped see {@link DurableRange}
   * @param limitBytes the most that the copy may keep, or 0
   * @param limitExceeded whether it has therefore ended, and keeps nothing
   */
  @Tag(57)
  record DurableCopy(
      long id,
      long server,
      String name,
      String owner,
      long generation,
      List<String> filters,
      Frontier skipped,
      Frontier cursor,
      CursorOrigin origin,
      long limitBytes,
      boolean limitExceeded)
      implements ControlRecord {
    public boolean isAcknowledged() {
      return origin == CursorOrigin.ACKNOWLEDGEMENT;
    }

    public boolean isConfirmed() {
      return origin != CursorOrigin.UNCONFIRMED_START && origin != CursorOrigin.UNCONFIRMED_GAP;
    }

    public boolean matchesEverything() {
      return filters.isEmpty() || filters.contains("#");
    }

    public List<String> listSubjectFilters() {
      return filters.stream().filter(term -> !Partitioning.isTerm(term)).toList();
    }

    public Optional<Partitioning> findPartitioning() {
      return Partitioning.findInTerms(filters);
    }

    public boolean acceptsFilters(List<String> others) {
      return filters.isEmpty() || others.isEmpty() || filters.equals(others);
    }

    /** Both sides of a split can give one name to different subscriptions. */
    public boolean isSameSubscription(DurableCopy other) {
      return owner.equals(other.owner) && acceptsFilters(other.filters);
    }

    public boolean isSameGeneration(DurableCopy other) {
      return generation == other.generation && isSameSubscription(other);
    }

    public DurableIdentity getIdentity() {
      return new DurableIdentity(owner, generation);
    }

    public DurableRange getRange() {
      return new DurableRange(skipped, cursor);
    }

    public DurableCopy withFilters(List<String> newFilters) {
      return new DurableCopy(
          id,
          server,
          name,
          owner,
          generation,
          newFilters,
          skipped,
          cursor,
          origin,
          limitBytes,
          limitExceeded);
    }

    public DurableCopy withCursor(Frontier newCursor, CursorOrigin newOrigin) {
      return withRange(new DurableRange(skipped, newCursor), newOrigin);
    }

    public DurableCopy withRange(DurableRange range, CursorOrigin newOrigin) {
      return new DurableCopy(
          id,
          server,
          name,
          owner,
          generation,
          filters,
          range.skipped(),
          range.cursor(),
          newOrigin,
          limitBytes,
          limitExceeded);
    }

    public DurableCopy withLimit(long newLimitBytes, boolean exceeded) {
      return new DurableCopy(
          id,
          server,
          name,
          owner,
          generation,
          filters,
          skipped,
          cursor,
          origin,
          newLimitBytes,
          exceeded);
    }
  }

  /** A copy whose server lacks some of the messages that it matches after its cursor. */
  @Tag(55)
  record IncompleteDurableCopy(DurableCopy copy) implements ControlRecord {}

  /**
   * Up to {@code frontier}, the copies {@code ids} match no message that their cursors do not
   * cover.
   */
  @Tag(51)
  record DurableProgress(Frontier frontier, List<Long> ids) implements ControlRecord {}

  /** Limits every copy of a subscription. The highest {@code version} applies. */
  @Tag(56)
  record DurableLimit(String name, DurableIdentity identity, long limitBytes, long version)
      implements ControlRecord {}

  /** A {@link DurableLimit} as release 0.2.0 stored it, for the copies {@code ids}. */
  @Tag(52)
  record LimitDurableCopies(String name, List<Long> ids, long limitBytes)
      implements ControlRecord {}

  /** The server of a {@link DurableCopy} has deleted it. */
  @Tag(9)
  record DurableCopyRemoved(String name, long id) implements ControlRecord {}

  /** Asks the servers of the copies {@code ids} to delete them. */
  @Tag(10)
  record DeleteDurableCopies(String name, List<Long> ids) implements ControlRecord {}

  /** A {@link DurableDeletion} as release 0.2.0 stored it, for every lower generation. */
  @Tag(53)
  record DurableTombstone(String name, String owner, long generation) implements ControlRecord {
    public DurableDeletion upgradeFormat() {
      return new DurableDeletion(name, owner, 0, generation - 1, generation);
    }
  }

  /**
   * Deletes every copy of {@code name} and {@code owner} whose generation is in a range. The name's
   * next creation takes {@code nextGeneration}.
   */
  @Tag(54)
  record DurableDeletion(
      String name, String owner, long firstGeneration, long lastGeneration, long nextGeneration)
      implements ControlRecord {
    public boolean covers(long generation) {
      return firstGeneration <= generation && generation <= lastGeneration;
    }
  }

  /** Changes to client sessions. They stay encoded, since few readers of a record need them. */
  @Tag(30)
  record SessionUpdates(List<byte[]> updates) implements ControlRecord {}

  /** Sets a key of the replicated configuration. The highest {@code version} of a key applies. */
  @Tag(90)
  record ConfigEntry(String key, String value, long version) implements ControlRecord {}

  /**
   * A record of a replicated service, which alone decodes {@code payload}.
   *
   * @param level the feature level that a server needs to apply it. A server that supports the
   *     level and lacks the service skips the record.
   */
  @Tag(100)
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record ServiceRecord(String service, int level, byte[] payload) implements ControlRecord {}

  /** Changes nothing. It lets a stream without traffic roll, which shortens the frontiers. */
  @Tag(80)
  record NoOp() implements ControlRecord {}
}
