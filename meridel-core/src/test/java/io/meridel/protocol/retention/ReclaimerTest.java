package io.meridel.protocol.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.meridel.core.node.NodeAssembly;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.Log;
import io.meridel.storage.LogFixture;
import io.meridel.storage.SegmentInfo;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.WorkCounter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cleaning and refusal in one log on a simulated disk, whose segments stand for large ones. */
final class ReclaimerTest {
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final long STREAM = 7;
  private static final long START_MICROS = 2 * Context.SECOND;

  /** 2 GB are 128 segments, and 2 TB are 9,000. */
  @Test
  @Tag("long")
  void cleaningWorkDoesNotDependOnSegmentCount() {
    assertThat(measureCleaningWork(9000)).isCloseTo(measureCleaningWork(128), withinPercentage(15));
  }

  @Test
  void sendsAreRefusedAtLimitAndResumeWhenCustodyIsStable() {
    TestNode node = new TestNode(128);
    Budget budget = node.parts.budget;
    node.stable = false;

    while (budget.getPinnedBytes() < budget.getLimitBytes()) {
      assertThat(budget.isFull()).isFalse();
      node.appendSegments(1);
    }

    // The clock stands still throughout.
    assertThat(budget.isFull()).isTrue();
    assertThat(budget.getPinnedBytes()).isGreaterThan(128L * SEGMENT_BYTES * 85 / 100);
    assertThat(new Watermarks(budget).hasBacklogSpace(budget.getMaxBatchBytes())).isTrue();
    node.stable = true;
    node.appendSegments(1);
    assertThat(budget.isFull()).isFalse();
    assertThat(budget.getFreeBytes())
        .isGreaterThanOrEqualTo(new Watermarks(budget).getHeadroomBytes());
  }

  @Test
  void loweredBudgetIsReachedInStepsThatNeverFillTheLog() {
    TestNode node = new TestNode(256);
    node.appendSegments(150);
    BudgetAdjuster adjuster = node.parts.retention.budgetAdjuster;
    Log log = node.fixture.log;
    adjuster.setTargetBytes(128L * SEGMENT_BYTES);

    for (int step = 1; step <= 50; step++) {
      long previousBytes = log.getBudgetBytes();
      node.parts.context.setTime(START_MICROS + step * 100L * Context.MILLISECOND, 0);
      adjuster.tick();
      assertThat(log.getBudgetBytes()).isBetween(previousBytes * 7 / 8, previousBytes);
      // The spare files that the step has taken are deleted in the background.
      node.appendSegments(1);
      assertThat(log.getUsedBytes()).isLessThan(log.getBudgetBytes());
      assertThat(node.parts.budget.isFull()).isFalse();
    }

    assertThat(log.getBudgetBytes()).isEqualTo(adjuster.getTargetBytes());
    adjuster.setTargetBytes(256L * SEGMENT_BYTES);
    assertThat(log.getBudgetBytes()).isEqualTo(256L * SEGMENT_BYTES);
  }

  /** Each segment has one small batch in custody, so each compaction leaves a tiny segment. */
  @Test
  void segmentCountFollowsPinnedBytesAndNotTurnover() {
    TestNode node = new TestNode(128);
    node.stable = false;
    node.sparseCustody = true;
    int turnoverCount = 1200;

    for (int count = 0; count < turnoverCount; count += 4) {
      node.appendSegments(4);
    }

    List<SegmentInfo> compacted =
        node.fixture.log.listSegments().stream().filter(SegmentInfo::compacted).toList();
    long compactedBytes = compacted.stream().mapToLong(SegmentInfo::sizeBytes).sum();
    assertThat(compactedBytes / compacted.size()).isGreaterThan(SEGMENT_BYTES / 6);
    assertThat(compacted).hasSizeLessThan(turnoverCount / 10);
    assertThat(node.custodySequences)
        .hasSize(turnoverCount)
        .allMatch(sequence -> node.fixture.log.findBatch(STREAM, sequence) != null);
  }

  /** Counts the calls to the log, the elements that they return, and the batches visited. */
  private static long measureCleaningWork(int segmentCount) {
    WorkCounter.enable();
    TestNode node = new TestNode(segmentCount);
    while (node.parts.retention.floor.getIndex() == 0) {
      node.appendSegments(
          Math.max(2, -node.parts.retention.reclaimer.getMissingBytes() / SEGMENT_BYTES / 2));
    }
    long startCount = WorkCounter.getVisitCount();
    for (int count = 0; count < 32; count++) {
      node.appendSegments(2);
    }
    long visitCount = WorkCounter.getVisitCount() - startCount;
    System.out.printf(
        Locale.ROOT, "%d segments: %d visits to clean 64%n", segmentCount, visitCount);
    assertThat(node.parts.retention.reclaimer.getMissingBytes()).isNotPositive();
    assertThat(node.fixture.log.listSegments()).hasSizeGreaterThan(segmentCount * 2 / 3);
    return visitCount;
  }

  /** Delivers one stream of unconfirmed batches, four to a segment. */
  private static final class TestNode {
    final LogFixture fixture = new LogFixture(1);
    final NodeAssembly parts;
    final List<Long> custodySequences = new ArrayList<>();
    boolean stable = true;

    /** Whether the batches are confirmed, and this server keeps a small one of every four. */
    boolean sparseCustody;

    TestNode(int segmentCount) {
      fixture.start();
      fixture.log.setBudgetBytes((long) segmentCount * SEGMENT_BYTES);
      ServerInfo server = new ServerInfo("site1-1", "site1", "site1-1:7400");
      NodeConfig config =
          new NodeConfig(server.name(), List.of(server), true, false, 2, true, Set.of());
      Context context =
          new Context(
              config, createCountingLog(), new SplittableRandom(1), new NodeListener() {}, 0);
      parts = new NodeAssembly(context, null, null);
      parts.ledger.completeRecovery(0);
      // A server trims nothing for 2 s after its first tick.
      parts.leases.tick();
      context.setTime(START_MICROS, 0);
    }

    void appendSegments(long segmentCount) {
      StreamState stream = parts.streams.get(STREAM);
      for (int count = 0; count < 4 * segmentCount; count++) {
        long sequence = stream.getDeliveryAppended() + 1;
        // The fixture names this server as a custodian of the batches that start at even numbers.
        boolean kept = sparseCustody && sequence % 2 == 0;
        int messageCount = sparseCustody && count % 4 < 2 ? 2 : 1;
        Batch batch = LogFixture.createBatch(STREAM, sequence, messageCount, kept ? 10 : 3700);
        long lastSequence = batch.header().computeLastSequence();
        fixture.log.appendBatch(batch);
        parts.streams.advanceDeliveryAppended(stream, lastSequence);
        stream.advanceAcknowledged(sparseCustody ? lastSequence : 0);
        if (kept) {
          custodySequences.add(sequence);
        }
        DeliveredBatch delivery =
            new DeliveredBatch(
                STREAM,
                sequence,
                lastSequence,
                Frontier.EMPTY,
                batch.header().runs(),
                List.of(),
                List.of());
        parts.journal.append(new JournalRecord.Delivered(List.of(delivery)));
      }
      stream.advanceBaseline(stable ? stream.getDeliveryAppended() : 0);
      boolean[] checkpointed = {false};
      fixture.log.writeCheckpoint(() -> new byte[0], _ -> checkpointed[0] = true);
      for (int cycle = 0; cycle < 32 || !checkpointed[0] || !parts.ledger.isExact(); cycle++) {
        fixture.drainEvents();
        parts.syncQueue.runDue();
        parts.ledger.runCycle();
        parts.retention.reclaimer.runCycle(() -> Long.MAX_VALUE, Long.MAX_VALUE);
        parts.budget.update(false);
      }
    }

    private Log createCountingLog() {
      return (Log)
          Proxy.newProxyInstance(
              Log.class.getClassLoader(),
              new Class<?>[] {Log.class},
              (_, method, arguments) -> {
                Object result =
                    method.getName().equals("getNominalSegmentBytes")
                        ? (Object) (long) SEGMENT_BYTES
                        : method.invoke(fixture.log, arguments);
                WorkCounter.addVisits(
                    result instanceof Collection<?> elements ? elements.size() : 1);
                return result;
              });
    }
  }
}
