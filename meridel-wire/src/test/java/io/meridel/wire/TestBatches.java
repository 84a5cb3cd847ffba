package io.meridel.wire;

import java.util.List;

/** Builds headers for tests of the formats. */
public final class TestBatches {
  private TestBatches() {}

  public static BatchHeader createHeader(int messageCount) {
    return new BatchHeader(
        7,
        1,
        3,
        "site1",
        false,
        9,
        List.of(3L, 4L),
        1000,
        Frontier.of(5, 6),
        List.of(3L, 4L),
        0,
        List.of(new ProducerRun(new ProducerId(1, 2), 1, messageCount)),
        List.of());
  }
}
