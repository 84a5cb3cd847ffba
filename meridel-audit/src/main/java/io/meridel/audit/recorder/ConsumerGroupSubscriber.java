package io.meridel.audit.recorder;

import io.meridel.client.Assignment;
import io.meridel.client.ConsumerListener;
import io.meridel.client.ConsumerMember;
import io.meridel.client.ConsumerOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group with one partition, which change servers every few seconds. They
 * commit each message with a compare-and-set of a shared cursor, as the manual advises for
 * exactly-once effects. So their commits must together look like one subscription.
 */
final class ConsumerGroupSubscriber {
  static final int MEMBER_COUNT = 2;

  private final Recording recording;
  private final DeliveryLog log;
  private @Nullable Token committedCursor;
  private volatile boolean failed;

  ConsumerGroupSubscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
  }

  /** Half of the memberships end with a handover, and the others with the connection. */
  void runMember(int memberIndex) throws InterruptedException {
    SplittableRandom random = recording.createRandom("group member " + memberIndex);
    SubscriptionOptions options =
        new SubscriptionOptions().setDurableName(recording.createName(log.kind)).startAtEarliest();
    recording.getFilters(log.kind).forEach(options::addFilter);
    int server = recording.server;
    while (!recording.isStopped() && !failed) {
      try (MeridelClient client =
          MeridelClient.connect(recording.cluster.createFailoverOptions(server))) {
        ConsumerMember member =
            client.joinConsumerGroup(new ConsumerOptions(options, 1, 1), new Committer());
        recording.waitUntil(recording.drawReconnectTime(random), recording::isStopped);
        if (random.nextBoolean()) {
          member.close();
        }
      } catch (MeridelException error) {
        recording.delayRetry(log.kind, error);
      }
      server = random.nextInt(recording.cluster.getServerCount());
    }
  }

  private final class Committer implements ConsumerListener {
    private @Nullable Token expectedCursor;

    @Override
    public void onAssigned(Assignment assignment) {
      synchronized (log) {
        expectedCursor = committedCursor;
      }
      if (expectedCursor != null) {
        assignment.resumeAfter(expectedCursor);
      }
    }

    @Override
    public void onMessage(Message message, Assignment assignment) {
      synchronized (log) {
        if (!failed && Objects.equals(expectedCursor, committedCursor)) {
          log.addMessage(message.getSubject(), message.getPayload(), "");
          committedCursor = message.getCursor();
          expectedCursor = committedCursor;
          return;
        }
      }
      onAssigned(assignment);
    }

    @Override
    public void onGap(Token cursor) {
      log.addGap();
    }

    @Override
    public void onError(MeridelException error) {
      synchronized (log) {
        if (!failed) {
          failed = true;
          log.getEncoder()
              .endSubscription(recording.getTime(), BufferingListener.formatReason(error));
        }
      }
    }
  }
}
