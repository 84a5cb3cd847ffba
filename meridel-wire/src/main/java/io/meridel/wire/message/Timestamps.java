package io.meridel.wire.message;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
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

  public static String format(long epochMillis) {
    Formatted formatted = last;
    if (formatted.millis != epochMillis) {
      formatted = new Formatted(epochMillis, FORMAT.format(Instant.ofEpochMilli(epochMillis)));
      last = formatted;
    }
    return formatted.text;
  }
}
