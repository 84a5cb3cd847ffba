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

  static byte[] encodeStrictly(String text) {
    checkEncodable("subject or filter", text);
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Throws {@link InvalidMessageException} if {@code text} has an unpaired surrogate, which {@code
   * getBytes} turns into '?'. The message names it as {@code description}.
   */
  public static void checkEncodable(String description, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
          throw createError(description + " contains an unpaired surrogate");
        }
        return;
      }
    }
  }

  private static InvalidMessageException createError(String message) {
    return new InvalidMessageException(RefusalReason.INVALID_MESSAGE, message);
  }
}
