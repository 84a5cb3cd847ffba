package io.meridel.services.admin;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.services.admin.ReplicationSurvey.Condition;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds and retires servers. A reachable server is drained, and is retired once two that remain have
 * the rest of its disk. An unreachable one is retired only if no acknowledged message can have both
 * of its custodians out of reach. The replacement of a server that is reachable and not draining
 * first waits until no disk has the only copy of anything. A plain retirement does not, since it
 * may be the only way to free the space for the copies. Either ends with a read of the remaining
 * copies.
 */
public final class RosterChange extends Operation {
  private static final long QUERY_INTERVAL = 200 * MILLISECOND;

  /** {@code force} accepts the loss of messages that only unreachable servers have. */
  public record Request(
      List<ServerInfo> added, List<String> retired, boolean force, boolean dryRun) {}

  private record Answer(AdminFrame.DrainProgress progress, long receivedAt) {}

  private final Readiness readiness;
  private final Request request;
  private final Drain drain;
  private final RetirementRisk risk;
  private final ReplicationSurvey survey;
  private final ReplicationSurvey verification;
  private final long queryId;
  private final List<Long> retiring;
  private final Map<Long, Answer> answersByServer = new TreeMap<>();
  private @Nullable Set<Long> unofferedStreams;
  private boolean draining;
  private long queriedAt;

  public RosterChange(
      Context context,
      Roster roster,
      Links links,
      Readiness readiness,
      Publishing publishing,
      CustodyAudit custodyAudit,
      Drain drain,
      RetirementRisk risk,
      Request request) {
    super(context, roster, links, publishing);
    this.readiness = readiness;
    this.request = request;
    this.drain = drain;
    this.risk = risk;
    this.queryId = context.generateId();
    this.survey = new ReplicationSurvey(context, links, custodyAudit, Condition.REPLICATED);
    this.verification = new ReplicationSurvey(context, links, custodyAudit, Condition.VERIFIED);
    this.retiring =
        request.retired().stream()
            .map(Ids::hashName)
            .distinct()
            .filter(server -> !roster.isRetired(server))
            .toList();
    validate();
  }

  @Override
  void onAnswer(long server, PeerFrame answer) {
    if (answer instanceof AdminFrame.DrainProgress progress && progress.queryId() == queryId) {
      answersByServer.put(server, new Answer(progress, context.getNow()));
    } else {
      survey.onAnswer(server, answer);
      verification.onAnswer(server, answer);
    }
  }

  @Override
  void advance() {
    if (context.getAge(queriedAt) < QUERY_INTERVAL) {
      return;
    }
    queriedAt = context.getNow();
    retiring.forEach(this::query);
    List<String> underReplicated = listUnderReplicated();
    answersByServer
        .values()
        .removeIf(answer -> context.getAge(answer.receivedAt()) > Timing.REQUEST_TIMEOUT_MICROS);
    List<Long> silent =
        retiring.stream().filter(server -> !answersByServer.containsKey(server)).toList();
    if (!silent.isEmpty()) {
      List<Long> others = risk.probeOtherHolders(silent);
      // A stream of live traffic lacks an offer only briefly.
      Set<Long> unoffered = risk.listUnofferedStreams();
      if (unofferedStreams != null) {
        unoffered.retainAll(unofferedStreams);
      }
      unofferedStreams = unoffered;
      if (context.getAge(startedAt) < Timing.REQUEST_TIMEOUT_MICROS) {
        report("waiting for an answer from " + formatNames(silent));
        return;
      }
      if (!request.force()) {
        checkRisk(silent, others, unoffered);
        if (!verifyCopies()) {
          return;
        }
        checkUnknownRisks(silent);
      }
    }
    requireTwoCustodians(retiring);
    if (answersByServer.values().stream().anyMatch(answer -> !answer.progress().done())) {
      requireDrainTargets();
    }
    List<String> sessionDeficits = listSessionDeficits();
    if (request.dryRun()) {
      finish(
          "dry run, nothing changed: "
              + describeResult("would add", "would retire", silent)
              + (sessionDeficits.isEmpty()
                  ? ""
                  : "; would first wait, since " + String.join("; ", sessionDeficits)));
      return;
    }
    if (!sessionDeficits.isEmpty()) {
      // A draining server refuses the client that must catch up.
      draining = false;
      report(String.join("; ", sessionDeficits));
      return;
    }
    if (!underReplicated.isEmpty() && !answersByServer.isEmpty()) {
      report(
          "waiting for second custodians, which --force skips: "
              + String.join("; ", underReplicated));
      return;
    }
    draining = true;
    List<String> unfinished = new ArrayList<>();
    answersByServer.forEach(
        (server, answer) -> {
          if (!answer.progress().done()) {
            unfinished.add(Drain.describe(roster.getName(server), answer.progress()));
          } else if (!request.force() && !answer.progress().coverageDeficits().isEmpty()) {
            unfinished.add(
                describeDeficit(server, String.join("; ", answer.progress().coverageDeficits())));
          }
        });
    if (!unfinished.isEmpty()) {
      report(String.join("; ", unfinished));
      return;
    }
    if (!verifyCopies()) {
      return;
    }
    List<ControlRecord> records = new ArrayList<>();
    request.added().forEach(server -> records.add(new ControlRecord.AddServer(server)));
    for (long server : answersByServer.keySet()) {
      // In this order, so that an interruption cannot leave a member marked as drained.
      records.add(new ControlRecord.RetireServer(roster.getName(server)));
      records.add(new ControlRecord.CustodyReplaced(roster.getName(server)));
    }
    if (!silent.isEmpty()) {
      records.add(
          new ControlRecord.RetireUnreachable(
              roster.getSortedNames(silent), risk.listViewMembersExcept(retiring)));
    }
    if (records.isEmpty()) {
      finish("the roster is as requested already");
    } else {
      commit(records, describeResult("added", "retired", silent));
    }
  }

  /** A drain hands custody only to members, and a new server becomes one after the drain. */
  private void requireDrainTargets() {
    List<Long> remaining =
        roster.getMembers().stream().filter(server -> !retiring.contains(server)).toList();
    Set<Long> reachable = new HashSet<>(risk.listViewMembersExcept(retiring));
    reachable.add(context.getSelfId());
    links.getLivePeers().forEach(peer -> reachable.add(peer.getId()));
    reachable.retainAll(remaining);
    int requiredCount = Math.min(2, remaining.size());
    if (reachable.size() < requiredCount) {
      throw AdminException.createConflict(
          context.getSelf().name()
              + " reaches only "
              + reachable.size()
              + " of the "
              + requiredCount
              + " remaining roster members that a drain needs as custodians. Run roster add for the new server first, and then roster retire");
    }
  }

  private List<String> listSessionDeficits() {
    return answersByServer.entrySet().stream()
        .filter(
            entry -> !request.force() && !entry.getValue().progress().sessionDeficit().isEmpty())
        .map(entry -> describeDeficit(entry.getKey(), entry.getValue().progress().sessionDeficit()))
        .toList();
  }

  private String describeDeficit(long server, String deficit) {
    return "the disk of "
        + roster.getName(server)
        + " is still needed, which --force ignores: "
        + deficit;
  }

  private List<String> listUnderReplicated() {
    if (draining
        || retiring.stream().allMatch(links::isLeaving)
        || request.force()
        || request.dryRun()
        || request.added().isEmpty()) {
      return List.of();
    }
    return survey.pollMembers(retiring);
  }

  private void query(long server) {
    AdminFrame.DrainQuery query =
        new AdminFrame.DrainQuery(queryId, retiring, request.added(), draining);
    Peer peer = links.require(server);
    if (peer != null) {
      peer.send(query);
    } else {
      onAnswer(server, drain.answer(query));
    }
  }

  private void checkRisk(List<Long> silent, List<Long> others, Set<Long> unoffered) {
    Optional<String> subscription = risk.findStrandedSubscription(silent);

    String reason;
    if (silent.size() + others.size() >= 2) {
      reason =
          "Acknowledged messages may exist only on two of "
              + formatNames(Stream.concat(silent.stream(), others.stream()).toList())
              + ", which are unreachable, catching up, retired without a drain, or in no view of all servers since their disks were replaced";
    } else if (!unoffered.isEmpty()) {
      reason =
          "No reachable server offers awaited messages of stream "
              + Ids.format(unoffered.iterator().next());
    } else if (!risk.hasRetainedState()) {
      reason = context.getSelf().name() + " lacks the retained state";
    } else if (subscription.isPresent()) {
      reason = "No other server has the unacknowledged messages of " + subscription.get();
    } else {
      return;
    }
    throw createRefusal(silent, reason);
  }

  /** This comes last, since its refusal says that all other checks have passed. */
  private void checkUnknownRisks(List<Long> silent) {
    List<String> risks = new ArrayList<>();
    List<Long> restarted = risk.listRestartedMembers(silent);
    if (!restarted.isEmpty()) {
      risks.add(
          formatNames(restarted)
              + " started after the last view of all servers. If that was on an older copy of a data directory, acknowledged messages may exist only on "
              + formatNames(silent));
    }
    risk.findGivenUpSession(silent)
        .ifPresent(
            clientId ->
                risks.add(
                    "Sessions have exceeded this server's quota. With a larger quota, "
                        + formatNames(silent)
                        + " may still have their unacknowledged messages, such as those of MQTT session "
                        + clientId));
    if (!risks.isEmpty()) {
      throw createRefusal(
          silent,
          "All checks pass except "
              + (risks.size() == 1 ? "one: " : "these: ")
              + String.join(". ", risks)
              + "; otherwise --force loses nothing");
    }
  }

  /** Returns false while a remaining server has not read and repaired its copies. */
  private boolean verifyCopies() {
    List<String> unverified =
        request.force() || retiring.isEmpty() ? List.of() : verification.pollMembers(retiring);
    if (!unverified.isEmpty()) {
      report(
          "checking the remaining copies, which --force skips: " + String.join("; ", unverified));
    }
    return unverified.isEmpty();
  }

  private AdminException createRefusal(List<Long> silent, String reason) {
    return AdminException.createConflict(
        formatNames(silent)
            + " cannot be reached and drained. "
            + reason
            + ". Data that only unreachable disks have is lost if they never return. Reconnect the servers, run the command on their side of the split, or accept the loss with --force");
  }

  private void validate() {
    if (!readiness.isEstablished() || !roster.contains(context.getSelfId())) {
      throw AdminException.createConflict(
          context.getSelf().name()
              + " is retired or has not joined the cluster; use another server");
    }
    for (String name : request.retired()) {
      if (roster.find(Ids.hashName(name)) == null) {
        throw new AdminException(ErrorCode.NOT_FOUND, "the roster has no server \"" + name + "\"");
      }
    }
    request.added().forEach(this::validateAddition);
    Set<Long> remaining = new HashSet<>(roster.getMembers());
    request.added().forEach(server -> remaining.add(server.computeId()));
    retiring.forEach(remaining::remove);
    if (remaining.size() < 2) {
      throw AdminException.createConflict(
          "the roster would have " + remaining.size() + " servers; an acknowledgement needs 2");
    }
  }

  private void validateAddition(ServerInfo added) {
    long id = added.computeId();
    if (roster.isRetired(id) || retiring.contains(id)) {
      throw AdminException.createConflict("a retired name cannot be used again: " + added.name());
    }
    for (long member : roster.getMembers()) {
      ServerInfo other = Objects.requireNonNull(roster.find(member));
      if (member == id
          ? !other.equals(added)
          : other.address().equals(added.address()) && !retiring.contains(member)) {
        throw AdminException.createConflict(
            "the roster has "
                + other.name()
                + " in site "
                + other.site()
                + " at "
                + other.address()
                + " already");
      }
    }
  }

  private String describeResult(String addVerb, String retireVerb, List<Long> silent) {
    List<String> steps = new ArrayList<>();
    request
        .added()
        .forEach(
            server ->
                steps.add(
                    addVerb
                        + " "
                        + server.name()
                        + " to site "
                        + server.site()
                        + " at "
                        + server.address()));
    retiring.forEach(
        server ->
            steps.add(
                retireVerb
                    + " "
                    + roster.getName(server)
                    + (silent.contains(server)
                        ? " without a drain, since it is unreachable"
                        : " after a drain")));
    return steps.isEmpty() ? "the roster is as requested already" : String.join("; ", steps);
  }
}
