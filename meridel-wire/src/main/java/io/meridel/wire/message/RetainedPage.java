package io.meridel.wire.message;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The encoding of consecutive retained messages, in files and for peers and clients. */
public record RetainedPage(List<RetainedMessage.Origin> origins, List<Entry> entries) {
  private static final Codec<RetainedPage> CODEC = Codec.derive(RetainedPage.class);

  /** A {@link RetainedMessage} that refers to its origin by index. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(
      String subject,
      MessageId id,
      int originIndex,
      long streamSequence,
      Frontier otherCopies,
      long deliveryRank,
      byte[] encodedHeaders,
      byte[] payload) {}

  public static byte[] encodeMessages(List<RetainedMessage> messages) {
    RetainedPage page = new RetainedPage(new ArrayList<>(), new ArrayList<>());
    IdentityHashMap<RetainedMessage.Origin, Integer> originIndexes = new IdentityHashMap<>();
    for (RetainedMessage message : messages) {
      int originIndex =
          originIndexes.computeIfAbsent(message.origin(), absent -> page.origins.size());
      if (originIndex == page.origins.size()) {
        page.origins.add(message.origin());
      }
      page.entries.add(
          new Entry(
              message.subject(),
              message.id(),
              originIndex,
              message.streamSequence(),
              message.otherCopies(),
              message.deliveryRank(),
              message.encodedHeaders(),
              message.payload()));
    }
    return CODEC.encode(page);
  }

  public static List<RetainedMessage> decodeMessages(byte[] bytes) {
    RetainedPage page = CODEC.decode(bytes);
    return page.entries.stream().map(page::createMessage).toList();
  }

  private RetainedMessage createMessage(Entry entry) {
    if (entry.originIndex >= origins.size()) {
      throw new MalformedDataException(
          "originIndex " + entry.originIndex + " is not below " + origins.size());
    }
    return new RetainedMessage(
        entry.subject,
        entry.id,
        origins.get(entry.originIndex),
        entry.streamSequence,
        entry.otherCopies.isEmpty() ? Frontier.EMPTY : entry.otherCopies,
        entry.deliveryRank,
        entry.encodedHeaders,
        entry.payload);
  }
}
