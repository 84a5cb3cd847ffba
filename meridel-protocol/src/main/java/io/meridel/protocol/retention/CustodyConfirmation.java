package io.meridel.protocol.retention;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks the custodians about delivered batches that no sequencer will acknowledge, because it closed
 * their stream first. Otherwise every server would keep them until they are stable, and the ends of
 * many streams could fill the reserve that stability needs.
 */
public final class CustodyConfirmation {
  private static final long QUERY_INTERVAL = SECOND / 2;
  private static final int MAX_STREAMS_PER_ROUND = 32;
  private static final int MAX_BATCHES_PER_ANSWER = 256;

  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final Budget budget;
  private final Context context;

  /** For each stream of this round, the kept prefix of each server that has answered. */
  private final Map<Long, Map<Long, Long>> answersByStream = new HashMap<>();

  /** The streams with delivered, unconfirmed batches, and the first one at the last round or 0. */
  private final Map<Long, Long> sampledByStream = new LinkedHashMap<>();

  private final StreamChanges changes;
  private long queriedAt;

  public CustodyConfirmation(
      Context context, Roster roster, Links links, StreamTable streams, Budget budget) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.streams = streams;
    this.budget = budget;
    this.changes = streams.openChangeFeed();
  }

  /** The queries need links to other sites, so they start when a quarter of the log is pinned. */
  public void tick() {
    if (context.getAge(queriedAt) < QUERY_INTERVAL) {
      return;
    }
    queriedAt = context.getNow();
    answersByStream.clear();
    changes.drain(this::updateStream);
    if (budget.getPinnedBytes() < budget.getLimitBytes() / 4) {
      return;
    }
    List<StreamState> stalled = new ArrayList<>();
    for (long id : List.copyOf(sampledByStream.keySet())) {
      StreamState stream = streams.get(id);
      long sequence = getFirstUnconfirmed(stream);
      if (Objects.equals(sampledByStream.put(id, sequence), sequence)) {
        stalled.add(stream);
      }
      updateStream(stream);
    }
    Collections.shuffle(stalled, context.getRandom());
    stalled.stream().limit(MAX_STREAMS_PER_ROUND).forEach(this::queryCustodians);
  }

  public void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    Map<Long, Long> answers = answersByStream.get(holding.stream());
    if (answers == null || !holding.available()) {
      return;
    }
    StreamState stream = streams.get(holding.stream());
    answers.put(holder.getId(), holding.custodySequence());
    answers.put(context.getSelfId(), stream.getCustodySequence());
    for (int count = 0; count < MAX_BATCHES_PER_ANSWER; count++) {
      BatchHeader header = readFirstUnconfirmed(stream);
      if (header == null || !isConfirmed(header, answers)) {
        return;
      }
      stream.advanceAcknowledged(header.computeLastSequence());
    }
  }

  private void updateStream(StreamState stream) {
    if (Math.max(getFirstUnconfirmed(stream), stream.getStable() + 1) <= stream.getDelivered()) {
      sampledByStream.putIfAbsent(stream.getId(), 0L);
    } else {
      sampledByStream.remove(stream.getId());
    }
  }

  private boolean isConfirmed(BatchHeader header, Map<Long, Long> answers) {
    return header.custodians().stream()
        .allMatch(
            server ->
                answers.getOrDefault(server, 0L) >= header.computeLastSequence()
                    && roster.contains(server)
                    && !links.isLeaving(server));
  }

  private void queryCustodians(StreamState stream) {
    BatchHeader header = readFirstUnconfirmed(stream);
    if (header == null) {
      return;
    }
    answersByStream.put(stream.getId(), new HashMap<>());
    long self = context.getSelfId();
    for (long server : header.custodians()) {
      Peer custodian = server == self ? null : links.require(server);
      if (custodian != null) {
        custodian.send(
            new ReplicationFrame.Locate(stream.getId(), header.firstSequence(), self, false));
      }
    }
  }

  private @Nullable BatchHeader readFirstUnconfirmed(StreamState stream) {
    long sequence = getFirstUnconfirmed(stream);
    BatchLocation location =
        sequence > stream.getDelivered()
            ? null
            : context.getLog().findBatch(stream.getId(), sequence);
    return location == null ? null : context.getLog().readHeader(location);
  }

  private static long getFirstUnconfirmed(StreamState stream) {
    return Math.max(stream.getAcknowledged(), stream.getBaseline()) + 1;
  }
}
