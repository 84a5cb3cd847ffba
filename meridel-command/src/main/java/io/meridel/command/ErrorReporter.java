package io.meridel.command;

import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an error as one line. Setting {@code MERIDEL_DEBUG} adds the stack trace. */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    PrintWriter errors = command.getErr();
    errors.printf("%s: %s (see '%s --help')%n", name, exception.getMessage(), name);
    UnmatchedArgumentException.printSuggestions(exception, errors);
    errors.flush();
    return CommandLine.ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    PrintWriter errors = command.getErr();
    errors.println(command.getCommandSpec().qualifiedName() + ": " + describeFailure(exception));
    if (System.getenv("MERIDEL_DEBUG") != null) {
      exception.printStackTrace(errors);
    }
    errors.flush();
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    // A wrapper without a message of its own repeats the class name of its cause.
    if (isWrapper && cause != null && cause.toString().equals(message)) {
      return describeFailure(cause);
    }
    return switch (failure) {
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": file exists";
      case NotDirectoryException _ -> message + ": not a directory";
      case NullPointerException _, IndexOutOfBoundsException _, ClassCastException _ ->
          "internal error: " + failure + " (set MERIDEL_DEBUG=1 for the stack trace)";
      default -> message == null ? failure.toString() : message;
    };
  }
}
