package io.meridel.audit;

import io.meridel.audit.check.CheckCommand;
import io.meridel.audit.recorder.RecordCommand;
import io.meridel.audit.recorder.RetirementCommand;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code bin/audit}. */
@Command(
    name = "audit",
    description = "Record what clients send and receive, and check it against the promises.",
    footer = "%n'audit bundle DIRECTORY' writes a copy of this command that needs only Java.",
    subcommands = {RecordCommand.class, RetirementCommand.class, CheckCommand.class})
public final class AuditCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help message and exit.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AuditCommand())
            .registerConverter(Duration.class, AuditCommand::parseDuration)
            .setExecutionExceptionHandler(
                (error, command, parsed) -> {
                  command
                      .getErr()
                      .println(
                          "audit: "
                              + (error instanceof IllegalArgumentException
                                  ? error.getMessage()
                                  : error));
                  if (System.getenv("MERIDEL_DEBUG") != null) {
                    error.printStackTrace(command.getErr());
                  }
                  return 1;
                })
            .execute(arguments));
  }

  private static Duration parseDuration(String text) {
    if (!text.matches("\\d+[hm]|\\d+(\\.\\d+)?s")) {
      throw new TypeConversionException("'" + text + "' is not a duration such as 0.5s, 30m or 2h");
    }
    return Duration.parse("PT" + text);
  }
}
