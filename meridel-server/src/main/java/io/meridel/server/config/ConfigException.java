package io.meridel.server.config;

import java.util.regex.Pattern;

/** A configuration file is unreadable or invalid. The message is complete for an operator. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    // A quoted value may contain control characters, which would hide or split the message.
    super(
        Pattern.compile("\\p{Cc}")
            .matcher(message)
            .replaceAll(match -> "<U+%04X>".formatted((int) match.group().charAt(0))));
  }
}
