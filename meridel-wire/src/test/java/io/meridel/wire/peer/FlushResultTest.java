package io.meridel.wire.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.FlushResult.TransitionalSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushResultTest {
  @Test
  void serverThatReportsFromTwoViewsIsInOneTransitionalSet() {
    FlushResult first =
        new FlushResult(
            9,
            Frontier.of(1, 5),
            List.of(new TransitionalSet(6, List.of(1L, 2L)), new TransitionalSet(7, List.of(3L))));
    FlushResult second =
        new FlushResult(9, Frontier.of(1, 8), List.of(new TransitionalSet(8, List.of(2L, 3L))));

    assertThat(first.merge(second))
        .isEqualTo(
            new FlushResult(
                9,
                Frontier.of(1, 8),
                List.of(
                    new TransitionalSet(6, List.of(1L)), new TransitionalSet(8, List.of(2L, 3L)))));
  }
}
