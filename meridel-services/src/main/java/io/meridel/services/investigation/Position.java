package io.meridel.services.investigation;

import io.meridel.wire.Ids;
import java.util.HexFormat;

/** One copy of a message. Its text form is {@code <stream hex>:<sequence>}. */
public record Position(long stream, long sequence) {
  public static boolean isValid(String text) {
    return text.matches("[0-9a-f]{16}:[1-9][0-9]{0,17}");
  }

  /** Throws {@link IllegalArgumentException} unless {@link #isValid}. */
  public static Position parse(String text) {
    if (!isValid(text)) {
      throw new IllegalArgumentException(
          "position \"" + text + "\" must be 16 hexadecimal digits, a colon and a positive number");
    }
    int colonIndex = text.indexOf(':');
    return new Position(
        HexFormat.fromHexDigitsToLong(text, 0, colonIndex),
        Long.parseLong(text.substring(colonIndex + 1)));
  }

  @Override
  public String toString() {
    return Ids.format(stream) + ":" + sequence;
  }
}
