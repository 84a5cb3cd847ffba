package io.meridel.cli.trace;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.cli.status.RosterQuery;
import io.meridel.command.ConnectionOptions;
import io.meridel.command.TerminalText;
import io.meridel.services.investigation.Position;
import io.meridel.wire.message.MessageId;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel trace}. */
@Command(
    name = "trace",
    description =
        "Shows where a message is, and what it waits for. Exits with 1 if no copy is found.")
public final class TraceCommand implements Callable<Integer> {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Option(
      names = "--timeout",
      defaultValue = "20s",
      paramLabel = "DURATION",
      description = "How long a server searches its log, up to 10m. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Parameters(
      paramLabel = "ID",
      description = "The id of a message, or a position as in the status: STREAM:SEQUENCE.")
  private String id;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isPosition = Position.isValid(id);
    if (!isPosition) {
      checkMessageId();
    }
    Trace trace;
    try (RosterQuery roster = new RosterQuery(connection, STATUS_TIMEOUT)) {
      Tracer tracer = new Tracer(roster, timeout);
      trace = isPosition ? tracer.tracePosition(id) : tracer.traceMessage(id);
    }
    if (json) {
      spec.commandLine().getOut().println(new ObjectMapper().writeValueAsString(trace));
    } else {
      printTrace(trace);
    }
    spec.commandLine().getOut().flush();
    return List.of("stable", "delivered", "held").contains(trace.state()) ? 0 : 1;
  }

  private void checkMessageId() {
    try {
      var _ = MessageId.parse(id);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private void printTrace(Trace trace) {
    printField("id", trace.id());
    printField("state", trace.state() + ": " + explainState(trace.state()));
    printField("subject", trace.subject());
    printField(
        "accepted", trace.site() == null ? null : trace.acceptedAt() + " in " + trace.site());
    printField("user", trace.user());
    printField("position", trace.position());
    printNames("holders", trace.holders());
    printServers("custodians", trace, Trace.Server::custodian);
    printServers("delivered at", trace, server -> server.state().equals("delivered"));
    printServers("held at", trace, server -> server.state().equals("held"));
    printServers("absent at", trace, server -> server.state().equals("absent"));
    Trace.Wait wait = trace.waitingFor();
    if (wait != null) {
      printField(
          "waits for", "%s (%s, at %s)".formatted(wait.position(), wait.reason(), wait.server()));
      printField("  id", wait.id());
      printField("  subject", wait.subject());
      printField("  site", wait.site());
      printNames("  holders", wait.holders());
    }
    printNames("unreachable sites", trace.unreachableSites());
    printServers("no answer from", trace, server -> server.error() != null);
  }

  private static String explainState(String state) {
    return switch (state) {
      case "stable" -> "every server has delivered it";
      case "delivered" -> "not every server is known to have it yet";
      case "held" -> "it is stored, and no server that answered has delivered it";
      case "no_copy" -> "it was delivered and then trimmed, or it was declared lost";
      case "timeout" -> "the search did not finish; raise --timeout";
      default -> "no server that answered has it";
    };
  }

  private void printServers(String label, Trace trace, Predicate<Trace.Server> selector) {
    printNames(label, trace.servers().stream().filter(selector).map(Trace.Server::id).toList());
  }

  private void printNames(String label, List<String> names) {
    printField(label, names.isEmpty() ? null : String.join(", ", names));
  }

  private void printField(String label, @Nullable String value) {
    if (value != null) {
      PrintWriter output = spec.commandLine().getOut();
      output.printf("%-18s %s%n", label, TerminalText.escapeControlCharacters(value));
    }
  }
}
