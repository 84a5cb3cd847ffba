package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame of an operator's command. */
public sealed interface AdminFrame extends PeerFrame {
  /**
   * Asks how the retirement of the receiver stands, and with {@code start} begins its drain.
   *
   * @param addedServers the servers that the same command adds
   */
  @Tag(50)
  record DrainQuery(
      long queryId, List<Long> leavingServers, List<ServerInfo> addedServers, boolean start)
      implements AdminFrame {}

  /**
   * Answers a {@link DrainQuery}.
   *
   * @param done whether no unstable message depends on the copies of the query's leaving servers
   * @param coverageDeficits why the sender's disk is still needed after that
   * @param sessionDeficit why an MQTT client must first connect to the sender, or empty
   */
  @Tag(51)
  record DrainProgress(
      long queryId,
      boolean done,
      long transferredBytes,
      long remainingBytes,
      String blockReason,
      List<String> coverageDeficits,
      String sessionDeficit)
      implements AdminFrame {}

  /** Asks what the receiver has of {@code stream} or, if that is none, of {@code producer}. */
  @Tag(52)
  record LossQuery(long queryId, long stream, ProducerId producer, long firstSequence)
      implements AdminFrame {}

  /**
   * Answers a {@link LossQuery}.
   *
   * @param storedSequence the lowest queried sequence number that the sender can provide
   * @param writing whether the sender may still append to the stream
   * @param rosterChanges those that the sender has delivered, which may follow the lost messages,
   *     and an addition of each other server that it has a link to or that its cluster file lists
   */
  @Tag(53)
  record LossAnswer(
      long queryId,
      long storedSequence,
      long received,
      boolean writing,
      Frontier opening,
      List<ControlRecord> rosterChanges)
      implements AdminFrame {
    public static final long NOT_STORED = Long.MAX_VALUE;

    /** The sender is still searching, and continues when the query is repeated. */
    public static final long SEARCHING = 0;
  }

  /**
   * Asks for the configuration entries after {@code afterKey}.
   *
   * @param knownDigests the configurations that the sender has whole, and that need no answer
   */
  @Tag(190)
  record ConfigQuery(List<Long> knownDigests, String afterKey) implements AdminFrame {}

  /**
   * Answers a {@link ConfigQuery}. An empty page is the last.
   *
   * @param digest of the sender's whole configuration
   */
  @Tag(191)
  record ConfigPage(long digest, List<ControlRecord.ConfigEntry> entries) implements AdminFrame {}

  /** Configuration entries that must take effect before their delivery. */
  @Tag(192)
  record ConfigPush(List<ControlRecord.ConfigEntry> entries) implements AdminFrame {}

  /** The cluster has reached at least this feature level. */
  @Tag(230)
  record LevelNotice(int level) implements AdminFrame {}
}
