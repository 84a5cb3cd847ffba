package io.meridel.wire.message;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** An MQTT topic filter: {@code +} matches one level, and a final {@code #} zero or more. */
public final class SubjectFilter {
  public static final int MAX_FILTER_BYTES = 0xFFFF;

  private final String text;
  private final byte[] pattern;

  private SubjectFilter(String text, byte[] pattern) {
    this.text = text;
    this.pattern = pattern;
  }

  /** Parses a filter, or throws an {@link IllegalArgumentException} that names the violation. */
  public static SubjectFilter parse(String text) {
    byte[] pattern = Subjects.encodeStrictly(text);
    if (pattern.length == 0 || pattern.length > MAX_FILTER_BYTES) {
      throw new IllegalArgumentException(
          "filter length " + pattern.length + " is outside 1.." + MAX_FILTER_BYTES + " bytes");
    }
    if (pattern[0] == '$') {
      throw new IllegalArgumentException(
          "filter '" + text + "' starts with the reserved character '$'");
    }
    for (int index = 0; index < pattern.length; index++) {
      boolean startsLevel = index == 0 || pattern[index - 1] == '/';
      boolean last = index == pattern.length - 1;
      if (pattern[index] == 0) {
        throw new IllegalArgumentException("filter contains NUL at byte " + index);
      }
      if (pattern[index] == '#' && !(startsLevel && last)) {
        throw new IllegalArgumentException(
            "'#' must be the whole last level of filter '" + text + "'");
      }
      if (pattern[index] == '+' && !(startsLevel && (last || pattern[index + 1] == '/'))) {
        throw new IllegalArgumentException("'+' must be a whole level of filter '" + text + "'");
      }
    }
    return new SubjectFilter(text, pattern);
  }

  byte[] getPattern() {
    return pattern;
  }

  public boolean matchesEverything() {
    return pattern[0] == '#';
  }

  public boolean matches(String subject) {
    byte[] bytes = subject.getBytes(StandardCharsets.UTF_8);
    return matches(ByteBuffer.wrap(bytes), 0, bytes.length);
  }

  /** Matches the valid subject in a range of {@code bytes}. */
  public boolean matches(ByteBuffer bytes, int offset, int length) {
    int position = offset;
    int end = offset + length;
    for (int index = 0; index < pattern.length; index++) {
      byte expected = pattern[index];
      if (expected == '#') {
        return true;
      } else if (expected == '+') {
        while (position < end && bytes.get(position) != '/') {
          position++;
        }
      } else if (position == end) {
        // "a/#" also matches "a".
        return index == pattern.length - 2 && pattern[index + 1] == '#';
      } else if (bytes.get(position++) != expected) {
        return false;
      }
    }
    return position == end;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SubjectFilter filter && text.equals(filter.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
