package io.meridel.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.command.Polling;
import io.meridel.services.admin.Operation;
import io.meridel.wire.client.ErrorCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Sends administrative requests to one server, and follows those that take time. */
public final class AdminClient implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long REPLY_TIMEOUT_SECONDS = 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final ClientOptions options;
  private final MeridelClient client;

  public AdminClient(ConnectionOptions connection) {
    this(connection.createClientOptions());
  }

  public AdminClient(ClientOptions options) {
    this.options = options;
    client = MeridelClient.connect(options);
  }

  /** Connects for a command that changes the server which it reaches, and so must not fail over. */
  static AdminClient connectToOne(ConnectionOptions connection) {
    if (connection.getServers().size() != 1) {
      throw new CommandException(
          "--server must name one server, but lists " + connection.getServers());
    }
    return new AdminClient(connection);
  }

  public JsonNode send(String command, Map<String, ?> arguments) {
    return awaitJson(command, startRequest(command, arguments));
  }

  /**
   * Runs an operation that may take this client's right to administer, after which it cannot poll.
   * A server applies only a stored change, so that loss shows its success.
   *
   * @param result what is then printed
   */
  public void runOwnUserChange(
      CommandLine output, String command, Map<String, ?> arguments, String result) {
    Map<String, String> operation =
        Map.of("operation", send(command, arguments).path("operation").asText());
    CompletableFuture<String> poll =
        startRequest("poll", operation).orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    while (true) {
      Polling.sleep(POLL_INTERVAL);
      // Read first, since the change can make the poll fail after the check.
      boolean answered = poll.isDone();
      if (!isAdministrator()) {
        output.getOut().println(result);
        return;
      } else if (answered) {
        if (printOutcome(output, awaitJson("poll", poll))) {
          return;
        }
        poll = startRequest("poll", operation).orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    }
  }

  void deleteSubscription(String name) {
    awaitReply(client.deleteDurableSubscription(name).thenApply(_ -> name));
  }

  /**
   * Prints the progress to standard error and the result to standard output, or throws the refusal.
   */
  public void runOperation(CommandLine output, String command, Map<String, ?> arguments) {
    Map<String, String> operation =
        Map.of("operation", send(command, arguments).path("operation").asText());
    PrintWriter errors = output.getErr();
    String printed = "";
    long printedAtNanos = System.nanoTime();
    while (true) {
      Polling.sleep(POLL_INTERVAL);
      JsonNode progress = send("poll", operation);
      String message = progress.path("message").asText();
      if (printOutcome(output, progress)) {
        return;
      } else if (!message.equals(printed)
          && System.nanoTime() - printedAtNanos >= PROGRESS_INTERVAL.toNanos()) {
        errors.println(message);
        errors.flush();
        printed = message;
        printedAtNanos = System.nanoTime();
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns false while the operation runs, and throws its refusal. */
  private static boolean printOutcome(CommandLine output, JsonNode progress) {
    String message = progress.path("message").asText();
    Operation.State state = Operation.State.valueOf(progress.path("state").asText());
    if (state == Operation.State.REFUSED) {
      throw new CommandException(message);
    } else if (state == Operation.State.DONE) {
      output.getOut().println(message);
    }
    return state == Operation.State.DONE;
  }

  /** Returns false if a new connection with this client's credentials is refused. */
  private boolean isAdministrator() {
    try (AdminClient probe = new AdminClient(options)) {
      // An unknown outcome means that the change has just closed this connection too.
      return probe
          .startRequest("list-users", Map.of())
          .completeOnTimeout("", PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .handle((_, error) -> !isRefusal(error))
          .join();
    } catch (MeridelException e) {
      return !isRefusal(e);
    }
  }

  private static boolean isRefusal(@Nullable Throwable error) {
    return error instanceof MeridelException failure
        && (failure.getCode() == ErrorCode.AUTHENTICATION_FAILED
            || failure.getCode() == ErrorCode.NOT_AUTHORIZED);
  }

  private CompletableFuture<String> startRequest(String command, Map<String, ?> arguments) {
    Map<String, Object> request = new HashMap<>(arguments);
    request.put("command", command);
    return client.sendAdminRequest(MAPPER.valueToTree(request).toString());
  }

  private JsonNode awaitJson(String command, CompletableFuture<String> reply) {
    try {
      return MAPPER.readTree(awaitReply(reply));
    } catch (JsonProcessingException e) {
      throw new CommandException("the reply to " + command + " is not JSON", e);
    }
  }

  private String awaitReply(CompletableFuture<String> reply) {
    try {
      return reply.orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new CommandException(
            client.getServerName()
                + " did not reply within "
                + REPLY_TIMEOUT_SECONDS
                + " s; the command may still take effect",
            e);
      }
      throw e;
    }
  }
}
