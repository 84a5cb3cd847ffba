package io.meridel.services.admin;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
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
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Declares the next messages of a stream or producer lost, at a server that waits for them. Every
 * server of the roster, of the operator's cluster file and of a server's own file must answer that
 * it has no copy, and so must each retired one that answers. The answers also give the end of the
 * range: it stops before the first batch that still exists.
 */
public final class LossDeclaration extends Operation {
  private static final long QUERY_INTERVAL = 500 * MILLISECOND;
  private static final int PRODUCER_ID_DIGITS = 32;

  /**
   * {@code id} is that of a stream or producer in hexadecimal, as the status shows it. {@code
   * servers} are those of the newest cluster file: a server that was retired while it was cut off
   * may have stored messages with a new one that no reachable server knows.
   */
  public record Request(String id, List<ServerInfo> servers, boolean dryRun) {}

  /**
   * A held batch that waits for the stream or producer {@code id}.
   *
   * @param hasKnownPast whether that is a retired server's stream with a known opening frontier,
   *     whose declaration hides no predecessor
   */
  private record Wait(String id, long storedAtMillis, boolean hasKnownPast) {}

  private final StreamTable streams;
  private final Deliverer deliverer;
  private final LossResponder responder;
  private final Request request;
  private final AdminFrame.LossQuery query;
  private final long awaitedSequence;
  private final Map<Long, AdminFrame.LossAnswer> answersByServer = new TreeMap<>();

  /** This server's roster with the request's servers and the changes in the answers. */
  private final Roster mergedRoster;

  private long queriedAt;

  /** When the command began, or a server last reported that it is still searching. */
  private long progressAt = startedAt;

  public LossDeclaration(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      Deliverer deliverer,
      Publishing publishing,
      LossResponder responder,
      Request request) {
    super(context, roster, links, publishing);
    this.streams = streams;
    this.deliverer = deliverer;
    this.responder = responder;
    this.request = request;
    this.mergedRoster = roster.copy();
    request.servers().stream()
        .filter(server -> mergedRoster.find(server.computeId()) == null)
        .forEach(server -> mergedRoster.applyRecord(new ControlRecord.AddServer(server)));
    requireCurrentFile();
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
      StreamState stream = streams.find(high);
      query =
          new AdminFrame.LossQuery(
              context.generateId(),
              high,
              new ProducerId(0, 0),
              stream == null ? 1 : stream.getDeliveryAppended() + 1);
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

  @Override
  void onAnswer(long server, PeerFrame answer) {
    if (answer instanceof AdminFrame.LossAnswer lossAnswer
        && lossAnswer.queryId() == query.queryId()) {
      if (lossAnswer.storedSequence() == AdminFrame.LossAnswer.SEARCHING) {
        progressAt = context.getNow();
        return;
      }
      answersByServer.put(server, lossAnswer);
      lossAnswer.rosterChanges().forEach(mergedRoster::applyRecord);
    }
  }

  @Override
  void advance() {
    boolean queryDue = context.getAge(queriedAt) >= QUERY_INTERVAL;
    if (queryDue) {
      queriedAt = context.getNow();
      if (!answersByServer.containsKey(context.getSelfId())) {
        onAnswer(context.getSelfId(), responder.answerQuery(query));
      }
    }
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
              + String.join(", ", mergedRoster.getSortedNames(holders))
              + " can provide it");
    }
    List<Long> silent =
        Stream.concat(mergedRoster.getMembers().stream(), mergedRoster.listUndrained().stream())
            .filter(server -> !answersByServer.containsKey(server))
            .toList();
    if (!silent.isEmpty() && context.getAge(progressAt) < Timing.REQUEST_TIMEOUT_MICROS) {
      if (queryDue) {
        silent.stream()
            .filter(server -> server != context.getSelfId())
            .map(mergedRoster::find)
            .filter(Objects::nonNull)
            .forEach(server -> links.require(server).send(query));
      }
      report("asking " + silent.size() + " servers for a copy");
      return;
    }
    List<Long> absent = silent.stream().filter(mergedRoster::contains).toList();
    if (!absent.isEmpty()) {
      throw AdminException.createConflict(
          String.join(", ", mergedRoster.getSortedNames(absent))
              + " did not answer and may have the messages; reconnect them, or retire those that are destroyed"
              + describeUnlistedServer(absent));
    }
    declare();
  }

  /** Names the source of a server that neither this roster nor the operator's file has. */
  private String describeUnlistedServer(List<Long> absent) {
    Set<Long> unlisted = new TreeSet<>(absent);
    unlisted.removeIf(roster::contains);
    request.servers().forEach(server -> unlisted.remove(server.computeId()));
    for (Map.Entry<Long, AdminFrame.LossAnswer> entry : answersByServer.entrySet()) {
      for (ControlRecord change : entry.getValue().rosterChanges()) {
        if (change instanceof ControlRecord.AddServer(ServerInfo server)
            && unlisted.contains(server.computeId())) {
          return "; the given cluster file lacks %s, which the log or the cluster file of %s has"
              .formatted(server.name(), mergedRoster.getName(entry.getKey()));
        }
      }
    }
    return "";
  }

  /** A file that lacks a member may also lack a server that only retired ones know. */
  private void requireCurrentFile() {
    Set<Long> unlisted = new TreeSet<>(roster.getMembers());
    request.servers().forEach(server -> unlisted.remove(server.computeId()));
    if (!unlisted.isEmpty()) {
      throw AdminException.createConflict(
          "the cluster file lacks "
              + formatNames(unlisted)
              + " and so is out of date; give one that lists every server that was ever added");
    }
  }

  /**
   * Tokens leave out what a stream's opening frontier implies. If that is lost, any held message
   * that is older than the stream's successors may precede them, and must be delivered first.
   */
  private void requireNoHiddenPredecessor() {
    List<Wait> waits =
        deliverer.listHeld().stream()
            .map(this::describeWait)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(Wait::storedAtMillis).thenComparing(Wait::id))
            .toList();
    Optional<Wait> first =
        waits.stream().filter(Wait::hasKnownPast).findFirst().or(() -> waits.stream().findFirst());
    if (waits.stream().anyMatch(wait -> wait.id().equals(request.id()))
        && !first.orElseThrow().id().equals(request.id())) {
      throw AdminException.createConflict(
          "the messages that wait for "
              + first.orElseThrow().id()
              + " may precede those that wait for "
              + request.id()
              + "; declare "
              + first.orElseThrow().id()
              + " first");
    }
  }

  /** Returns null unless {@code held} waits for messages that this server has not received. */
  private @Nullable Wait describeWait(Deliverer.HeldStream held) {
    Log log = context.getLog();
    BatchLocation location =
        log.findBatch(held.stream().getId(), held.stream().getDeliveryAppended() + 1);
    BatchHeader header = location == null ? null : log.readHeader(location);
    if (header != null && held.blockReason() instanceof DeliveryRule.MissingDependency missing) {
      StreamState awaited = streams.get(missing.stream());
      return awaited.getReceived() > awaited.getDeliveryAppended()
          ? null
          : new Wait(
              Ids.format(awaited.getId()),
              header.timestampMillis(),
              awaited.getOpening() != null && roster.isRetired(awaited.getSequencer()));
    }
    if (header != null && held.blockReason() instanceof DeliveryRule.ProducerGap gap) {
      long next = log.getProducerMark(gap.producer()) + 1;
      return responder.findProducerSequence(
                  new AdminFrame.LossQuery(Ids.NONE, Ids.NONE, gap.producer(), next))
              <= next
          ? null
          : new Wait(gap.producer().toString(), header.timestampMillis(), false);
    }
    return null;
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
    if (query.stream() != Ids.NONE
        && opening.isEmpty()
        && streams.get(query.stream()).getOpening() == null) {
      requireNoHiddenPredecessor();
    }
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
    StreamState stream = streams.find(query.stream());
    long awaited = stream == null ? 0 : stream.getKnown();
    for (Deliverer.HeldStream held : deliverer.listHeld()) {
      if (held.blockReason() instanceof DeliveryRule.MissingDependency missing
          && missing.stream() == query.stream()) {
        awaited = Math.max(awaited, missing.sequence());
      } else if (held.blockReason() instanceof DeliveryRule.ProducerGap gap
          && query.stream() == Ids.NONE
          && gap.producer().equals(query.producer())) {
        awaited = Math.max(awaited, gap.sequence());
      }
    }
    return awaited;
  }
}
