package io.meridel.server.config;

/** A configuration file is unreadable or invalid. The message is complete for an operator. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
