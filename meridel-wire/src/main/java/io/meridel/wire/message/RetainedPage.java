package io.meridel.wire.message;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The encoding of consecutive retained messages, in files and for peers and clients. Each has its
 * subject, the index of its origin, its id, its stream sequence number, its other copies, its rank,
 * its headers and its payload. An origin follows the first use of its index. The subject {@code $}
 * is no message: the user of the next messages follows it.
 *
 * <p>A state has millions of messages, so they are coded without reflection, and decoded neighbours
 * share equal producers and headers.
 */
public final class RetainedPage {
  private static final Codec<RetainedMessage.Origin> ORIGIN_CODEC =
      Codec.derive(RetainedMessage.Origin.class);
  private static final Codec<Frontier> FRONTIER_CODEC = Codec.derive(Frontier.class);

  /** No subject starts with this character. */
  private static final String USER_MARKER = "$";

  private RetainedPage() {}

  public static byte[] encodeMessages(List<RetainedMessage> messages) {
    return encodeMessages(messages, true);
  }

  /** A client of release 0.3.0 can decode only a page without users. */
  public static byte[] encodeMessages(List<RetainedMessage> messages, boolean withUsers) {
    WireWriter writer = new WireWriter();
    IdentityHashMap<RetainedMessage.Origin, Integer> originIndexes = new IdentityHashMap<>();
    String user = "";
    for (RetainedMessage message : messages) {
      if (withUsers && !message.user().equals(user)) {
        user = message.user();
        writer.writeString(USER_MARKER);
        writer.writeString(user);
      }
      writer.writeString(message.subject());
      Integer knownIndex = originIndexes.get(message.origin());
      writer.writeVarint(knownIndex == null ? originIndexes.size() : knownIndex);
      if (knownIndex == null) {
        originIndexes.put(message.origin(), originIndexes.size());
        ORIGIN_CODEC.write(writer, message.origin());
      }
      writer.writeFixedLong(message.id().producer().high());
      writer.writeFixedLong(message.id().producer().low());
      writer.writeVarint(message.id().sequence());
      writer.writeVarint(message.streamSequence());
      FRONTIER_CODEC.write(writer, message.otherCopies());
      writer.writeVarint(message.deliveryRank());
      writer.writeBytes(message.encodedHeaders());
      writer.writeBytes(message.payload());
    }
    return writer.toByteArray();
  }

  /** The messages share their origins with those in {@code knownOrigins}, and add the others. */
  public static List<RetainedMessage> decodeMessages(
      byte[] bytes, Map<RetainedMessage.Origin, RetainedMessage.Origin> knownOrigins) {
    List<RetainedMessage> messages = new ArrayList<>();
    List<RetainedMessage.Origin> origins = new ArrayList<>();
    ProducerId producer = new ProducerId(0, 0);
    byte[] headers = new byte[0];
    String user = "";
    for (WireReader reader = new WireReader(bytes); reader.hasRemaining(); ) {
      String subject = reader.readString();
      if (subject.equals(USER_MARKER)) {
        user = reader.readString().intern();
        continue;
      }
      int originIndex = reader.readInt();
      if (originIndex > origins.size()) {
        throw new MalformedDataException(
            "originIndex " + originIndex + " exceeds " + origins.size());
      } else if (originIndex == origins.size()) {
        origins.add(knownOrigins.computeIfAbsent(ORIGIN_CODEC.read(reader), origin -> origin));
      }
      ProducerId nextProducer = new ProducerId(reader.readFixedLong(), reader.readFixedLong());
      producer = nextProducer.equals(producer) ? producer : nextProducer;
      MessageId id = new MessageId(producer, reader.readVarint());
      long streamSequence = reader.readVarint();
      Frontier otherCopies = FRONTIER_CODEC.read(reader);
      long rank = reader.readVarint();
      byte[] nextHeaders = reader.readBytes();
      headers = Arrays.equals(nextHeaders, headers) ? headers : nextHeaders;
      messages.add(
          new RetainedMessage(
              subject,
              id,
              origins.get(originIndex),
              streamSequence,
              otherCopies.isEmpty() ? Frontier.EMPTY : otherCopies,
              rank,
              headers,
              reader.readBytes(),
              user));
    }
    return messages;
  }
}
