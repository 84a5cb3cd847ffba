package io.meridel.command;

import io.meridel.server.config.ByteSize;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;

/** Gives every root command the same converters and error handlers. */
public final class CommandLines {
  private CommandLines() {}

  /** Returns a parser for {@code rootCommand}, with the converters and error handlers. */
  public static CommandLine createCommandLine(Object rootCommand) {
    return configureParser(new CommandLine(rootCommand));
  }

  /** The settings reach only those subcommands that {@code root} already has. */
  public static CommandLine configureParser(CommandLine root) {
    ErrorReporter errorReporter = new ErrorReporter();
    return root
        // A subject or payload that starts with '@' is text, not the name of an argument file.
        .setExpandAtFiles(false)
        // A payload such as -hold must not pass for -h.
        .setPosixClusteredShortOptionsAllowed(false)
        .registerConverter(Duration.class, Units::parseDuration)
        .registerConverter(ByteSize.class, text -> convertText(text, ByteSize::parse))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
  }

  /** Without this, picocli would put the class name of the exception into the error message. */
  private static <T> T convertText(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }
}
