package io.meridel.wire.message;

import io.meridel.wire.Frontier;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a message of an outbox under every producer id that copies of the outbox give it.
 *
 * @param writer a random number of the process that stored the message
 * @param number ascends in the order in which that writer's messages enter the outbox
 */
public record EntryId(long writer, long number) {
  public static final String HEADER_NAME = "meridel-entry-id";

  private static final Pattern FORMAT = Pattern.compile("[0-9a-f]{32}");

  /** Returns null unless {@code headers} has a well-formed entry id. */
  public static @Nullable EntryId parseHeaders(List<Header> headers) {
    for (Header header : headers) {
      if (header.name().equals(HEADER_NAME) && FORMAT.matcher(header.value()).matches()) {
        long writer = HexFormat.fromHexDigitsToLong(header.value(), 0, 16);
        long number = HexFormat.fromHexDigitsToLong(header.value(), 16, 32);
        return number < 1 || number > Frontier.MAX_SEQUENCE ? null : new EntryId(writer, number);
      }
    }
    return null;
  }

  public Header toHeader() {
    return new Header(
        HEADER_NAME, HexFormat.of().toHexDigits(writer) + HexFormat.of().toHexDigits(number));
  }
}
