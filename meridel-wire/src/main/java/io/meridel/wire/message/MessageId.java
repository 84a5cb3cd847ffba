package io.meridel.wire.message;

import io.meridel.wire.ProducerId;
import java.util.HexFormat;

/** The name of a message. Its text form is {@code <producer hex>:<sequence>}. */
public record MessageId(ProducerId producer, long sequence) {
  private static final int LONG_DIGITS = 16;

  /** Parses the text form, or throws {@link IllegalArgumentException}. */
  public static MessageId parse(String text) {
    if (!text.matches("[0-9a-f]{32}:[1-9][0-9]{0,17}")) {
      throw new IllegalArgumentException(
          "message id \""
              + text
              + "\" must be 32 hexadecimal digits, a colon and a positive number");
    }
    return new MessageId(
        new ProducerId(
            HexFormat.fromHexDigitsToLong(text, 0, LONG_DIGITS),
            HexFormat.fromHexDigitsToLong(text, LONG_DIGITS, 2 * LONG_DIGITS)),
        Long.parseLong(text.substring(2 * LONG_DIGITS + 1)));
  }

  @Override
  public String toString() {
    return producer + ":" + sequence;
  }
}
