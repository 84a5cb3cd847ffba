package io.meridel.wire.message;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/** The text form of the time at which a message was accepted (RFC 3339). */
public final class Timestamps {
  /** With always three decimals, texts sort like times. */
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** Consecutive messages mostly have the same time. Any thread may replace it. */
  private static volatile Formatted last = new Formatted(0, FORMAT.format(Instant.EPOCH));

  private record Formatted(long millis, String text) {}

  private Timestamps() {}

  /** Returns whether {@code text} is meant as a time. No token or keyword starts with a digit. */
  public static boolean isTime(String text) {
    return !text.isEmpty() && Character.isDigit(text.charAt(0));
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code text} has a date, a time and an offset.
   */
  public static Instant parse(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "\""
              + text
              + "\" is not a time with an offset, such as 2027-01-10T08:00:00Z or 2027-01-10T09:00+01:00",
          e);
    }
  }

  public static String format(long epochMillis) {
    Formatted formatted = last;
    if (formatted.millis != epochMillis) {
      formatted = new Formatted(epochMillis, FORMAT.format(Instant.ofEpochMilli(epochMillis)));
      last = formatted;
    }
    return formatted.text;
  }
}
