package io.meridel.core.admin;

import io.meridel.core.custody.CustodyAudit;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks servers for their under-replicated bytes. */
final class ReplicationSurvey {
  private final Links links;
  private final CustodyAudit audit;
  private final CustodyFrame.CustodyQuery query;
  private final Map<Long, CustodyFrame.CustodyAnswer> answersByServer = new HashMap<>();

  ReplicationSurvey(Links links, CustodyAudit audit, long queryId) {
    this.links = links;
    this.audit = audit;
    this.query = new CustodyFrame.CustodyQuery(queryId, List.of());
  }

  void onAnswer(long server, CustodyFrame.CustodyAnswer answer) {
    if (answer.queryId() == query.queryId()) {
      answersByServer.put(server, answer);
    }
  }

  /**
   * Queries {@code servers} again, and describes those that have not reported zero. An unreachable
   * one counts only while {@code connecting}.
   */
  List<String> pollServers(Collection<Long> servers, boolean connecting) {
    List<String> descriptions = new ArrayList<>();
    for (long server : servers) {
      Peer peer = links.require(server);
      if (peer == null) {
        onAnswer(server, audit.answerQuery(query));
      } else if (peer.isLive()) {
        peer.send(query);
      } else if (!connecting) {
        answersByServer.remove(server);
        continue;
      }
      String name = links.getName(server);
      CustodyFrame.CustodyAnswer answer = answersByServer.get(server);
      if (answer == null) {
        descriptions.add(name + " has not answered");
      } else if (answer.underReplicatedBytes() > 0) {
        descriptions.add(
            name + " has " + answer.underReplicatedBytes() + " under-replicated bytes");
      } else if (!answer.audited()) {
        descriptions.add(name + " has not confirmed that its data has a second copy");
      }
    }
    return descriptions;
  }
}
