package io.meridel.cli.messaging;

import io.meridel.command.CommandException;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.Token;

/** Checks arguments whose exact text reaches the cluster. */
final class ArgumentText {
  private ArgumentText() {}

  /** Rejects an argument in which the JVM replaced bytes that the locale's charset lacks. */
  static String requireDecoded(String name, String text) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw new CommandException(
          name
              + " has bytes that are invalid in the locale's charset; use a UTF-8 locale, or JSON Lines input");
    }
    return text;
  }

  static Token parseToken(String option, String text) {
    try {
      return Token.parse(text.strip());
    } catch (MalformedDataException e) {
      throw new CommandException(option + ": " + e.getMessage(), e);
    }
  }
}
