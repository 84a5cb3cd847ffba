package io.meridel.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
  private static final long SEED = 7;

  @Test
  void rateStepChangesOnlyItsOwnSeconds() {
    Schedule schedule = new Schedule(100, 0, false, SEED, 0, List.of(new RateStep(2, 4, 10)));
    assertThat(List.of(schedule.countBefore(2), schedule.countBefore(4), schedule.countBefore(5)))
        .containsExactly(200L, 2_200L, 2_300L);
    assertThat(schedule.computeMicros(2_250)).isEqualTo(4_500_000);
    assertThat(schedule.computeMicros(700)).isEqualTo(2_500_000);
  }

  @Test
  void sizesSpanTheRangeWithAMeanOfTwoKibibytes() {
    SplittableRandom random = new SplittableRandom(SEED);
    IntSummaryStatistics sizes =
        IntStream.range(0, 2_000_000).map(_ -> PayloadSizes.drawSize(random)).summaryStatistics();
    assertThat(sizes.getMin()).isEqualTo(100);
    assertThat(sizes.getMax()).isEqualTo(256 << 10);
    assertThat(sizes.getAverage()).isCloseTo(2048, within(30.0));
  }

  @Test
  void randomPayloadsDoNotCompressAndJsonCompressesModerately() {
    assertThat(
            PayloadWriter.measureCompressionRatio(
                createWorkload(Workload.PayloadKind.RANDOM, 0), SEED))
        .isBetween(0.99, 1.01);
    assertThat(
            PayloadWriter.measureCompressionRatio(
                createWorkload(Workload.PayloadKind.JSON, 0), SEED))
        .isBetween(2.5, 4.5);
  }

  @Test
  void feedPayloadsAreValidJsonAndCompressSevenTimes() throws IOException {
    Workload.PayloadKind kind = Workload.PayloadKind.FEED;
    byte[] payload = generatePayload(createWorkload(kind, 2048), PayloadBodies.create(kind, SEED));
    assertThat(new ObjectMapper().readTree(payload).required("events")).isNotEmpty();
    assertThat(PayloadWriter.measureCompressionRatio(createWorkload(kind, 0), SEED))
        .isBetween(6.5, 7.5);
  }

  @Test
  void jsonPayloadsAreValidDocumentsOfTheRequestedSize() throws IOException {
    PayloadBodies bodies = PayloadBodies.create(Workload.PayloadKind.JSON, SEED);
    Set<String> eventIds = new HashSet<>();
    for (int size : List.of(1, 100, 400, 2048, 2049, Workload.MAX_PAYLOAD_BYTES)) {
      byte[] payload = generatePayload(createWorkload(Workload.PayloadKind.JSON, size), bodies);
      assertThat(payload.length).isBetween(size, Math.max(size, 70));
      for (JsonNode event : new ObjectMapper().readTree(payload).required("events")) {
        assertThat(eventIds.add(event.required("eventId").asText())).isTrue();
      }
    }
    assertThat(eventIds).hasSizeGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource
  void readerRejectsEveryMutatedOrTruncatedPayload(Workload.PayloadKind kind) {
    Workload workload = createWorkload(kind, 150);
    byte[] payload = generatePayload(workload, PayloadBodies.create(kind, SEED));
    PayloadReader reader = new PayloadReader(workload, SEED);
    Stamp stamp = new Stamp();
    assertThat(reader.readPayload(ByteBuffer.wrap(payload), stamp))
        .isEqualTo(PayloadReader.Result.VALID);
    assertThat(stamp.getSendMicros()).isEqualTo(1234);
    assertThat(new PayloadReader(workload, SEED + 1).readPayload(ByteBuffer.wrap(payload), stamp))
        .isEqualTo(PayloadReader.Result.FOREIGN);
    for (int bit = 0; bit < payload.length * Byte.SIZE; bit++) {
      byte[] mutated = payload.clone();
      mutated[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(reader.readPayload(ByteBuffer.wrap(mutated), stamp))
          .isNotEqualTo(PayloadReader.Result.VALID);
      assertThat(reader.readPayload(ByteBuffer.wrap(payload, 0, bit / Byte.SIZE), stamp))
          .isNotEqualTo(PayloadReader.Result.VALID);
    }
  }

  @Property(seed = "1", tries = 50)
  void scheduleAscendsAndAgreesWithItsCounts(
      @ForAll @DoubleRange(min = 0.5, max = 2000) double rate,
      @ForAll @DoubleRange(max = 0.99) double phase,
      @ForAll boolean hasBursts,
      @ForAll boolean hasRamp) {
    Schedule schedule = new Schedule(rate, phase, hasBursts, SEED, hasRamp ? 2 : 0, List.of());
    long previousMicros = 0;
    for (long second = 0; second < 4; second++) {
      for (long index = schedule.countBefore(second);
          index < schedule.countBefore(second + 1);
          index++) {
        long micros = schedule.computeMicros(index);
        assertThat(micros)
            .isBetween(Math.max(previousMicros, second * 1_000_000), second * 1_000_000 + 999_999);
        previousMicros = micros;
      }
    }
    assertThat((double) schedule.countBefore(4)).isCloseTo((hasRamp ? 3 : 4) * rate, within(1.0));
  }

  @Test
  void burstTriplesTheRateForATenthOfASecond() {
    Schedule schedule = new Schedule(1000, 0, true, SEED, 0, List.of());
    long shortestMicros =
        LongStream.range(0, 700)
            .map(index -> schedule.computeMicros(index + 299) - schedule.computeMicros(index))
            .min()
            .orElseThrow();
    assertThat(shortestMicros).isBetween(99_000L, 101_000L);
  }

  private static Workload createWorkload(Workload.PayloadKind kind, int size) {
    return new Workload(kind, size, 0, true, 100);
  }

  private static byte[] generatePayload(Workload workload, PayloadBodies bodies) {
    Stamp stamp = new Stamp();
    new SenderHistory(3, 1, new Violations()).recordSend(1234, stamp);
    PayloadWriter writer = new PayloadWriter(workload, SEED, bodies, new SplittableRandom(SEED));
    return Arrays.copyOf(writer.getPayload(), writer.writePayload(stamp));
  }
}
