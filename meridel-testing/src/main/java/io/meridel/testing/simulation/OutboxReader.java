package io.meridel.testing.simulation;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads all that one server delivers in an outbox run, through its restarts, for the oracle. */
final class OutboxReader {
  private final SimulatedServer server;
  private final OutboxOracle oracle;
  private final Counters counters;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final BitSet deliveredIndexes = new BitSet();
  private Frontier cursor = Frontier.EMPTY;
  private @Nullable ServerProcess process;
  private @Nullable Subscription subscription;
  private Subscription.@Nullable Messages unreadMessages;
  private boolean reading;

  /** One message, and the token of its copy. */
  record Delivery(OutboxOracle.Message message, MessageId id, Frontier token) {}

  OutboxReader(SimulatedServer server, OutboxOracle oracle, Counters counters) {
    this.server = server;
    this.oracle = oracle;
    this.counters = counters;
  }

  List<Delivery> getDeliveries() {
    return deliveries;
  }

  boolean hasDelivered(OutboxOracle.Message message) {
    return deliveredIndexes.get(message.index);
  }

  /** Continues after the cursor, at the server's present process. */
  void pollServer() {
    ServerProcess current = server.getProcess();
    if (current == null) {
      return;
    }
    current.execute(
        () -> {
          if (!current.equals(process)) {
            process = current;
            subscription =
                current.getNode().openSubscription(new Subscription.Start.After(cursor), false);
            unreadMessages = null;
            reading = false;
          }
          readNextBatch(current);
        });
  }

  private void readNextBatch(ServerProcess current) {
    if (reading || subscription == null) {
      return;
    }
    if (unreadMessages == null) {
      Subscription.Event event = subscription.poll();
      if (event == null) {
        return;
      }
      Environment.require(event instanceof Subscription.Messages, () -> server + " gives " + event);
      unreadMessages = (Subscription.Messages) event;
    }
    Subscription.Messages messages = unreadMessages;
    reading = true;
    subscription.readBatch(
        messages,
        batch -> {
          reading = false;
          if (batch != null) {
            unreadMessages = null;
            recordMessages(messages, batch);
            current.execute(() -> readNextBatch(current));
          }
        });
  }

  private void recordMessages(Subscription.Messages messages, Batch batch) {
    MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
    for (int offset = 0; offset < messages.count(); offset++) {
      long sequence = messages.firstSequence() + offset;
      reader.advanceTo(Math.toIntExact(sequence - batch.header().firstSequence()));
      OutboxOracle.Message message = oracle.identifyMessage(reader);
      oracle.checkDelivery(
          this, message, OutboxOracle.findHeader(reader, EntryId.HEADER_NAME).isPresent());
      counters.increment(hasDelivered(message) ? "outbox repetitions" : "outbox deliveries");
      deliveredIndexes.set(message.index);
      deliveries.add(
          new Delivery(
              message,
              findId(batch.header(), reader.getIndex()),
              batch.header().getToken(sequence)));
      cursor = messages.cursorBefore().advance(messages.stream(), sequence);
    }
  }

  private static MessageId findId(BatchHeader header, int messageIndex) {
    int offset = messageIndex;
    for (ProducerRun run : header.runs()) {
      if (offset < run.count()) {
        return new MessageId(run.producer(), run.firstSequence() + offset);
      }
      offset -= run.count();
    }
    throw new IllegalArgumentException("the batch has no message at index " + messageIndex);
  }

  @Override
  public String toString() {
    return server.getName();
  }
}
