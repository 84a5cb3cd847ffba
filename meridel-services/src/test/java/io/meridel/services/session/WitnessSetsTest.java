package io.meridel.services.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.roster.Roster;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessSetsTest {
  /** A restored log names servers that were retired after the backup, and left the cluster file. */
  @Test
  void noSessionWaitsForAServerThatTheRosterLacks() {
    ServerInfo restored = new ServerInfo("restored", "site", "host:1");
    long restoredId = restored.computeId();
    List<Long> servers = List.of(restoredId, Ids.hashName("second"), Ids.hashName("third"));
    WitnessSets sets = new WitnessSets(new Roster(List.of(restored)));

    for (long owner : servers) {
      List<Long> witnesses = servers.stream().filter(server -> server != owner).toList();
      sets.apply(new SessionUpdate.Witnesses(owner, 1, witnesses, witnesses));
      Quorum quorum = new Quorum(owner, true);

      assertThat(sets.containsQuorum(quorum, server -> server == restoredId)).isTrue();
      assertThat(sets.containsQuorum(quorum, _ -> false)).isFalse();
    }
  }

  @Test
  void sessionOfANewSiteIsNotTakenOverWithoutEveryMember() {
    ServerInfo first = new ServerInfo("first", "site", "host:1");
    WitnessSets sets =
        new WitnessSets(new Roster(List.of(first, new ServerInfo("second", "site", "host:2"))));
    List<Long> witnesses = List.of(Ids.hashName("new-2"));
    Quorum quorum = new Quorum(Ids.hashName("new-1"), true);
    sets.apply(new SessionUpdate.Witnesses(quorum.owner(), 1, witnesses, witnesses));

    assertThat(sets.containsQuorum(quorum, server -> server == first.computeId())).isFalse();
    assertThat(sets.containsQuorum(quorum, _ -> true)).isTrue();
  }
}
