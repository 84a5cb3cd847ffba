package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.progress.ProgressTable;
import io.meridel.wire.peer.ProgressRow;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The step responses, beside a member that stores 1,000 messages a second. */
class StorageRatesTest {
  private static final long STREAM = 1;

  private final StorageRates rates = new StorageRates();
  private final ProgressTable fastest = new ProgressTable();
  private final ProgressTable member = new ProgressTable();
  private long now;

  @Test
  void somewhatSlowerMemberIsNoStragglerHoweverFarItTrails() {
    assertThat(isStragglerAfter(60, 700)).isFalse();
  }

  @Test
  void muchSlowerMemberIsAStragglerUntilItHasAlmostCaughtUp() {
    assertThat(isStragglerAfter(4, 1000)).isFalse();
    assertThat(isStragglerAfter(2, 400)).isTrue();
    isStragglerAfter(8, 400);
    assertThat(isStragglerAfter(2, 1500)).isTrue();
    assertThat(isStragglerAfter(6, 1500)).isFalse();
  }

  @Test
  void burstAtOneMemberMakesNoStragglers() {
    List<ProgressTable> members = List.of(fastest, member, new ProgressTable());
    for (int second = 0; second < 6; second++) {
      now += SECOND;
      members.forEach(table -> storeMessages(table, 1000));
      storeMessages(fastest, 4000);
      rates.update(members, now, 0);
    }

    assertThat(members).noneMatch(rates::isStraggler);
  }

  private boolean isStragglerAfter(int seconds, long messagesPerSecond) {
    for (int second = 0; second < seconds; second++) {
      now += SECOND;
      storeMessages(fastest, 1000);
      storeMessages(member, messagesPerSecond);
      rates.update(List.of(fastest, member), now, 0);
    }
    return rates.isStraggler(member);
  }

  private static void storeMessages(ProgressTable table, long count) {
    table.put(ProgressRow.of(STREAM, 0, table.get(STREAM).getAvailable() + count, 0, true));
  }
}
