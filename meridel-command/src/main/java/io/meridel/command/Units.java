package io.meridel.command;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses the durations and bandwidths of command-line options. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?) ?(\\S*)");
  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "m", 60_000_000_000L,
          "h", 3_600_000_000_000L,
          "d", 86_400_000_000_000L);
  private static final Map<String, Long> BITS_PER_UNIT =
      Map.of("kbit", 1_000L, "Kbit", 1_000L, "Mbit", 1_000_000L, "Gbit", 1_000_000_000L);

  private Units() {}

  /** Parses a duration such as {@code 40ms} or {@code 1.5s}. Only zero needs no unit. */
  public static Duration parseDuration(String text) {
    return Duration.ofNanos(
        parseQuantity(text, NANOS_PER_UNIT, "a duration with the unit us, ms, s, m, h or d"));
  }

  /** Parses a bandwidth such as {@code 200Mbit} and returns it in bytes per second. */
  public static long parseBandwidth(String text) {
    return Math.ceilDiv(
        parseQuantity(text, BITS_PER_UNIT, "a bandwidth with the unit kbit, Mbit or Gbit"), 8);
  }

  private static long parseQuantity(String text, Map<String, Long> factors, String expectation) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(text.strip());
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new TypeConversionException("'" + text + "' is not " + expectation);
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
    // Half of the range is left for adding the value to System.nanoTime().
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 2)) > 0) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return value.longValue();
  }
}
