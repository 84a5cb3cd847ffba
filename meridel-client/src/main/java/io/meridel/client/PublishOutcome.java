package io.meridel.client;

import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The result of publishing one message. */
public sealed interface PublishOutcome {
  /** The message is on the disks of two servers. */
  final class Stored implements PublishOutcome {
    private final long clusterId;
    private final ProducerId producer;
    private final ServerFrame.Stored run;
    private final List<FirstCopy> firstCopies;
    private final int index;

    Stored(
        long clusterId,
        ProducerId producer,
        ServerFrame.Stored run,
        List<FirstCopy> firstCopies,
        int index) {
      this.clusterId = clusterId;
      this.producer = producer;
      this.run = run;
      this.firstCopies = firstCopies;
      this.index = index;
    }

    public MessageId getId() {
      return new MessageId(producer, run.firstSequence() + index);
    }

    /** Returns the token of this message and its causal past. */
    public Token getToken() {
      Frontier runToken = run.dependencies().advance(run.stream(), run.streamSequence() + index);
      return new Token(
          clusterId, FirstCopy.selectToken(firstCopies, run.firstSequence() + index, runToken));
    }

    /** Returns the names of the two servers. */
    public List<String> getStoredOn() {
      return run.storedOn();
    }

    /** Returns whether delivery waits for predecessors that are unreachable. */
    public boolean isHeld() {
      return run.held();
    }

    @Override
    public String toString() {
      return "Stored[id=" + getId() + ", storedOn=" + getStoredOn() + ", held=" + isHeld() + "]";
    }
  }

  /**
   * The message is never delivered, and neither is any that follows it until {@link
   * MeridelClient#resumePublishing}.
   *
   * @param reason a server's code such as {@code budget_full}, or the client's: {@code too_large},
   *     {@code invalid_message}, {@code wrong_cluster}, {@code buffer_full}, {@code interrupted} or
   *     {@code client_closed}
   */
  record Refused(String reason, String detail) implements PublishOutcome {}

  /**
   * The wait ended. The client keeps resending the message, in order, until it is closed.
   *
   * @param reason {@code timeout}, {@code disconnected}, or the code of a refusal
   * @param finalOutcome completes as stored or refused, or fails if the client closes first
   */
  record Unknown(String reason, CompletableFuture<PublishOutcome> finalOutcome)
      implements PublishOutcome {}
}
