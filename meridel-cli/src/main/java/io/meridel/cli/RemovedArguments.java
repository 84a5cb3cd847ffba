package io.meridel.cli;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The commands and options of named producers, whose error names their replacement. */
final class RemovedArguments {
  private static final Set<String> COMMANDS = Set.of("last-sequence", "token");
  private static final Set<String> PUBLISH_OPTIONS =
      Set.of("--producer", "--first-sequence", "--first-new-sequence", "--first-token");

  private RemovedArguments() {}

  /** Returns the usage error for {@code arguments} if they have such a command or option. */
  static Optional<String> findError(List<String> arguments) {
    String command = arguments.isEmpty() ? "" : arguments.getFirst();
    Optional<String> removed =
        command.equals("publish")
            ? arguments.stream()
                .takeWhile(argument -> !argument.equals("--"))
                .map(argument -> argument.split("=", 2)[0])
                .filter(PUBLISH_OPTIONS::contains)
                .findFirst()
            : Optional.of(command).filter(COMMANDS::contains);
    return removed.map(
        name ->
            name
                + " was removed in 0.4.0 with named producers; use meridel publish --outbox FILE,"
                + " which keeps the numbers and tokens itself");
  }
}
