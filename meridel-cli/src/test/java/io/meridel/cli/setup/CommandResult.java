package io.meridel.cli.setup;

import io.meridel.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one {@code meridel} command, run in this process. */
record CommandResult(int exitCode, String output, String errors) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  String requireSuccess() {
    if (exitCode != 0) {
      throw new AssertionError("exit code " + exitCode + ": " + errors);
    }
    return output;
  }
}
