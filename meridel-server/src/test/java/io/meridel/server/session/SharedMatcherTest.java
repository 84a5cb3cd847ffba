package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.SubjectFilter;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedMatcherTest {
  private static final long STREAM = 7;
  private static final int MAX_OUTPUT_BYTES = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final EventExecutor executor = new DefaultEventExecutor();
  private final CompletableFuture<Frontier> evictionCursor = new CompletableFuture<>();
  private final SharedMatcher matcher =
      new SharedMatcher(
          executor,
          Runnable::run,
          createQuota(),
          new SubjectSummaries(0),
          MAX_OUTPUT_BYTES,
          Long.MAX_VALUE,
          Frontier.EMPTY,
          (_, cursor) -> evictionCursor.complete(cursor));

  @AfterEach
  void stopExecutor() {
    var _ = executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void feedThatJoinsAPausedReplayDoesNotWaitForItsStalledFeeds() {
    CompletableFuture<Boolean> stalledHasOutput = addFeed();
    addBatch(1);
    assertThat(stalledHasOutput).succeedsWithin(TIMEOUT);

    CompletableFuture<Boolean> joinedHasOutput = addFeed();
    addBatch(2);

    assertThat(joinedHasOutput).succeedsWithin(TIMEOUT);
    assertThat(evictionCursor).isCompletedWithValue(Frontier.of(STREAM, 1));
  }

  /** Adds a feed that takes nothing. The result completes with its first delivery. */
  private CompletableFuture<Boolean> addFeed() {
    CompletableFuture<Boolean> hasOutput = new CompletableFuture<>();
    DeliveryQueue queue =
        new DeliveryQueue(createQuota(), createQuota(), executor, () -> hasOutput.complete(true));
    SharedMatcher.Member member =
        new SharedMatcher.Member(
            new Feed(queue, "", List.of(SubjectFilter.parse("a")), false),
            new Subscription.Position(
                0, Frontier.EMPTY, Frontier.EMPTY, Frontier.EMPTY, Map.of(), 0));
    matcher.getQueue().add(matcher.createJoinMarker(member));
    return hasOutput;
  }

  private void addBatch(long sequence) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add("a", List.of(), new byte[1]);
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), sequence, 1));
    BatchHeader header =
        new BatchHeader(
            STREAM,
            sequence,
            1,
            "site",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            runs,
            List.of());
    Subscription.Messages range =
        new Subscription.Messages(STREAM, sequence, 1, Frontier.of(STREAM, sequence - 1), 1, 1, 0);
    try (BatchAssembler assembler = new BatchAssembler(Compression.NONE)) {
      matcher
          .getQueue()
          .add(new Delivery.WholeBatch(range, assembler.assemble(header, List.of(block.build()))));
    }
  }

  private static Quota createQuota() {
    return new Quota("bytes", Long.MAX_VALUE);
  }
}
