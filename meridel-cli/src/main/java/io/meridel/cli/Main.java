package io.meridel.cli;

import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code meridel} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "meridel",
    description = "Persistent causal messaging that keeps working through network partitions.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    showDefaultValues = true,
    versionProvider = Main.VersionProvider.class,
    subcommands = {
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser with all subcommands, converters and error handlers. */
  public static CommandLine createCommandLine() {
    ErrorReporter errorReporter = new ErrorReporter();
    return new CommandLine(new Main())
        // A subject or payload that starts with '@' is text, not the name of an argument file.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"meridel " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
