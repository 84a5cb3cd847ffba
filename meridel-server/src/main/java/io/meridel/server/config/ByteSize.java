package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number of bytes, written with a unit such as {@code 256MiB} or {@code 1.5TB}. */
public record ByteSize(long bytes) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,2})?) ?(?:([kKMGTP])(i?))?B");
  private static final String PREFIXES = "KMGTP";

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ByteSize parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new ConfigException(
          "size \""
              + text
              + "\" must be a number with at most 2 decimals and a unit: B, KiB, MiB, GiB, TiB, PiB, kB, MB, GB, TB or PB");
    }
    BigDecimal bytes = new BigDecimal(matcher.group(1));
    if (matcher.group(2) != null) {
      int exponent = PREFIXES.indexOf(matcher.group(2).toUpperCase(Locale.ROOT)) + 1;
      bytes =
          bytes.multiply(
              BigDecimal.valueOf(matcher.group(3).isEmpty() ? 1000 : 1024).pow(exponent));
    }
    if (bytes.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new ConfigException("size \"" + text + "\" exceeds 2^63 bytes");
    }
    return new ByteSize(bytes.longValue());
  }

  /** Returns the exact size in the largest binary unit that divides it. */
  @JsonValue
  @Override
  public String toString() {
    int exponent =
        bytes == 0 ? 0 : Math.min(PREFIXES.length(), Long.numberOfTrailingZeros(bytes) / 10);
    return exponent == 0
        ? bytes + "B"
        : (bytes >> (10 * exponent)) + PREFIXES.substring(exponent - 1, exponent) + "iB";
  }
}
