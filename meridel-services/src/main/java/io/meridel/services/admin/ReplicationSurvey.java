package io.meridel.services.admin;

import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.peer.CustodyFrame.AuditAnswer;
import io.meridel.wire.peer.CustodyFrame.AuditQuery;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks the reachable members whether disks may be removed. */
final class ReplicationSurvey {
  /** What each member must report. */
  enum Condition {
    /** Its disk has the only copy of nothing. */
    REPLICATED,

    /** If its disk remains, it has read its copies since the survey began, and they are intact. */
    VERIFIED
  }

  private final Context context;
  private final Links links;
  private final CustodyAudit audit;
  private final Set<Condition> conditions;
  private final AuditQuery query;
  private final Map<Long, AuditAnswer> answersByServer = new HashMap<>();

  /** When each server was last reachable, or first polled. */
  private final Map<Long, Long> seenTimesByServer = new HashMap<>();

  ReplicationSurvey(Context context, Links links, CustodyAudit audit, Condition... conditions) {
    this.context = context;
    this.links = links;
    this.audit = audit;
    this.conditions = Set.of(conditions);
    this.query = new AuditQuery(context.generateId(), this.conditions.contains(Condition.VERIFIED));
  }

  void onAnswer(long server, PeerFrame frame) {
    if (frame instanceof AuditAnswer answer && answer.queryId() == query.queryId()) {
      answersByServer.put(server, answer);
    }
  }

  /**
   * Queries the members again, and describes what the removal of the disks of {@code
   * leavingServers} waits for. An unreachable member counts only while its link may still come up.
   */
  List<String> pollMembers(Collection<Long> leavingServers) {
    return pollMembers(leavingServers, List.of());
  }

  /** The same, if nothing depends on the damaged files of {@code bypassedServers}. */
  List<String> pollMembers(Collection<Long> leavingServers, List<Long> bypassedServers) {
    List<String> descriptions = new ArrayList<>();
    for (long server : links.getRoster().getMembers()) {
      boolean remains = !leavingServers.contains(server);
      if ((remains || conditions.contains(Condition.REPLICATED)) && queryServer(server)) {
        AuditAnswer answer = answersByServer.get(server);
        String deficit =
            answer == null
                ? "has not answered"
                : findDeficit(answer, remains, bypassedServers.contains(server));
        if (!deficit.isEmpty()) {
          descriptions.add(links.getName(server) + " " + deficit);
        }
      }
    }
    return descriptions;
  }

  /** Returns the other members whose last answers named a damaged file. */
  List<Long> listDamagedServers() {
    return answersByServer.entrySet().stream()
        .filter(entry -> entry.getKey() != context.getSelfId())
        .filter(entry -> !entry.getValue().fileDamage().isEmpty())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns false if {@code server} is unreachable. */
  private boolean queryServer(long server) {
    Peer peer = links.require(server);
    if (peer == null) {
      onAnswer(server, audit.answerAudit(query));
    } else if (peer.isLive()) {
      seenTimesByServer.put(server, context.getNow());
      peer.send(query);
    } else {
      answersByServer.remove(server);
      return context.getAge(seenTimesByServer.computeIfAbsent(server, _ -> context.getNow()))
          < Timing.REQUEST_TIMEOUT_MICROS;
    }
    return true;
  }

  private String findDeficit(AuditAnswer answer, boolean remains, boolean bypassed) {
    if (query.verify() && !answer.verified()) {
      return "is reading its copies";
    }
    if (query.verify() && remains && answer.repairing()) {
      return "is repairing damaged messages";
    }
    if (query.verify() && remains && !bypassed && !answer.fileDamage().isEmpty()) {
      return "needs a new disk first, since " + answer.fileDamage();
    }
    if (!conditions.contains(Condition.REPLICATED)) {
      return "";
    }
    if (answer.underReplicatedBytes() > 0) {
      return "has " + answer.underReplicatedBytes() + " under-replicated bytes";
    }
    // The removal of other disks does not endanger a subscription that only this one serves.
    if (!remains && !answer.soleCopy().isEmpty()) {
      return "must stay, since " + answer.soleCopy();
    }
    return answer.audited() ? "" : "has not confirmed that its data has a second copy";
  }
}
