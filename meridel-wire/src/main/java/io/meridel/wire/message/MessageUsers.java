package io.meridel.wire.message;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Codec;
import io.meridel.wire.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated publishers of a block's messages. They follow the last payload in the payload
 * section, where a server accepts no bytes from a client and a client of release 0.3.0 reads none.
 * Thread-safe.
 */
public final class MessageUsers {
  public static final MessageUsers NONE = new MessageUsers(ByteBuffer.allocate(0));

  private static final Codec<Spans> CODEC = Codec.derive(Spans.class);

  private final byte[] encoded;

  /** Most subscribers never ask for it. */
  private volatile @Nullable Spans spans;

  /** Each of {@code users} has the messages before the index at its position in {@code ends}. */
  public record Spans(List<String> users, List<Integer> ends) {
    public Spans {
      if (users.size() != ends.size()) {
        throw new MalformedDataException(users.size() + " users have " + ends.size() + " ends");
      }
    }
  }

  /**
   * Copies the remaining bytes of {@code encoded}, which are none or a result of {@link #encode}.
   */
  public MessageUsers(ByteBuffer encoded) {
    this.encoded = new byte[encoded.remaining()];
    encoded.get(encoded.position(), this.encoded);
  }

  /** Decompresses {@code body} only if its batch has users. */
  public static MessageUsers read(BatchHeader header, MessageBlock body) {
    return header.hasUsers() ? new MessageUsers(body.findTrailingBytes()) : NONE;
  }

  /**
   * Returns no bytes if all {@code users} are empty.
   *
   * @param messageCounts the number of consecutive messages of the user at an index
   */
  public static byte[] encode(List<String> users, IntUnaryOperator messageCounts) {
    List<String> distinct = new ArrayList<>();
    List<Integer> ends = new ArrayList<>();
    int end = 0;
    for (int index = 0; index < users.size(); index++) {
      end += messageCounts.applyAsInt(index);
      if (index == users.size() - 1 || !users.get(index).equals(users.get(index + 1))) {
        distinct.add(users.get(index));
        ends.add(end);
      }
    }
    return distinct.stream().allMatch(String::isEmpty)
        ? NONE.encoded
        : CODEC.encode(new Spans(distinct, ends));
  }

  /** Returns the user of the message at {@code messageIndex}, or an empty string. */
  public String getUser(int messageIndex) {
    if (encoded.length == 0) {
      return "";
    }
    Spans decoded = spans;
    if (decoded == null) {
      decoded = CODEC.decode(encoded);
      spans = decoded;
    }
    int found = Collections.binarySearch(decoded.ends, messageIndex + 1);
    int spanIndex = found < 0 ? -found - 1 : found;
    return spanIndex < decoded.users.size() ? decoded.users.get(spanIndex) : "";
  }
}
