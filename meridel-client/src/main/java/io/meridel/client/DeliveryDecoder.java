package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.MessageUsers;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Turns one subscription's delivery frames into messages, and adds them to the causal context. */
final class DeliveryDecoder {
  private final long clusterId;
  private final CausalContext context;
  private final Predicate<Message> consumer;

  /** {@code consumer} borrows each message, and returns false to skip the rest of the frame. */
  DeliveryDecoder(long clusterId, CausalContext context, Predicate<Message> consumer) {
    this.clusterId = clusterId;
    this.context = context;
    this.consumer = consumer;
  }

  void decode(ServerFrame.BatchDelivery delivery, BatchPrefetcher.OpenBatch batch) {
    BatchHeader header = batch.header();
    boolean recovered =
        header.viewId() != delivery.viewId() && header.viewId() != delivery.nextViewId();
    Message.Origin origin =
        new Message.Origin(
            clusterId,
            header.stream(),
            header.site(),
            header.dependencies(),
            delivery.cursorBefore(),
            delivery.viewId(),
            recovered,
            header.timestampMillis(),
            MessageUsers.read(header, batch.block())::getUser);
    MessageReader reader = batch.block().createReader();
    MessageIdResolver ids = new MessageIdResolver(header.runs());
    long lastSequence = delivery.firstSequence() + delivery.count() - 1;
    // Once for the frame: the server has delivered all of it, so every later publish follows it
    // anyway.
    context.include(header.getToken(lastSequence));
    for (long sequence = delivery.firstSequence(); sequence <= lastSequence; sequence++) {
      int index = Math.toIntExact(sequence - header.firstSequence());
      reader.advanceTo(index);
      if (!consumer.test(new Message(origin, ids.resolveId(index), sequence, reader))) {
        return;
      }
    }
  }

  void decode(ServerFrame.FilteredDelivery delivery) {
    MessageBlock block = MessageBlock.parse(delivery.block());
    ByteBuffer trailer = block.findTrailingBytes();
    long acceptedAtMillis = trailer.remaining() < Long.BYTES ? 0 : trailer.getLong();
    MessageUsers users = trailer.hasRemaining() ? new MessageUsers(trailer) : MessageUsers.NONE;
    Message.Origin origin =
        new Message.Origin(
            clusterId,
            delivery.stream(),
            delivery.site(),
            delivery.dependencies(),
            delivery.cursorBefore(),
            delivery.viewId(),
            delivery.recovered(),
            acceptedAtMillis,
            users::getUser);
    MessageReader reader = block.createReader();
    context.include(delivery.dependencies().advance(delivery.stream(), delivery.lastSequence()));
    for (ServerFrame.SelectedMessage selected : delivery.messages()) {
      reader.advanceTo(reader.getIndex() + 1);
      MessageId id = new MessageId(selected.producer(), selected.producerSequence());
      if (!consumer.test(new Message(origin, id, selected.streamSequence(), reader))) {
        return;
      }
    }
  }
}
