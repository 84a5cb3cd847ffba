package io.meridel.wire.message;

import io.meridel.wire.RefusalReason;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/**
 * Validates subjects. As in MQTT, a subject is non-empty UTF-8 with no NUL, {@code +} or {@code #}.
 * A leading {@code $} is reserved, so the filter {@code #} matches every message.
 */
public final class Subjects {
  private Subjects() {}

  /** Returns the UTF-8 bytes of a valid subject, or throws {@link InvalidMessageException}. */
  public static byte[] encode(String subject) {
    byte[] bytes = encodeStrictly(subject);
    validate(ByteBuffer.wrap(bytes), 0, bytes.length);
    return bytes;
  }

  /** Throws {@link InvalidMessageException} unless the range holds a valid subject. */
  public static void validate(ByteBuffer bytes, int offset, int length) {
    if (length == 0) {
      throw createError("subject is empty");
    }
    if (bytes.get(offset) == '$') {
      throw createError("subject starts with the reserved character '$'");
    }
    boolean ascii = true;
    for (int index = 0; index < length; index++) {
      byte next = bytes.get(offset + index);
      if (next == 0 || next == '+' || next == '#') {
        throw createError(
            "subject contains "
                + (next == 0 ? "NUL" : "the wildcard '" + (char) next + "'")
                + " at byte "
                + index);
      }
      ascii &= next > 0;
    }
    if (!ascii) {
      try {
        StandardCharsets.UTF_8.newDecoder().decode(bytes.slice(offset, length));
      } catch (CharacterCodingException e) {
        throw createError("subject is not valid UTF-8");
      }
    }
  }

  /** Encodes UTF-8, and rejects the unpaired surrogates that {@code getBytes} turns into '?'. */
  static byte[] encodeStrictly(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    for (byte next : bytes) {
      if (next == '?' && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
        throw createError("subject or filter contains an unpaired surrogate");
      } else if (next == '?') {
        break;
      }
    }
    return bytes;
  }

  private static InvalidMessageException createError(String message) {
    return new InvalidMessageException(RefusalReason.INVALID_MESSAGE, message);
  }
}
