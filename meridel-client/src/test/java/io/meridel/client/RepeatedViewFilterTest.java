package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ServerFrame.ViewChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedViewFilterTest {
  private static final ViewChange FIRST = createView(1, false, true);
  private static final ViewChange TRANSITIONAL = createView(2, true, false);
  private static final ViewChange SECOND = createView(2, false, false);

  private final List<ViewChange> emitted = new ArrayList<>();
  private final RepeatedViewFilter filter = new RepeatedViewFilter(emitted::add);

  private static ViewChange createView(long viewId, boolean transitional, boolean partial) {
    return new ViewChange(1, transitional, viewId, List.of("a"), partial, Frontier.EMPTY);
  }

  @Test
  void removesRepeatedViewChange() {
    List.of(FIRST, TRANSITIONAL, SECOND, FIRST, TRANSITIONAL, SECOND).forEach(filter::acceptView);
    filter.flushDeferredView();
    assertThat(emitted).containsExactly(FIRST, TRANSITIONAL, SECOND);
  }

  @Test
  void removesRepeatedTransitionalView() {
    List.of(FIRST, TRANSITIONAL, FIRST, TRANSITIONAL, SECOND).forEach(filter::acceptView);
    assertThat(emitted).containsExactly(FIRST, TRANSITIONAL, SECOND);
  }

  @Test
  void reportsPreviousViewOfServerThatStillDeliversInIt() {
    List.of(FIRST, TRANSITIONAL, SECOND, FIRST).forEach(filter::acceptView);
    filter.flushDeferredView();
    assertThat(emitted).containsExactly(FIRST, TRANSITIONAL, SECOND, FIRST);
  }
}
