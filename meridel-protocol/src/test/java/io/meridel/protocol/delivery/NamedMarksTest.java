package io.meridel.protocol.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.Stripes;
import io.meridel.storage.LogFixture;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord.UndigestedPrefix;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The delivery rules of the named messages that earlier releases have stored. */
class NamedMarksTest {
  private static final ProducerId NAME = ProducerId.hashName("yard");

  private final LogFixture fixture = new LogFixture(1);
  private NamedMarks marks;

  @BeforeEach
  void openLog() {
    fixture.start();
    marks = new NamedMarks(fixture.log, new MessageCounts());
  }

  @Test
  void digestIdentifiesADuplicateUntilTheEndMark() {
    assertThat(marks.raiseMark(createRun(1, 1))).isZero();
    assertThat(marks.raiseMark(createRun(1, 2))).isZero();
    assertThat(marks.raiseMark(createRun(1, 1))).isOne();

    fixture.log.setProducerMark(NamedIds.END_KEY, 1);

    assertThat(marks.raiseMark(createRun(1, 3))).isOne();
    assertThat(marks.raiseMark(createRun(2, 3))).isZero();
  }

  @Test
  void heldMessageFollowsTheNumbersThatRelease010StoredUnderTheName() {
    DeclaredLosses losses = new DeclaredLosses();
    losses.applyRecord(new UndigestedPrefix(NAME, 0));
    assertThat(losses.hasProducerGap(createHeldHeader(3), fixture.log)).isTrue();

    fixture.log.setProducerMark(NAME, 2);

    assertThat(losses.hasProducerGap(createHeldHeader(3), fixture.log)).isFalse();
    assertThat(losses.hasProducerGap(createHeldHeader(6), fixture.log)).isTrue();
    marks.applyPrefix(new UndigestedPrefix(NAME, 5));
    assertThat(losses.hasProducerGap(createHeldHeader(6), fixture.log)).isFalse();
  }

  private static ProducerRun createRun(long sequence, long content) {
    return new ProducerRun(LogFixture.createDigestId(NAME, content << Integer.SIZE), sequence, 1);
  }

  private static BatchHeader createHeldHeader(long sequence) {
    return new BatchHeader(
        Stripes.encodeIndex(7, Stripes.NAMED_GAP_INDEX),
        1,
        1,
        "site",
        true,
        1,
        List.of(),
        0,
        Frontier.EMPTY,
        List.of(),
        0,
        List.of(createRun(sequence, 1)),
        List.of());
  }
}
