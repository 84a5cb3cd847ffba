package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.NameReused;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.PublishOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * In each round, publishes new content from sequence number 1 under a name that all recorders use
 * for two rounds. It then resends what was stored at a random server.
 */
final class ReusedNamePublisher extends Publisher {
  private static final int ROUND_MILLIS = 2000;

  private record Attempt(Outgoing outgoing, Future<PublishOutcome> outcome) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private @Nullable MeridelClient client;
  private int round = -1;
  private int sendTime;

  ReusedNamePublisher(Recording recording) {
    super(recording, PublisherKind.REUSED_NAME);
  }

  private String getProducerName() {
    return "audit-" + recording.parameters.startSeconds() + "-shared-" + round / 2;
  }

  @Override
  void maintainConnection() throws InterruptedException {
    if (client != null
        && !attempts.isEmpty()
        && attempts.stream().allMatch(attempt -> attempt.outcome().isDone())) {
      recordRound(client);
      attempts.clear();
      closeConnection();
    }
    int time = recording.getTime();
    if (client == null && time / ROUND_MILLIS > round) {
      round = time / ROUND_MILLIS;
      try {
        client =
            MeridelClient.connect(
                recording
                    .cluster
                    .createPinnedOptions(recording.server)
                    .setProducer(getProducerName(), 1, 1));
      } catch (MeridelException error) {
        recording.delayRetry(kind, error);
      }
    }
  }

  @Override
  void sendBurst() {
    if (client == null || !attempts.isEmpty()) {
      return;
    }
    sendTime = recording.getTime();
    for (Outgoing outgoing : createBurst(round, null, null)) {
      attempts.add(
          new Attempt(
              outgoing,
              publishMessage(client, outgoing)
                  .whenComplete(
                      (outcome, _) -> {
                        if (outcome instanceof PublishOutcome.Stored stored) {
                          recordStored(outgoing.key(), stored);
                        } else if (outcome instanceof PublishOutcome.Refused refusal) {
                          recordOutcome(
                              outgoing.key(), Result.REFUSED, refusal.reason(), List.of());
                        }
                      })));
    }
  }

  /** Returns the final outcome. */
  private static CompletableFuture<PublishOutcome> publishMessage(
      MeridelClient sender, Outgoing outgoing) {
    return awaitFinalOutcome(sender.publish(outgoing.message()));
  }

  private void recordRound(MeridelClient sender) throws InterruptedException {
    List<Attempt> storedAttempts =
        attempts.stream()
            .takeWhile(attempt -> attempt.outcome().resultNow() instanceof PublishOutcome.Stored)
            .toList();
    if (storedAttempts.isEmpty()) {
      return;
    }
    Future<Long> lastSequence = sender.getLastSequence(getProducerName());
    recording.waitUntil(recording.getRequestDeadline(), lastSequence::isDone);
    boolean answered = lastSequence.state() == Future.State.SUCCESS;
    int answerTime = recording.getTime();
    List<Future<PublishOutcome>> resends = resendMessages(storedAttempts);
    for (int index = 0; index < storedAttempts.size(); index++) {
      Attempt attempt = storedAttempts.get(index);
      PublishOutcome.Stored stored = (PublishOutcome.Stored) attempt.outcome().resultNow();
      recording.writeEvent(
          new NameReused(
              sendTime,
              answerTime,
              attempt.outgoing().key(),
              getProducerName(),
              index + 1,
              stored.getId().toString(),
              answered && !stored.isHeld() ? lastSequence.resultNow() : null,
              index < resends.size() ? describeAnswer(resends.get(index)) : null));
    }
  }

  /** Returns the outcomes that arrive in time, which belong to a prefix of the messages. */
  private List<Future<PublishOutcome>> resendMessages(List<Attempt> storedAttempts)
      throws InterruptedException {
    int server = random.nextInt(recording.cluster.getServerCount());
    try (MeridelClient sender =
        MeridelClient.connect(
            recording.cluster.createPinnedOptions(server).setProducer(getProducerName(), 1))) {
      List<Future<PublishOutcome>> outcomes = new ArrayList<>();
      storedAttempts.forEach(attempt -> outcomes.add(publishMessage(sender, attempt.outgoing())));
      recording.waitUntil(recording.getRequestDeadline(), outcomes.getLast()::isDone);
      return outcomes.stream().takeWhile(Future::isDone).toList();
    } catch (MeridelException error) {
      recording.delayRetry(kind, error);
      return List.of();
    }
  }

  private static String describeAnswer(Future<PublishOutcome> outcome) {
    return outcome.resultNow() instanceof PublishOutcome.Stored stored
        ? stored.getId().toString()
        : outcome.resultNow().toString();
  }

  @Override
  void closeConnection() {
    if (client != null) {
      client.close();
      client = null;
    }
  }
}
