package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameBudgetTest {
  private static final int FRAME_BYTES = 100;

  private final FrameBudget budget = new FrameBudget(4 * FRAME_BYTES);
  private final List<String> laterGrants = new ArrayList<>();

  @Test
  void userWithoutMemoryExceedsTheLimitByOneFrame() {
    List<FrameBudget.Reservation> stalled = reserveFrames("stalled", 100);
    List<FrameBudget.Reservation> other = reserveFrames("other", 2);
    assertThat(other).map(FrameBudget.Reservation::isGranted).containsExactly(true, false);
    assertThat(budget.getUsedBytes()).isEqualTo(5 * FRAME_BYTES);
    other.getFirst().release();
    assertThat(laterGrants).containsExactly("other");
    assertThat(other.getLast().isBlockingOthers()).isFalse();
    assertThat(stalled.getFirst().isBlockingOthers()).isTrue();
  }

  @Test
  void freedMemoryEqualizesTheUsers() {
    List<FrameBudget.Reservation> first = reserveFrames("first", 100);
    var _ = reserveFrames("second", 100);
    first.subList(0, 4).forEach(FrameBudget.Reservation::release);
    assertThat(laterGrants).containsExactly("second", "first", "first");
    assertThat(budget.getUsedBytes()).isEqualTo(4 * FRAME_BYTES);
  }

  private List<FrameBudget.Reservation> reserveFrames(String user, int count) {
    return Stream.generate(
            () -> budget.getShare(user).reserve(FRAME_BYTES, () -> laterGrants.add(user)))
        .limit(count)
        .toList();
  }
}
