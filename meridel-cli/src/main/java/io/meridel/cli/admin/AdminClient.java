package io.meridel.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.command.Polling;
import io.meridel.core.admin.Operation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;

/** Sends administrative requests to one server, and follows those that take time. */
public final class AdminClient implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long REPLY_TIMEOUT_SECONDS = 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final MeridelClient client;

  public AdminClient(ConnectionOptions connection) {
    this(connection.createClientOptions());
  }

  public AdminClient(ClientOptions options) {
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
    Map<String, Object> request = new HashMap<>(arguments);
    request.put("command", command);
    try {
      return MAPPER.readTree(
          awaitReply(client.sendAdminRequest(MAPPER.writeValueAsString(request))));
    } catch (JsonProcessingException e) {
      throw new CommandException("the reply to " + command + " is not JSON", e);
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
      switch (Operation.State.valueOf(progress.path("state").asText())) {
        case DONE -> {
          output.getOut().println(message);
          return;
        }
        case REFUSED -> throw new CommandException(message);
        case RUNNING -> {
          if (!message.equals(printed)
              && System.nanoTime() - printedAtNanos >= PROGRESS_INTERVAL.toNanos()) {
            errors.println(message);
            errors.flush();
            printed = message;
            printedAtNanos = System.nanoTime();
          }
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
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
