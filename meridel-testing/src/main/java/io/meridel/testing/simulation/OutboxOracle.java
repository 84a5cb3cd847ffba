package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;

import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.ProducerState;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the apps of an outbox run did, and the promises about it. */
final class OutboxOracle {
  private final List<Message> messages = new ArrayList<>();
  private final Map<MessageId, Content> contentsById = new HashMap<>();

  private int commitCount;

  private record Content(Message message, Frontier replacedToken) {}

  /** One message of an app. A hold is a retained value, and its release deletes it. */
  static final class Message {
    final int index;
    final String process;
    final String subject;
    final boolean hold;
    final @Nullable Message releasedHold;

    /** Every delivery of this message must follow a delivery of each of these. */
    final List<Message> causes = new ArrayList<>();

    /** What its server had delivered at its enqueue. Another lineage cannot know that. */
    @Nullable Message serverCause;

    /** Servers refuse it, so its app discards it. */
    boolean forbidden;

    /** The message before it in its store. */
    @Nullable Message previous;

    /** Counts the commits to all stores from 1, and is 0 before this one's. */
    int commitIndex;

    boolean acknowledged;

    /** Whether a restored or cloned outbox may give it a second id. */
    boolean repeatable;

    /** Whether two lineages may each retire its id, so that it repeats without an entry id. */
    boolean followsDiscard;

    private Message(
        int index, String process, String subject, boolean hold, @Nullable Message releasedHold) {
      this.index = index;
      this.process = process;
      this.subject = subject;
      this.hold = hold;
      this.releasedHold = releasedHold;
    }

    boolean isRetained() {
      return hold || releasedHold != null;
    }

    @Override
    public String toString() {
      return (hold ? "hold " : releasedHold == null ? "message " : "release ") + index;
    }
  }

  /**
   * Creates a message on the subject of {@code earlierHold}, if any, which it renews or releases.
   */
  Message createMessage(String process, boolean hold, @Nullable Message earlierHold) {
    String subject = earlierHold == null ? "track/" + messages.size() : earlierHold.subject;
    messages.add(new Message(messages.size(), process, subject, hold, hold ? null : earlierHold));
    return messages.getLast();
  }

  List<Message> getMessages() {
    return messages;
  }

  void recordCommit(Message message, @Nullable Message previous) {
    message.previous = previous;
    message.commitIndex = ++commitCount;
  }

  Frontier getReplacedToken(MessageId id) {
    return Objects.requireNonNull(contentsById.get(id)).replacedToken;
  }

  static OutboxEntry createEntry(List<Message> run, Frontier token) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    for (Message message : run) {
      Header index = new Header("index", Integer.toString(message.index));
      block.add(
          message.subject,
          message.isRetained() ? List.of(RetainedBlocks.MARKER, index) : List.of(index),
          new byte[message.releasedHold == null ? 1 : 0]);
    }
    return new OutboxEntry(
        run.size(), run.stream().anyMatch(Message::isRetained), token, block.build());
  }

  Message identifyMessage(MessageReader reader) {
    return messages.get(Integer.parseInt(findHeader(reader, "index").orElseThrow()));
  }

  static Optional<String> findHeader(MessageReader reader, String name) {
    return reader.getHeaders().stream()
        .filter(header -> header.name().equals(name))
        .map(Header::value)
        .findFirst();
  }

  List<Message> identifyMessages(OutboxEntry entry) {
    List<Message> run = new ArrayList<>();
    for (MessageReader reader = entry.createReader(); reader.advance(); ) {
      run.add(identifyMessage(reader));
    }
    return run;
  }

  /** No id has two contents, and no two copies replace different values. */
  void checkTransmission(ProducerId producer, ProducerState.Transmission<OutboxEntry> sent) {
    long sequence = sent.run().firstSequence();
    for (Message message : identifyMessages(sent.run().messages())) {
      MessageId id = new MessageId(producer, sequence++);
      Content content = new Content(message, sent.firstToken());
      Content earlier = contentsById.putIfAbsent(id, content);
      require(message.commitIndex > 0, () -> message + " is transmitted before its commit");
      require(
          earlier == null || earlier.equals(content),
          () -> id + " is transmitted as " + earlier + " and as " + content);
    }
  }

  /** {@code reader} has not recorded this delivery yet. */
  void checkDelivery(OutboxReader reader, Message message, boolean hasEntryId) {
    require(
        hasEntryId || message.followsDiscard || !reader.hasDelivered(message),
        () -> reader + " delivers " + message + " twice, with no entry id");
    require(!message.forbidden, () -> reader + " delivers the discarded " + message);
    require(
        message.repeatable || !reader.hasDelivered(message),
        () -> reader + " delivers " + message + " twice, with no restore or clone");
    require(
        message.repeatable
            || message.serverCause == null
            || reader.hasDelivered(message.serverCause),
        () -> reader + " delivers " + message + " before its server's " + message.serverCause);
    for (Message cause : message.causes) {
      require(
          reader.hasDelivered(cause), () -> reader + " delivers " + message + " before " + cause);
    }
  }

  /**
   * Returns a message that is acknowledged or in one of {@code stores}, and that a reader lacks.
   */
  @Nullable String findMissingMessage(
      List<OutboxReader> readers, List<SimulatedOutboxStore> stores) {
    List<Message> expected =
        new ArrayList<>(messages.stream().filter(message -> message.acknowledged).toList());
    stores.forEach(store -> expected.addAll(store.getMessages()));
    for (Message message : messages) {
      if (readers.stream().anyMatch(reader -> reader.hasDelivered(message))) {
        expected.add(message);
      }
    }
    for (Message message : expected) {
      for (OutboxReader reader : readers) {
        if (!message.forbidden && !reader.hasDelivered(message)) {
          return reader + " lacks " + message;
        }
      }
    }
    return null;
  }
}
