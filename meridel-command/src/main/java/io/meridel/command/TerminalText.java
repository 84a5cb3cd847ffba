package io.meridel.command;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Prepares the text of users for a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private TerminalText() {}

  /** With the escapes, a subject or payload cannot forge a line or drive the terminal. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x" + HexFormat.of().toHexDigits((byte) match.group().charAt(0)));
  }
}
