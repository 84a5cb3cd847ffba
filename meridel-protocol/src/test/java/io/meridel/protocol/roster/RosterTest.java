package io.meridel.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.ServerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final List<ServerInfo> CONFIGURED = List.of(createServer("a"), createServer("b"));

  @Test
  void concurrentChangesConvergeInEitherOrder() {
    List<ControlRecord> changes =
        List.of(
            new ControlRecord.AddServer(createServer("c")),
            new ControlRecord.RetireServer("c"),
            new ControlRecord.AddServer(createServer("d")),
            new ControlRecord.RetireServer("a"));
    Roster forward = new Roster(CONFIGURED);
    Roster backward = new Roster(CONFIGURED);
    changes.forEach(forward::applyRecord);
    changes.reversed().forEach(backward::applyRecord);

    assertThat(forward.getSortedNames(forward.getMembers())).containsExactly("b", "d");
    assertThat(backward.getDigest())
        .isEqualTo(forward.getDigest())
        .isNotEqualTo(new Roster(CONFIGURED).getDigest());
  }

  private static ServerInfo createServer(String name) {
    return new ServerInfo(name, "site1", "localhost:1");
  }
}
