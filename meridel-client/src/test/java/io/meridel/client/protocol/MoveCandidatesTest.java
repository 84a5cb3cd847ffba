package io.meridel.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MoveCandidatesTest {
  private final MoveCandidates<String> candidates = new MoveCandidates<>(List.of("b", "c"));

  @Test
  void pausesAfterAllHaveDeclined() {
    assertThat(candidates.pollCandidate(false)).contains("b");
    assertThat(candidates.pollCandidate(false)).contains("c");
    candidates.advanceTime(4_999);
    assertThat(candidates.pollCandidate(false)).isEmpty();
    candidates.advanceTime(1);
    assertThat(candidates.pollCandidate(false)).contains("b");
  }

  @Test
  void givesUpASilentServerForTheNext() {
    assertThat(candidates.pollCandidate(false)).contains("b");
    candidates.advanceTime(1_999);
    assertThat(candidates.pollCandidate(true)).isEmpty();
    candidates.advanceTime(1);
    assertThat(candidates.pollCandidate(true)).contains("c");
  }
}
