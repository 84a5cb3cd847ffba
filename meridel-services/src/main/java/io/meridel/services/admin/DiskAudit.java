package io.meridel.services.admin;

import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Waits until this server's disk may be replaced. It changes nothing. */
public final class DiskAudit extends Operation {
  private final ReplicationSurvey survey;
  private final CustodyAudit audit;
  private List<Long> damagedServers = List.of();
  private long coverageQueryId;
  private long queriedAt;

  public DiskAudit(Context context, Links links, Publishing publishing, CustodyAudit audit) {
    super(context, links.getRoster(), links, publishing);
    this.audit = audit;
    survey = new ReplicationSurvey(context, links, audit, ReplicationSurvey.Condition.values());
  }

  @Override
  void onAnswer(long server, PeerFrame answer) {
    survey.onAnswer(server, answer);
  }

  @Override
  void advance() {
    if (context.getAge(queriedAt) < Timing.RETRY_INTERVAL_MICROS) {
      return;
    }
    queriedAt = context.getNow();
    String name = context.getSelf().name();
    if (!roster.contains(context.getSelfId())) {
      throw AdminException.createConflict(name + " is retired, and only a member can be audited");
    }
    List<String> uncovered = pollIntactServers();
    List<String> deficits =
        new ArrayList<>(
            survey.pollMembers(
                List.of(context.getSelfId()), uncovered.isEmpty() ? damagedServers : List.of()));
    deficits.addAll(uncovered);
    List<Long> unready =
        Stream.concat(
                Stream.of(context.getSelfId()), links.getLivePeers().stream().map(Peer::getId))
            .filter(server -> roster.contains(server) && !links.getState(server).ready())
            .toList();
    if (!unready.isEmpty()) {
      report("waiting for " + formatNames(unready) + " to catch up");
    } else if (!deficits.isEmpty()) {
      report("the disk of " + name + " is still needed: " + String.join("; ", deficits));
    } else {
      finish(
          "audited "
              + name
              + ": other servers have read their copies, and its disk may be replaced");
    }
  }

  /**
   * Returns what only this server and those with a damaged file have. If that is nothing, this disk
   * need not wait for theirs, which may be waiting for it.
   */
  private List<String> pollIntactServers() {
    List<Long> damaged = survey.listDamagedServers();
    if (!damaged.equals(damagedServers)) {
      damagedServers = damaged;
      coverageQueryId = context.generateId();
    }
    return damaged.isEmpty() ? List.of() : audit.pollReplacement(coverageQueryId, damaged);
  }
}
