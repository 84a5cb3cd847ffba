package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.BaselineCoverage;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Sequencer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.SegmentInfo;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.AdminFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers the queries of a {@link LossDeclaration}. */
public final class LossResponder {
  private static final int MAX_HEADER_READS = 4096;

  private static final int MAX_SEARCHES = 16;

  /** A search of the held batches, which takes a bounded step for each repetition of its query. */
  private static final class Search {
    final Map<Long, Long> nextByStream = new HashMap<>();
    long lowestSequence = AdminFrame.LossAnswer.NOT_STORED;
  }

  private final SequencedMap<AdminFrame.LossQuery, Search> searchesByQuery = new LinkedHashMap<>();
  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final Sequencer sequencer;
  private final BaselineCoverage baselines;
  private final Predicate<StreamRange> mayBecomeReadable;

  public LossResponder(
      Context context,
      Links links,
      StreamTable streams,
      Sequencer sequencer,
      BaselineCoverage baselines,
      Predicate<StreamRange> mayBecomeReadable) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.sequencer = sequencer;
    this.baselines = baselines;
    this.mayBecomeReadable = mayBecomeReadable;
  }

  /**
   * Describes what this server has of the stream or producer, from the queried sequence number on.
   */
  AdminFrame.LossAnswer answerQuery(AdminFrame.LossQuery query) {
    if (query.stream() == Ids.NONE) {
      return new AdminFrame.LossAnswer(
          query.queryId(),
          findProducerSequence(query),
          context.getLog().getProducerMark(query.producer()),
          false,
          Frontier.EMPTY,
          listRosterRecords());
    }
    StreamState stream = streams.get(query.stream());
    boolean inBaseline = baselines.getSequence(query.stream()) >= query.firstSequence();
    return new AdminFrame.LossAnswer(
        query.queryId(),
        inBaseline ? query.firstSequence() : findStoredSequence(context.getLog(), query),
        stream.getReceived(),
        sequencer.isWriting(query.stream()),
        Objects.requireNonNullElse(stream.getOpening(), Frontier.EMPTY),
        listRosterRecords());
  }

  /** Returns the queried producer's lowest sequence number that this server can provide. */
  long findProducerSequence(AdminFrame.LossQuery query) {
    return context.getLog().getProducerMark(query.producer()) >= query.firstSequence()
        ? query.firstSequence()
        : findHeldSequence(query);
  }

  /**
   * A server that is linked, or that this server's cluster file lists, may have messages although
   * its addition is behind the queried ones.
   */
  private List<ControlRecord> listRosterRecords() {
    Roster roster = links.getRoster();
    Stream<ServerInfo> knownServers =
        Stream.concat(
            links.getLivePeers().stream().map(Peer::getInfo),
            context.getConfig().host().configuredServers().get().stream());
    return Stream.concat(
            roster.listRecords().stream(),
            knownServers
                .filter(server -> roster.find(server.computeId()) == null)
                .map(ControlRecord.AddServer::new))
        .toList();
  }

  /** Returns the start of the stream's first batch in the queried range that is not corrupt. */
  private long findStoredSequence(Log log, AdminFrame.LossQuery query) {
    long lowest = AdminFrame.LossAnswer.NOT_STORED;
    for (SegmentInfo segment : log.listSegments()) {
      long limit = lowest;
      if (segment.streams().stream()
          .anyMatch(
              range ->
                  range.stream() == query.stream()
                      && range.lastSequence() >= query.firstSequence()
                      && range.firstSequence() < limit)) {
        lowest =
            log.listBatches(segment.id()).stream()
                .filter(
                    batch ->
                        batch.stream() == query.stream()
                            && batch.firstSequence() >= query.firstSequence()
                            && (log.findBatch(batch.stream(), batch.firstSequence()) != null
                                || mayBecomeReadable.test(batch.getRange())))
                .mapToLong(BatchLocation::firstSequence)
                .reduce(lowest, Math::min);
      }
    }
    return lowest;
  }

  /**
   * Returns the producer's lowest queried sequence number that a held batch contains or may
   * contain.
   */
  private long findHeldSequence(AdminFrame.LossQuery query) {
    Log log = context.getLog();
    Search search = Objects.requireNonNullElseGet(searchesByQuery.remove(query), Search::new);
    int readCount = 0;
    for (StreamState stream : streams.getUnstable()) {
      long next =
          Math.max(
              stream.getDeliveryAppended() + 1,
              search.nextByStream.getOrDefault(stream.getId(), 0L));
      while (next <= stream.getReceived()) {
        if (++readCount > MAX_HEADER_READS) {
          searchesByQuery.put(query, search);
          if (searchesByQuery.size() > MAX_SEARCHES) {
            searchesByQuery.pollFirstEntry();
          }
          return AdminFrame.LossAnswer.SEARCHING;
        }
        BatchLocation location = log.findBatch(stream.getId(), next);
        BatchHeader header = location == null ? null : log.readHeader(location);
        if (header == null) {
          return query.firstSequence();
        }
        search.lowestSequence =
            header.runs().stream()
                .filter(
                    run ->
                        run.producer().getNumberingKey().equals(query.producer())
                            && run.getLastSequence() >= query.firstSequence())
                .mapToLong(run -> Math.max(run.firstSequence(), query.firstSequence()))
                .reduce(search.lowestSequence, Math::min);
        // The side stream of one producer has its numbers in ascending order.
        boolean decided =
            Stripes.hasSingleProducer(header)
                && (!header.runs().getFirst().producer().getNumberingKey().equals(query.producer())
                    || header.runs().getLast().getLastSequence() >= query.firstSequence());
        next = decided ? Long.MAX_VALUE : header.computeLastSequence() + 1;
        search.nextByStream.put(stream.getId(), next);
      }
    }
    return search.lowestSequence;
  }
}
