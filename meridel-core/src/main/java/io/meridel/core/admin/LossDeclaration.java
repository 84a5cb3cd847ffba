package io.meridel.core.admin;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.delivery.Deliverer;
import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.log.SegmentInfo;
import io.meridel.core.node.NodeParts;
import io.meridel.core.roster.Roster;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.Stripes;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Declares the next messages of a stream or producer lost, at a server that waits for them. Every
 * server of the roster and of the operator's cluster file must answer that it has no copy, and so
 * must each retired one that answers. The answers also give the end of the range: it stops before
 * the first batch that still exists.
 */
public final class LossDeclaration extends Operation {
  private static final long ANSWER_TIMEOUT = 5 * SECOND;
  private static final long QUERY_INTERVAL = 500 * MILLISECOND;
  private static final int MAX_HEADER_READS = 4096;
  private static final int PRODUCER_ID_DIGITS = 32;

  /**
   * {@code id} is that of a stream or producer in hexadecimal, as the status shows it. {@code
   * servers} are those of the newest cluster file: a server that was retired while it was cut off
   * may have stored messages with a new one that no reachable server knows.
   */
  public record Request(String id, List<ServerInfo> servers, boolean dryRun) {}

  private final Request request;
  private final AdminFrame.LossQuery query;
  private final long awaitedSequence;
  private final Map<Long, AdminFrame.LossAnswer> answersByServer = new TreeMap<>();

  /** This server's roster with the request's servers and the changes in the answers. */
  private final Roster roster;

  private long queriedAt;

  LossDeclaration(NodeParts parts, Request request) {
    super(parts);
    this.request = request;
    this.roster = parts.roster.copy();
    request.servers().stream()
        .filter(server -> roster.find(server.computeId()) == null)
        .forEach(server -> roster.apply(new ControlRecord.AddServer(server)));
    String id = request.id();
    if (!id.matches("[0-9a-f]{16}|[0-9a-f]{32}")) {
      throw new AdminException(
          ErrorCode.INVALID_REQUEST,
          "\"" + id + "\" is not the id of a stream (16 hexadecimal digits) or of a producer (32)");
    }
    long high = HexFormat.fromHexDigitsToLong(id, 0, PRODUCER_ID_DIGITS / 2);
    if (id.length() == PRODUCER_ID_DIGITS) {
      ProducerId producer =
          new ProducerId(
              high, HexFormat.fromHexDigitsToLong(id, PRODUCER_ID_DIGITS / 2, PRODUCER_ID_DIGITS));
      query =
          new AdminFrame.LossQuery(
              context.generateId(),
              Ids.NONE,
              producer,
              context.getLog().getProducerMark(producer) + 1);
    } else {
      StreamState stream = parts.streams.find(high);
      query =
          new AdminFrame.LossQuery(
              context.generateId(),
              high,
              new ProducerId(0, 0),
              stream == null ? 1 : stream.getLogged() + 1);
    }
    awaitedSequence = findAwaitedSequence();
    if (awaitedSequence < query.firstSequence()) {
      throw new AdminException(
          ErrorCode.NOT_FOUND,
          context.getSelf().name()
              + " waits for no message of "
              + id
              + "; use a server whose status shows it as held");
    }
  }

  /**
   * Describes what this server has of the stream or producer, from the queried sequence number on.
   */
  static AdminFrame.LossAnswer answer(NodeParts parts, AdminFrame.LossQuery query) {
    if (query.stream() == Ids.NONE) {
      long mark = parts.context.getLog().getProducerMark(query.producer());
      return new AdminFrame.LossAnswer(
          query.queryId(),
          mark >= query.firstSequence() ? query.firstSequence() : findHeldSequence(parts, query),
          mark,
          false,
          Frontier.EMPTY,
          parts.roster.listChanges());
    }
    StreamState stream = parts.streams.get(query.stream());
    boolean inBaseline =
        parts.retention.baselines.getSequence(query.stream()) >= query.firstSequence();
    return new AdminFrame.LossAnswer(
        query.queryId(),
        inBaseline ? query.firstSequence() : findStoredSequence(parts.context.getLog(), query),
        stream.getReceived(),
        parts.sequencer.isWriting(query.stream()),
        Objects.requireNonNullElse(stream.getOpening(), Frontier.EMPTY),
        parts.roster.listChanges());
  }

  @Override
  void onAnswer(long server, PeerFrame answer) {
    if (answer instanceof AdminFrame.LossAnswer lossAnswer
        && lossAnswer.queryId() == query.queryId()) {
      answersByServer.put(server, lossAnswer);
      lossAnswer.rosterChanges().forEach(roster::apply);
    }
  }

  @Override
  void advance() {
    answersByServer.computeIfAbsent(context.getSelfId(), _ -> answer(parts, query));
    List<Long> holders =
        answersByServer.entrySet().stream()
            .filter(entry -> entry.getValue().storedSequence() == query.firstSequence())
            .map(Map.Entry::getKey)
            .toList();
    if (!holders.isEmpty()) {
      throw AdminException.createConflict(
          request.id()
              + ":"
              + query.firstSequence()
              + " is not lost: "
              + formatNames(holders)
              + " can provide it");
    }
    List<Long> silent =
        Stream.concat(roster.getMembers().stream(), roster.listUndrained().stream())
            .filter(server -> !answersByServer.containsKey(server))
            .toList();
    if (!silent.isEmpty() && context.getAge(startedAt) < ANSWER_TIMEOUT) {
      if (context.getAge(queriedAt) >= QUERY_INTERVAL) {
        queriedAt = context.getNow();
        silent.stream()
            .map(roster::find)
            .filter(Objects::nonNull)
            .forEach(server -> parts.links.require(server).send(query));
      }
      report("asking " + silent.size() + " servers for a copy");
      return;
    }
    List<Long> absent = silent.stream().filter(roster::contains).toList();
    if (!absent.isEmpty()) {
      throw AdminException.createConflict(
          String.join(", ", roster.getSortedNames(absent))
              + " did not answer and may have the messages; reconnect them, or retire those that are destroyed");
    }
    declare();
  }

  private void declare() {
    Collection<AdminFrame.LossAnswer> answers = answersByServer.values();
    long stored =
        answers.stream().mapToLong(AdminFrame.LossAnswer::storedSequence).min().orElseThrow();
    long last = stored - 1;
    if (stored == AdminFrame.LossAnswer.NOT_STORED) {
      if (answers.stream().anyMatch(AdminFrame.LossAnswer::writing)) {
        throw AdminException.createConflict(
            "stream "
                + request.id()
                + " is still open, and its sequencer may yet write these messages; restart that server to close it");
      }
      last =
          answers.stream()
              .mapToLong(AdminFrame.LossAnswer::received)
              .reduce(awaitedSequence, Math::max);
    }
    Frontier opening =
        answers.stream().map(AdminFrame.LossAnswer::opening).reduce(Frontier.EMPTY, Frontier::join);
    ControlRecord record =
        query.stream() == Ids.NONE
            ? new ControlRecord.LostProducerRange(query.producer(), query.firstSequence(), last)
            : new ControlRecord.LostStreamRange(
                query.stream(), query.firstSequence(), last, opening, Frontier.EMPTY);
    String range =
        (query.stream() == Ids.NONE ? "producer " : "stream ")
            + request.id()
            + ":"
            + query.firstSequence()
            + ".."
            + last;
    requireTwoCustodians(List.of());
    if (request.dryRun()) {
      finish("dry run, nothing changed: would declare " + range + " lost");
    } else {
      context.logWarning("an operator declares " + range + " lost");
      commit(List.of(record), "declared " + range + " lost");
    }
  }

  /** Returns the highest sequence number that this server knows of or holds a message for, or 0. */
  private long findAwaitedSequence() {
    StreamState stream = parts.streams.find(query.stream());
    long awaited = stream == null ? 0 : stream.getKnown();
    for (Deliverer.HeldStream held : parts.deliverer.listHeld()) {
      if (held.obstacle() instanceof DeliveryRule.MissingDependency missing
          && missing.stream() == query.stream()) {
        awaited = Math.max(awaited, missing.sequence());
      } else if (held.obstacle() instanceof DeliveryRule.ProducerGap gap
          && query.stream() == Ids.NONE
          && gap.producer().equals(query.producer())) {
        awaited = Math.max(awaited, gap.sequence());
      }
    }
    return awaited;
  }

  /** Returns the start of the stream's first readable batch that starts in the queried range. */
  private static long findStoredSequence(Log log, AdminFrame.LossQuery query) {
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
                            && log.findBatch(batch.stream(), batch.firstSequence()) != null)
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
  private static long findHeldSequence(NodeParts parts, AdminFrame.LossQuery query) {
    Log log = parts.context.getLog();
    long lowest = AdminFrame.LossAnswer.NOT_STORED;
    int readCount = 0;
    for (StreamState stream : parts.streams.getUnstable()) {
      for (long next = stream.getLogged() + 1; next <= stream.getReceived(); ) {
        BatchLocation location = log.findBatch(stream.getId(), next);
        BatchHeader header = location == null ? null : log.readHeader(location);
        if (header == null || ++readCount > MAX_HEADER_READS) {
          return query.firstSequence();
        }
        lowest =
            header.runs().stream()
                .filter(
                    run ->
                        run.producer().getNumberingKey().equals(query.producer())
                            && run.getLastSequence() >= query.firstSequence())
                .mapToLong(run -> Math.max(run.firstSequence(), query.firstSequence()))
                .reduce(lowest, Math::min);
        // The side stream of one producer has its numbers in ascending order.
        boolean decided =
            Stripes.hasSingleProducer(header)
                && (!header.runs().getFirst().producer().getNumberingKey().equals(query.producer())
                    || header.runs().getLast().getLastSequence() >= query.firstSequence());
        next = decided ? Long.MAX_VALUE : header.computeLastSequence() + 1;
      }
    }
    return lowest;
  }
}
