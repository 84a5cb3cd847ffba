package io.meridel.audit.recorder;

import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.PublishOutcome;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends in rounds, each message from a new producer: a cause at a server outside the view, and then
 * its dependents at the recorder's own server. Across a split, all dependents stay held.
 */
final class CrowdPublisher extends Publisher {
  private static final int DEPENDENTS_PER_ROUND = 10;
  private static final int MAX_CONCURRENT_ROUNDS = 16;

  /** With a complete view, one burst in this many has a round, with one dependent. */
  private static final int BURSTS_PER_IDLE_ROUND = 10;

  private static final int CLOSE_TIMEOUT_SECONDS = 60;

  private final StatusSampler sampler;
  private final int maxDependentCount;
  private final Semaphore roundPermits = new Semaphore(MAX_CONCURRENT_ROUNDS);
  private final AtomicInteger producerCount = new AtomicInteger();
  private int dependentCount;

  CrowdPublisher(Recording recording, StatusSampler sampler, int maxDependentCount) {
    super(recording, PublisherKind.CROWD);
    this.sampler = sampler;
    this.maxDependentCount = maxDependentCount;
  }

  @Override
  void sendBurst() {
    int[] absentServers = sampler.getAbsentServers();
    if (absentServers.length == 0) {
      dependentCount = 0;
      if (random.nextInt(BURSTS_PER_IDLE_ROUND) == 0) {
        startRound(random.nextInt(recording.cluster.getServerCount()), 1);
      }
    } else if (dependentCount < maxDependentCount) {
      startRound(absentServers[random.nextInt(absentServers.length)], DEPENDENTS_PER_ROUND);
    }
  }

  private void startRound(int causeServer, int count) {
    if (!roundPermits.tryAcquire()) {
      return;
    }
    dependentCount += count;
    Thread.startVirtualThread(
        () -> {
          try {
            Cause cause = publishMessage(causeServer, null);
            for (int index = 0; cause != null && index < count; index++) {
              publishMessage(recording.server, cause);
            }
          } catch (MeridelException | ExecutionException | InterruptedException error) {
            recording.logError(kind + " publisher", error);
          } finally {
            roundPermits.release();
          }
        });
  }

  /** Returns null if the message was refused. */
  private @Nullable Cause publishMessage(int server, @Nullable Cause after)
      throws InterruptedException, ExecutionException {
    try (MeridelClient client =
        MeridelClient.connect(
            recording
                .cluster
                .createPinnedOptions(server)
                .setThreadFactory(Thread.ofVirtual().factory()))) {
      Outgoing outgoing =
          createMessages(recording.getTime(), 1, producerCount.incrementAndGet(), null, after)
              .getFirst();
      PublishOutcome outcome = awaitFinalOutcome(client.publish(outgoing.message())).get();
      recordFinalOutcome(outgoing.key(), outcome);
      return outcome instanceof PublishOutcome.Stored stored
          ? new Cause(outgoing.key(), stored.getToken())
          : null;
    }
  }

  @Override
  void closeConnection() throws InterruptedException {
    // P7 reports a message whose round is still open after the timeout.
    var _ = roundPermits.tryAcquire(MAX_CONCURRENT_ROUNDS, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
